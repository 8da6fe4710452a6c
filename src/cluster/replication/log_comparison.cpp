#include "cluster/replication/log_comparison.h"

namespace tenantdb::cluster {
namespace {

// A published standby never discards records: it may not know yet that they are committed.
AttachAction choose_standby_action(const LogComparison& comparison) {
  const ReplicaLog& replica = comparison.replica;
  if (replica.state != CopyState::kPresent) {
    return AttachAction::kRejectCopy;
  }
  if (comparison.owner_has_head) {
    return AttachAction::kContinue;
  }
  const bool is_standby_better = replica.is_current || replica.contains_base ||
                                 replica.committed.sequence > comparison.owner_sequence;
  return !comparison.is_owner_current && is_standby_better ? AttachAction::kYield
                                                           : AttachAction::kRejectCopy;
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
  return comparison.is_standby ? choose_standby_action(comparison)
                               : choose_candidate_action(comparison);
}

}  // namespace tenantdb::cluster
