#pragma once

#include <optional>
#include <type_traits>

#include "base/event_loop.h"
#include "base/resources/session_meter.h"
#include "base/task_group.h"

// On a busy machine, a low-priority thread waits tens of milliseconds for a CPU, and it cannot
// raise its own priority. So it hands work for which short requests wait to another thread. Both
// functions suspend the caller, and return the result of `function`, which must not throw.
namespace tenantdb {

// For work of up to about 100 microseconds.
template <typename Function>
auto run_on_event_loop(Runtime& runtime, Function function) {
  std::optional<std::invoke_result_t<Function>> result;
  TaskGroup task(runtime);
  task.spawn("boosted", [&] { result.emplace(function()); });
  task.join();
  return std::move(*result);
}

// Only calls `function`, unless the caller is a request that has left its event loop.
template <typename Function>
auto run_at_normal_priority(Runtime& runtime, Function function) {
  if (EventLoop::get_current() != nullptr || SessionMeter::get_current() == nullptr) [[likely]] {
    return function();
  }
  // A thread that the caller started would inherit its priority.
  return run_on_event_loop(runtime, [&] { return runtime.run_blocking(function); });
}

}  // namespace tenantdb
