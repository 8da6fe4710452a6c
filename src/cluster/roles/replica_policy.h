#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/replication/replica_view.h"

// What an owner does next about its replicas, as a pure decision.
namespace tenantdb::cluster {

enum class PromotionState : std::uint8_t {
  kNone,
  kWaiting,  // Commits wait for the candidate, which still lacks earlier ones.
  kReached,  // The candidate holds every committed record.
};

struct CandidateView {
  std::string server;
  ReplicaState state = ReplicaState::kJoining;
  PromotionState promotion = PromotionState::kNone;
  bool is_destination = false;
  bool has_followed = false;  // It has had a whole copy, and only needs to catch up.
  bool is_inherited = false;  // The record named it when this ownership began.
};

struct StandbyView {
  std::string server;
  ReplicaState state = ReplicaState::kJoining;
  // Its server is draining or degraded, or is a poor choice for this owner.
  bool is_misplaced = false;
};

enum class WitnessState : std::uint8_t {
  kNotNeeded,
  kMissing,   // Commits wait until a witness is named, or the record allows them without one.
  kDeferred,  // The owner serves without one, and is not due to look for one.
  kSought,    // It serves without one or with a draining or full one, and is due to look again.
  kJoining,
  kReady,
  kFailed,  // It is lost or unusable.
};

struct OwnerView {
  int copy_count = 2;
  // The owner is known to hold every committed record. After a restart that takes a comparison with
  // a standby.
  bool is_current = false;
  bool is_serving = false;
  std::vector<StandbyView> standbys;
  WitnessState witness = WitnessState::kNotNeeded;
  std::vector<CandidateView> candidates;
  bool has_former_members = false;  // The record has a predecessor or a former witness.
  bool has_move = false;
  bool has_move_converged = false;  // Its destination may become the standby, for the cutover.
  bool allows_handover = false;     // It has become one.
  // This server is draining, or is stopping and has a ready standby.
  bool must_leave = false;
  // False while backing off after no server could be chosen.
  bool may_choose_server = true;
};

enum class OwnerAction : std::uint8_t {
  kWait,
  kStartServing,
  kRemoveStandby,
  kReplaceWitness,  // Also names the first one.
  kRetireWitness,
  kRetireStandby,
  kRetireReplicas,
  kAddCandidate,
  kRenewCandidate,  // Starts over with a new copy on the same server.
  kRetireCandidate,
  kBeginPromotion,
  kCancelPromotion,
  kPublishCandidate,
  kMoveAway,
};

struct OwnerDecision {
  OwnerAction action = OwnerAction::kWait;
  std::string server;  // The replica's, if `action` applies to one.

  bool operator==(const OwnerDecision&) const = default;
};

// The standby that a new one replaces, or that an account with too many gives up. Empty if none.
std::string choose_leaving_standby(const OwnerView& view);
OwnerDecision choose_owner_action(const OwnerView& view);

}  // namespace tenantdb::cluster
