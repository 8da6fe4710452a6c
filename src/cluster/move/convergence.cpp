#include "cluster/move/convergence.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tenantdb::cluster {
namespace {

constexpr Duration kWindow = 250ms;
// A replica on a slow link reports in large steps, so a window waits this long for one.
constexpr Duration kMaxWindow = 2s;
constexpr double kAcceptableLagSeconds = 0.1;
constexpr double kSlowDownFactor = 0.75;
constexpr double kSpeedUpFactor = 1.05;
constexpr double kTargetReplayShare = 0.45;
constexpr double kMinRateLimit = 16 << 10;
// A replica pauses for seconds while it builds a large commit's files. Limiting a slow writer then
// gains nothing and stalls its clients, so such a limit must stay necessary for `kLowLimitDelay`.
constexpr double kLowRateLimit = 1 << 20;
constexpr Duration kLowLimitDelay = 10s;
// The writer of a large commit looks idle while it is delayed. A limit therefore outlasts the lag
// by this time, in which the move can fence.
constexpr Duration kLimitRemovalDelay = 1s;

// Gateways need this long after the first probe, plus a handshake, to connect to the destination.
constexpr Duration kWarmUpTime = 20ms;
constexpr int kHandshakeRoundTrips = 3;
constexpr Duration kInitialPauseLimit = 4ms;
constexpr Duration kMaxPauseLimit = 300ms;
// The accepted pause rises by 1 ms for each this many milliseconds without improvement.
constexpr int kPauseGrowthDivisor = 20;
constexpr Duration kMinProbeInterval = 5ms;
constexpr Duration kMaxProbeInterval = 500ms;
// The interval between probes, as a multiple of their latency beyond the link's round trips.
constexpr int kProbeIntervalFactor = 6;

double get_distance(Sequence from, Sequence to) {
  return static_cast<double>(to_number(to)) - static_cast<double>(to_number(from));
}

}  // namespace

void WriteThrottle::add_sample(const Sample& sample) {
  const bool continues_window = window_start_ && window_start_->replica_applied.has_value() ==
                                                     sample.replica_applied.has_value();
  if (continues_window) {
    const bool awaits_report = sample.replica_applied && !sample.must_stop_tail_growth &&
                               sample.replica_applied == window_start_->replica_applied;
    if (sample.time - window_start_->time < (awaits_report ? kMaxWindow : kWindow)) {
      return;
    }
  }
  if (history_.empty() || sample.sequenced > history_.back().sequenced) {
    history_.push_back(sample);
  }
  if (continues_window) {
    adjust_limit(*window_start_, sample);
  }
  while (history_.size() > 2 && history_[1].sequenced <= sample.replica_applied) {
    history_.pop_front();
  }
  window_start_ = sample;
}

double WriteThrottle::estimate_bytes(Sequence sequence) const {
  if (history_.size() < 2) {
    return static_cast<double>(to_number(sequence));  // Without writes, only ratios matter.
  }
  const auto next = std::ranges::lower_bound(history_.begin() + 1, history_.end() - 1, sequence, {},
                                             &Sample::sequenced);
  const Sample& previous = *std::prev(next);
  return std::lerp(static_cast<double>(previous.sequenced_bytes),
                   static_cast<double>(next->sequenced_bytes),
                   get_distance(previous.sequenced, sequence) /
                       get_distance(previous.sequenced, next->sequenced));
}

// Rates are in bytes, since the replica may replay large commits while the account makes small
// ones.
void WriteThrottle::adjust_limit(const Sample& start, const Sample& end) {
  const double seconds = to_seconds(end.time - start.time);
  const double byte_rate =
      static_cast<double>(end.sequenced_bytes - start.sequenced_bytes) / seconds;
  double replay_rate = 0;
  bool is_lagging = false;
  catch_up_time_.reset();
  lag_bytes_.reset();
  if (end.replica_applied) {
    const double applied_bytes = estimate_bytes(*end.replica_applied);
    replay_rate = std::max(0.0, applied_bytes - estimate_bytes(*start.replica_applied)) / seconds;
    const double lag = std::max(0.0, estimate_bytes(end.sequenced) - applied_bytes);
    lag_bytes_ = static_cast<std::uint64_t>(lag);
    // A longer lag than kMaxPauseLimit would prevent the fence.
    const double acceptable_lag_seconds = std::min(
        kAcceptableLagSeconds + to_seconds(end.link_round_trip), to_seconds(kMaxPauseLimit));
    is_lagging = get_distance(*end.replica_applied, end.sequenced) > 1 &&
                 lag > byte_rate * acceptable_lag_seconds;
    if (replay_rate > byte_rate) {
      catch_up_time_ = std::chrono::duration_cast<Duration>(
          std::chrono::duration<double>(lag / std::max(1.0, replay_rate - byte_rate)));
    }
  }
  lag_time_ = is_lagging ? end.time : lag_time_;
  const double deficit_rate = 2 * byte_rate - replay_rate;
  const bool is_outrunning = is_lagging && deficit_rate > 0;
  deficit_bytes_ = is_lagging ? std::max(0.0, deficit_bytes_ + deficit_rate * seconds) : 0;
  outrun_time_ = deficit_bytes_ > 0 ? std::min(outrun_time_, start.time) : kNoDeadline;
  if (byte_rate > 0 && (is_outrunning || end.must_stop_tail_growth)) {
    const double target_rate = end.must_stop_tail_growth ? 0 : kTargetReplayShare * replay_rate;
    const bool allows_low_limit = end.must_stop_tail_growth ||
                                  end.time - outrun_time_ >= kLowLimitDelay ||
                                  (rate_limit_ > 0 && rate_limit_ < kLowRateLimit);
    // Large commits put one window's `byte_rate` far above or below the writer's mean rate.
    const double writer_rate = rate_limit_ > 0 ? rate_limit_ : byte_rate;
    rate_limit_ = std::max({kMinRateLimit, writer_rate * kSlowDownFactor, target_rate});
    if (rate_limit_ < kLowRateLimit && !allows_low_limit) {
      rate_limit_ = 0;
    }
  } else if (rate_limit_ > 0 && !end.must_stop_tail_growth) {
    // A limit that the writer no longer reaches is removed.
    if (rate_limit_ <= 2 * byte_rate) {
      rate_limit_ = std::max(rate_limit_ * kSpeedUpFactor, byte_rate * kSlowDownFactor);
    } else if (end.time - lag_time_ >= kLimitRemovalDelay) {
      rate_limit_ = 0;
    }
  }
}

bool FenceTimer::add_probe(TimePoint now, Duration latency, Duration link_round_trip) {
  if (!first_probe_time_) {
    first_probe_time_ = now - latency;
  }
  const TimePoint warm_time =
      *first_probe_time_ + kWarmUpTime + kHandshakeRoundTrips * link_round_trip;
  // One slow probe may have waited for a backlog, which the next no longer finds.
  const Duration excess =
      std::min(latency, std::exchange(last_latency_, latency)) - 2 * link_round_trip;
  next_probe_time_ = std::max(
      warm_time - link_round_trip,
      now + std::clamp(kProbeIntervalFactor * excess, kMinProbeInterval, kMaxProbeInterval));
  if (latency < best_latency_ - best_latency_ / 5) {
    best_latency_ = latency;
    improvement_time_ = now;
  }
  const Duration limit =
      kInitialPauseLimit + 2 * link_round_trip + (now - improvement_time_) / kPauseGrowthDivisor;
  return now >= warm_time && latency <= std::min(limit, kMaxPauseLimit);
}

}  // namespace tenantdb::cluster
