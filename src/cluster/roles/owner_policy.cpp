#include "cluster/roles/owner_policy.h"

namespace tenantdb::cluster {
namespace {

OwnerAction choose_promotion_action(const OwnerView& view) {
  if (view.candidate != ReplicaState::kReady) {
    return OwnerAction::kCancelPromotion;
  }
  return view.promotion == PromotionState::kReached ? OwnerAction::kPublishCandidate
                                                    : OwnerAction::kWait;
}

OwnerAction choose_standby_action(const OwnerView& view) {
  const bool needs_standby = view.standby == ReplicaState::kAbsent || view.is_standby_misplaced;
  if (view.candidate == ReplicaState::kReady) {
    return OwnerAction::kBeginPromotion;
  }
  if (view.candidate == ReplicaState::kLost && view.standby != ReplicaState::kAbsent) {
    return OwnerAction::kRetireCandidate;
  }
  if (view.candidate != ReplicaState::kJoining && needs_standby && view.may_choose_server) {
    return OwnerAction::kChooseCandidate;
  }
  return OwnerAction::kWait;
}

}  // namespace

OwnerAction choose_owner_action(const OwnerView& view) {
  const bool has_standby = view.standby != ReplicaState::kAbsent;
  // Until the owner is current, the standby may hold the only copy of some commits.
  if (view.is_current &&
      (view.standby == ReplicaState::kLost || view.standby == ReplicaState::kUnusable)) {
    return OwnerAction::kRemoveStandby;
  }
  if (!view.is_serving) {
    const bool may_serve = !has_standby || view.standby == ReplicaState::kReady;
    return may_serve ? OwnerAction::kStartServing : OwnerAction::kWait;
  }
  if (view.promotion != PromotionState::kNone) {
    return choose_promotion_action(view);
  }
  if (view.copy_count == 1 && !view.has_move &&
      (has_standby || view.candidate != ReplicaState::kAbsent)) {
    return OwnerAction::kRetireReplicas;
  }
  if (view.candidate == ReplicaState::kUnusable) {
    return OwnerAction::kRenewCandidate;
  }
  if (view.has_move) {
    return OwnerAction::kWait;
  }
  if (view.must_leave && view.may_choose_server) {
    return OwnerAction::kMoveAway;
  }
  return view.copy_count == 1 ? OwnerAction::kWait : choose_standby_action(view);
}

}  // namespace tenantdb::cluster
