#pragma once

#include <rocksdb/env.h>

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "engine/shared_resources.h"

namespace tenantdb::engine {

// The rocksdb::Env of one instance. It runs the instance's compactions and file deletions one at a
// time through Runtime::run_blocking, in place of RocksDB's thread pools, so that the simulator
// controls them too.
class JobQueue final : public rocksdb::EnvWrapper {
 public:
  // `base` provides the file system. `run_compaction` must call either its argument, which is the
  // job, or defer_job().
  using CompactionRunner = std::function<void(absl::FunctionRef<void()>)>;
  JobQueue(SharedResources& resources, std::unique_ptr<rocksdb::Env> base,
           CompactionRunner run_compaction);

  // Queues the deferred jobs, or else a compaction job that does nothing itself, unless another one
  // is queued.
  void request_compaction();
  // Deferred jobs do not count.
  bool has_jobs();
  bool has_deferred_jobs();

  // Keeps the current job until request_compaction() or drain(). RocksDB schedules no other
  // compaction meanwhile. Requires: the caller is the CompactionRunner.
  void defer_job();

  // Runs the queued file deletions. Requires: the caller is the CompactionRunner.
  void run_deletions();

  // Jobs are only queued until this call.
  void start();
  // Waits for the running job and starts no more.
  void stop();
  // Runs the queued jobs on the calling thread; closing an instance waits for them.
  // Requires: not started, or stopped.
  void drain();

  void Schedule(void (*function)(void*), void* argument, Priority priority, void* tag,
                void (*cancel)(void*)) override;
  int UnSchedule(void*, Priority) override { return 0; }
  void IncBackgroundThreadsIfNeeded(int, Priority) override {}
  int GetBackgroundThreads(Priority priority) override { return priority == LOW ? 1 : 0; }
  // RocksDB sleeps before it retries a failed compaction. Here a failure ends the instance.
  void SleepForMicroseconds(int) override {}

 private:
  struct Job {
    void (*function)(void*);
    void* argument;
    bool is_compaction;
  };

  void spawn_runner_if_needed() TDB_REQUIRES(lock_);
  void queue_deferred_jobs() TDB_REQUIRES(lock_);
  std::optional<Job> peek_job();
  void run_first_job();
  void run_jobs();

  SharedResources& resources_;
  const CompactionRunner run_compaction_;
  std::atomic<bool> is_stopped_ = true;
  SpinLock lock_;
  std::deque<Job> jobs_ TDB_GUARDED_BY(lock_);
  std::vector<Job> deferred_jobs_ TDB_GUARDED_BY(lock_);
  bool has_runner_ TDB_GUARDED_BY(lock_) = false;
  TaskGroup tasks_;
};

}  // namespace tenantdb::engine
