#include "cluster/task_pool.h"

namespace tenantdb::cluster {

void TaskPool::submit(TaskFunction function, RankedSlots::Rank rank) {
  {
    const std::lock_guard guard(lock_);
    if (fiber_count_ == max_fiber_count_) {
      queue_.emplace(rank, std::move(function));
      return;
    }
    ++fiber_count_;
  }
  tasks_.spawn(
      name_, [this, function = std::move(function)]() mutable { run_worker(std::move(function)); },
      placement_);
}

bool TaskPool::is_full() const {
  const std::lock_guard guard(lock_);
  return fiber_count_ == max_fiber_count_;
}

void TaskPool::run_worker(TaskFunction function) {
  for (;;) {
    std::exchange(function, nullptr)();
    yield_if_due();
    const std::lock_guard guard(lock_);
    if (queue_.empty()) {
      --fiber_count_;
      return;
    }
    function = std::move(queue_.extract(queue_.begin()).mapped());
  }
}

}  // namespace tenantdb::cluster
