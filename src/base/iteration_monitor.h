#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/time.h"

namespace tenantdb {

// Totals over all event loops that serve clients or leases.
struct IterationStatistics {
  std::uint64_t long_count = 0;       // Iterations that took over 10 ms.
  std::uint64_t cpu_bound_count = 0;  // Those of them that also used over 10 ms of CPU time.
  Duration cpu_bound_time{};          // The CPU time of the latter.
};

IterationStatistics get_iteration_statistics();
// For processes that serve clients.
void enable_iteration_log();

// Counts and logs the long iterations of one event loop. Only that loop's thread uses it.
class IterationMonitor {
 public:
  void start_iteration(TimePoint now);
  // A run lasts from a fiber's resumption to its next suspension.
  void set_run_account(const std::string& name) { run_account_ = name; }
  void finish_run(Duration duration) {
    if (duration > longest_run_) {
      longest_run_ = duration;
      longest_run_account_.swap(run_account_);
    }
    run_account_.clear();
  }
  void finish_iteration(TimePoint now);

 private:
  TimePoint start_time_;
  TimePoint cpu_sample_time_;
  Duration cpu_sample_{};
  Duration longest_run_{};
  std::string run_account_;
  std::string longest_run_account_;
  std::array<TimePoint, 2> next_log_times_;  // Indexed by whether the iteration is CPU-bound.
  Duration logged_cpu_time_{};
};

}  // namespace tenantdb
