#pragma once

#include <cstddef>
#include <cstdint>

#include "base/result.h"
#include "base/time.h"

namespace tenantdb::cluster {

class HistoryArchive;
inline constexpr int kMaxCopyCount = 3;

// The defaults keep the write stall after any single failure below 2 s; docs/replication.md adds up
// the worst cases.
struct ClusterOptions {
  // 1 to 3, unless an account's record has its own. All but one are standbys, as far as other
  // servers can hold them.
  int copy_count = 2;
  // Whether an owner that should have a standby commits although it finds not even a witness.
  bool allows_commits_alone = true;
  // A witness whose log exceeds this size is replaced once the archive has its commits.
  std::uint64_t max_witness_bytes = std::uint64_t{1} << 30;
  // The number of servers over which a server spreads its accounts' standbys.
  std::size_t peer_count = 8;

  Duration heartbeat_interval = 40ms;
  // A standby takes over from an owner that has been silent for this long. No read relies on it.
  Duration lease_duration = 300ms;
  // An owner removes a standby that has been silent for this long. Below `lease_duration`, so that
  // the owner wins when the two cannot reach each other.
  Duration standby_timeout = 250ms;
  // Lets one confirmation cover the reads of this much time, and delays each takeover by as long.
  // That makes reads nearly free. It is off because an owner whose clocks stop then gives stale
  // reads; turn it on where servers are never suspended. See journal/read-confirmation.md.
  Duration read_lease{};
  // A disk counts as hung while one WAL write, of at most 4 MiB, has lasted this long. Far above
  // any sync of a disk that is merely overloaded, where a failover would only move the load. An
  // event loop counts as stopped after the same time.
  Duration disk_timeout = 5s;
  Duration slow_sync_time = 80ms;                 // See DiskClassifier.
  Duration slow_standby_delay = 15ms;             // See PeerClassifier.
  WallTime certificate_expiry = WallTime::max();  // Of this server; see DiskMonitor.
  // How long an owner waits for a lost standby to return before it copies to another server.
  Duration rebuild_delay = 10s;
  // How long a witness is without its owner before its server restores the account from the
  // archive.
  Duration restore_delay = 10s;
  // The timeout of one directory request.
  Duration directory_timeout = 500ms;
  // How soon a step is repeated that the directory or a peer has failed.
  Duration retry_interval = 50ms;
  // How often a choice of server is repeated, and a retired copy reads its record.
  Duration placement_interval = 2s;
  // A replica without a feed reads its record at intervals that double up to this one. A current
  // standby, and an owner that waits for a member, begin with this one.
  Duration max_poll_interval = 10s;
  // Idle accounts change roles only while fewer requests than this are running: about what the two
  // concurrent directory transactions hold.
  std::size_t idle_request_count = 256;

  // How long a destination takes at most for each step of a probe.
  Duration probe_timeout = 1s;
  // How long a fence waits for commits being sequenced before it is released and retried later.
  Duration fence_drain_timeout = 20ms;
  // How long fences give way to large commits, and to changes that have yet to be sent ahead.
  Duration large_transaction_timeout = 60s;
  // How long a fenced source waits for its own sync, and then for the destination's answer to the
  // hand-over, before it takes the account back.
  Duration handover_timeout = 400ms;
  // A move fails after its destination has been unreachable for this long.
  Duration move_stall_timeout = 60s;

  // How long a dropped account keeps its copies.
  Duration drop_grace_period = 7 * 24h;

  // Snapshot transfers that a server sends, and that it receives, at a time. Others queue.
  std::size_t max_transfer_count = 6;
  // The bytes that snapshots and change log tails of outgoing transfers may pin on this server.
  // A quarter of the file system applies instead if that is less.
  std::uint64_t pinned_bytes_budget = std::uint64_t{64} << 30;
  // A cap on the combined rate of a server's snapshot transfers; 0 leaves only the IoScheduler.
  std::uint64_t transfer_bytes_per_second = 0;
  HistoryArchive* history_archive = nullptr;  // Null without an archive.

  // The silence after which a peer is probed. The probe has the rest of `standby_timeout`.
  Duration get_suspicion_timeout() const {
    return heartbeat_interval + (standby_timeout - heartbeat_interval) / 4;
  }
  Duration get_takeover_margin() const { return lease_duration - standby_timeout; }
  // An owner removes a reachable standby that does not attach, or acknowledge a record, in this
  // time.
  Duration get_feed_timeout() const { return 4 * standby_timeout; }
  // An idle account waits this much longer for a silent peer, or for a feed.
  Duration get_idle_failure_delay() const { return 12 * standby_timeout; }
  // A server chooses its peers among this many of its successors on the hash ring, which are enough
  // that the peers are in other zones unless one zone holds nearly all servers.
  std::size_t get_successor_count() const { return 6 * peer_count; }
  // How long a source's last commits wait for their outcome: long enough to take the account back.
  constexpr Duration get_decision_timeout() const {
    return handover_timeout + 2 * directory_timeout;
  }
};

// Fails with kInvalidArgument unless the timers keep the order on which the protocol depends.
Result<void> check_timers(const ClusterOptions& options);

}  // namespace tenantdb::cluster
