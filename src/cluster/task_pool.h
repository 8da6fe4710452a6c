#pragma once

#include <cstddef>
#include <map>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/replication/ranked_slots.h"

namespace tenantdb::cluster {

// Runs functions on a bounded number of fibers, which end when it has no work.
// Thread-safe; no call suspends.
class TaskPool {
 public:
  // `name` must be a string literal. The pool must outlive the join of `tasks`.
  TaskPool(TaskGroup& tasks, const char* name, Placement placement, std::size_t max_fiber_count)
      : tasks_(tasks), name_(name), placement_(placement), max_fiber_count_(max_fiber_count) {}

  // Waiting functions start in the order of their ranks, and then of their arrival.
  void submit(TaskFunction function, RankedSlots::Rank rank = {});
  // Whether a function would have to wait.
  bool is_full() const;

 private:
  void run_worker(TaskFunction function);

  TaskGroup& tasks_;
  const char* const name_;
  const Placement placement_;
  const std::size_t max_fiber_count_;
  mutable SpinLock lock_;
  std::multimap<RankedSlots::Rank, TaskFunction> queue_ TDB_GUARDED_BY(lock_);
  std::size_t fiber_count_ TDB_GUARDED_BY(lock_) = 0;
};

}  // namespace tenantdb::cluster
