#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

// The two feedback loops that bring a move to its fence. Neither does I/O or reads a clock.
namespace tenantdb::cluster {

// Slows an account, gradually, while a replica replays its commits less than twice as fast as they
// are made and is more than 100 ms behind, beyond the link's round trip.
class WriteThrottle {
 public:
  struct Sample {
    TimePoint time;
    Sequence sequenced{};
    std::uint64_t sequenced_bytes = 0;
    // Empty while a snapshot is being copied: slowing the writer then gains nothing.
    std::optional<Sequence> replica_applied;
    bool must_stop_tail_growth = false;  // The pinned-bytes budget is nearly exhausted.
    Duration link_round_trip{};
  };

  void add_sample(const Sample& sample);

  // In change log bytes per second; 0 for no limit.
  std::uint64_t get_rate_limit() const { return static_cast<std::uint64_t>(rate_limit_); }
  // Empty unless the lag is shrinking.
  std::optional<Duration> get_catch_up_time() const { return catch_up_time_; }
  // As of the last window. Empty unless the replica was replaying.
  std::optional<std::uint64_t> get_lag_bytes() const { return lag_bytes_; }

 private:
  void adjust_limit(const Sample& start, const Sample& end);
  // The `sequenced_bytes` at `sequence`, from the samples around it.
  double estimate_bytes(Sequence sequence) const;

  std::deque<Sample>
      history_;  // The windows' ends, back to the replica's position. They ascend strictly.
  std::optional<Sample> window_start_;
  double rate_limit_ = 0;
  TimePoint lag_time_;                   // When the replica last lagged.
  TimePoint outrun_time_ = kNoDeadline;  // Since when the writer has outrun the replica.
  // Twice the writes minus the replay since then, so that one burst does not reset that time.
  double deficit_bytes_ = 0;
  std::optional<Duration> catch_up_time_;
  std::optional<std::uint64_t> lag_bytes_;
};

// Decides when to fence. A probe does the work of a cutover without stopping writes, so its latency
// predicts the pause. The accepted latency starts at a few milliseconds and rises only while probes
// stop improving, so that a slow disk still lets the move finish.
class FenceTimer {
 public:
  // Returns whether to fence now.
  bool add_probe(TimePoint now, Duration latency, Duration link_round_trip);
  // Slow probes are further apart, which spares a busy destination.
  TimePoint get_next_probe_time() const { return next_probe_time_; }

 private:
  std::optional<TimePoint> first_probe_time_;
  Duration best_latency_ = Duration::max();
  Duration last_latency_{};
  TimePoint improvement_time_;
  TimePoint next_probe_time_;
};

}  // namespace tenantdb::cluster
