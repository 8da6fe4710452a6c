#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/time.h"

namespace tenantdb::cluster {

// Finds the peers that answer, but would delay this server's clients as standbys: those that have
// become much slower than the others, and those that keep falling silent. It does no I/O and reads
// no clock. Thread-safe.
class PeerClassifier {
 public:
  static constexpr Duration kInterval = 500ms;

  struct Sample {
    Duration round_trip{};
    Duration sync_time{};       // The peer's latest; 0 without writes.
    bool is_usable = true;      // It accepts copies.
    bool is_link_busy = false;  // This server's records may have delayed the heartbeat.
    Duration data_sync_time{};  // See DiskMonitor::sample_data_sync_time().
  };
  struct Exclusion {
    std::string server;
    std::string reason;
  };
  struct Verdict {
    std::vector<Exclusion> exclusions;  // The new ones.
    // An exclusion has begun or ended, or is_delaying_clients() has become true.
    bool has_changed = false;
    // These look slow or unstable, but no other peer has been measured.
    std::vector<std::string> unverified_servers;
  };

  explicit PeerClassifier(Duration slow_delay) : slow_delay_(slow_delay) {}

  // For each answered heartbeat.
  void add_sample(const std::string& server, Sample sample);
  // For each time that the peer is given up because of its silence.
  void record_silence(const std::string& server, TimePoint now);
  // Call it every kInterval, with this server's latest sync time.
  Verdict classify_peers(TimePoint now, Duration own_sync_time);

  // Why the peer must not be a standby now; empty if it may.
  std::string describe_exclusion(const std::string& server) const;
  // Whether the peer is excluded, and has not recovered. Only then is a standby worth replacing.
  bool is_delaying_clients(const std::string& server) const;
  // Whether the peer has just fallen silent repeatedly. It catches up, but becomes no standby yet.
  bool is_on_probation(const std::string& server, TimePoint now) const;
  std::vector<std::string> list_excluded_peers() const;

 private:
  struct Peer {
    std::vector<Duration> round_trips;  // Of the current interval.
    Sample last_sample;
    Duration best_round_trip = Duration::max();
    // What it added to a commit in the last interval, if it was measured then.
    std::optional<Duration> delay;
    Duration disk_delay{};      // The part of `delay` that its syncs cause.
    int slow_count = 0;         // Consecutive intervals.
    int fast_count = 0;         // Consecutive intervals of its exclusion.
    int no_baseline_count = 0;  // Consecutive intervals of its exclusion.
    bool has_answered = false;  // Since its last silence.
    std::vector<TimePoint> silence_times;
    std::string exclusion_reason;
    TimePoint exclusion_end = TimePoint::min();
    Duration exclusion_duration{};
  };

  static void measure_delay(Peer& peer, Duration own_sync_time);
  // The median delay of the peers that could replace `peer`.
  std::optional<Duration> compute_baseline(const Peer& peer) const TDB_REQUIRES(lock_);
  // Returns why `peer` is to be excluded, or an empty string.
  std::string find_problem(const Peer& peer, Duration baseline) const;
  bool is_slower_than_before(const Peer& peer) const;

  const Duration slow_delay_;
  mutable SpinLock lock_;
  std::vector<TimePoint> exclusion_times_ TDB_GUARDED_BY(lock_);  // Of the recent new ones.
  std::map<std::string, Peer> peers_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
