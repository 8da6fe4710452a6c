#include "base/task_group.h"

#include <algorithm>
#include <atomic>

#include "base/wake_batch.h"

namespace tenantdb {

TaskFunction TaskCounter::track_task(TaskFunction function) {
  {
    const std::lock_guard guard(lock_);
    ++running_count_;
  }
  return [this, function = std::move(function)]() mutable {
    function();
    function = nullptr;
    const WakeBatch batch;
    const std::lock_guard guard(lock_);
    if (--running_count_ == 0) {
      waiters_.wake_all();
    }
  };
}

void TaskCounter::wait_until_zero() {
  const std::lock_guard guard(lock_);
  while (running_count_ != 0) {
    waiters_.wait(lock_, kNoDeadline);
  }
}

void TaskGroup::spawn(const char* name, TaskFunction function, Placement placement) {
  runtime_.spawn(placement, name, tasks_.track_task(std::move(function)));
}

void TaskGroup::spawn_on_loop(std::size_t loop_index, const char* name, TaskFunction function) {
  runtime_.spawn_on_loop(loop_index, name, tasks_.track_task(std::move(function)));
}

void run_in_parallel(Runtime& runtime, std::size_t count, std::size_t concurrency,
                     absl::FunctionRef<void(std::size_t)> function, Placement placement) {
  std::atomic<std::size_t> next_index = 0;
  TaskGroup workers(runtime);
  for (std::size_t worker = 0; worker < std::min(count, concurrency); ++worker) {
    workers.spawn(
        "parallel",
        [&] {
          for (std::size_t index = next_index++; index < count; index = next_index++) {
            function(index);
            yield_if_due();
          }
        },
        placement);
  }
}

}  // namespace tenantdb
