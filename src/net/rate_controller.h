#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tenantdb::net {

// Paces the bulk data to one host just below the rate at which a queue forms on the path, because
// every client reply and replication message crosses that queue. It judges by the round trip alone,
// so senders that share a link also share its capacity. journal/link-pacing.md has the
// measurements. Does no I/O, and is not thread-safe.
class RateController {
 public:
  // `segment_bytes` is the path's maximum TCP segment size.
  explicit RateController(std::size_t segment_bytes);

  // The size of one write, which leaves the host as a burst.
  std::size_t get_burst_bytes() const;
  // Returns when a write of `byte_count` may start.
  TimePoint reserve_write(TimePoint now, std::size_t byte_count);
  // Call it before each write, with the time of its reservation and a RoundTripMeter's sample.
  void record_write(TimePoint reservation_time, TimePoint now, std::optional<Duration> round_trip);

  double get_bytes_per_second() const { return rate_; }

 private:
  // Times are in seconds.
  struct Interval {
    TimePoint start_time;
    std::optional<Duration> round_trip;  // The lowest sample.
    double wait_time = 0;                // During which any writer waited for its turn.
  };

  double get_interval_length() const;
  double get_delay_limit() const;
  void finish_interval(TimePoint now);
  void increase_rate();
  void handle_drain(double delay_gradient);
  void handle_queue(TimePoint now, double delay_gradient, double wait_share);

  const double min_burst_bytes_;
  double rate_;       // In bytes per second.
  double safe_rate_;  // A little below the capacity that the last queue showed; 0 before that.
  TimePoint send_time_;
  TimePoint wait_end_time_;
  std::optional<Interval> interval_;

  double base_round_trip_ = 0;  // Without a queue.
  double last_round_trip_ = 0;
  double jitter_ = 0;  // The mean change between intervals.
  int rising_interval_count_ = 0;
  std::optional<TimePoint> queue_start_time_;
  double rate_before_queue_ = 0;  // 0 if that queue is the first.
  bool has_decreased_ = false;    // Since `queue_start_time_`.
};

}  // namespace tenantdb::net
