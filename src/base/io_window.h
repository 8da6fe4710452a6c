#pragma once

#include <cstdint>

#include "base/time.h"

namespace tenantdb {

// Decides how many bytes of background I/O may be in the device's queue, where every WAL sync waits
// behind them. The window settles where one sync in ten exceeds twice the latency without
// background I/O, plus an allowance. Not thread-safe.
class IoWindow {
 public:
  // Slow syncs may have another cause, which must not stop the background work.
  static constexpr std::uint64_t kMinBytes = std::uint64_t{128} << 10;
  static constexpr std::uint64_t kMaxBytes = std::uint64_t{2} << 20;

  explicit IoWindow(Duration latency_allowance) : latency_allowance_(latency_allowance) {}

  void record_sync(TimePoint now, Duration latency, bool overlaps_background_io);
  Duration get_target_latency() const { return 2 * quiet_latency_ + latency_allowance_; }
  bool has_recent_sync(TimePoint now) const;
  // kMaxBytes without a recent sync.
  std::uint64_t get_bytes(TimePoint now) const;

 private:
  const Duration latency_allowance_;
  Duration quiet_latency_{};
  TimePoint sync_time_ = TimePoint::min();
  std::uint64_t window_bytes_ = kMaxBytes / 4;
};

}  // namespace tenantdb
