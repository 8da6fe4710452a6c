#include "net/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tenantdb::net {
namespace {

// Times are in seconds.
constexpr double kBurstTime = 200e-6;
// A receiver delays its acknowledgement of fewer than two segments.
constexpr double kMinBurstSegmentCount = 4;
constexpr double kMaxBurstBytes = 256 << 10;
// The rates at which the smallest burst takes these times are the first and the lowest one.
constexpr double kInitialBurstInterval = 500e-6;
constexpr double kMaxBurstInterval = 50e-3;
// A writer that wakes late may make up for this much time.
constexpr double kMaxCatchUpTime = 400e-6;

constexpr double kMinIntervalLength = 4e-3;
// The kernel smooths the round trip over a socket's last eight bursts.
constexpr double kMinIntervalBurstCount = 12;
constexpr double kMinDelayLimit = 300e-6;
constexpr double kJitterFactor = 4;
constexpr double kJitterIntervalCount = 32;
constexpr double kBaseDriftIntervalCount = 256;
// A pause of this many intervals ends a transfer. The next one starts at a share of its rate.
constexpr double kIdleIntervalCount = 25;
constexpr double kRestartShare = 0.25;
// A delay that lower rates do not end in this time, plus these round trips, is not their queue.
constexpr double kMaxQueueTime = 0.1;
constexpr double kMaxQueueRoundTrips = 20;

constexpr double kDrainShare = 0.85;
constexpr double kSafeShare = 0.92;
constexpr double kMinDrainDivisor = 0.1;
// Per interval, the rate grows by this share of its distance from the safe rate.
constexpr double kRecoveryGain = 0.2;
constexpr double kProbeGain = 0.06;
constexpr double kMinGrowth = 0.001;
constexpr double kMaxGrowth = 0.12;
constexpr double kMaxLengthFactor = 8;
// A higher rate is of use only if writers wait for this share of the time.
constexpr double kMinWaitShare = 0.6;

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace

RateController::RateController(std::size_t segment_bytes)
    : min_burst_bytes_(
          std::min(kMaxBurstBytes, kMinBurstSegmentCount * static_cast<double>(segment_bytes))),
      rate_(min_burst_bytes_ / kInitialBurstInterval),
      safe_rate_(0) {}

std::size_t RateController::get_burst_bytes() const {
  return static_cast<std::size_t>(std::clamp(rate_ * kBurstTime, min_burst_bytes_, kMaxBurstBytes));
}

TimePoint RateController::reserve_write(TimePoint now, std::size_t byte_count) {
  // Other senders may have taken the link meanwhile.
  if (interval_ && to_seconds(now - std::max(send_time_, wait_end_time_)) >
                       kIdleIntervalCount * get_interval_length()) {
    interval_.reset();
    queue_start_time_.reset();
    rate_ = std::min(rate_, std::max(kRestartShare * (safe_rate_ > 0 ? safe_rate_ : rate_),
                                     min_burst_bytes_ / kInitialBurstInterval));
  }
  const TimePoint start_time = std::max(send_time_, now - to_duration(kMaxCatchUpTime));
  send_time_ = start_time + to_duration(static_cast<double>(byte_count) / rate_);
  return start_time;
}

void RateController::record_write(TimePoint reservation_time, TimePoint now,
                                  std::optional<Duration> round_trip) {
  if (!interval_) {
    interval_ = {.start_time = now};
    wait_end_time_ = now;
  }
  if (round_trip) {
    interval_->round_trip = std::min(interval_->round_trip.value_or(*round_trip), *round_trip);
  }
  interval_->wait_time += to_seconds(now - std::max(reservation_time, wait_end_time_));
  wait_end_time_ = now;
  if (round_trip && to_seconds(now - interval_->start_time) >= get_interval_length()) {
    finish_interval(now);
    interval_ = {.start_time = now, .round_trip = round_trip};
  }
}

double RateController::get_interval_length() const {
  return std::max(
      {kMinIntervalLength, last_round_trip_, kMinIntervalBurstCount * min_burst_bytes_ / rate_});
}

// A slower sender accepts a longer delay, which evens out the shares of a link, and covers the time
// that its own bursts take on a slow one.
double RateController::get_delay_limit() const {
  return kMinDelayLimit + base_round_trip_ / 16 + kJitterFactor * jitter_ +
         2 * min_burst_bytes_ / rate_;
}

void RateController::finish_interval(TimePoint now) {
  const double length = to_seconds(now - interval_->start_time);
  const double round_trip = to_seconds(*interval_->round_trip);
  if (base_round_trip_ == 0) {
    base_round_trip_ = last_round_trip_ = round_trip;
  }
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  const double change = round_trip - std::exchange(last_round_trip_, round_trip);
  const double delay = round_trip - base_round_trip_;
  const double limit = get_delay_limit();
  jitter_ += (std::min(std::abs(change), limit / 2) - jitter_) / kJitterIntervalCount;
  if (queue_start_time_ && has_decreased_ && change < 0) {
    handle_drain(change / length);
  }
  if (delay > limit) {
    handle_queue(now, change / length, interval_->wait_time / length);
    return;
  }
  queue_start_time_.reset();
  rising_interval_count_ = 0;
  base_round_trip_ += delay / kBaseDriftIntervalCount;
  if ((delay < limit / 2 || change <= 0) && interval_->wait_time > kMinWaitShare * length) {
    increase_rate();
  }
}

// The rate stays longest near the safe rate, and leaves it ever faster if no queue appears.
void RateController::increase_rate() {
  const double distance = 1 - safe_rate_ / rate_;
  // A low rate has long intervals, and would take seconds to use capacity that has become free.
  const double length_factor = std::min(
      get_interval_length() / std::max(kMinIntervalLength, last_round_trip_), kMaxLengthFactor);
  const double gain = safe_rate_ == 0 ? 1
                      : distance < 0  ? -kRecoveryGain
                                      : length_factor * kProbeGain;
  rate_ *= 1 + std::clamp(gain * distance, length_factor * kMinGrowth, kMaxGrowth);
}

// A burst of other traffic looks like a lack of capacity, but its queue then drains faster.
void RateController::handle_drain(double delay_gradient) {
  const double capacity = rate_ / std::max(1 + delay_gradient, kMinDrainDivisor);
  safe_rate_ = std::max(safe_rate_, std::min(kSafeShare * capacity, rate_before_queue_));
}

// A queue's delay grows by `delay_gradient` if the rate exceeds the capacity by that share.
void RateController::handle_queue(TimePoint now, double delay_gradient, double wait_share) {
  const bool is_new_queue = !queue_start_time_;
  if (is_new_queue) {
    queue_start_time_ = now;
    rate_before_queue_ = safe_rate_ > 0 ? rate_ : 0;
    has_decreased_ = false;
  }
  if (to_seconds(now - *queue_start_time_) >
      kMaxQueueTime + kMaxQueueRoundTrips * last_round_trip_) {
    base_round_trip_ = last_round_trip_;
    safe_rate_ = rate_before_queue_;
    return;
  }
  // One slow acknowledgement raises a single interval, and a decrease shows only after the next.
  rising_interval_count_ = delay_gradient < 0 ? 0 : rising_interval_count_ + 1;
  if (rising_interval_count_ == 2) {
    rising_interval_count_ = 0;
    // Writers that seldom wait here are held back by a full window, and send less than `rate_`.
    const double capacity = rate_ * std::clamp(wait_share / kMinWaitShare, 0.5, 1.0) /
                            (1 + std::min(delay_gradient, 1.0));
    // Later decreases in the same queue may only be due to the samples' lag.
    safe_rate_ = std::exchange(has_decreased_, true) ? std::min(safe_rate_, capacity / kDrainShare)
                                                     : kSafeShare * capacity;
    rate_ = std::max(kDrainShare * capacity, min_burst_bytes_ / kMaxBurstInterval);
  }
}

}  // namespace tenantdb::net
