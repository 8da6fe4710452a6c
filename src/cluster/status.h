#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "cluster/directory/records.h"

// What a server reports to operators about its moves and copies.
namespace tenantdb::cluster {

enum class MovePhase : std::uint8_t {
  kQueued,
  kCopying,
  kCatchingUp,
  kSwitching,
  kCompleted,
  kCancelled,
  kFailed,
};

// "queued", "copying", "catching_up", "switching", "completed", "cancelled" or "failed".
std::string_view get_phase_name(MovePhase phase);

inline bool has_ended(MovePhase phase) {
  return phase >= MovePhase::kCompleted;
}

struct MoveStatus {
  MoveId id{};
  std::string account_name;
  std::string source;
  std::string destination;
  MovePhase phase = MovePhase::kQueued;
  // What the move waits for, or why it failed. Empty while it makes progress.
  std::string detail;
  std::uint64_t copied_bytes = 0;
  std::uint64_t total_bytes = 0;     // Of the snapshot and the change history.
  std::uint64_t retained_bytes = 0;  // Pinned on the source for this move.
  std::uint64_t lag_commits = 0;
  // The account's limit in change log bytes per second, while it is slowed so that the move
  // converges.
  std::optional<double> write_rate_limit;
  Duration duration{};
  std::optional<Duration> estimated_remaining;
  std::uint32_t fence_count = 0;
  Duration write_pause{};  // The longest time for which the account was fenced.
};

enum class CopyRole : std::uint8_t {
  kOwner,
  kStandby,
  kCandidate,
  kRetired,  // No longer in the record; deleted once the account has all its copies.
};

// "owner", "standby", "candidate" or "retired".
std::string_view get_role_name(CopyRole role);

// Tells an operator where a recovery can use the witness's log. Starts with "; ", or is empty.
std::string describe_predecessor(const AccountRecord& record);

struct CopyStatus {
  AccountRecord record;  // As this server last saw it.
  CopyRole role = CopyRole::kRetired;
  bool serving = false;
  bool is_damaged = false;  // It has tolerated damage, which `detail` describes.
  bool lacks_history = false;
  bool supplies_history = false;   // Another copy may still need a retired copy's change logs.
  bool has_diverged_copy = false;  // A retired copy has commits that the owner lacks.
  bool has_witness_log = false;    // The latest recovery has fetched a complete witness's log.
  // Why an owner does not serve or lacks a standby, or why a replica is not current. Else empty.
  std::string detail;
  Sequence applied_sequence{};
  std::uint64_t commits_per_second = 0;  // Over the last few seconds.
};

// A copy that the directory does not explain. It is kept, and is given no role.
struct UnexplainedCopy {
  std::string account_name;
  std::string reason;
  bool is_undecided = false;            // As in AccountRecord.
  bool awaits_pending_standby = false;  // Its record is decided, but may come from a backup.
};

struct MoveTotals {
  std::uint64_t completed_count = 0;
  std::uint64_t cancelled_count = 0;
  std::uint64_t failed_count = 0;
  Duration total_write_pause{};
  Duration max_write_pause{};
};

// Totals since the process started.
struct NodeStatistics {
  MoveTotals moves;                  // From this server.
  std::uint64_t sent_bytes = 0;      // Of snapshots and catch-up records, for moves and standbys.
  std::uint64_t failover_count = 0;  // Accounts that this server took over.
  std::uint64_t standby_removal_count = 0;
  // How often an account has begun to be served here with a witness that it did not have here.
  std::uint64_t witness_start_count = 0;
  std::uint64_t witness_count = 0;  // On this server, now.
  std::string disk_problem;         // Empty unless the disk is slow, failing or full.
};

}  // namespace tenantdb::cluster
