#include "cluster/ownership.h"

#include <gtest/gtest.h>

#include "cluster/replication/log_comparison.h"
#include "cluster/roles/owner_policy.h"

namespace tenantdb::cluster {
namespace {

// `servers` has one letter each for the owner, the standby, the candidate and the move's
// destination, or '-' for none.
AccountRecord make_record(std::string_view servers, std::uint64_t epoch = 1) {
  const auto get_location = [&](std::size_t index) -> std::optional<CopyLocation> {
    if (servers[index] == '-') {
      return std::nullopt;
    }
    return CopyLocation{{servers[index]}, CopyId(servers[index])};
  };
  AccountRecord record{.epoch = Epoch{epoch},
                       .owner = *get_location(0),
                       .standby = get_location(1),
                       .candidate = get_location(2)};
  if (const auto destination = get_location(3)) {
    record.move = MoveRequest{MoveId{1}, destination->server};
  }
  return record;
}

TEST(OwnershipTest, ConfirmationFollowsItsDecisionTable) {
  for (const char* server : {"a", "b", "c"}) {
    EXPECT_EQ(confirm_record(make_record("abc-"), server, CopyHealth::kIntact),
              make_record("abc-", 2));
  }
  for (const CopyHealth health : {CopyHealth::kDamaged, CopyHealth::kOutdated}) {
    EXPECT_EQ(confirm_record(make_record("abcc"), "a", health), make_record("b-a-", 2));
    EXPECT_EQ(confirm_record(make_record("ab--"), "b", health), make_record("a-b-", 2));
    EXPECT_EQ(confirm_record(make_record("abc-"), "c", health), make_record("abc-", 2));
    EXPECT_EQ(confirm_record(make_record("a---"), "a", health).needs_recovery,
              health == CopyHealth::kOutdated);
  }
}

TEST(OwnershipTest, SwitchMakesTheSourceTheStandby) {
  EXPECT_EQ(switch_owner(make_record("a-cc")), make_record("ca--", 2));
  EXPECT_EQ(switch_owner(make_record("abcc")), make_record("cab-", 2));
  EXPECT_EQ(switch_owner(make_record("ab-b")), make_record("ba--", 2));
}

TEST(OwnershipTest, DestinationKeepsItsCopyUntilTheMoveEnds) {
  EXPECT_EQ(begin_move(make_record("abd-"), {MoveId{1}, "c"}, CopyId('c')), make_record("abcc"));
  EXPECT_EQ(begin_move(make_record("abc-"), {MoveId{1}, "c"}, CopyId{7}), make_record("abcc"));
  EXPECT_EQ(remove_standby(make_record("abcb")), make_record("a-bb", 2));
  EXPECT_EQ(remove_standby(make_record("abcc")), make_record("a-cc", 2));
  EXPECT_EQ(cancel_move(make_record("abcc")), make_record("ab--"));
  EXPECT_EQ(cancel_move(make_record("ab-b")), make_record("ab--"));
}

TEST(OwnerPolicyTest, RestartedOwnerNeitherServesWithoutItsStandbyNorRemovesIt) {
  EXPECT_EQ(choose_owner_action({.standby = ReplicaState::kLost}), OwnerAction::kWait);
  EXPECT_EQ(choose_owner_action({.standby = ReplicaState::kUnusable}), OwnerAction::kWait);
  EXPECT_EQ(choose_owner_action({.is_current = true, .standby = ReplicaState::kLost}),
            OwnerAction::kRemoveStandby);
  EXPECT_EQ(choose_owner_action({.is_current = true, .standby = ReplicaState::kReady}),
            OwnerAction::kStartServing);
}

TEST(OwnerPolicyTest, CandidateIsPublishedOnlyAfterCommitsHaveWaitedForIt) {
  OwnerView view{.is_current = true, .is_serving = true};
  EXPECT_EQ(choose_owner_action(view), OwnerAction::kChooseCandidate);
  view.candidate = ReplicaState::kJoining;
  EXPECT_EQ(choose_owner_action(view), OwnerAction::kWait);
  view.candidate = ReplicaState::kReady;
  EXPECT_EQ(choose_owner_action(view), OwnerAction::kBeginPromotion);
  view.promotion = PromotionState::kWaiting;
  EXPECT_EQ(choose_owner_action(view), OwnerAction::kWait);
  view.promotion = PromotionState::kReached;
  EXPECT_EQ(choose_owner_action(view), OwnerAction::kPublishCandidate);
  view.candidate = ReplicaState::kJoining;
  EXPECT_EQ(choose_owner_action(view), OwnerAction::kCancelPromotion);
}

TEST(LogComparisonTest, StandbyNeverDiscardsRecords) {
  LogComparison comparison{.replica = {.state = CopyState::kPresent, .contains_base = true},
                           .is_standby = true,
                           .is_owner_current = true,
                           .owner_has_committed = true};
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kRejectCopy);
  comparison.owner_has_head = true;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kContinue);
}

TEST(LogComparisonTest, BetweenRestartedCopiesCommittedRecordsWinAndThenTheLaterEpoch) {
  LogComparison comparison{
      .replica = {.state = CopyState::kPresent, .committed = {Sequence{7}}, .tail_epoch = Epoch{2}},
      .is_standby = true,
      .owner_committed = Sequence{6},
      .owner_epoch = Epoch{3}};
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kYield);
  comparison.owner_has_committed = true;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kSupersede);
  comparison.replica.tail_epoch = Epoch{4};
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kYield);
}

TEST(LogComparisonTest, CandidateKeepsTheLongestPrefixKnownToMatch) {
  LogComparison comparison{.is_owner_current = true};
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kCreateCopy);
  comparison.replica.state = CopyState::kPresent;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kRejectCopy);
  comparison.owner_has_committed = true;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kDiscardAfterCommitted);
  comparison.replica.contains_base = true;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kDiscardAfterBase);
  comparison.owner_has_head = true;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kContinue);
  comparison.replica.state = CopyState::kAwaitingSnapshot;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kRejectCopy);
  comparison.has_snapshot = true;
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kResumeSnapshot);
}

}  // namespace
}  // namespace tenantdb::cluster
