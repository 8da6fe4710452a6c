#include "cluster/roles/role_machine.h"

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include <array>

#include "record_literal.h"

namespace tenantdb::cluster {
namespace {

using enum RoleState;

constexpr std::array<std::string_view, std::variant_size_v<Action>> kActionNames = {
    "read",
    "write",
    "choose_server",
    "choose_witness",
    "fetch_witness_log",
    "review_standby",
    "measure_former_logs",
    "check_archive",
    "send_record",
    "avoid_server",
    "close_feed",
    "add_takeover_intent",
    "own",
    "set_quorum",
    "serve",
    "disown",
    "publish_owner",
    "probe",
    "fence",
    "unfence",
    "hand_over",
    "report",
    "end_move",
    "end_command"};
const Error kNoReply{ErrorCode::kOutcomeUnknown, "the request timed out"};

// One machine, whose surroundings a test scripts.
class ScriptedServer {
 public:
  ScriptedServer(std::string name, std::string_view servers,
                 std::optional<CopyHealth> restart_health = std::nullopt)
      : machine(options, std::move(name), make_stored_record(servers), restart_health, {}) {}

  // Runs `event`, and returns the names of the resulting actions.
  template <typename Function, typename... Arguments>
  std::string handle(Function event, Arguments... arguments) {
    machine.observe(observation);
    static_cast<void>((machine.*event)(arguments...));
    std::vector<std::string_view> names;
    while (std::optional<Action> action = machine.take_action()) {
      names.push_back(kActionNames.at(action->index()));
      last_actions_.insert_or_assign(action->index(), std::move(*action));
    }
    return absl::StrJoin(std::vector<std::string>(names.begin(), names.end()), " ");
  }

  std::string advance(Duration elapsed = {}) {
    observation.now += elapsed;
    return handle(&RoleMachine::advance);
  }

  template <typename ActionType>
  const ActionType& get_last() const {
    return std::get<ActionType>(last_actions_.at(Action(ActionType()).index()));
  }

  std::string answer_read() {
    return handle(&RoleMachine::handle_directory_reply,
                  RoleMachine::DirectoryReply{.record = machine.get_record()});
  }

  std::string answer_witness_choice(std::optional<std::string> server) {
    return handle(&RoleMachine::handle_witness_choice,
                  Result<WitnessChoice>(WitnessChoice{server}));
  }

  std::string apply_write() {
    const action::WriteRecord& write = get_last<action::WriteRecord>();
    return handle(&RoleMachine::handle_directory_reply,
                  RoleMachine::DirectoryReply{true, store_record(write.after.value())});
  }

  ReplicaView& add_ready_replica(char server) {
    return observation.replicas.emplace_back(
        ReplicaView{.location = {{server}, CopyId(server)},
                    .state = ReplicaState::kReady,
                    .feed = {.phase = FeedPhase::kFollowing, .action = AttachAction::kContinue},
                    .following_feed = FeedId{1}});
  }

  // The standby's server comes first in `replica_servers`.
  void start_serving(std::string_view replica_servers) {
    EXPECT_EQ(advance(), "own set_quorum");
    for (const char server : replica_servers) {
      add_ready_replica(server);
    }
    EXPECT_EQ(advance(), "");
    EXPECT_EQ(advance(), "serve");
    handle(&RoleMachine::handle_serving_result, Result<void>());
  }

  // Answers a probe of the last replica, late enough for gateways to have connected.
  std::string pass_probe() {
    EXPECT_EQ(advance(1s), "probe");
    observation.replicas.back().feed.probe_latency = 1ms;
    return advance();
  }

  void send_handover() {
    start_serving("b");
    EXPECT_EQ(pass_probe(), "fence");
    EXPECT_EQ(handle(&RoleMachine::handle_fence_result, Result<void>()), "hand_over publish_owner");
  }

  void follow_owner() {
    observation.is_attached = observation.has_caught_up = true;
    EXPECT_EQ(advance(), "");
  }

  static AccountRecord store_record(AccountRecord record) {
    record.revision = get_successor(record.revision);
    record.is_stored = true;
    return record;
  }
  static AccountRecord make_stored_record(std::string_view servers) {
    return store_record(make_record(servers));
  }

  const ClusterOptions options;
  Observation observation;
  RoleMachine machine;

