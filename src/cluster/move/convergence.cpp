#include "cluster/move/convergence.h"

#include <algorithm>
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
  return to > from ? static_cast<double>(to_number(to) - to_number(from)) : 0;
}

}  // namespace

void WriteThrottle::add_sample(const Sample& sample) {
  if (window_start_ &&
      window_start_->replica_applied.has_value() == sample.replica_applied.has_value()) {
    const bool awaits_report = sample.replica_applied && !sample.must_stop_tail_growth &&
                               sample.replica_applied == window_start_->replica_applied;
    if (sample.time - window_start_->time < (awaits_report ? kMaxWindow : kWindow)) {
      return;
    }
    adjust_limit(*window_start_, sample);
  }
  window_start_ = sample;
}

void WriteThrottle::adjust_limit(const Sample& start, const Sample& end) {
  const double seconds = to_seconds(end.time - start.time);
  const double write_rate = get_distance(start.sequenced, end.sequenced) / seconds;
  const double byte_rate =
      static_cast<double>(end.sequenced_bytes - start.sequenced_bytes) / seconds;
  double replay_rate = 0;
  bool is_outrunning = false;
  catch_up_time_.reset();
  if (end.replica_applied) {
    replay_rate = get_distance(*start.replica_applied, *end.replica_applied) / seconds;
    const double lag = get_distance(*end.replica_applied, end.sequenced);
    is_outrunning = lag > 1 + write_rate * kAcceptableLagSeconds && replay_rate < 2 * write_rate;
    if (replay_rate > write_rate) {
      catch_up_time_ = std::chrono::duration_cast<Duration>(
          std::chrono::duration<double>(lag / (replay_rate - write_rate)));
    }
  }
  if (write_rate > 0 && (is_outrunning || end.must_stop_tail_growth)) {
    const double target_factor =
        end.must_stop_tail_growth ? 0 : kTargetReplayShare * replay_rate / write_rate;
    rate_limit_ = std::max(kMinRateLimit, byte_rate * std::max(kSlowDownFactor, target_factor));
  } else if (!end.must_stop_tail_growth) {
    // A limit that the writer no longer reaches is removed.
    rate_limit_ = rate_limit_ > 2 * byte_rate ? 0 : rate_limit_ * kSpeedUpFactor;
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
