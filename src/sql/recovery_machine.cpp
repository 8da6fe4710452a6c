#include "sql/recovery_machine.h"

#include <utility>

namespace tenantdb::sql {
namespace {

// A statement may be what makes its owners fail, so it does not run on more of them than this.
constexpr int kMaxFailedOwnerCount = 2;

}  // namespace

bool RequestMachine::record_failed_attempt(const FailedAttempt& attempt) {
  if (attempt.is_reply_withdrawn) {
    is_withdrawn_ = true;
  } else if (attempt.is_outcome_unknown) {
    state_ = State::kOutcomeUnknown;
  } else if (attempt.has_ended_transaction && state_ == State::kNoEffect) {
    state_ = State::kMayHaveCommitted;
  }
  is_outcome_only_ |= attempt.has_sent_untraced_rows;
  // After RecoveredCommit::kTransaction, a statement runs although it is outcome only.
  return failed_owner_count_ <= kMaxFailedOwnerCount;
}

void RequestMachine::record_resumption(bool is_takeover) {
  is_withdrawn_ = false;
  if (state_ != State::kOutcomeUnknown) {
    return;
  }
  state_ = State::kMayHaveCommitted;
  if (is_takeover) {
    is_outcome_only_ |= ++failed_owner_count_ >= kMaxFailedOwnerCount;
  }
}

void RecoveryMachine::record_session_state_loss(
    const std::vector<RecoveryState::TableName>& temporary_tables) {
  state_.has_lost_session_state = true;
  state_.lost_tables.insert(state_.lost_tables.end(), temporary_tables.begin(),
                            temporary_tables.end());
}

void RecoveryMachine::record_commit(std::string stored_reply) {
  state_.commit =
      stored_reply.empty() ? RecoveredCommit::kTransaction : RecoveredCommit::kStatement;
  state_.stored_reply = std::move(stored_reply);
  state_.interrupted_statement.reset();  // A commit can no longer be cancelled.
  state_.has_lost_transaction = false;
}

bool RecoveryMachine::needs_replay(bool has_session_state) const {
  return state_.has_lost_transaction && !state_.has_lost_session_state && !has_session_state;
}

void RecoveryMachine::begin_replay(RecoveryState resumed) {
  state_.has_lost_transaction = false;
  had_interrupted_locks_ = resumed.has_interrupted_locks || state_.has_interrupted_locks;
  statement_after_replay_ = std::move(resumed.interrupted_statement);
}

void RecoveryMachine::end_replay(bool has_lost_locks) {
  is_resumed_ = true;
  state_.has_interrupted_locks = has_lost_locks || had_interrupted_locks_;
  state_.interrupted_statement = std::exchange(statement_after_replay_, std::nullopt);
}

std::optional<InterruptedStatement> RecoveryMachine::take_interrupted_statement() {
  return std::exchange(state_.interrupted_statement, std::nullopt);
}

RecoveryAction RecoveryMachine::select_action(StatementClass statement) {
  if (state_.commit == RecoveredCommit::kStatement) {
    return RecoveryAction::kSendStoredReply;
  }
  if (!has_loss()) {
    return RecoveryAction::kRun;
  }
  if (state_.commit == RecoveredCommit::kTransaction) {
    return statement == StatementClass::kOther ? RecoveryAction::kClose : RecoveryAction::kRun;
  }
  if (statement == StatementClass::kRollback) {
    state_.has_lost_transaction = false;
    return RecoveryAction::kRun;
  }
  return RecoveryAction::kReportLoss;
}

bool RecoveryMachine::forbids_error(StatementClass statement) const {
  return state_.commit == RecoveredCommit::kStatement ||
         (state_.commit == RecoveredCommit::kTransaction && statement != StatementClass::kOther);
}

void RecoveryMachine::record_owner_loss(InterruptedStatement statement,
                                        bool has_committed_transaction) {
  state_.interrupted_statement = std::move(statement);
  if (has_committed_transaction) {
    state_.commit = RecoveredCommit::kTransaction;
    state_.stored_reply.clear();
  }
}

void RecoveryMachine::record_reply(bool is_in_transaction) {
  is_resumed_ = false;
  state_.commit = RecoveredCommit::kNone;
  std::string().swap(state_.stored_reply);
  state_.has_interrupted_locks &= is_in_transaction;
}

}  // namespace tenantdb::sql
