#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/replication/outgoing_feed.h"

namespace tenantdb::cluster {

// The failed attempts to fill one server's copy after which a move fails, or a standby goes
// elsewhere.
inline constexpr int kMaxCopyFailures = 3;

enum class ReplicaState : std::uint8_t {
  kJoining,   // It is attaching, being copied or catching up.
  kReady,     // It holds the log that the owner inherited, and keeps up.
  kUnusable,  // Its copy is damaged, or cannot be continued from the owner's log.
  kLost,      // It has been unreachable, too slow or full for longer than its role allows.
};

// What an owner knows about one replica at one moment.
struct ReplicaView {
  CopyLocation location;
  ReplicaState state = ReplicaState::kJoining;
  FeedStatus feed;
  std::optional<FeedId> following_feed;
  bool has_followed = false;
  bool was_deferred = false;          // By a feed of this ownership; see AttachAction::kDefer.
  bool is_peer_lost = false;          // Of a standby or witness in kLost; see FailureDetector.
  bool is_disk_degraded = false;      // See DiskMonitor.
  bool is_excluded = false;           // See PeerClassifier.
  bool supports_member_lists = true;  // See ServerRecord. False until it has answered once.
  bool has_all_commits = true;        // It has acknowledged every committed record.
  // It holds every record from before the latest change of the copies that commits wait for.
  bool has_earlier_commits = false;
  // The error that ended the previous feed, until a later one has got further.
  std::optional<Error> error;
  // `error` is the last of several I/O errors or damaged transfers since it last followed.
  bool has_failed_repeatedly = false;
  // What it waits for or why it fails; empty while it makes progress.
  std::string delay_reason;
  // The time since it last followed, made progress, or waited in a queue.
  Duration stall_duration{};

  std::uint64_t copied_bytes = 0;
  std::uint64_t total_bytes = 0;
  std::uint64_t pinned_snapshot_bytes = 0;
  std::uint64_t pinned_tail_bytes = 0;
  bool exceeds_pinned_budget = false;
  std::uint64_t witness_bytes = 0;  // As in FeedStatus, but kept when a feed ends.
  std::uint64_t lag_commits = 0;
  std::optional<std::uint64_t> lag_bytes;  // An estimate of what it has yet to replay.
  std::uint64_t write_rate_limit = 0;      // In bytes per second; 0 for none.
  std::optional<Duration> catch_up_time;
};

}  // namespace tenantdb::cluster
