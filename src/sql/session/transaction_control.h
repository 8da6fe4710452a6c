#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session.h"
#include "sql/session/system_variables.h"
#include "txn/cutover_guard.h"
#include "txn/transaction_manager.h"

namespace tenantdb::sql {

namespace exported {
class Progress;
}

// A session's transactions, each begun when a statement first needs it:
//   main     the customer's transaction, or one for a single statement;
//   session  never committed; holds named locks, LOCK TABLES and temporary tables' rows;
//   catalog  reads the newest catalog for one statement, without fixing the main one's snapshot.
// Methods throw StorageError unless they return a Result.
class TransactionControl {
 public:
  // SET TRANSACTION without a scope.
  struct Overrides {
    std::optional<IsolationLevel> isolation;
    std::optional<bool> is_read_only;
  };
  // The transactions that import_state() did not find.
  struct Losses {
    bool has_lost_main = false;
    bool has_lost_session = false;
  };
  // Returns the outcome of a statement that commits by itself; see statement_outcome.h.
  using OutcomeEncoder = absl::AnyInvocable<std::string()>;

  TransactionControl(std::shared_ptr<txn::TransactionManager> manager, txn::SessionId session_id,
                     const SystemVariables& variables)
      : manager_(std::move(manager)), session_id_(session_id), variables_(variables) {}

  txn::TransactionManager& get_manager() const { return *manager_; }
  bool is_in_transaction() const { return is_open_; }
  bool has_writes() const { return main_.transaction && main_.transaction->has_writes(); }
  // Whether the current statement is part of a longer transaction, or will start one.
  bool is_multi_statement() const {
    return is_open_ || (!variables_.is_autocommit && !statement_.commits_at_end);
  }
  IsolationLevel get_isolation() const {
    return overrides_.isolation.value_or(variables_.isolation);
  }
  bool is_read_only() const { return overrides_.is_read_only.value_or(variables_.is_read_only); }
  // Throws error 1792 if is_read_only().
  void require_writable() const;
  Overrides& get_overrides() { return overrides_; }

  // Statements.

  void set_outcome_encoder(OutcomeEncoder encoder) { encode_outcome_ = std::move(encoder); }
  void set_commit_hook(CommitHook hook) { commit_hook_ = std::move(hook); }
  void start_statement(txn::StatementInputs& inputs) {
    statement_ = {.inputs = &inputs, .initial_named_lock_count = named_lock_count_};
  }
  void set_statement_options(const txn::StatementOptions& options) {
    options_ = options;
    options_.is_confirmed_by_caller = true;
  }
  const txn::CommitLimits& get_commit_limits() const { return commit_limits_; }
  void set_commit_limits(const txn::CommitLimits& limits) { commit_limits_ = limits; }
  // Whether the statement has committed the writes of the open transaction, or writes of its own.
  bool has_committed_transaction() const { return statement_.has_committed_transaction; }
  bool has_committed_statement() const { return statement_.has_committed_statement; }
  bool is_writing_statement() const { return statement_.writes_main || statement_.writes_session; }
  void note_base_table_write() { statement_.writes_main = true; }
  void note_session_change() { statement_.writes_session = true; }
  // Notes that it changes the list of temporary tables or of table locks.
  void note_session_table_change() { statement_.changes_session_tables = true; }
  bool changes_session_tables() const { return statement_.changes_session_tables; }
  // Notes an effect that the loss of the main transaction does not undo, and so rules out a replay.
  void note_external_effect() { statement_.has_external_effect = true; }
  bool has_external_effect() const { return statement_.has_external_effect; }
  // Keeps this statement from starting a transaction, even if autocommit is off.
  void avoid_implicit_begin() { statement_.commits_at_end = true; }
  // See StatementHost. Unlike avoid_implicit_begin(), it leaves SET TRANSACTION pending.
  bool try_run_outside_transaction();
  void run_inside_transaction();
  // Commits the open transaction, and makes this statement commit at its end too.
  void isolate_statement();
  // While a function or a trigger runs, finish_statement() does nothing, and nothing can commit.
  bool is_nested() const { return is_nested_; }
  void set_nested(bool is_nested) { is_nested_ = is_nested; }
  // Ends the statement, and commits it unless it is part of a longer transaction. Idempotent.
  void finish_statement();
  // As finish_statement() and commit_open_transaction(), with no cutover between their effects.
  void finish_statement_and_commit();
  // Ends the reads of a statement's prefix. Its named lock calls end with the whole statement.
  void finish_prefix();
  // Undoes the statement. An error of this call replaces the statement's.
  Result<void> abort_statement(bool rolls_back_transaction);
  // Leaves the transactions as they were before the statement, for export().
  void abandon_statement();
  bool is_statement_abandoned() const { return statement_.is_abandoned; }
  // Drops the main transaction without waiting for anything.
  void discard_transaction();

  txn::Transaction& get_main_transaction() {
    return main_.is_in_statement ? *main_.transaction : enter_main_transaction();
  }
  // Runs `function` in a transaction that stands in for the main one and shares its locks, and
  // commits that at once. Requires: the statement has used the main transaction.
  // `replaced_bytes`, which the statement will drop, do not count towards the storage limit.
  void run_batch(absl::FunctionRef<void(txn::Transaction&)> function,
                 std::uint64_t replaced_bytes = 0);
  // See StatementHost. A repeated statement does not wait, since its original has.
  void wait_for_metadata_lock(txn::Space space, txn::LockWait wait);
  // Releases locks of LOCK TABLES, after the statement has committed.
  void unlock_dropped_tables(std::span<const txn::Space> spaces);
  txn::Transaction& get_session_transaction();
  // The session transaction, prepared so that ROLLBACK undoes its writes.
  txn::Transaction& get_temporary_transaction();
  txn::Transaction& get_catalog_transaction();
  bool has_session_transaction() const { return session_.transaction != nullptr; }
  // Whether the statement may have changed the session's locks or temporary tables.
  bool may_have_changed_session(bool has_table_locks) const {
    return has_session_transaction() &&
           (statement_.has_external_effect || statement_.changes_session_tables ||
            (statement_.commits_at_end && has_table_locks));
  }
  // Ends the session transaction unless it holds a named lock. Requires: outside a statement.
  void release_session_transaction();
  void add_named_locks(std::int64_t count) { named_lock_count_ += count; }

