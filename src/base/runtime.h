#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <type_traits>

#include "base/task.h"
#include "base/time.h"

namespace tenantdb {

using TaskFunction = absl::AnyInvocable<void()>;

enum class Placement : std::uint8_t {
  kAnyLoop,      // A fiber on the event loop with the fewest fibers.
  kCurrentLoop,  // A fiber on the caller's event loop, so that hand-offs need no wake-up.
  kControlLoop,  // A fiber on the loop reserved for short, latency-critical work such as leases.
  kRoleLoop,     // A fiber on the loop for role changes, which therefore cannot delay heartbeats.
  kBulkLoop,     // A fiber on a loop that serves no clients, at a low priority. So is its blocking
                 // work.
  kOwnThread,    // A thread, which may block in system calls.
};

// The clock, random source and executor of one process. Thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual TimePoint now() const = 0;
  // now() plus the time for which the operating system has suspended the machine.
  virtual TimePoint get_boot_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
  // Not for cryptographic use.
  virtual std::uint64_t generate_random() = 0;
  // The number of loops that Placement::kAnyLoop chooses from.
  virtual std::size_t get_loop_count() const = 0;

  // Starts a detached task; TaskGroup (base/task_group.h) can join it. A fiber stays on its thread.
  // `name` must be a string literal.
  virtual void spawn(Placement placement, const char* name, TaskFunction function) = 0;

  // Starts a fiber on loop `loop_index`, which is below get_loop_count().
  virtual void spawn_on_loop(std::size_t loop_index, const char* name, TaskFunction function) = 0;
  // The index of the caller's loop; 0 on the control, role and bulk loops and on plain threads.
  virtual std::size_t get_current_loop_index() const = 0;

  // Runs `function` where it may block in system calls or compute for long, suspends the caller
  // meanwhile, and returns its result or rethrows its exception.
  template <typename Function>
  auto run_blocking(Function&& function) {
    if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
      execute_blocking(function);
    } else {
      std::optional<std::invoke_result_t<Function>> result;
      execute_blocking([&] { result.emplace(function()); });
      return std::move(*result);
    }
  }

  void sleep_until(TimePoint deadline) {
    while (get_current_task().park(deadline)) {
    }
  }
  void sleep_for(Duration duration) { sleep_until(now() + duration); }

  // Ends the process at once, without cleanup. A simulator instead disconnects the process's disk
  // and network and returns, so the caller must go on to fail its operation.
  virtual void fail_process(std::string_view reason) = 0;

 protected:
  virtual void execute_blocking(absl::FunctionRef<void()> function) = 0;
};

}  // namespace tenantdb
