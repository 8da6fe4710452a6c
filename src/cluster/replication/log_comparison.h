#pragma once

#include <cstdint>
#include <optional>

#include "changelog/record.h"

// How an owner continues a replica's log, as a pure decision.
namespace tenantdb::cluster {

// The numeric values cross the network.
enum class CopyState : std::uint8_t { kMissing, kAwaitingSnapshot, kPresent, kDamaged };

// What a replica reports when a feed attaches.
struct ReplicaLog {
  CopyState state = CopyState::kMissing;
  changelog::Head head;
  changelog::Head committed;  // Records after it are in doubt.
  // Its in-doubt records include the log with which the owner began.
  bool contains_base = false;
  // It has held every committed record since it last followed an owner, without a restart.
  bool is_current = false;
  Epoch tail_epoch{};  // Of its last record, if that is in doubt.
};

struct LogComparison {
  ReplicaLog replica;
  bool is_standby = false;
  bool has_other_standby = false;
  bool is_owner_current = false;
  bool is_owner_incomplete = false;  // See AccountRecord.
  Sequence owner_committed{};
  Epoch owner_epoch{};               // Of its last record. Needed only if it lacks `replica.head`.
  bool owner_has_head = false;       // The owner's log contains `replica.head`.
  bool owner_has_committed = false;  // The owner's log contains `replica.committed`.
  bool has_snapshot = false;         // The owner still has the snapshot that it began to send.
};

enum class AttachAction : std::uint8_t {
  kContinue,
  kDiscardAfterBase,
  kDiscardAfterCommitted,
  kCreateCopy,
  kResumeSnapshot,
  kRejectCopy,  // The copy cannot be continued.
  kSupersede,   // As kRejectCopy, and the restarted owner holds every committed record.
  kYield,       // The standby holds commits that the restarted owner lacks, and takes over.
  // The restarted owner has all that this restarted standby has, but another standby may have more.
  // A feed would make this one count as current.
  kDefer,
};

AttachAction choose_attach_action(const LogComparison& comparison);

// A witness's log, beside that of a full copy which is to continue from it.
struct WitnessLog {
  Sequence start{};  // It begins after this commit.
  Sequence head{};
  Sequence copy_head{};
  Sequence copy_committed{};
  bool has_copy_head = false;
  bool has_copy_committed = false;
  bool copy_has_start = false;
  bool copy_has_head = false;
  bool is_head_removed = false;  // From the copy, by retention, so the hashes cannot be compared.
  // Of each log's last record. 0 if unknown, or if one log contains the other.
  Epoch tail_epoch{};
  Epoch copy_tail_epoch{};
};

// Whether the witness's log may have acknowledged commits that the copy lacks.
bool may_extend_copy(const WitnessLog& log);

// The commit after which the copy's records must be replaced by the witness's, so that both logs
// end alike. nullopt if the logs have a gap between them, or differ in a committed record.
std::optional<Sequence> find_splice_point(const WitnessLog& log);

}  // namespace tenantdb::cluster
