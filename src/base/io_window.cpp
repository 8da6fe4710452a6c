#include "base/io_window.h"

#include <algorithm>

namespace tenantdb {
namespace {

// Their ratio sets the share of slow syncs.
constexpr std::uint64_t kShrinkDivisor = 8;
constexpr std::uint64_t kGrowthDivisor = 64;
constexpr int kAveragedSyncCount = 32;
constexpr Duration kIdleTimeout = 200ms;

}  // namespace

void IoWindow::record_sync(TimePoint now, Duration latency, bool overlaps_background_io) {
  sync_time_ = now;
  if (quiet_latency_ == Duration::zero()) {
    quiet_latency_ = latency;
  } else if (!overlaps_background_io) {
    // The cap keeps a single stop of the disk from raising the target.
    quiet_latency_ += (std::min(latency, 4 * quiet_latency_) - quiet_latency_) / kAveragedSyncCount;
  } else if (latency > get_target_latency()) {
    window_bytes_ = std::max(kMinBytes, window_bytes_ - window_bytes_ / kShrinkDivisor);
  } else {
    window_bytes_ = std::min(kMaxBytes, window_bytes_ + window_bytes_ / kGrowthDivisor);
  }
}

bool IoWindow::has_recent_sync(TimePoint now) const {
  return now <= sync_time_ + kIdleTimeout;
}

std::uint64_t IoWindow::get_bytes(TimePoint now) const {
  return has_recent_sync(now) ? window_bytes_ : kMaxBytes;
}

}  // namespace tenantdb
