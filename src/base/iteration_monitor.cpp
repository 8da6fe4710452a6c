#include "base/iteration_monitor.h"

#include <algorithm>
#include <atomic>

#include "base/log.h"
#include "base/thread_setup.h"

namespace tenantdb {
namespace {

constexpr Duration kLongIteration = 10ms;
// Reading the CPU clock is a system call, so an iteration uses a reading of up to this age.
constexpr Duration kCpuSampleInterval = 1ms;
constexpr Duration kLogInterval = 10s;
constexpr Duration kCpuBoundLogInterval = 1s;

std::atomic<bool> is_log_enabled = false;
std::atomic<std::uint64_t> long_count = 0;
std::atomic<std::uint64_t> cpu_bound_count = 0;
std::atomic<Duration::rep> cpu_bound_nanoseconds = 0;

}  // namespace

IterationStatistics get_iteration_statistics() {
  return {long_count, cpu_bound_count, Duration(cpu_bound_nanoseconds)};
}

void enable_iteration_log() {
  is_log_enabled = true;
}

void IterationMonitor::start_iteration(TimePoint now) {
  start_time_ = now;
  longest_run_ = {};
  longest_run_account_.clear();
  if (now - cpu_sample_time_ > kCpuSampleInterval) {
    cpu_sample_time_ = now;
    cpu_sample_ = read_thread_cpu_time();
  }
}

void IterationMonitor::finish_iteration(TimePoint now) {
  if (now - start_time_ <= kLongIteration) [[likely]] {
    return;
  }
  const Duration cpu_time = read_thread_cpu_time() - cpu_sample_;
  ++long_count;
  if (cpu_time > kLongIteration) {
    ++cpu_bound_count;
    cpu_bound_nanoseconds += cpu_time.count();
  }
  // The rate limit hides neither a CPU-bound iteration behind others, nor a much longer one.
  TimePoint& next_time = next_log_times_[cpu_time > kLongIteration];
  if (is_log_enabled && (now >= next_time || cpu_time > 2 * logged_cpu_time_)) {
    logged_cpu_time_ = std::max(cpu_time, kLongIteration);
    next_time = now + (cpu_time > kLongIteration ? kCpuBoundLogInterval : kLogInterval);
    log_warning(
        "long event loop iteration: duration_ms={:.1f} cpu_ms={:.1f} longest_run_ms={:.1f} "
        "account={}",
        to_milliseconds(now - start_time_), to_milliseconds(cpu_time),
        to_milliseconds(longest_run_), longest_run_account_.empty() ? "-" : longest_run_account_);
  }
}

}  // namespace tenantdb
