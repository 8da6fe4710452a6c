#pragma once

#include <cstdint>
#include <string>
#include <vector>

// What an owner does next about its replicas, as a pure decision. OwnerRole carries it out.
namespace tenantdb::cluster {

enum class ReplicaState : std::uint8_t {
  kAbsent,    // The record has none.
  kJoining,   // Attaching, being copied or catching up.
  kReady,     // Holds the log that the owner inherited, and keeps up.
  kUnusable,  // Its copy is damaged, or cannot be continued from the owner's log.
  kLost,      // Unreachable, too slow or full, for longer than its role allows.
};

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
};

struct OwnerView {
  int copy_count = 2;
  // The owner is known to hold every committed record. After a restart that takes a comparison with
  // the standby.
  bool is_current = false;
  bool is_serving = false;
  ReplicaState standby = ReplicaState::kAbsent;
  std::vector<CandidateView> candidates;
  // The standby's server is draining, or is a poor choice for this owner.
  bool is_standby_misplaced = false;
  bool has_move = false;
  // This server is draining, or is stopping and has a ready standby.
  bool must_leave = false;
  // False while backing off after no server could be chosen.
  bool may_choose_server = true;
};

enum class OwnerAction : std::uint8_t {
  kWait,
  kStartServing,
  kRemoveStandby,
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
  std::string server;  // The candidate's, if `action` applies to one.

  bool operator==(const OwnerDecision&) const = default;
};

OwnerDecision choose_owner_action(const OwnerView& view);

}  // namespace tenantdb::cluster
