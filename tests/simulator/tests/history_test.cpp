#include "simulator/workload/history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "txn/space.h"

namespace tenantdb::simulator {
namespace {

using testing::StartsWith;

std::string make_key(std::uint32_t database) {
  std::string key;
  txn::append_engine_key(key, {DatabaseId{database}, SpaceId{1}}, "key");
  return key;
}

// Starts from a correct history of two commits, each of which writes two databases.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    add_commit(std::nullopt, "first");
    add_commit("first", "second");
  }

  void add_commit(const Value& before, const std::string& after) {
    const std::uint64_t number = state_.log.size() + 1;
    LoggedCommit commit{.id = TransactionId{number}, .epoch = Epoch{1}, .record_hashes = {number}};
    for (const std::uint32_t database : {1, 2}) {
      commit.changes.writes[make_key(database)] = {before, after};
      commit.positions[DatabaseId{database}] = LogPosition{number};
      state_.contents[make_key(database)] = after;
    }
    history_.commits[commit.id] = {commit.changes, Outcome::kAcknowledged, "s0#1", 10 * number,
                                   10 * number + 5};
    state_.log.push_back(commit);
  }

  void add_read(const Value& first, const Value& second, Tick start) {
    history_.observations.push_back(
        {{{make_key(1), first}, {make_key(2), second}}, "s0#1", start, start + 1});
  }

  std::string find_violation() const {
    const Result<void> status = check_history(history_, state_);
    return status.ok() ? "" : status.error().message;
  }

  History history_;
  FinalState state_;
};

TEST_F(HistoryTest, FindsALostUniqueWriteWithoutTheLog) {
  history_.commits[TransactionId{1}].changes.writes[make_key(3)] = {std::nullopt, "unique"};
  EXPECT_FALSE(check_unique_writes(history_, state_.contents).ok());
  state_.contents[make_key(3)] = "unique";
  EXPECT_TRUE(check_unique_writes(history_, state_.contents).ok());
}

TEST_F(HistoryTest, AcceptsReadsThatOverlapACommit) {
  add_read(std::nullopt, std::nullopt, 1);
  add_read("first", "first", 21);
  add_read("second", "second", 23);
  history_.commits[TransactionId{3}] = {.outcome = Outcome::kUnknown};
  EXPECT_EQ(find_violation(), "");
}

TEST_F(HistoryTest, DetectsALostCommit) {
  history_.commits[TransactionId{3}] = {.outcome = Outcome::kAcknowledged};
  EXPECT_THAT(find_violation(), StartsWith("P1: acknowledged commit is lost"));
}

TEST_F(HistoryTest, DetectsALoggedRollback) {
  history_.commits[TransactionId{2}].outcome = Outcome::kRolledBack;
  EXPECT_THAT(find_violation(), StartsWith("P1: log holds"));
}

TEST_F(HistoryTest, DetectsAnExposedRecordThatWasDiscarded) {
  history_.seen_records.push_back({Sequence{2}, 99});
  EXPECT_THAT(find_violation(), StartsWith("P1: a log reader saw"));
}

TEST_F(HistoryTest, AcceptsADiscardedRecordOfARejectedImageOnlyWithoutAnOutcome) {
  history_.seen_records.push_back({Sequence{3}, 99, "s0#2", TransactionId{3}, true});
  EXPECT_THAT(find_violation(), StartsWith("P1: a log reader saw"));
  history_.commits[TransactionId{3}].outcome = Outcome::kUnknown;
  EXPECT_EQ(find_violation(), "");
  history_.commits[TransactionId{3}].outcome = Outcome::kRolledBack;
  EXPECT_THAT(find_violation(), StartsWith("P1: a log reader saw"));
}

TEST_F(HistoryTest, DetectsADirtyRead) {
  add_read("other", "first", 16);
  EXPECT_THAT(find_violation(), StartsWith("P1: read returned"));
}

TEST_F(HistoryTest, DetectsAGap) {
  state_.log[1].positions[DatabaseId{2}] = LogPosition{3};
  EXPECT_THAT(find_violation(), StartsWith("P2: gap"));
}

TEST_F(HistoryTest, DetectsALostUpdate) {
  add_commit("first", "third");
  EXPECT_THAT(find_violation(), StartsWith("P2: lost update"));
}

TEST_F(HistoryTest, DetectsDataThatDiffersFromTheLog) {
  state_.contents[make_key(1)] = "first";
  EXPECT_THAT(find_violation(), StartsWith("P2: data differs"));
}

TEST_F(HistoryTest, DetectsTwoWritersInOneEpoch) {
  history_.commits[TransactionId{2}].process = "s1#1";
  EXPECT_THAT(find_violation(), StartsWith("P3"));
}

TEST_F(HistoryTest, DetectsAStaleRead) {
  add_read("first", "first", 26);
  EXPECT_THAT(find_violation(), StartsWith("P4"));
}

TEST_F(HistoryTest, DetectsAReadThatGoesBackDuringACommit) {
  add_read("second", "second", 21);
  add_read("first", "first", 23);
  EXPECT_THAT(find_violation(), StartsWith("P4"));
}

TEST_F(HistoryTest, DetectsACommitInOnlyOneLog) {
  state_.log[1].changes.writes.erase(make_key(2));
  EXPECT_THAT(find_violation(), StartsWith("P5: commit is missing"));
}

TEST_F(HistoryTest, DetectsAReadOfHalfACommit) {
  add_read("second", "first", 21);
  EXPECT_THAT(find_violation(), StartsWith("P5: read mixes"));
}

}  // namespace
}  // namespace tenantdb::simulator
