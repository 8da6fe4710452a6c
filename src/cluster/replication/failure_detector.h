#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/sync.h"
#include "cluster/replication/context.h"
#include "cluster/status.h"

namespace tenantdb::cluster {

// Decides when to give up on another server. A wrong verdict costs time or redundancy, but never a
// right answer.
//
// A missing heartbeat may be this server's own fault, or that of one connection. A peer is
// therefore lost only if the directory answers and then a probe on a new connection fails.
// Thread-safe; no call suspends.
class FailureDetector {
 public:
  // Neither may suspend.
  struct Listener {
    std::function<void()> on_peer_lost;
    std::function<void()> on_isolation;  // Neither a peer nor the directory answers.
  };

  // Registers the RPC handler.
  FailureDetector(ReplicationContext& context, Listener listener);

  // Other servers' probes fail before start() and after stop().
  void start() { is_running_ = true; }
  void stop();

  // `has_backlog` is that of either server.
  void record_contact(const std::string& server, bool has_backlog = false);
  bool has_contact_since(const std::string& server, TimePoint time);
  // The servers with a contact after `time`.
  std::vector<std::string> list_peers_since(TimePoint time);
  // A closed link may mean that the process has ended, so the next probe does not wait for silence.
  void record_disconnection(const std::string& server);
  // The caller's own probes have failed, and the directory has answered. The peer is lost at once.
  void record_blocked_port(const std::string& server);

  // These start the probes, which go on while the calls are repeated. `role` is the peer's.

  bool is_peer_lost(const std::string& server, CopyRole role);
  // For a copy that has had no working feed with the peer since `disconnection_time`. Also true if
  // the peer has been reachable for so long that a feed should have been established. A backlog
  // excuses that until the `demand` starts, from which on the account has been served first. For an
  // idle account, only a refusal counts at once, so that a short pause changes few records.
  bool has_peer_failed(const std::string& server, CopyRole role, TimePoint disconnection_time,
                       Demand demand);

 private:
  enum class Verdict : std::uint8_t { kUnknown, kAnswered, kRefused, kSilent };

  struct Peer {
    TimePoint contact_time;
    TimePoint first_contact_time;  // Since then, no gap between contacts has reached a timeout.
    TimePoint query_time;
    TimePoint backlog_time;
    bool is_probing = false;
    bool is_probe_requested = false;
    Verdict verdict = Verdict::kUnknown;  // Unless the peer is lost.
    TimePoint verdict_time;               // When `verdict` last changed.
  };

  Peer& get_peer(const std::string& server) TDB_REQUIRES(lock_);
  void run_probes(const std::string& server, Peer& peer);
  // A heartbeat ends the probe, unless record_disconnection() has requested it.
  Verdict probe_peer(const std::string& server, TimePoint contact_time, bool is_requested);
  // A new connection while the budget for handshakes lasts, and then the existing one.
  net::Lane choose_probe_lane();

  ReplicationContext& context_;
  const Listener listener_;
  std::atomic<bool> is_running_ = false;
  Event stopped_;
  SpinLock lock_;
  ConditionVariable probe_requested_;
  TimePoint handshake_time_ TDB_GUARDED_BY(lock_);           // The budget is used up until then.
  std::map<std::string, Peer> peers_ TDB_GUARDED_BY(lock_);  // Entries are never removed.
};

// Follows the heartbeats at one end of a link. Used by one task.
class HeartbeatMonitor {
 public:
  HeartbeatMonitor(ReplicationContext& context, FailureDetector& detector, std::string server,
                   CopyRole role);

  void record_heartbeat(bool has_peer_backlog);
  // Returns when to call it again, or fails with kTimeout if the link must end.
  Result<TimePoint> check_silence();

 private:
  ReplicationContext& context_;
  FailureDetector& detector_;
  const std::string server_;
  const CopyRole role_;
  TimePoint check_time_;
  Duration silence_{};  // Without the time for which this process did not run.
  bool has_heartbeat_ = false;
};

}  // namespace tenantdb::cluster
