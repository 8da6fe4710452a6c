#include "sql/recovery_machine.h"

#include <gtest/gtest.h>

namespace tenantdb::sql {
namespace {

// Events: 'n' not the owner, 'e' the same with the transaction ended, 'u' no reply, 'r' no reply
// after untraced rows, 'H' resumption without a takeover, 'T' resumption after a takeover.
TEST(RequestMachineTest, FollowsItsTable) {
  using enum RequestMachine::State;
  const struct {
    std::string_view events;
    RequestMachine::State state;
    bool is_outcome_only;
    bool may_continue;
  } rows[] = {
      {"nHnTnT", kNoEffect, false, true},           {"e", kMayHaveCommitted, false, true},
      {"u", kOutcomeUnknown, false, true},          {"uTn", kMayHaveCommitted, false, true},
      {"uHuHuHuT", kMayHaveCommitted, false, true}, {"rH", kMayHaveCommitted, true, true},
      {"uTuTu", kOutcomeUnknown, true, true},       {"uTuTuTu", kOutcomeUnknown, true, false},
  };
  for (const auto& row : rows) {
    SCOPED_TRACE(row.events);
    RequestMachine machine;
    bool may_continue = true;
    for (const char event : row.events) {
      if (event == 'H' || event == 'T') {
        machine.record_resumption(event == 'T');
      } else {
        may_continue = machine.record_failed_attempt(
            {event == 'u' || event == 'r', event == 'e', event == 'r'});
      }
    }
    EXPECT_EQ(machine.get_state(), row.state);
    EXPECT_EQ(machine.is_outcome_only(), row.is_outcome_only);
    EXPECT_EQ(may_continue, row.may_continue);
  }
}

TEST(RequestMachineTest, WithdrawnReplyOutdatesOnlyTheSessionState) {
  RequestMachine machine;
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_TRUE(
        machine.record_failed_attempt({.is_outcome_unknown = true, .is_reply_withdrawn = true}));
    EXPECT_TRUE(machine.is_session_outdated());
    machine.record_resumption(/*is_takeover=*/true);
    EXPECT_FALSE(machine.is_session_outdated());
  }
  EXPECT_EQ(machine.get_state(), RequestMachine::State::kNoEffect);
  EXPECT_FALSE(machine.is_outcome_only());
}

enum Event {
  kLoseTransaction,
  kLoseSessionState,
  kFindTransactionCommit,
  kFindStatementCommit,
  kReplay,
  kMoveAfterCommit,
  kRollBack,
  kReply,
  kReport,
};

void apply_event(RecoveryMachine& machine, Event event) {
  switch (event) {
    case kLoseTransaction:
      return machine.record_transaction_loss();
    case kLoseSessionState:
      return machine.record_session_state_loss({});
    case kFindTransactionCommit:
      return machine.record_commit("");
    case kFindStatementCommit:
      return machine.record_commit("reply");
    case kReplay:
      machine.begin_replay(std::exchange(machine, {}).get_state());
      return machine.end_replay(/*has_lost_locks=*/false);
    case kMoveAfterCommit:
      return machine.record_owner_loss({}, /*has_committed_transaction=*/true);
    case kRollBack:
      machine.select_action(StatementClass::kRollback);
      [[fallthrough]];
    case kReply:
      return machine.record_reply(/*is_in_transaction=*/false);
    case kReport:
      return machine.record_loss_report();
  }
}

TEST(RecoveryMachineTest, FollowsItsTable) {
  using enum RecoveryAction;
  using enum StatementClass;
  const struct {
    std::vector<Event> events;
    StatementClass statement;
    RecoveryAction action;
    bool needs_replay;
    bool forbids_error;
  } rows[] = {
      {{}, kOther, kRun, false, false},
      {{kLoseTransaction}, kOther, kReportLoss, true, false},
      {{kLoseTransaction}, kCommit, kReportLoss, true, false},
      {{kLoseTransaction}, kRollback, kRun, true, false},
      {{kLoseTransaction, kRollBack}, kOther, kRun, false, false},
      {{kLoseTransaction, kReplay}, kCommit, kRun, false, false},
      {{kLoseTransaction, kFindTransactionCommit}, kCommit, kRun, false, true},
      {{kLoseTransaction, kFindTransactionCommit}, kOther, kRun, false, false},
      {{kLoseTransaction, kLoseSessionState}, kOther, kReportLoss, false, false},
      {{kLoseTransaction, kLoseSessionState, kRollBack}, kOther, kReportLoss, false, false},
      {{kLoseTransaction, kLoseSessionState, kReport}, kOther, kRun, false, false},
      {{kLoseSessionState, kFindTransactionCommit}, kTransactionControl, kRun, false, true},
      {{kLoseSessionState, kFindTransactionCommit}, kOther, kClose, false, false},
      {{kLoseSessionState, kFindStatementCommit}, kOther, kSendStoredReply, false, true},
      {{kLoseSessionState, kFindStatementCommit, kReply}, kOther, kReportLoss, false, false},
      {{kMoveAfterCommit, kLoseSessionState}, kOther, kClose, false, false},
  };
  for (const auto& row : rows) {
    SCOPED_TRACE(&row - rows);
    RecoveryMachine machine;
    for (const Event event : row.events) {
      apply_event(machine, event);
    }
    EXPECT_EQ(machine.needs_replay(/*has_session_state=*/false), row.needs_replay);
    EXPECT_FALSE(machine.needs_replay(/*has_session_state=*/true));
    EXPECT_EQ(machine.forbids_error(row.statement), row.forbids_error);
    EXPECT_EQ(machine.select_action(row.statement), row.action);
  }
}

TEST(RecoveryMachineTest, CancellationOutlastsAReplayButNoCommit) {
  RecoveryMachine machine(
      {.has_interrupted_locks = true, .interrupted_statement = {{.is_cancelled = true}}});
  apply_event(machine, kReplay);
  EXPECT_TRUE(machine.get_state().has_interrupted_locks);
  EXPECT_TRUE(machine.get_state().interrupted_statement.value().is_cancelled);
  apply_event(machine, kFindTransactionCommit);
  EXPECT_FALSE(machine.take_interrupted_statement());
}

}  // namespace
}  // namespace tenantdb::sql
