#include "cluster/ownership.h"

#include <gtest/gtest.h>

#include "cluster/replication/log_comparison.h"
#include "cluster/roles/replica_policy.h"
#include "record_literal.h"

namespace tenantdb::cluster {
namespace {

TEST(OwnershipTest, RecordAllowsCommitsAloneUntilTheyWaitForAnotherDisk) {
  const AccountRecord alone = assign_witness(make_record("a-b-"), std::nullopt, true);
  EXPECT_TRUE(retire_replicas(alone).commits_alone);
  EXPECT_TRUE(assign_witness(alone, Witness{{"c", CopyId{1}}}, true).commits_alone);
  EXPECT_FALSE(publish_candidate(alone, "b").commits_alone);
  EXPECT_FALSE(force_owner(alone, alone.candidates.at(0)).commits_alone);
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

TEST(OwnershipTest, MissingCopyIsRebuiltUnderANewIdentifierUnlessItIsTheOnlyOne) {
  EXPECT_EQ(confirm_record(make_record("a---"), "a", CopyHealth::kMissing), make_record("a---", 2));
  for (const char* server : {"a", "b", "c"}) {
    const AccountRecord record = confirm_record(make_record("abc-"), server, CopyHealth::kMissing);
    EXPECT_EQ(get_role(record, server), CopyRole::kCandidate);
    EXPECT_NE(find_copy_id(record, server), CopyId(*server));
  }
}

TEST(OwnershipTest, CutoverMakesTheSourceTheStandbyAndKeepsTheFormerOneAsACandidate) {
  const auto cut_over = [](const AccountRecord& published) {
    AccountRecord record = hand_over(published);
    EXPECT_FALSE(std::exchange(record.is_stored, true));
    EXPECT_TRUE(is_newer(record, published));
    return record;
  };
  EXPECT_EQ(cut_over(publish_candidate(make_record("a-cc"), "c")), make_record("ca--", 3));
  EXPECT_EQ(cut_over(publish_candidate(make_record("abcc"), "c")), make_record("cab-", 3));
  EXPECT_EQ(cut_over(make_record("ab-b")), make_record("ba--", 2));
}

TEST(OwnershipTest, RestartedMemberNeverReusesTheEpochOfAHandover) {
  const AccountRecord record = make_record("ab-b");
  for (const CopyHealth health : {CopyHealth::kIntact, CopyHealth::kDamaged}) {
    for (const char* server : {"a", "b"}) {
      EXPECT_GT(confirm_record(record, server, health).epoch, hand_over(record).epoch);
    }
  }
  EXPECT_GT(force_owner(record, record.owner).epoch, hand_over(record).epoch);
}

TEST(OwnershipTest, DestinationKeepsItsCopyUntilTheMoveEnds) {
  EXPECT_EQ(begin_move(make_record("abd-"), {MoveId{1}, "c"}, CopyId('c')), make_record("abdcc"));
  EXPECT_EQ(begin_move(make_record("abc-"), {MoveId{1}, "c"}, CopyId{7}), make_record("abcc"));
  EXPECT_EQ(remove_standby(make_record("abcb"), "b"), make_record("a-cbb", 2));
  EXPECT_EQ(remove_standby(make_record("abcc"), "b"), make_record("a-cbc", 2));
  EXPECT_EQ(cancel_move(make_record("abcc")), make_record("ab--"));
  EXPECT_EQ(cancel_move(make_record("ab-b")), make_record("ab--"));
}

TEST(OwnerPolicyTest, RestartedOwnerNeitherServesWithoutItsStandbyNorRemovesIt) {
  EXPECT_EQ(choose_owner_action({.standbys = {{"b", ReplicaState::kLost}}}).action,
            OwnerAction::kWait);
  EXPECT_EQ(choose_owner_action({.standbys = {{"b", ReplicaState::kUnusable}}}).action,
            OwnerAction::kWait);
  EXPECT_EQ(
      choose_owner_action({.is_current = true, .standbys = {{"b", ReplicaState::kLost}}}).action,
      OwnerAction::kRemoveStandby);
  EXPECT_EQ(
      choose_owner_action({.is_current = true, .standbys = {{"b", ReplicaState::kReady}}}).action,
      OwnerAction::kStartServing);
}

TEST(OwnerPolicyTest, CandidateIsPublishedOnlyAfterCommitsHaveWaitedForIt) {
  OwnerView view{.is_current = true, .is_serving = true};
  EXPECT_EQ(choose_owner_action(view).action, OwnerAction::kAddCandidate);
  CandidateView& candidate = view.candidates.emplace_back();
  candidate.state = ReplicaState::kJoining;
  EXPECT_EQ(choose_owner_action(view).action, OwnerAction::kWait);
  candidate.state = ReplicaState::kReady;
  EXPECT_EQ(choose_owner_action(view).action, OwnerAction::kBeginPromotion);
  candidate.promotion = PromotionState::kWaiting;
  EXPECT_EQ(choose_owner_action(view).action, OwnerAction::kWait);
  candidate.promotion = PromotionState::kReached;
  EXPECT_EQ(choose_owner_action(view).action, OwnerAction::kPublishCandidate);
  candidate.state = ReplicaState::kJoining;
  EXPECT_EQ(choose_owner_action(view).action, OwnerAction::kCancelPromotion);
}

TEST(LogComparisonTest, StandbyDiscardsOnlyRecordsThatACurrentOwnerLacks) {
  LogComparison comparison{.replica = {.state = CopyState::kPresent, .contains_base = true},
                           .is_standby = true,
                           .is_owner_current = true,
                           .owner_has_committed = true};
  EXPECT_EQ(choose_attach_action(comparison), AttachAction::kDiscardAfterBase);
  comparison.replica.contains_base = false;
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
