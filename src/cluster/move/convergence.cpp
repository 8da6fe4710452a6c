#include "cluster/move/convergence.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tenantdb::cluster {
namespace {

constexpr Duration kWindow = 250ms;
// A replica on a slow link reports in large steps, so a window waits this long for one.
constexpr Duration kMaxWindow = 2s;
constexpr Duration kAcceptableLag = 100ms;
constexpr double kSlowDownFactor = 0.75;
constexpr double kSpeedUpFactor = 1.05;
constexpr double kTargetReplayShare = 0.45;
// Where a transfer shares its link with other feeds, each commit crosses that link several times.
// All those copies together get this share, which lengthens the transfer by half.
constexpr double kTargetLinkShare = 1.0 / 3;
constexpr double kLinkRateWeight = 0.25;
constexpr double kTransferSlowDownFactor = 0.5;
// A copy takes about this long to reach its rate.
constexpr Duration kMinCopyTime = 250ms;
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
// Without a backlog, the latency is that of busy machines, and a later probe is no better.
constexpr Duration kLightLoadPauseLimit = 40ms;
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

double get_write_rate(const WriteThrottle::Sample& start, const WriteThrottle::Sample& end) {
  return static_cast<double>(end.sequenced_bytes - start.sequenced_bytes) /
         to_seconds(end.time - start.time);
}

// Requires: both have a transfer. One that resumes counts its bytes anew.
double get_send_rate(const WriteThrottle::Sample& start, const WriteThrottle::Sample& end) {
  const std::uint64_t start_bytes = start.transfer->sent_bytes;
  return static_cast<double>(std::max(start_bytes, end.transfer->sent_bytes) - start_bytes) /
         to_seconds(end.time - start.time);
}

bool is_sending_files(const WriteThrottle::Sample& sample) {
  return sample.transfer && sample.transfer->has_unsent_files && sample.transfer->sent_bytes > 0;
}

}  // namespace

