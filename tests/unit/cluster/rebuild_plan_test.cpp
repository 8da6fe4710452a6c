#include "cluster/directory/rebuild_plan.h"

#include <gmock/gmock.h>

#include "cluster/directory/directory.pb.h"
#include "cluster/ownership.h"

namespace tenantdb::cluster {
namespace {

using testing::HasSubstr;

constexpr AccountId kId{7};

CopyLocation make_location(const std::string& server) {
  return {server, static_cast<CopyId>(server.front())};
}

AccountRecord make_record(int revision, const std::string& owner, const std::string& standby = "") {
  return {.name = "shop",
          .id = kId,
          .epoch = static_cast<Epoch>(revision),
          .owner = make_location(owner),
          .standbys =
              standby.empty() ? std::vector<CopyLocation>() : std::vector{make_location(standby)},
          .revision = Revision{revision}};
}

class RebuildPlanTest : public testing::Test {
 protected:
  ServerSurvey& add_server(const std::string& name) {
    return surveys_.emplace_back(
        ServerSurvey{.server = {.identity = {.name = name}}, .copy_count = 2});
  }

  SurveyedCopy& add_copy(const std::string& server, std::optional<AccountRecord> record,
                         std::uint64_t epoch, std::uint64_t sequence) {
    return add_server(server).copies.emplace_back(SurveyedCopy{.account_id = kId,
                                                               .location = make_location(server),
                                                               .label = {"shop", std::move(record)},
                                                               .head = {Sequence{sequence}, epoch},
                                                               .last_epoch = Epoch{epoch}});
  }

  // Returns the owner, or why there is none.
  std::string decide_owner(bool is_fleet_complete) {
    plan_ = plan_rebuild(previous_, surveys_, is_fleet_complete);
    if (plan_.contents.accounts.empty()) {
      return "dropped";
    }
    return plan_.undecided_accounts.empty() ? plan_.contents.accounts.at("shop").owner.server
                                            : plan_.undecided_accounts.front().reason;
  }

