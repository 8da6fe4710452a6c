#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <mutex>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "base/thread_setup.h"

namespace tenantdb {

// Threads for work that blocks. They start on demand and end when idle. A job may wait for a task
// that needs the pool too, so the pool exceeds `max_worker_count` while all of its workers are
// parked.
class BlockingPool {
 public:
  explicit BlockingPool(ThreadKind thread_kind, std::size_t max_worker_count = 256)
      : thread_kind_(thread_kind), max_worker_count_(max_worker_count) {}
  // Requires: no call of execute() is running.
  ~BlockingPool();

  // Suspends the caller until `function` has run. Rethrows its exception.
  void execute(absl::FunctionRef<void()> function);

 private:
  struct Job;
  class WorkerTask;

  // Returns whether the caller must start a worker for the queued jobs.
  bool reserve_worker() TDB_REQUIRES(mutex_);
  void start_worker();
  void run_worker();
  // Returns nullptr when the worker is to end.
  Job* wait_for_job();

  const ThreadKind thread_kind_;
  const std::size_t max_worker_count_;
  ThreadMutex mutex_;
  std::deque<Job*> jobs_ TDB_GUARDED_BY(mutex_);
  std::vector<ConditionVariable*> idle_workers_;  // A stack, so that surplus workers stay idle.
  std::size_t worker_count_ TDB_GUARDED_BY(mutex_) = 0;
  std::size_t parked_count_ TDB_GUARDED_BY(mutex_) = 0;  // Of workers inside a job.
  bool is_stopping_ TDB_GUARDED_BY(mutex_) = false;
  TaskCounter workers_;
};

}  // namespace tenantdb
