#pragma once

#include <cstdint>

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

struct OwnerView {
  int copy_count = 2;
  // The owner is known to hold every committed record. After a restart that takes a comparison with
  // the standby.
  bool is_current = false;
  bool is_serving = false;
  ReplicaState standby = ReplicaState::kAbsent;
  ReplicaState candidate = ReplicaState::kAbsent;
  PromotionState promotion = PromotionState::kNone;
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
  kChooseCandidate,  // Adds a candidate, or replaces a lost one.
  kRenewCandidate,   // Starts over with a new copy on the same server.
  kRetireCandidate,
  kBeginPromotion,
  kCancelPromotion,
  kPublishCandidate,
  kMoveAway,
};

OwnerAction choose_owner_action(const OwnerView& view);

}  // namespace tenantdb::cluster
