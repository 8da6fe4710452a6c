#include "txn/store/large_commit_pacer.h"

#include <algorithm>

namespace tenantdb::txn {
namespace {

constexpr Duration kInterval = 50ms;
// The flushes that follow large commits still affect latency for about this long.
constexpr Duration kRecoveryTime = 2s;
constexpr Duration kMinBaselineLatency = 500us;
constexpr int kBaselineIntervalCount = 16;
// An import always makes progress, at this fraction of the initial rate.
constexpr std::uint64_t kMinRateDivisor = 8;

}  // namespace

void LargeCommitPacer::record_large_commit(TimePoint now, bool is_rate_reached) {
  const std::lock_guard guard(lock_);
  large_commit_time_ = now;
  is_rate_reached_ |= is_rate_reached;
}

// A race may lose a sample, which only delays an adjustment.
void LargeCommitPacer::record_small_commit(TimePoint now, Duration latency) {
  if (latency > max_latency_.load(std::memory_order_relaxed)) {
    max_latency_.store(latency, std::memory_order_relaxed);
  }
  if (TimePoint end_time = interval_end_time_.load(std::memory_order_relaxed);
      now >= end_time && interval_end_time_.compare_exchange_strong(end_time, now + kInterval)) {
    const std::lock_guard guard(lock_);
    end_interval(now, max_latency_.exchange({}));
  }
}

void LargeCommitPacer::end_interval(TimePoint now, Duration max_latency) {
  const Duration limit = 2 * baseline_latency_;
  const std::uint64_t rate = bytes_per_second_;
  const std::uint64_t min_rate =
      (initial_bytes_per_second_ + kMinRateDivisor - 1) / kMinRateDivisor;
  const bool has_import = now <= large_commit_time_ + kRecoveryTime;
  // Latency that persists at the lowest rate has another cause than the import.
  if (!has_import || rate == min_rate) {
    baseline_latency_ += (std::clamp(max_latency, kMinBaselineLatency, limit) - baseline_latency_) /
                         kBaselineIntervalCount;
  }
  if (!has_import) {
    bytes_per_second_ = std::max(rate, initial_bytes_per_second_);
  } else if (max_latency > limit) {
    bytes_per_second_ = std::max(min_rate, rate - rate / 4);
  } else if (is_rate_reached_) {
    bytes_per_second_ = rate + rate / 8;
  }
  is_rate_reached_ = false;
}

}  // namespace tenantdb::txn
