#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

// What happens to a session when its account changes owner, by a failover or a move. The two
// classes here make the decisions; they do no I/O and read no clock.
//
// 1. The gateway keeps the connection, the session's state as of the last reply, and a journal of
//    the open transaction. RequestMachine decides about the request that has no reply:
//
//    The attempt ends with                   State              Then
//    "not the owner"                         unchanged          Resume, and send it again
//    the same, with the transaction ended    kMayHaveCommitted  Resume, and send it again
//    a withdrawn reply (no commit)           unchanged          Resume, and check for changes
//    no reply, or a commit in doubt          kOutcomeUnknown    Resume with a search for its commit
//
//    An owner withdraws a reply if it cannot confirm that it still owns the account. The check
//    for changes then asks the next one whether the attempt has altered the open transaction.
//
//    If the resumption fails, the connection closes. An error precedes that only in kNoEffect,
//    since it would deny a commit. A request is "outcome only" after two failed owners, or once the
//    client has rows of it that cannot be compared. It then gets its commit's reply if there is
//    one, and else error 1213. A third failed owner closes the connection.
//
// 2. The new owner resumes the session; mysql::SessionRecovery does the I/O. It closes a session
//    that was killed, or that has seen a commit which this owner lacks. Otherwise RecoveryMachine
//    gets these events:
//
//    The owner finds that                     Event                      Effect
//    a move has brought the transactions      none
//    the open transaction is gone             record_transaction_loss    has_lost_transaction
//    named or table locks are gone, or        record_session_state_loss  has_lost_session_state
//      temporary tables
//    the change log has the request's commit  record_commit              no lost transaction
//    needs_replay(), with a complete journal  begin_replay, end_replay   no lost transaction
//
//    The journal is incomplete once the transaction has exceeded its size limit. A replay in which
//    a reply or an effect differs, or whose locks others have used, is discarded, and the
//    transaction stays lost.
//
// 3. select_action() answers the next statement, which is the repeated one if there is one:
//
//    Commit        Loss  Statement            Action
//    kStatement    any   any                  kSendStoredReply
//    other         no    any                  kRun, with the inputs of an interrupted attempt
//    kTransaction  yes   transaction control  kRun, for what follows its commit
//    kTransaction  yes   other                kClose, since error 1213 would deny the commit
//    kNone         yes   ROLLBACK             kRun; a later statement reports lost session state
//    kNone         yes   other                kReportLoss: roll back and give error 1213
//
// A CALL is a series of requests, each of which is a statement to both classes; see CallRunner.
namespace tenantdb::sql {

// The gateway's part, for one request in all of its attempts.
class RequestMachine {
 public:
  enum class State : std::uint8_t {
    kNoEffect,
    kOutcomeUnknown,    // No owner has searched for its commit yet.
    kMayHaveCommitted,  // The session's state on the owner tells.
  };
  struct FailedAttempt {
    bool is_outcome_unknown = false;
    bool has_ended_transaction = false;
    bool has_sent_untraced_rows = false;
    bool is_reply_withdrawn = false;  // It has not committed, but may have changed transactions.
  };

  // The earlier requests of a CALL may have committed.
  explicit RequestMachine(bool continues_call = false)
      : state_(continues_call ? State::kMayHaveCommitted : State::kNoEffect) {}

  State get_state() const { return state_; }
  bool is_outcome_only() const { return is_outcome_only_; }
  // Whether an owner may have changed the session since the gateway's copy of its state.
  bool is_session_outdated() const { return state_ == State::kOutcomeUnknown || is_withdrawn_; }
  // Returns false if the connection must close instead of another attempt.
  bool record_failed_attempt(const FailedAttempt& attempt);
  // `is_takeover` is false if the owner was only unreachable, or has handed the account over.
  void record_resumption(bool is_takeover);

 private:
  State state_;
  int failed_owner_count_ = 0;
  bool is_outcome_only_ = false;
  bool is_withdrawn_ = false;  // Until the next resumption.
};

// What an earlier attempt of the next statement has committed.
enum class RecoveredCommit : std::uint8_t {
  kNone,
  kTransaction,  // The open transaction. The rest of the statement has yet to run.
  kStatement,    // All of its work.
};

// What a statement keeps when it restarts on another owner.
struct InterruptedStatement {
  std::string inputs;                // From StatementRecord::export_inputs().
  Duration elapsed{};                // Over all attempts.
  Duration account_limit_elapsed{};  // The part that counts against the account's time limit.
  Duration lock_wait_elapsed{};      // See txn::LockWaitState.
  bool is_cancelled = false;
};

// It is exported with the session, so it outlasts further changes of owner.
struct RecoveryState {
  struct TableName {
    std::string database;
    std::string name;
  };

  // The losses that the client does not know yet. A lost transaction still counts as open.
  bool has_lost_transaction = false;
  bool has_lost_session_state = false;
  std::vector<TableName> lost_tables;
  RecoveredCommit commit = RecoveredCommit::kNone;
  std::string stored_reply;  // For kStatement; see statement_outcome.h.
  // Others may have committed between the loss of the open transaction's locks and its replay.
  bool has_interrupted_locks = false;
  std::optional<InterruptedStatement> interrupted_statement;
};

enum class StatementClass : std::uint8_t {
  kCommit,
  kRollback,
  kTransactionControl,  // What follows its implicit commit needs no lock or table of the session.
  kOther,
};

enum class RecoveryAction : std::uint8_t { kRun, kSendStoredReply, kReportLoss, kClose };

// The owner's part.
class RecoveryMachine {
 public:
  RecoveryMachine() = default;
  explicit RecoveryMachine(RecoveryState state) : state_(std::move(state)), is_resumed_(true) {}

  const RecoveryState& get_state() const { return state_; }
  bool has_commit() const { return state_.commit != RecoveredCommit::kNone; }
  bool has_loss() const { return state_.has_lost_transaction || state_.has_lost_session_state; }
  // Whether no statement has been answered since the resumption.
  bool is_resumed() const { return is_resumed_; }

  // The resumption.

  void record_transaction_loss() { state_.has_lost_transaction = true; }
  void record_session_state_loss(const std::vector<RecoveryState::TableName>& temporary_tables);
  // `stored_reply` is from the commit's receipt, which has none for RecoveredCommit::kTransaction.
  void record_commit(std::string stored_reply);
  // `has_session_state`: the session still has named locks, table locks or temporary tables.
  bool needs_replay(bool has_session_state) const;
  // Call it on the state from before the transaction. `resumed` is that from after it.
  void begin_replay(RecoveryState resumed);
  void end_replay(bool has_lost_locks);

  // A statement.

  std::optional<InterruptedStatement> take_interrupted_statement();
  // `statement` matters only if has_loss().
  RecoveryAction select_action(StatementClass statement);
  // Completes kReportLoss.
  void record_loss_report() { state_ = {}; }
  // Whether an error from before the statement could run would deny its commit.
  bool forbids_error(StatementClass statement) const;
  // This owner, too, has lost the account during the statement.
  void record_owner_loss(InterruptedStatement statement, bool has_committed_transaction);
  void record_reply(bool is_in_transaction);

 private:
  RecoveryState state_;
  bool is_resumed_ = false;
  // Between begin_replay() and end_replay(), from `resumed`.
  std::optional<InterruptedStatement> statement_after_replay_;
  bool had_interrupted_locks_ = false;
};

}  // namespace tenantdb::sql
