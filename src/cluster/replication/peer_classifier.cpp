#include "cluster/replication/peer_classifier.h"

#include <fmt/core.h>

#include <algorithm>

namespace tenantdb::cluster {
namespace {

constexpr int kSlowdownFactor = 4;
constexpr int kSlowIntervalCount = 4;
constexpr int kRecoveryIntervalCount = 2;
constexpr std::size_t kMinSampleCount = 4;
constexpr std::size_t kUnstableSilenceCount = 3;
constexpr Duration kSilenceWindow = 20s;
constexpr Duration kProbationDuration = 5s;
// An exclusion that follows another within the maximum lasts twice as long.
constexpr Duration kMinExclusionDuration = 15s;
constexpr Duration kMaxExclusionDuration = 10min;
// Each exclusion makes copies, which slow further peers. This many may begin within
// kMinExclusionDuration.
constexpr std::size_t kMaxNewExclusionCount = 2;

}  // namespace

void PeerClassifier::add_sample(const std::string& server, Sample sample) {
  const std::lock_guard guard(lock_);
  Peer& peer = peers_[server];
  peer.round_trips.push_back(sample.round_trip);
  peer.last_sample = sample;
  peer.has_answered = true;
}

void PeerClassifier::record_silence(const std::string& server, TimePoint now) {
  const std::lock_guard guard(lock_);
  // One outage gives a verdict each time that the probes start again.
  if (Peer& peer = peers_[server]; peer.has_answered) {
    peer.has_answered = false;
    peer.silence_times.push_back(now);
  }
}

// Heartbeats are evenly spaced, so the third quartile also shows a peer that stalls a quarter of
// the time. Both disks sync in parallel.
void PeerClassifier::measure_delay(Peer& peer, Duration own_sync_time) {
  std::vector<Duration>& samples = peer.round_trips;
  peer.delay.reset();
  if (samples.size() >= kMinSampleCount) {
    std::ranges::sort(samples);
    peer.best_round_trip = std::min(peer.best_round_trip, samples[samples.size() / 2]);
    const Duration sync_time = peer.last_sample.sync_time;
    const bool has_slow_disk =
        own_sync_time > Duration::zero() && sync_time >= kSlowdownFactor * own_sync_time;
    peer.disk_delay = std::max(has_slow_disk ? sync_time - own_sync_time : Duration::zero(),
                               peer.last_sample.data_sync_time);
    peer.delay = samples[3 * samples.size() / 4] + peer.disk_delay;
  }
  samples.clear();
}

std::optional<Duration> PeerClassifier::compute_baseline(const Peer& peer) const {
  std::vector<Duration> delays;
  for (const auto& [server, other] : peers_) {
    if (&other != &peer && other.delay && other.last_sample.is_usable &&
        other.exclusion_reason.empty() && other.silence_times.size() < kUnstableSilenceCount - 1) {
      delays.push_back(*other.delay);
    }
  }
  std::ranges::sort(delays);
  return delays.empty() ? std::nullopt : std::optional(delays[delays.size() / 2]);
}

// A peer that has always been distant was chosen for its zone. The queue of a busy link would
// follow its accounts to any other peer.
bool PeerClassifier::is_slower_than_before(const Peer& peer) const {
  if (!peer.delay) {
    return false;
  }
  const Duration delay =
      peer.last_sample.is_link_busy ? peer.best_round_trip + peer.disk_delay : *peer.delay;
  return delay >= slow_delay_ && delay >= kSlowdownFactor * peer.best_round_trip;
}

std::string PeerClassifier::find_problem(const Peer& peer, Duration baseline) const {
  if (peer.silence_times.size() >= kUnstableSilenceCount) {
    return fmt::format("the server keeps falling silent: outage_count={} window_seconds={}",
                       peer.silence_times.size(), kSilenceWindow / 1s);
  }
  if (peer.slow_count >= kSlowIntervalCount) {
    return fmt::format(
        "the server is slower than the other peers: delay_ms={:.1f} disk_delay_ms={:.1f} "
        "median_ms={:.1f}",
        to_milliseconds(*peer.delay), to_milliseconds(peer.disk_delay), to_milliseconds(baseline));
  }
  return "";
}

PeerClassifier::Verdict PeerClassifier::classify_peers(TimePoint now, Duration own_sync_time) {
  Verdict verdict;
  const std::lock_guard guard(lock_);
  for (auto& [server, peer] : peers_) {
    measure_delay(peer, own_sync_time);
    std::erase_if(peer.silence_times, [&](TimePoint time) { return time + kSilenceWindow < now; });
  }
  std::erase_if(exclusion_times_,
                [&](TimePoint time) { return time + kMinExclusionDuration <= now; });
  for (auto& [server, peer] : peers_) {
    if (now < peer.exclusion_end) {
      const bool is_fast = peer.delay && !is_slower_than_before(peer) &&
                           peer.silence_times.size() < kUnstableSilenceCount;
      verdict.has_changed |= !is_fast && peer.fast_count >= kRecoveryIntervalCount;
      peer.fast_count = is_fast ? peer.fast_count + 1 : 0;
      // A slow copy is better than none.
      peer.no_baseline_count = compute_baseline(peer) ? 0 : peer.no_baseline_count + 1;
      if (peer.no_baseline_count < kSlowIntervalCount) {
        continue;
      }
      peer.exclusion_end = now;
    }
    peer.no_baseline_count = peer.fast_count = 0;
    const bool was_excluded = !std::exchange(peer.exclusion_reason, "").empty();
    const bool is_slow = is_slower_than_before(peer);
    const bool is_suspected = is_slow || peer.silence_times.size() >= kUnstableSilenceCount - 1;
    const std::optional<Duration> baseline = is_suspected ? compute_baseline(peer) : std::nullopt;
    const bool is_outlier = is_slow && (!baseline || *peer.delay >= kSlowdownFactor * *baseline);
    peer.slow_count = is_outlier ? peer.slow_count + 1 : 0;
    if (is_suspected && !baseline) {
      verdict.unverified_servers.push_back(server);
    }
    const bool may_exclude = was_excluded || exclusion_times_.size() < kMaxNewExclusionCount;
    peer.exclusion_reason = baseline && may_exclude ? find_problem(peer, *baseline) : "";
    if (!peer.exclusion_reason.empty()) {
      if (!was_excluded) {
        exclusion_times_.push_back(now);
      }
      peer.exclusion_duration = now < peer.exclusion_end + kMaxExclusionDuration
                                    ? std::min(2 * peer.exclusion_duration, kMaxExclusionDuration)
                                    : kMinExclusionDuration;
      peer.exclusion_end = now + peer.exclusion_duration;
      verdict.exclusions.push_back({server, peer.exclusion_reason});
    }
    verdict.has_changed |= was_excluded == peer.exclusion_reason.empty();
  }
  return verdict;
}

std::string PeerClassifier::describe_exclusion(const std::string& server) const {
  const std::lock_guard guard(lock_);
  const auto peer = peers_.find(server);
  return peer == peers_.end() ? "" : peer->second.exclusion_reason;
}

bool PeerClassifier::is_delaying_clients(const std::string& server) const {
  const std::lock_guard guard(lock_);
  const auto peer = peers_.find(server);
  return peer != peers_.end() && !peer->second.exclusion_reason.empty() &&
         peer->second.fast_count < kRecoveryIntervalCount;
}

bool PeerClassifier::is_on_probation(const std::string& server, TimePoint now) const {
  const std::lock_guard guard(lock_);
  const auto peer = peers_.find(server);
  return peer != peers_.end() && peer->second.silence_times.size() >= kUnstableSilenceCount - 1 &&
         now < peer->second.silence_times.back() + kProbationDuration;
}

std::vector<std::string> PeerClassifier::list_excluded_peers() const {
  std::vector<std::string> servers;
  const std::lock_guard guard(lock_);
  for (const auto& [server, peer] : peers_) {
    if (!peer.exclusion_reason.empty()) {
      servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace tenantdb::cluster
