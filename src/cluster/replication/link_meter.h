#pragma once

#include <cstdint>

#include "base/time.h"

namespace tenantdb::cluster {

// Derives from a link's acknowledgements how many unacknowledged bytes it should have, and whether
// it makes progress. It does no I/O and reads no clock. Not thread-safe.
class LinkMeter {
 public:
  static constexpr std::uint64_t kMinWindowBytes = std::uint64_t{128} << 10;

  // `byte_count` bytes, sent behind `preceding_bytes` unacknowledged ones, have been acknowledged
  // after `latency`.
  void record_acknowledgement(TimePoint now, std::uint64_t byte_count,
                              std::uint64_t preceding_bytes, Duration latency);
  void record_delayed_commit(TimePoint now) { delay_time_ = now; }
  // Call it several times a second.
  void update_rate(TimePoint now);

  std::uint64_t get_window_bytes() const { return window_bytes_; }
  // What the link carries if its window is in use.
  double estimate_bytes_per_second() const;
  // When the link last completed another kMinWindowBytes. One that takes longer than the feed
  // timeout for those is slow at any load.
  TimePoint get_progress_time() const { return progress_time_; }
  // Whether the link carries enough to be the cause of its peer's long round trips.
  bool is_busy(TimePoint now) const { return now < busy_end_time_; }

 private:
  Duration get_target_latency() const;

  std::uint64_t window_bytes_ = 8 * kMinWindowBytes;
  Duration base_latency_{};  // Of the last message that had little ahead of it.
  std::uint64_t progress_bytes_ = 0;
  TimePoint progress_time_ = TimePoint::min();
  std::uint64_t interval_bytes_ = 0;
  TimePoint interval_start_time_;
  TimePoint delay_time_ = TimePoint::min();
  TimePoint busy_end_time_ = TimePoint::min();
};

}  // namespace tenantdb::cluster
