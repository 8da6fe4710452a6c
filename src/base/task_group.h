#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb {

// Counts the tasks that have not ended. Thread-safe.
class TaskCounter {
 public:
  // Returns `function`, counted from now until it has run and been destroyed.
  TaskFunction track_task(TaskFunction function);
  void wait_until_zero();

 private:
  SpinLock lock_;
  std::size_t running_count_ = 0;
  WaitQueue waiters_;
};

// Tasks that are joined together, at the latest by the destructor. Thread-safe.
class TaskGroup {
 public:
  explicit TaskGroup(Runtime& runtime) : runtime_(runtime) {}
  ~TaskGroup() { join(); }

  // `name` must be a string literal.
  void spawn(const char* name, TaskFunction function, Placement placement = Placement::kAnyLoop);
  void spawn_thread(const char* name, TaskFunction function) {
    spawn(name, std::move(function), Placement::kOwnThread);
  }
  void spawn_on_loop(std::size_t loop_index, const char* name, TaskFunction function);
  // Returns once every task has ended and its function has been destroyed.
  void join() { tasks_.wait_until_zero(); }

 private:
  Runtime& runtime_;
  TaskCounter tasks_;
};

// Calls `function` with each index below `count`, on at most `concurrency` fibers at a time.
void run_in_parallel(Runtime& runtime, std::size_t count, std::size_t concurrency,
                     absl::FunctionRef<void(std::size_t)> function,
                     Placement placement = Placement::kAnyLoop);

}  // namespace tenantdb
