#include "model.h"

#include <gtest/gtest.h>

#include <iostream>

namespace tenantdb::model {
namespace {

void expect_no_violation(int server_count, Budget budget) {
  const SearchResult result = check_model(server_count, budget, Rule::kNone);
  EXPECT_EQ(result.violation, Violation::kNone) << result.trace;
  std::cout << "state_count=" << result.state_count << '\n';
}

// Within `budget`, all rules together are enough, and each of `rules` is needed.
void expect_needed_rules(int server_count, Budget budget,
                         std::initializer_list<std::pair<Rule, Violation>> rules) {
  expect_no_violation(server_count, budget);
  for (const auto& [rule, violation] : rules) {
    const SearchResult result = check_model(server_count, budget, rule);
    EXPECT_EQ(result.violation, violation) << "rule=" << static_cast<int>(rule) << '\n'
                                           << result.trace;
  }
}

TEST(ModelTest, PairWithARestartFromAnOldDisk) {
  expect_needed_rules(
      2, {.writes = 1, .moves = 1, .other_requests = 2, .restarts = 1, .disk_faults = 1},
      {{Rule::kStopServing, Violation::kStaleRead},
       {Rule::kSyncBeforeHandover, Violation::kLostCommit},
       {Rule::kBindToRevision, Violation::kLostCommit},
       {Rule::kStoreByCas, Violation::kLostCommit},
       {Rule::kAloneByCas, Violation::kLostCommit},
       {Rule::kCloseFeed, Violation::kStaleRead},
       {Rule::kCommitBeforeRead, Violation::kStaleRead},
       {Rule::kConfirmAfterRestart, Violation::kStaleRead},
       {Rule::kAttachBeforeRemoval, Violation::kLostCommit},
       {Rule::kSyncCatchUp, Violation::kLostCommit},
       {Rule::kKeepLongerLog, Violation::kLostCommit}});
}

TEST(ModelTest, PairWithWritesOnBothSidesOfAHandover) {
  expect_needed_rules(2, {.writes = 2, .moves = 1, .other_requests = 1, .disconnects = 1},
                      {{Rule::kReceiveWholeLog, Violation::kLostCommit}});
}

TEST(ModelTest, MoveToAThirdServer) {
  expect_needed_rules(3, {.writes = 1, .moves = 1, .publications = 1, .other_requests = 1},
                      {{Rule::kPublishFirst, Violation::kLostCommit},
                       {Rule::kWaitForCandidate, Violation::kStaleRead},
                       {Rule::kAnswerWritesFirst, Violation::kLostCommit}});
}

TEST(ModelTest, PairWithTwoProcessesUnderOneName) {
  expect_needed_rules(
      2, {.writes = 1, .moves = 1, .publications = 1, .other_requests = 1, .replacements = 1},
      {{Rule::kCheckIncarnation, Violation::kLostCommit},
       {Rule::kDistrustReplacement, Violation::kLostCommit},
       {Rule::kConfirmLearnedOwnership, Violation::kLostCommit},
       {Rule::kKeepReplicaOnHint, Violation::kLostCommit},
       {Rule::kCheckProcessBeforePublication, Violation::kLostCommit}});
}

TEST(ModelTest, PeerOfAReplacedProcessRestarts) {
  expect_needed_rules(
      2, {.writes = 1, .moves = 1, .publications = 1, .restarts = 1, .replacements = 1},
      {{Rule::kCheckProcessAfterRestart, Violation::kLostCommit}});
}

TEST(ModelTest, RestartedStandbyResumesATakeover) {
  expect_needed_rules(2,
                      {.writes = 1,
                       .moves = 1,
                       .other_requests = 2,
                       .restarts = 1,
                       .disk_faults = 1,
                       .takeover_intents = 1},
                      {{Rule::kRefuseFeedUnderIntent, Violation::kLostCommit},
                       {Rule::kBindIntentToRevision, Violation::kLostCommit}});
}

TEST(ModelTest, ImageOfARunningStandbyResumesATakeover) {
  expect_needed_rules(2,
                      {.writes = 1, .other_requests = 2, .replacements = 1, .takeover_intents = 1},
                      {{Rule::kEndInheritedIntent, Violation::kStaleRead}});
}

// This takes about 90 s and 1.6 GiB.
TEST(ModelTest, LargerBounds) {
  expect_no_violation(2, {.writes = 2,
                          .moves = 2,
                          .other_requests = 2,
                          .disconnects = 1,
                          .restarts = 1,
                          .disk_faults = 1});
  expect_no_violation(2, {.writes = 1,
                          .moves = 1,
                          .other_requests = 2,
                          .disconnects = 1,
                          .restarts = 2,
                          .disk_faults = 1});
  expect_no_violation(3, {.writes = 1,
                          .moves = 1,
                          .publications = 1,
                          .other_requests = 1,
                          .restarts = 1,
                          .disk_faults = 1});
  expect_no_violation(3, {.writes = 1, .moves = 1, .publications = 2, .other_requests = 2});
  expect_no_violation(
      2, {.writes = 1, .moves = 1, .publications = 1, .other_requests = 2, .replacements = 1});
  expect_no_violation(
      2, {.writes = 1, .publications = 1, .other_requests = 1, .restarts = 1, .replacements = 1});
}

}  // namespace
}  // namespace tenantdb::model