 private:
  std::map<std::size_t, Action> last_actions_;
};

const AccountRecord kBeforeHandover = ScriptedServer::make_stored_record("ab-b");
const AccountRecord kAfterHandover = hand_over(kBeforeHandover);

TEST(RoleMachineTest, OwnerTrustsALaterEpochFromAPeerOnlyIfItNamesThisProcess) {
  for (const Incarnation incarnation : {Incarnation{}, Incarnation{5}, Incarnation{9}}) {
    ScriptedServer owner("a", "ab-b");
    owner.observation.incarnation = Incarnation{5};
    owner.start_serving("b");
    AccountRecord hint =
        ScriptedServer::store_record(confirm_record(kBeforeHandover, "b", CopyHealth::kIntact));
    hint.owner.incarnation = incarnation;
    owner.handle(&RoleMachine::handle_record, hint);
    EXPECT_EQ(owner.machine.get_record() == hint, incarnation == Incarnation{5});
  }
}

TEST(RoleMachineTest, SourceHandsOverWithoutTheDirectoryAndCompletesOnceTheRecordIsStored) {
  ScriptedServer source("a", "ab-b");
  source.send_handover();
  EXPECT_EQ(source.machine.get_record(), kAfterHandover);
  EXPECT_EQ(source.advance(10ms), "");
  EXPECT_EQ(source.handle(&RoleMachine::handle_attach, kAfterHandover, CopyId('a')),
            "disown close_feed");
  source.handle(&RoleMachine::handle_cutover_end, source.observation.now, 2ms);
  source.follow_owner();
  EXPECT_EQ(source.handle(&RoleMachine::handle_record, source.store_record(kAfterHandover)),
            "end_move");
  const MoveStatus& status = source.get_last<action::ReportMoveEnd>().status;
  EXPECT_EQ(status.phase, MovePhase::kCompleted);
  EXPECT_EQ(status.write_pause, 6ms);
}

TEST(RoleMachineTest, DestinationServesOnReceiptAndRetriesItsWriteMeanwhile) {
  ScriptedServer destination("b", "ab-b");
  destination.follow_owner();
  EXPECT_EQ(destination.handle(&RoleMachine::handle_handover, kAfterHandover, true),
            "own set_quorum serve");
  destination.add_ready_replica('a');
  destination.handle(&RoleMachine::handle_serving_result, Result<void>());
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(destination.advance(1s), "write");
    destination.handle(&RoleMachine::handle_directory_reply, kNoReply);
  }
  EXPECT_EQ(destination.get_last<action::WriteRecord>().before.revision, kBeforeHandover.revision);
  EXPECT_EQ(destination.machine.get_state(), kServing);
}

TEST(RoleMachineTest, DestinationIsPublishedBeforeTheFenceAndAfterCommitsWaitForIt) {
  ScriptedServer source("a", "abcc");
  source.start_serving("bc");
  EXPECT_EQ(source.pass_probe(), "");
  EXPECT_EQ(source.advance(), "read");
  source.answer_read();
  EXPECT_EQ(source.advance(), "set_quorum");
  EXPECT_EQ(source.get_last<action::SetQuorum>().required_copies,
            (std::vector{CopyId('b'), CopyId('c')}));
  EXPECT_EQ(source.advance(), "");
  source.observation.replicas.back().has_earlier_commits = true;
  EXPECT_EQ(source.advance(), "write");
  EXPECT_EQ(source.pass_probe(), "");
  EXPECT_EQ(source.apply_write(), "set_quorum");
  EXPECT_EQ(source.pass_probe(), "fence");
}

TEST(RoleMachineTest, ThirdCopyIsPublishedOnlyOnceEachStandbyHasAnswered) {
  ScriptedServer owner("a", "abc-");
  AccountRecord record = ScriptedServer::store_record(owner.machine.get_record());
  record.copy_count = 3;
  owner.start_serving("bc");
  owner.handle(&RoleMachine::handle_record, std::optional(record));
  owner.observation.replicas.front().supports_member_lists = false;
  owner.observation.replicas.back().has_earlier_commits = true;
  EXPECT_EQ(owner.advance(), "read");
  owner.answer_read();
  EXPECT_EQ(owner.advance(), "set_quorum");
  EXPECT_EQ(owner.advance(), "");
  owner.observation.replicas.front().supports_member_lists = true;
  EXPECT_EQ(owner.advance(), "write");
  EXPECT_EQ(owner.get_last<action::WriteRecord>().after->standbys.size(), 2);
}

TEST(RoleMachineTest, NoFenceStartsWhileAWriteIsUnanswered) {
  ScriptedServer source("a", "ab-b");
  source.start_serving("b");
  EXPECT_EQ(source.pass_probe(), "fence");
  EXPECT_EQ(source.handle(&RoleMachine::handle_fence_result, Error{ErrorCode::kTimeout, "busy"}),
            "unfence");
  source.machine.handle_command({Command::Kind::kCancelMove});
  EXPECT_EQ(source.advance(), "write");
  EXPECT_EQ(source.pass_probe(), "");
  EXPECT_EQ(source.apply_write(), "end_move end_command");
  EXPECT_EQ(source.get_last<action::ReportMoveEnd>().status.phase, MovePhase::kCancelled);
}

TEST(RoleMachineTest, CancelledMoveKeepsAnEarlierCopyOnlyWithoutAStandby) {
  for (const auto& [servers, expected_count] : {std::pair("a-cc", 1U), std::pair("abcc", 0U)}) {
    ScriptedServer source("a", servers);
    EXPECT_EQ(source.advance(), "own set_quorum");
    source.add_ready_replica('c');
    source.machine.handle_command({Command::Kind::kCancelMove});
    source.advance();
    const AccountRecord next = source.get_last<action::WriteRecord>().after.value();
    EXPECT_FALSE(next.move);
    EXPECT_EQ(next.candidates.size(), expected_count) << servers;
  }
}

TEST(RoleMachineTest, UnansweredSourceSendsTheRecordAndThenTakesTheAccountBack) {
  ScriptedServer source("a", "ab-b");
  source.send_handover();
  source.observation.replicas.back().following_feed.reset();
  EXPECT_EQ(source.advance(), "disown");
  EXPECT_EQ(source.advance(), "send_record");
  EXPECT_EQ(source.advance(source.options.retry_interval), "send_record read");
  source.answer_read();
  EXPECT_EQ(source.advance(), "choose_witness");
  source.answer_witness_choice(std::nullopt);
  EXPECT_EQ(source.advance(), "write");
  EXPECT_EQ(source.apply_write(), "close_feed end_move report");
  EXPECT_EQ(source.get_last<action::ReportMoveEnd>().status.phase, MovePhase::kFailed);
  EXPECT_GT(source.machine.get_record().epoch, kAfterHandover.epoch);
  EXPECT_EQ(source.advance(), "own set_quorum");
}

TEST(RoleMachineTest, ExcludedStandbyIsRemovedOnlyForAWitness) {
  ScriptedServer owner("a", "ab--");
  owner.start_serving("b");
  owner.observation.replicas.back().is_excluded = true;
  const auto choose_witness = [&](Duration elapsed, std::optional<std::string> server) {
    EXPECT_EQ(owner.advance(elapsed), "read");
    owner.answer_read();
    EXPECT_EQ(owner.advance(), "choose_witness");
    owner.answer_witness_choice(std::move(server));
    return owner.advance();
  };
  EXPECT_EQ(choose_witness(1s, std::nullopt), "review_standby");
  owner.handle(&RoleMachine::handle_standby_review, StandbyPlacement::kFinal);
  EXPECT_EQ(choose_witness(owner.options.placement_interval, "c"), "set_quorum");
  EXPECT_EQ(owner.advance(), "write");
  EXPECT_EQ(owner.get_last<action::WriteRecord>().after->witness->location.server, "c");
}

TEST(RoleMachineTest, CommitsPauseUntilTheWriteOfANewWitnessIsOverdue) {
  ScriptedServer owner("a", "ab--");
  const auto is_paused = [&] { return owner.get_last<action::SetQuorum>().is_paused; };
  owner.start_serving("b");
  owner.observation.replicas.back().is_excluded = true;
  EXPECT_EQ(owner.advance(1s), "read");
  owner.answer_read();
  EXPECT_EQ(owner.advance(), "choose_witness");
  owner.answer_witness_choice("c");
  EXPECT_EQ(owner.advance(), "set_quorum");
  EXPECT_TRUE(is_paused());

  owner.observation.acknowledged = Sequence{7};
  EXPECT_EQ(owner.advance(), "");
  owner.observation.committed = Sequence{7};
  EXPECT_EQ(owner.advance(), "write");
  const AccountRecord next = *owner.get_last<action::WriteRecord>().after;
  EXPECT_EQ(next.min_owner_sequence, Sequence{7});

  owner.handle(&RoleMachine::handle_directory_reply, Result<RoleMachine::DirectoryReply>(kNoReply));
  owner.advance(owner.options.standby_timeout / 2);
  EXPECT_TRUE(is_paused());
  owner.advance(owner.options.standby_timeout / 2);
  EXPECT_FALSE(is_paused());
}

TEST(RoleMachineTest, DestinationThatMissedTheHandoverComparesLogsBeforeItServes) {
  ScriptedServer destination("b", "ab-b");
  destination.follow_owner();
  EXPECT_EQ(destination.handle(&RoleMachine::handle_handover, kAfterHandover, false),
            "close_feed send_record");
  EXPECT_EQ(destination.advance(), "own set_quorum");
  EXPECT_EQ(destination.advance(), "write");
  destination.add_ready_replica('a');
  EXPECT_EQ(destination.advance(), "serve");
}

TEST(RoleMachineTest, LaterRevisionVoidsTheHandoverOnBothSides) {
  const AccountRecord confirmed =
      ScriptedServer::store_record(confirm_record(kBeforeHandover, "a", CopyHealth::kIntact));
  ScriptedServer destination("b", "ab-b");
  destination.follow_owner();
  destination.handle(&RoleMachine::handle_handover, kAfterHandover, true);
  EXPECT_EQ(destination.handle(&RoleMachine::handle_record, confirmed), "disown publish_owner");
  EXPECT_EQ(destination.handle(&RoleMachine::handle_handover, kAfterHandover, true), "send_record");
  EXPECT_EQ(destination.machine.get_state(), kFollowing);

  ScriptedServer source("a", "ab-b");
  source.send_handover();
  EXPECT_EQ(source.handle(&RoleMachine::handle_record, confirmed), "disown");
  EXPECT_EQ(source.advance(), "write");
  source.apply_write();
  EXPECT_EQ(source.advance(), "own set_quorum");
  EXPECT_NE(source.machine.get_move_status(), nullptr);
}

TEST(RoleMachineTest, StandbyFollowsWhileItsTakeoverIsUnansweredAndClosesTheFeedIfItApplied) {
  ScriptedServer standby("b", "ab--");
  standby.follow_owner();
  standby.observation = {
      .durable = Sequence{7}, .committed = Sequence{6}, .has_owner_failed = true};
  EXPECT_EQ(standby.advance(), "read");
  standby.answer_read();
  EXPECT_EQ(standby.advance(), "choose_witness");
  standby.answer_witness_choice("c");
  EXPECT_EQ(standby.advance(), "write");
  EXPECT_EQ(standby.get_last<action::WriteRecord>().after->min_owner_sequence, Sequence{7});
  standby.handle(&RoleMachine::handle_directory_reply, kNoReply);
  const AccountRecord record = standby.machine.get_record();
  EXPECT_EQ(standby.handle(&RoleMachine::handle_attach, record, CopyId('b')), "close_feed");
  EXPECT_EQ(standby.handle(&RoleMachine::handle_record, standby.store_record(promote_standby(
                                                            record, record.standbys.at(0).server))),
            "close_feed");
  EXPECT_EQ(standby.machine.get_state(), kConfirming);
}

TEST(RoleMachineTest, RestartedStandbyConfirmsAndDoesNotTakeOverUntilItHasCaughtUp) {
  ScriptedServer standby("b", "ab--", CopyHealth::kIntact);
  EXPECT_FALSE(standby.machine.handle_attach(standby.machine.get_record(), CopyId('b')).ok());
  EXPECT_EQ(standby.advance(), "write");
  EXPECT_EQ(standby.apply_write(), "send_record");
  standby.observation.has_owner_failed = true;
  EXPECT_EQ(standby.advance(), "");
  standby.observation.has_caught_up = true;
  EXPECT_EQ(standby.advance(), "choose_witness");
}

TEST(RoleMachineTest, RestartedOwnerYieldsToALongerLog) {
  ScriptedServer owner("a", "ab--", CopyHealth::kIntact);
  EXPECT_EQ(owner.advance(), "write");
  owner.apply_write();
  EXPECT_EQ(owner.advance(), "own set_quorum");
  owner.add_ready_replica('b').feed.action = AttachAction::kYield;
  EXPECT_EQ(owner.advance(), "disown");
  EXPECT_EQ(owner.advance(), "write");
  EXPECT_EQ(owner.get_last<action::WriteRecord>().after->owner.server, "b");
}

TEST(RoleMachineTest, RestartedOwnerIsCurrentOnlyOnceItsLogIsSynced) {
  ScriptedServer owner("a", "ab--");
  EXPECT_EQ(owner.advance(), "own set_quorum");
  owner.add_ready_replica('b');
  for (const bool is_synced : {false, true}) {
    owner.observation.is_synced = is_synced;
    owner.advance();
    EXPECT_EQ(owner.machine.is_current(), is_synced);
  }
}

TEST(RoleMachineTest, RestartedCandidateDoesNotVoidAHandover) {
  ScriptedServer candidate("c", "abcb", CopyHealth::kIntact);
  EXPECT_EQ(candidate.advance(), "");
  EXPECT_EQ(candidate.machine.get_state(), kFollowing);
}

TEST(RoleMachineDeathTest, IllegalTransitionAborts) {
  ScriptedServer standby("b", "ab-b");
  EXPECT_DEATH(standby.handle(&RoleMachine::handle_serving_result, Result<void>()),
               "state=following next_state=serving");
}

}  // namespace
}  // namespace tenantdb::cluster
