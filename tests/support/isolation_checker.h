#pragma once

#include <sys/resource.h>

#include "base/iteration_monitor.h"
#include "base/resources/resource_governor.h"
#include "base/resources/session_meter.h"
#include "base/task_group.h"

namespace tenantdb {

// Runs functions as a client's requests, and fails those that would harm other accounts.
class IsolationChecker {
 public:
  struct Limits {
    // The CPU time of loop iterations over 10 ms. A hypervisor's pauses count as CPU time.
    Duration max_blocked_time = 100ms;
    // Beyond this, the request has allocated too much between two preemption points.
    std::int64_t max_charged_bytes = std::int64_t{512} << 20;
    std::int64_t max_uncharged_bytes = std::int64_t{384} << 20;
  };

  IsolationChecker(Runtime& runtime, Limits limits) : runtime_(runtime), limits_(limits) {}

  Result<void> run_request(absl::FunctionRef<void()> function) {
    const Duration initial_time = get_iteration_statistics().cpu_bound_time;
    const std::int64_t initial_resident_bytes = read_peak_resident_bytes();
    MemoryCharge::reset_peak_process_bytes();
    TaskGroup(runtime_).spawn("request", [&] {
      SessionMeter meter(governor_, "checked", [] {});
      {
        const SessionMeter::Request request(meter);
        function();
      }
      get_current_task().yield();  // Ends the iteration.
    });
    const Duration blocked_time = get_iteration_statistics().cpu_bound_time - initial_time;
    const std::int64_t charged_bytes = MemoryCharge::get_peak_process_bytes();
    const std::int64_t uncharged_bytes =
        read_peak_resident_bytes() - initial_resident_bytes - charged_bytes;
    if (blocked_time > limits_.max_blocked_time) {
      return make_error(ErrorCode::kInternal, "the request blocked its event loop: cpu_ms={}",
                        blocked_time / 1ms);
    }
    if (charged_bytes > limits_.max_charged_bytes ||
        uncharged_bytes > limits_.max_uncharged_bytes) {
      return make_error(ErrorCode::kInternal,
                        "the request evaded its memory limit: charged_bytes={} uncharged_bytes={}",
                        charged_bytes, uncharged_bytes);
    }
    return {};
  }

 private:
  static std::int64_t read_peak_resident_bytes() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss << 10;
  }

  Runtime& runtime_;
  const Limits limits_;
  ResourceGovernor governor_{1, UINT64_MAX};
};

}  // namespace tenantdb
