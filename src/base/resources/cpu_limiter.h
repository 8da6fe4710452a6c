#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/sync.h"
#include "base/time.h"

namespace tenantdb {

// Spaces one account's work in time, so that its CPU time stays within a limit. Thread-safe.
class CpuLimiter {
 public:
  static constexpr std::uint64_t kUnlimited = UINT64_MAX;

  bool is_limited() const { return percent_.load(std::memory_order_relaxed) != kUnlimited; }
  // 100 is one CPU. Requires: `percent` > 0. Usually writes no shared memory.
  void set_limit(std::uint64_t percent) {
    if (percent_.load(std::memory_order_relaxed) != percent) [[unlikely]] {
      const std::lock_guard guard(lock_);
      percent_ = percent;
      end_time_ = TimePoint::min();
    }
  }

  // Returns when the work of all earlier calls is paid for. A negative `cpu_time` returns a part of
  // an earlier charge.
  TimePoint charge_cpu_time(TimePoint now, Duration cpu_time) {
    const std::lock_guard guard(lock_);
    const TimePoint start_time = std::max(end_time_, now - kBurstDuration);
    end_time_ = start_time + std::chrono::duration_cast<Duration>(
                                 cpu_time * (100 / static_cast<double>(percent_)));
    return start_time;
  }

 private:
  // An account that has been idle may use this much time's allowance at once.
  static constexpr Duration kBurstDuration = 100ms;

  std::atomic<std::uint64_t> percent_ = kUnlimited;
  SpinLock lock_;
  TimePoint end_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();
};

}  // namespace tenantdb
