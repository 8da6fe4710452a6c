#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/session/system_variables.h"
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
  // Returns what a commit stores; see statement_outcome.h. Unless `ends_statement`, the statement
  // has only
  // committed the open transaction.
  using OutcomeEncoder = absl::AnyInvocable<std::string(bool ends_statement)>;

  TransactionControl(std::shared_ptr<txn::TransactionManager> manager, txn::SessionId session_id,
                     const SystemVariables& variables)
      : manager_(std::move(manager)), session_id_(session_id), variables_(variables) {}

  txn::TransactionManager& get_manager() const { return *manager_; }
  bool is_in_transaction() const { return is_open_; }
  // Whether the current statement is part of a longer transaction, or will start one.
  bool is_multi_statement() const {
    return is_open_ || (!variables_.is_autocommit && !statement_.commits_at_end);
  }
  IsolationLevel get_isolation() const {
    return overrides_.isolation.value_or(variables_.isolation);
  }
  bool is_read_only() const { return overrides_.is_read_only.value_or(variables_.is_read_only); }
  Overrides& get_overrides() { return overrides_; }

  // Statements.

  void set_outcome_encoder(OutcomeEncoder encoder) { encode_outcome_ = std::move(encoder); }
  void start_statement(txn::StatementInputs& inputs) {
    statement_ = {.inputs = &inputs, .initial_named_lock_count = named_lock_count_};
  }
  void set_statement_options(const txn::StatementOptions& options) { options_ = options; }
  void set_commit_limits(const txn::CommitLimits& limits) { commit_limits_ = limits; }
  bool has_used_main() const { return statement_.has_used_main; }
  void note_base_table_write() { statement_.writes_main = true; }
  void note_session_change() { statement_.writes_session = true; }
  // Notes an effect that the loss of the main transaction does not undo, and so rules out a replay.
  void note_external_effect() { statement_.has_external_effect = true; }
  bool has_external_effect() const { return statement_.has_external_effect; }
  // Keeps this statement from starting a transaction, even if autocommit is off.
  void avoid_implicit_begin() { statement_.commits_at_end = true; }
  // Commits the open transaction, and makes this statement commit at its end too.
  void isolate_statement();
  // While a function or a trigger runs, finish_statement() does nothing.
  bool is_nested() const { return is_nested_; }
  void set_nested(bool is_nested) { is_nested_ = is_nested; }
  // Ends the statement, and commits it unless it is part of a longer transaction. Idempotent.
  void finish_statement();
  // Undoes the statement. An error of this call replaces the statement's.
  Result<void> abort_statement(bool rolls_back_transaction);
  // Leaves the transactions as they were before the statement, for export().
  void abandon_statement();
  bool is_statement_abandoned() const { return statement_.is_abandoned; }
  // Drops the main transaction without waiting for anything.
  void discard_transaction();
  // Fails with kNotOwner if this server's caches may be stale.
  Result<void> check_ownership();

  txn::Transaction& get_main_transaction() {
    return main_.is_in_statement ? *main_.transaction : enter_main_transaction();
  }
  // Runs `function` in a transaction that stands in for the main one and shares its locks, and
  // commits that at once. Requires: the statement has used the main transaction.
  void run_batch(absl::FunctionRef<void(txn::Transaction&)> function);
  txn::Transaction& get_session_transaction();
  // The session transaction, prepared so that ROLLBACK undoes its writes.
  txn::Transaction& get_temporary_transaction();
  txn::Transaction& get_catalog_transaction();
  bool has_session_transaction() const { return session_.transaction != nullptr; }
  bool has_used_session() const { return statement_.has_used_session; }
  bool has_changed_session() const { return statement_.writes_session; }
  bool is_statement_isolated() const { return statement_.commits_at_end; }
  std::int64_t get_named_lock_count() const { return named_lock_count_; }
  // See SessionSettings::session_image. Requires: outside a statement.
  std::optional<std::string> export_session_image() const;
  // Ends the session transaction unless it holds a named lock. Requires: outside a statement.
  void release_session_transaction();
  void add_named_locks(std::int64_t count) { named_lock_count_ += count; }

  // Transaction statements.

  void begin(std::optional<bool> is_read_only);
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
  void export_state(exported::Progress& output) const;
  // Resumes the transactions that a move has carried here. After any loss, a transaction that was
  // open stays open, and is empty.
  Result<Losses> import_state(const exported::Progress& input);

 private:
  struct Slot {
    std::unique_ptr<txn::Transaction> transaction;
    bool is_in_statement = false;
    // Whether a statement has ended in it. Otherwise a new transaction can replace it.
    bool has_history = false;
  };
  struct StatementState {
    txn::StatementInputs* inputs = nullptr;
    std::int64_t initial_named_lock_count = 0;
    bool commits_at_end = false;
    bool has_used_main = false;
    bool has_used_session = false;
    bool is_abandoned = false;
    bool writes_main = false;
    bool writes_session = false;
    bool has_external_effect = false;
  };

  txn::Transaction& enter_main_transaction();
  txn::Transaction& enter_statement(Slot& slot, txn::StatementInputs* inputs = nullptr);
  std::optional<TransactionId> get_lock_group() const;
  Result<void> end_main_statement();
  static Result<void> leave_statement(Slot& slot, Result<void> (txn::Transaction::*end)());
  Result<void> commit_main();
  Result<void> roll_back_main();
  Result<void> close_transaction(bool keeps_temporary_writes);
  // Returns whether the transaction is lost.
  Result<bool> resume_slot(Slot& slot, TransactionId id, std::uint64_t change_count,
                           bool has_history);

  const std::shared_ptr<txn::TransactionManager> manager_;
  const txn::SessionId session_id_;
  const SystemVariables& variables_;
  txn::StatementOptions options_;
  txn::CommitLimits commit_limits_;
  OutcomeEncoder encode_outcome_;
  StatementState statement_;
  Slot main_;
  Slot session_;
  Slot catalog_;
  // They apply to the open transaction, or else to the next one.
  Overrides overrides_;
  bool is_open_ = false;
  bool is_nested_ = false;
  // Whether the session transaction has a savepoint for the start of the main one.
  bool has_temporary_savepoint_ = false;
  std::int64_t named_lock_count_ = 0;
};

}  // namespace tenantdb::sql