  // Transaction statements.

  void begin(std::optional<bool> is_read_only);
  // Whether START TRANSACTION WITH CONSISTENT SNAPSHOT has begun the transaction.
  bool has_explicit_snapshot() const { return has_explicit_snapshot_; }
  void note_explicit_snapshot() { has_explicit_snapshot_ = true; }
  // Both also end the effect of SET TRANSACTION.
  void commit();
  void roll_back();
  // As commit(), but does nothing outside a transaction.
  void commit_open_transaction();
  void set_savepoint(const std::string& name, bool has_temporary_tables);
  // Both return false for an unknown name.
  bool roll_back_to_savepoint(const std::string& name);
  bool release_savepoint(const std::string& name);
  // Drops everything, as for a new session.
  void reset();

  // Changes of owner.

  // Of the main transaction, once a statement has ended in it; otherwise 0.
  TransactionId get_transaction_id() const {
    return main_.has_history ? main_.transaction->get_id() : TransactionId{};
  }
  Result<bool> validate_replay(const txn::ReplayedTransaction& replay) const {
    return manager_->validate_replay(replay, main_.transaction.get());
  }
  void cancel_lock_reservations() { manager_->cancel_lock_reservations(session_id_); }
  Result<void> wait_for_interrupted_replacements() {
    txn::StatementOptions options = options_;
    options.inputs = statement_.inputs;
    return manager_->wait_for_interrupted_replacements(session_id_, options);
  }
  void export_state(exported::Progress& output) const;
  // For the commit hook: the session transaction as the commit will leave it. That does not suffice
  // if the statement would repeat its changes.
  bool can_export_committed_session(bool is_repeated) const {
    return !is_repeated || (!statement_.changes_session_tables && !statement_.writes_session);
  }
  void export_committed_session(exported::Progress& output, bool has_temporary_tables) const;
  // Resumes the transactions that a move has carried here. After any loss, a transaction that was
  // open stays open, and is empty.
  Result<Losses> import_state(const exported::Progress& input, bool may_be_outdated);
  // As reset(), but another import_state() on this server can resume the transactions.
  void park_transactions();
  Sequence get_last_commit_sequence() const { return last_commit_sequence_; }

 private:
  struct Slot {
    std::unique_ptr<txn::Transaction> transaction;
    bool is_in_statement = false;
    // Whether a statement has ended in it. Otherwise a new transaction can replace it.
    bool has_history = false;
    bool is_unused = false;  // Only savepoint statements have run in it.
  };
  struct StatementState {
    txn::StatementInputs* inputs = nullptr;
    std::int64_t initial_named_lock_count = 0;
    bool commits_at_end = false;
    bool is_outside_transaction = false;
    bool has_committed_transaction = false;
    bool has_committed_statement = false;
    bool is_abandoned = false;
    bool writes_main = false;
    bool writes_session = false;
    bool changes_session_tables = false;
    bool has_external_effect = false;
    bool has_own_temporary_savepoint = false;  // It ends with the statement if that is undone.
  };

  txn::Transaction& enter_main_transaction();
  // As get_main_transaction() and get_temporary_transaction(), but they do not count as a use.
  txn::Transaction& get_savepoint_transaction();
  txn::Transaction& enter_temporary_transaction();
  // Replaces the main transaction with an empty one that has the opening savepoints.
  void restart_main();
  txn::Transaction& enter_statement(Slot& slot, txn::StatementInputs* inputs = nullptr);
  std::optional<TransactionId> get_lock_group() const;
  Result<void> end_main_statement();
  static Result<void> leave_statement(Slot& slot, Result<void> (txn::Transaction::*end)());
  // Returns an entry of the outer gate if the statement ends in both transactions and has changed
  // the session's.
  Result<txn::Gate::Entry> exclude_cutover();
  Result<void> commit_main();
  Result<void> roll_back_main();
  Result<void> close_transaction(bool keeps_temporary_writes);
  // Returns whether the transaction is lost.
  Result<bool> resume_slot(Slot& slot, TransactionId id, bool has_history,
                           std::optional<std::uint64_t> version);

  const std::shared_ptr<txn::TransactionManager> manager_;
  const txn::SessionId session_id_;
  const SystemVariables& variables_;
  txn::StatementOptions options_;
  txn::CommitLimits commit_limits_;
  OutcomeEncoder encode_outcome_;
  CommitHook commit_hook_;
  StatementState statement_;
  Slot main_;
  Slot session_;
  Slot catalog_;
  // They apply to the open transaction, or else to the next one.
  Overrides overrides_;
  bool is_open_ = false;
  bool has_explicit_snapshot_ = false;
  bool is_nested_ = false;
  // The savepoints that precede every use of the main transaction, oldest first.
  std::vector<std::string> opening_savepoints_;
  // Whether the session transaction has a savepoint for the start of the main one.
  bool has_temporary_savepoint_ = false;
  std::int64_t named_lock_count_ = 0;
  Sequence last_commit_sequence_{};
};

}  // namespace tenantdb::sql
