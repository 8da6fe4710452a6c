#pragma once

#include <atomic>
#include <cmath>
#include <cstddef>
#include <optional>

#include "base/time.h"

namespace tenantdb::cluster {

// What the LinkWindows of one server tell its commits and its moves. Thread-safe.
class CommitPressure {
 public:
  void count_full_window(bool is_full) { full_window_count_ += is_full ? 1 : -1; }
  bool has_full_window() const { return full_window_count_.load(std::memory_order_relaxed) > 0; }

  // A commit has waited noticeably for a link that carries `bytes_per_second`.
  void record_delayed_commit(TimePoint now, double bytes_per_second) {
    link_rate_ = bytes_per_second;
    delay_time_ = now;
  }
  // A commit has waited from `start_time` to `now` for the windows of all its links.
  void record_commit_wait(TimePoint start_time, TimePoint now) {
    if (now - start_time >= kLongWait) {
      long_wait_time_ = now;
    }
  }
  // Whether commits have recently queued for longer than a full window explains.
  bool has_long_wait(TimePoint now) const { return now < long_wait_time_.load() + kLongWait; }
  // Whether commits wait for a link. It spans the gaps between the acknowledgements of large ones.
  bool is_congested(TimePoint now) const { return now < delay_time_.load() + 500ms; }
  // The bytes per second that all placements may send, if commits have waited recently. It is never
  // 0, since a move may be what relieves the link, and doubles each second without a wait.
  std::optional<double> get_placement_rate(TimePoint now) const {
    const TimePoint delay_time = delay_time_;
    if (now >= delay_time + kRecoveryTime) {
      return std::nullopt;
    }
    return kMinPlacementShare * link_rate_ * std::exp2(to_seconds(now - delay_time));
  }

 private:
  static constexpr double kMinPlacementShare = 1.0 / 16;
  static constexpr Duration kRecoveryTime = 5s;
  static constexpr Duration kLongWait = 400ms;

  // Each commit reads it, so it shares no cache line with the members that are written more often.
  alignas(64) std::atomic<std::ptrdiff_t> full_window_count_ = 0;
  alignas(64) std::atomic<double> link_rate_ = 0;
  std::atomic<TimePoint> delay_time_ = TimePoint::min();
  std::atomic<TimePoint> long_wait_time_ = TimePoint::min();
};

}  // namespace tenantdb::cluster
