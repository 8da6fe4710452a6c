#include "cluster/replication/link_meter.h"

#include <algorithm>

namespace tenantdb::cluster {
namespace {

// A full window adds this much to a commit's latency.
constexpr Duration kTargetDelay = 100ms;
constexpr Duration kMaxBaseLatency = 300ms;
// A burst can pass faster than the link's sustained rate, so a window grows only as it is used.
constexpr double kMaxGrowthFactor = 4;
constexpr Duration kRateInterval = 250ms;
// Both are in bytes per second. The second applies while commits wait for the window, and is more
// than the smallest window carries to a peer that is slow at any load.
constexpr double kBusyRate = 8 << 20;
constexpr double kCongestedBusyRate = 1 << 20;

}  // namespace

Duration LinkMeter::get_target_latency() const {
  return kTargetDelay + std::min(base_latency_, kMaxBaseLatency);
}

void LinkMeter::record_acknowledgement(TimePoint now, std::uint64_t byte_count,
                                       std::uint64_t preceding_bytes, Duration latency) {
  interval_bytes_ += byte_count;
  if ((progress_bytes_ += byte_count) >= kMinWindowBytes) {
    progress_bytes_ = 0;
    progress_time_ = now;
  }
  if (preceding_bytes < kMinWindowBytes) {
    base_latency_ = latency;
  }
  // At this message's rate, `fitting_bytes` take the target latency.
  const double factor =
      to_seconds(get_target_latency()) / to_seconds(std::max<Duration>(latency, 1us));
  const auto fitting_bytes = static_cast<std::uint64_t>(
      static_cast<double>(preceding_bytes + byte_count) * std::min(factor, kMaxGrowthFactor));
  window_bytes_ = factor >= 1 ? std::max(window_bytes_, fitting_bytes)
                              : std::clamp(fitting_bytes, kMinWindowBytes, window_bytes_);
}

void LinkMeter::update_rate(TimePoint now) {
  const Duration length = now - interval_start_time_;
  if (length < kRateInterval) {
    return;
  }
  const double min_rate = delay_time_ >= interval_start_time_ ? kCongestedBusyRate : kBusyRate;
  if (static_cast<double>(interval_bytes_) >= min_rate * to_seconds(length)) {
    busy_end_time_ = now + 2 * kRateInterval;
  }
  interval_bytes_ = 0;
  interval_start_time_ = now;
}

double LinkMeter::estimate_bytes_per_second() const {
  return static_cast<double>(window_bytes_) / to_seconds(get_target_latency());
}

}  // namespace tenantdb::cluster
