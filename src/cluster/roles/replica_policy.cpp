#include "cluster/roles/replica_policy.h"

#include <algorithm>

namespace tenantdb::cluster {
namespace {

OwnerAction choose_promotion_action(const CandidateView& candidate) {
  if (candidate.state != ReplicaState::kReady) {
    return OwnerAction::kCancelPromotion;
  }
  return candidate.promotion == PromotionState::kReached ? OwnerAction::kPublishCandidate
                                                         : OwnerAction::kWait;
}

// Whether `candidate` is on its way to restoring a missing standby. A destination that has no copy
// yet does not count, since the operator chose its server for another purpose.
bool is_next_standby(const CandidateView& candidate) {
  return candidate.state != ReplicaState::kLost &&
         (!candidate.is_destination || candidate.has_followed);
}

bool has_all_standbys(const OwnerView& view) {
  return std::ssize(view.standbys) >= std::max(1, view.copy_count - 1);
}

OwnerAction choose_candidate_action(const OwnerView& view, const CandidateView& candidate) {
  const bool is_complete = has_all_standbys(view);
  if (candidate.state == ReplicaState::kUnusable) {
    return OwnerAction::kRenewCandidate;
  }
  // A former standby stays a candidate until the move has ended, and then regains its role.
  const bool is_needed =
      (candidate.is_destination && view.has_move_converged) ||
      (view.copy_count > 1 && !(is_complete && view.has_move) && !view.allows_handover);
  if (candidate.state == ReplicaState::kReady && is_needed) {
    return OwnerAction::kBeginPromotion;
  }
  // A copy that may be whole stays until there is a standby: if the owner's files are damaged, it
  // can still catch up, but no new copy can be made.
  const bool may_be_whole = candidate.has_followed || candidate.is_inherited;
  if (candidate.state == ReplicaState::kLost && !candidate.is_destination &&
      (is_complete || (!may_be_whole && std::ranges::any_of(view.candidates, is_next_standby)))) {
    return OwnerAction::kRetireCandidate;
  }
  return OwnerAction::kWait;
}

}  // namespace

std::string choose_leaving_standby(const OwnerView& view) {
  const auto misplaced = std::ranges::find_if(view.standbys, &StandbyView::is_misplaced);
  if (misplaced != view.standbys.end()) {
    return misplaced->server;
  }
  return view.standbys.empty() ? "" : view.standbys.front().server;
}

OwnerDecision choose_owner_action(const OwnerView& view) {
  for (const StandbyView& standby : view.standbys) {
    // Until the owner is current, a standby may hold the only copy of some commits.
    if (view.is_current &&
        (standby.state == ReplicaState::kLost || standby.state == ReplicaState::kUnusable)) {
      return {OwnerAction::kRemoveStandby, standby.server};
    }
  }
  if (view.is_current && view.standbys.empty() &&
      (view.witness == WitnessState::kMissing || view.witness == WitnessState::kFailed)) {
    return {OwnerAction::kReplaceWitness};
  }
  const bool are_standbys_ready = std::ranges::all_of(
      view.standbys,
      [](const StandbyView& standby) { return standby.state == ReplicaState::kReady; });
  // A takeover with a witness has made the former owner the standby, and that has returned.
  if (view.is_current && !view.standbys.empty() && are_standbys_ready &&
      view.witness != WitnessState::kNotNeeded) {
    return {OwnerAction::kRetireWitness};
  }
  if (!view.is_serving) {
    return {view.is_current && are_standbys_ready && view.witness != WitnessState::kJoining
                ? OwnerAction::kStartServing
                : OwnerAction::kWait};
  }
  for (const CandidateView& candidate : view.candidates) {
    if (candidate.promotion != PromotionState::kNone) {
      return {choose_promotion_action(candidate), candidate.server};
    }
  }
  if (view.copy_count == 1 && !view.has_move &&
      !(view.standbys.empty() && view.candidates.empty() && !view.has_former_members &&
        view.witness == WitnessState::kNotNeeded)) {
    return {OwnerAction::kRetireReplicas};
  }
  if (std::ssize(view.standbys) >= view.copy_count && !view.has_move && are_standbys_ready) {
    return {OwnerAction::kRetireStandby, choose_leaving_standby(view)};
  }
  if (!view.has_move && view.must_leave && view.may_choose_server) {
    return {OwnerAction::kMoveAway};
  }
  for (const CandidateView& candidate : view.candidates) {
    if (const OwnerAction action = choose_candidate_action(view, candidate);
        action != OwnerAction::kWait) {
      return {action, candidate.server};
    }
  }
  if (view.witness == WitnessState::kSought) {
    return {OwnerAction::kReplaceWitness};
  }
  const bool needs_standby =
      view.copy_count > 1 &&
      (!has_all_standbys(view) || std::ranges::any_of(view.standbys, &StandbyView::is_misplaced)) &&
      std::ranges::none_of(view.candidates, is_next_standby);
  return {needs_standby && view.may_choose_server ? OwnerAction::kAddCandidate
                                                  : OwnerAction::kWait};
}

}  // namespace tenantdb::cluster
