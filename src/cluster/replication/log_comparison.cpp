#include "cluster/replication/log_comparison.h"

namespace tenantdb::cluster {
namespace {

// A published standby discards only records that a current owner lacks, since it may not know yet
// that the others are committed.
AttachAction choose_standby_action(const LogComparison& comparison) {
  const ReplicaLog& replica = comparison.replica;
  if (replica.state != CopyState::kPresent) {
    return AttachAction::kRejectCopy;
  }
  // Such an owner's log may end in a commit that the standby, as the owner, has served without.
  if (comparison.is_owner_incomplete && !comparison.is_owner_current) {
    return AttachAction::kYield;
  }
  if (comparison.owner_has_head) {
    return AttachAction::kContinue;
  }
  // The source of a lost hand-over may hold records that never reached the new owner.
  if (comparison.is_owner_current) {
    return replica.contains_base ? AttachAction::kDiscardAfterBase : AttachAction::kRejectCopy;
  }
  // Committed records are final. Between two tails in doubt, the later epoch was written by an
  // owner that held all that the earlier one committed.
  const bool has_better_log = comparison.owner_has_committed
                                  ? replica.tail_epoch >= comparison.owner_epoch
                                  : replica.committed.sequence > comparison.owner_committed;
  return replica.is_current || replica.contains_base || has_better_log ? AttachAction::kYield
                                                                       : AttachAction::kSupersede;
}

AttachAction choose_candidate_action(const LogComparison& comparison) {
  const ReplicaLog& replica = comparison.replica;
  if (replica.state == CopyState::kMissing) {
    return AttachAction::kCreateCopy;
  }
  if (replica.state == CopyState::kAwaitingSnapshot && comparison.has_snapshot &&
      comparison.owner_has_head) {
    return AttachAction::kResumeSnapshot;
  }
  if (replica.state != CopyState::kPresent) {
    return AttachAction::kRejectCopy;
  }
  if (comparison.owner_has_head) {
    return AttachAction::kContinue;
  }
  if (replica.contains_base) {
    return AttachAction::kDiscardAfterBase;
  }
  return comparison.owner_has_committed ? AttachAction::kDiscardAfterCommitted
                                        : AttachAction::kRejectCopy;
}

}  // namespace

AttachAction choose_attach_action(const LogComparison& comparison) {
  if (!comparison.is_standby) {
    return choose_candidate_action(comparison);
  }
  const AttachAction action = choose_standby_action(comparison);
  const bool is_conclusive =
      comparison.is_owner_current || comparison.replica.is_current || !comparison.has_other_standby;
  return !is_conclusive && (action == AttachAction::kContinue || action == AttachAction::kSupersede)
             ? AttachAction::kDefer
             : action;
}

// Of two diverged logs, the later epoch was written by an owner that held all that the earlier one
// committed.
bool may_extend_copy(const WitnessLog& log) {
  const bool is_copy_later = log.tail_epoch != Epoch{} && log.copy_tail_epoch > log.tail_epoch;
  return !log.copy_has_head && !log.is_head_removed && !is_copy_later;
}

std::optional<Sequence> find_splice_point(const WitnessLog& log) {
  const std::pair<bool, Sequence> common_commits[] = {{log.copy_has_head, log.head},
                                                      {log.has_copy_head, log.copy_head},
                                                      {log.has_copy_committed, log.copy_committed},
                                                      {log.copy_has_start, log.start}};
  for (const auto& [is_common, sequence] : common_commits) {
    if (is_common && sequence >= log.copy_committed) {
      return sequence;
    }
  }
  return std::nullopt;
}

}  // namespace tenantdb::cluster