void WriteThrottle::add_sample(const Sample& sample) {
  if (!is_sending_files(sample)) {
    copy_start_.reset();
  } else if (!copy_start_) {
    copy_start_ = sample;
  }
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

std::uint64_t WriteThrottle::get_rate_reduction() const {
  return rate_limit_ > 0 ? static_cast<std::uint64_t>(std::max(0.0, unlimited_rate_ - rate_limit_))
                         : 0;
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

double WriteThrottle::estimate_lag_bytes(Sequence sequence, const Sample& sample) const {
  return std::max(0.0, estimate_bytes(sample.sequenced) - estimate_bytes(sequence));
}

bool WriteThrottle::is_behind(Sequence sequence, const Sample& sample, double write_rate) const {
  // A longer lag than kMaxPauseLimit would prevent the fence. A full link adds most of that at any
  // write rate.
  const Duration acceptable_lag =
      sample.are_links_congested
          ? kMaxPauseLimit
          : std::min(kAcceptableLag + sample.link_round_trip, kMaxPauseLimit);
  return get_distance(sequence, sample.sequenced) > 1 &&
         estimate_lag_bytes(sequence, sample) > write_rate * to_seconds(acceptable_lag);
}

// Rates are in bytes, since the replica may replay large commits while the account makes small
// ones.
WriteThrottle::Measurement WriteThrottle::measure_replay(const Sample& start, const Sample& end) {
  const double write_rate = get_write_rate(start, end);
  const double replay_rate =
      std::max(0.0, estimate_bytes(*end.replica_applied) - estimate_bytes(*start.replica_applied)) /
      to_seconds(end.time - start.time);
  const double lag = estimate_lag_bytes(*end.replica_applied, end);
  lag_bytes_ = static_cast<std::uint64_t>(lag);
  if (replay_rate > write_rate) {
    catch_up_time_ = std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(lag / std::max(1.0, replay_rate - write_rate)));
  }
  const bool is_transfer_bound = start.transfer && end.transfer &&
                                 estimate_lag_bytes(end.transfer->replica_durable, end) > lag / 2;
  return {.write_rate = write_rate,
          .replica_rate = is_transfer_bound ? get_send_rate(start, end) : replay_rate,
          .is_lagging = is_behind(*end.replica_applied, end, write_rate),
          .is_transfer_bound = is_transfer_bound};
}

// A limit starts only if the writer has outrun the whole copy so far, so a pause of the copy starts
// none. The records that travel beside the files then catch up, but still take their bandwidth.
WriteThrottle::Measurement WriteThrottle::measure_copy(const Sample& start,
                                                       const Sample& end) const {
  const double write_rate = get_write_rate(start, end);
  if (!is_sending_files(start) || !is_sending_files(end) || !copy_start_) {
    return {.write_rate = write_rate};
  }
  const bool has_outrun_copy =
      end.time - copy_start_->time >= kMinCopyTime &&
      2 * get_write_rate(*copy_start_, end) > get_send_rate(*copy_start_, end);
  return {
      .write_rate = write_rate,
      .replica_rate = get_send_rate(start, end),
      .is_lagging = rate_limit_ > 0 ||
                    (has_outrun_copy && is_behind(end.transfer->replica_durable, end, write_rate)),
      .is_transfer_bound = true};
}

void WriteThrottle::adjust_limit(const Sample& start, const Sample& end) {
  catch_up_time_.reset();
  lag_bytes_.reset();
  const auto [write_rate, replica_rate, is_lagging, is_transfer_bound] =
      end.replica_applied ? measure_replay(start, end) : measure_copy(start, end);
  unlimited_rate_ = rate_limit_ > 0 ? unlimited_rate_ : write_rate;
  lag_time_ = is_lagging ? end.time : lag_time_;
  const double deficit_rate = 2 * write_rate - replica_rate;
  deficit_bytes_ =
      is_lagging ? std::max(0.0, deficit_bytes_ + deficit_rate * to_seconds(end.time - start.time))
                 : 0;
  outrun_time_ = deficit_bytes_ > 0 ? std::min(outrun_time_, start.time) : kNoDeadline;

  double target_rate = kTargetReplayShare * replica_rate;
  if (is_transfer_bound) {
    const auto feed_count = static_cast<double>(end.transfer->competing_feed_count);
    const double link_rate = replica_rate + feed_count * write_rate;
    link_rate_ = rate_limit_ > 0 && link_rate_ > 0
                     ? std::lerp(link_rate_, link_rate, kLinkRateWeight)
                     : link_rate;
    target_rate =
        link_rate_ * (feed_count > 0 ? kTargetLinkShare / (feed_count + 1) : kTargetReplayShare);
  }
  // The limit then follows the link's rate, which the writer cannot change.
  const bool is_outrunning =
      is_lagging && (deficit_rate > 0 || (is_transfer_bound && rate_limit_ > 0));
  if (write_rate > 0 && (is_outrunning || end.must_stop_tail_growth)) {
    const bool allows_low_limit = end.must_stop_tail_growth ||
                                  end.time - outrun_time_ >= kLowLimitDelay ||
                                  (rate_limit_ > 0 && rate_limit_ < kLowRateLimit);
    // Large commits put one window's `write_rate` far above or below the writer's mean rate.
    const double writer_rate = rate_limit_ > 0 ? rate_limit_ : write_rate;
    const double factor =
        is_transfer_bound && is_outrunning ? kTransferSlowDownFactor : kSlowDownFactor;
    rate_limit_ = std::max(
        {kMinRateLimit, writer_rate * factor, end.must_stop_tail_growth ? 0 : target_rate});
    if (rate_limit_ < kLowRateLimit && !allows_low_limit) {
      rate_limit_ = is_transfer_bound && writer_rate >= kLowRateLimit ? kLowRateLimit : 0;
    }
  } else if (rate_limit_ > 0 && !end.must_stop_tail_growth) {
    // A limit that the writer no longer reaches is removed.
    if (rate_limit_ <= 2 * write_rate) {
      rate_limit_ = std::max(rate_limit_ * kSpeedUpFactor, write_rate * kSlowDownFactor);
    } else if (end.time - lag_time_ >= kLimitRemovalDelay) {
      rate_limit_ = 0;
    }
  }
}

bool FenceTimer::add_probe(TimePoint now, Duration latency, Duration link_round_trip, Load load) {
  if (!first_probe_time_) {
    first_probe_time_ = now - latency;
  }
  const TimePoint warm_time = (load == Load::kBusy ? *first_probe_time_ : start_time_) +
                              kWarmUpTime + kHandshakeRoundTrips * link_round_trip;
  // One slow probe may have waited for a backlog, which the next no longer finds.
  const Duration excess =
      std::min(latency, std::exchange(last_latency_, latency)) - 2 * link_round_trip;
  if (latency < best_latency_ - best_latency_ / 5) {
    best_latency_ = latency;
    improvement_time_ = now;
  }
  const Duration initial_limit = load == Load::kIdle    ? kMaxPauseLimit
                                 : load == Load::kLight ? kLightLoadPauseLimit
                                                        : kInitialPauseLimit;
  const Duration limit =
      initial_limit + 2 * link_round_trip + (now - improvement_time_) / kPauseGrowthDivisor;
  const bool is_pause_acceptable = latency <= std::min(limit, kMaxPauseLimit);
  const Duration interval =
      is_pause_acceptable && load != Load::kBusy
          ? kMinProbeInterval
          : std::clamp(kProbeIntervalFactor * excess, kMinProbeInterval, kMaxProbeInterval);
  next_probe_time_ = std::max(warm_time - link_round_trip, now + interval);
  return is_pause_acceptable && (now >= warm_time || load == Load::kIdle);
}

}  // namespace tenantdb::cluster