  DirectoryContents previous_;
  std::vector<ServerSurvey> surveys_;
  RebuildPlan plan_;
};

TEST_F(RebuildPlanTest, LaterEpochWinsOverALongerLogAndTheRecordsOwner) {
  add_copy("a", make_record(2, "a", "b"), 2, 110);
  add_copy("b", make_record(2, "a", "b"), 3, 101).logins = {"web"};
  EXPECT_EQ(decide_owner(false), "b");
  const AccountRecord& record = plan_.contents.accounts.at("shop");
  EXPECT_FALSE(record.get_first_standby());
  EXPECT_GT(record.epoch, Epoch{3});
  EXPECT_EQ(plan_.contents.logins.at("web").account_id, kId);
}

TEST_F(RebuildPlanTest, PendingStandbyThatHasBecomeTheOwnerIsNoFork) {
  add_copy("a", make_record(3, "a", "c"), 3, 100).label.pending_standbys = {make_location("b")};
  add_copy("b", make_record(2, "c"), 4, 120).committed = Sequence{120};
  add_copy("c", make_record(3, "a", "c"), 3, 100);
  EXPECT_EQ(decide_owner(true), "b");
}

TEST_F(RebuildPlanTest, CancelledMoveKeepsItsDestinationOnlyWithoutAStandby) {
  for (const std::string standby : {"", "b"}) {
    surveys_.clear();
    const AccountRecord record =
        begin_move(make_record(2, "a", standby), {MoveId{1}, "c"}, make_location("c").copy_id);
    for (const char* server : {"a", "b", "c"}) {
      add_copy(server, record, 2, 100).is_active = true;
    }
    ASSERT_EQ(decide_owner(true), "a");
    const AccountRecord& rebuilt = plan_.contents.accounts.at("shop");
    EXPECT_FALSE(rebuilt.move);
    EXPECT_EQ(get_role(rebuilt, "c"), standby.empty() ? CopyRole::kCandidate : CopyRole::kRetired);
  }
}

TEST_F(RebuildPlanTest, PredecessorOfAWitnessMayHaveTakenOver) {
  AccountRecord record = remove_standby(make_record(2, "a", "b"), "b");
  record.witness = {make_location("c"), Sequence{90}};
  record.predecessor = {make_location("b"), Sequence{90}};
  add_copy("a", record, 3, 100);
  EXPECT_THAT(decide_owner(false), HasSubstr("witness's server is absent"));
  add_server("c");
  EXPECT_THAT(decide_owner(false), HasSubstr("absent server may hold a newer copy: server=b"));
  add_copy("b", make_record(1, "a", "b"), 4, 101);
  EXPECT_EQ(decide_owner(false), "b");
  EXPECT_FALSE(plan_.contents.accounts.at("shop").witness);
}

TEST_F(RebuildPlanTest, UndecidedRecordNamesAWitnessThatOnlyItsOwnLabelKnows) {
  AccountRecord record = remove_standby(make_record(2, "a", "b"), "b");
  record.witness = {make_location("c"), Sequence{90}};
  record.predecessor = {make_location("b"), Sequence{90}};
  add_server("a");
  add_copy("b", make_record(1, "a", "b"), 1, 90);
  add_server("c").witness_logs = {
      {.account_id = kId, .label = {.record = record, .is_witness = true}}};
  EXPECT_THAT(decide_owner(true), HasSubstr("last known owner is missing"));
  EXPECT_EQ(plan_.contents.accounts.at("shop").witness, record.witness);
}

// Release 0.4.0 sends and reads only the labels of witnesses.
TEST_F(RebuildPlanTest, WitnessWhoseSurveyHasOnlyItsLabelIsKept) {
  AccountRecord record = remove_standby(make_record(2, "a", "b"), "b");
  record.witness = {make_location("c"), Sequence{90}};
  add_copy("a", record, 3, 100);
  ServerSurvey& survey = add_server("c");
  survey.witness_logs = {{.account_id = kId, .label = {.record = record, .is_witness = true}}};
  wire::Survey message;
  ASSERT_TRUE(message.ParseFromString(encode_survey(survey)));
  message.clear_witness_logs();
  survey.witness_logs = decode_survey(message.SerializeAsString()).value().witness_logs;
  EXPECT_EQ(decide_owner(true), "a");
  EXPECT_EQ(plan_.contents.accounts.at("shop").witness, record.witness);
}

TEST_F(RebuildPlanTest, EpochExceedsThatOfALostRebuildAlthoughTheLogIsUnreadable) {
  SurveyedCopy& copy = add_copy("a", make_record(2, "a"), 2, 100);
  ASSERT_EQ(decide_owner(true), "a");
  const Epoch used_epoch = get_successor(plan_.contents.accounts.at("shop").epoch);
  surveys_.front().generation = plan_.contents.generation;
  copy.last_epoch.reset();
  ASSERT_EQ(decide_owner(true), "a");
  EXPECT_GT(plan_.contents.accounts.at("shop").epoch, used_epoch);
}

TEST_F(RebuildPlanTest, AbsentMemberOrPendingStandbyLeavesItUndecided) {
  add_copy("a", make_record(2, "a", "b"), 2, 100).label.pending_standbys = {make_location("c")};
  EXPECT_THAT(decide_owner(false), HasSubstr("server=b"));
  add_copy("b", make_record(2, "a", "b"), 2, 100);
  EXPECT_THAT(decide_owner(false), HasSubstr("server=c"));
  add_copy("c", std::nullopt, 4, 120);
  EXPECT_EQ(decide_owner(false), "c");
}

TEST_F(RebuildPlanTest, MemberWithoutItsCopyRequiresTheWholeFleet) {
  add_copy("a", make_record(2, "a", "b"), 2, 100);
  add_server("b");
  EXPECT_THAT(decide_owner(false), HasSubstr("--servers"));
  EXPECT_EQ(decide_owner(true), "a");
  EXPECT_EQ(plan_.warnings.size(), 1);
}

TEST_F(RebuildPlanTest, StandbyAloneServesOnlyIfItHasTakenOver) {
  add_server("a");
  SurveyedCopy& standby = add_copy("b", make_record(2, "a", "b"), 2, 100);
  EXPECT_THAT(decide_owner(true), HasSubstr("last known owner is missing"));
  standby.last_epoch = Epoch{3};
  EXPECT_EQ(decide_owner(true), "b");
}

TEST_F(RebuildPlanTest, RunningOwnerOutranksACandidateThatWasSurveyedLater) {
  SurveyedCopy& owner = add_copy("a", make_record(2, "a"), 2, 100);
  owner.is_active = true;
  owner.label.pending_standbys = {make_location("b")};
  add_copy("b", make_record(2, "a"), 2, 150).committed = Sequence{150};
  EXPECT_EQ(decide_owner(true), "a");
}

TEST_F(RebuildPlanTest, TakeoverInARestoredDirectoryHidesNoCommit) {
  add_copy("a", make_record(2, "a", "b"), 3, 120).committed = Sequence{120};
  add_copy("b", make_record(2, "a", "b"), 2, 100).is_active = true;
  previous_.accounts["shop"] = make_record(3, "b");
  EXPECT_EQ(decide_owner(true), "a");
}

TEST_F(RebuildPlanTest, CommitsOfTwoOwnersLeaveItUndecided) {
  add_copy("a", make_record(3, "a"), 3, 120).committed = Sequence{120};
  AccountRecord takeover = make_record(3, "b");
  takeover.revision = Revision{9};
  SurveyedCopy& copy = add_copy("b", takeover, 3, 101);
  copy.is_active = true;
  EXPECT_THAT(decide_owner(true), HasSubstr("two owners"));
  copy.head.sequence = Sequence{130};
  EXPECT_THAT(decide_owner(true), HasSubstr("two owners"));
  copy.label.record = force_owner(takeover, copy.location);
  EXPECT_EQ(decide_owner(true), "b");
}

TEST_F(RebuildPlanTest, RetiredCopyAloneNeverServes) {
  add_copy("a", make_record(5, "b"), 2, 100);
  add_server("b");
  EXPECT_THAT(decide_owner(true), HasSubstr("missing"));
}

TEST_F(RebuildPlanTest, CopiesWithoutLabelsRequireTheWholeFleetAndASecondCopy) {
  previous_.accounts["shop"] = make_record(1, "a");
  add_copy("a", std::nullopt, 2, 100);
  add_server("c");
  EXPECT_THAT(decide_owner(true), HasSubstr("dropped account"));
  add_copy("b", std::nullopt, 2, 101);
  EXPECT_THAT(decide_owner(false), HasSubstr("--servers"));
  EXPECT_EQ(decide_owner(true), "b");
}

TEST_F(RebuildPlanTest, DamagedCopyWithLaterCommitsLeavesItUndecided) {
  add_copy("a", make_record(2, "a", "b"), 2, 100);
  add_copy("b", make_record(2, "a", "b"), 3, 150).condition = SurveyedCondition::kDamaged;
  EXPECT_THAT(decide_owner(true), HasSubstr("conflict"));
}

TEST_F(RebuildPlanTest, LaterOfTwoAccountsKeepsTheirNameAndTheOtherIsReported) {
  add_copy("a", make_record(2, "a"), 2, 100);
  SurveyedCopy& later = add_copy("b", make_record(9, "b"), 1, 1);
  later.account_id = later.label.record->id = AccountId{8};
  EXPECT_EQ(decide_owner(true), "b");
  EXPECT_TRUE(plan_.contents.dropped_accounts.empty());
  EXPECT_THAT(plan_.warnings.at(0).reason, HasSubstr("set aside: server=a"));
}

TEST_F(RebuildPlanTest, WithoutAnEpochTheLongerLogMustContainTheShorterOne) {
  add_copy("a", make_record(2, "a", "b"), 3, 100).last_epoch.reset();
  SurveyedCopy& longer = add_copy("b", make_record(2, "a", "b"), 2, 101);
  EXPECT_THAT(decide_owner(true), HasSubstr("conflict"));
  longer.earlier_hashes = {surveys_.front().copies.front().head.hash};
  EXPECT_EQ(decide_owner(true), "b");
}

TEST_F(RebuildPlanTest, DropHoldsUnlessAnOperatorHasRecoveredTheAccountSince) {
  previous_.accounts["shop"] = make_record(2, "a");
  add_server("b").dropped_accounts[kId] = Generation{0};
  SurveyedCopy& copy = add_copy("a", make_record(2, "a"), 2, 100);
  EXPECT_EQ(decide_owner(true), "dropped");
  copy.label.record->revision = make_revision(Generation{1}, Revision{1});
  EXPECT_EQ(decide_owner(true), "a");
  EXPECT_EQ(plan_.contents.generation, Generation{2});
}

}  // namespace
}  // namespace tenantdb::cluster
