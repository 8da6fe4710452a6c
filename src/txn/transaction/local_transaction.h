#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/resources/adopted_memory.h"
#include "txn/transaction.h"
#include "txn/transaction/named_locks.h"
#include "txn/transaction/read_view.h"
#include "txn/transaction/row_evidence.h"
#include "txn/transaction/savepoint_stack.h"
#include "txn/transaction/shared_state.h"
#include "txn/transaction/write_set_delta.h"

namespace tenantdb::txn {

namespace transfer {
class State;
}
struct CaptureOptions;
struct Effects;
struct TransactionDelta;

// Implements Transaction on the account's owner.
//
// A move exports a transaction from another task, while a statement may be running. Three rules
// make that safe. The exported members change only inside the Gate. The locks, which the LockTable
// guards, may change at any time, but the statement then passes the Gate before it continues. And
// only `completed_writes_` are exported, so that an interrupted statement can run again.
class LocalTransaction final : public Transaction {
 public:
  LocalTransaction(SharedState& shared, TransactionId id, const TransactionOptions& options);
  ~LocalTransaction() override;

  // Keeps the manager and its account alive for as long as this transaction.
  void set_references(std::shared_ptr<void> manager, std::shared_ptr<void> account);
  // Captures the changes since the previous capture, and advances `position`. Returns false if
  // there are none, or if a small transaction is in a statement and the Gate is not fenced. For any
  // task.
  bool capture_delta(const CaptureOptions& options, WriteSetDelta::Position& position,
                     TransactionDelta& output);
  // Returns an empty transaction with the identity that `first_update` gives.
  static std::unique_ptr<LocalTransaction> create_for_import(SharedState& shared,
                                                             const transfer::Update& first_update);
  Result<void> import_update(const transfer::Update& update);
  // Charges what import_update() has allocated to the calling session, until the transaction ends.
  void adopt_imported_memory();
  // Calls `visitor` unless there is no view or a statement is using it. For any task.
  void visit_idle_view(absl::FunctionRef<void(ReadView&)> visitor);
  // That of its begin, or of an older snapshot that it has brought along. Thread-safe.
  Sequence get_oldest_sequence() const { return oldest_sequence_.load(std::memory_order_relaxed); }

  Result<bool> validate_replay(const ReplayedTransaction& replay) const {
    return shared_.replay_validator.validate_replay(replay, &locks_, !unlocked_inserts_.empty());
  }

  SessionId get_session_id() const { return options_.session_id; }
  // Whether it is open, and between two statements.
  bool is_resumable() const { return is_registered_ && is_idle_; }
  // Drops the references and the last statement's options.
  void detach_from_session() {
    statement_ = {};
    set_references(nullptr, nullptr);
  }

  TransactionId get_id() const override { return id_; }
  TransactionId get_lock_group() const override { return locks_.group; }
  bool holds_locks() const override {
    return !locks_.spaces.empty() || !locks_.metadata.spaces.empty();
  }
  bool has_used_snapshot() const override { return read_view_ && !is_view_unused_; }
  bool has_writes() const override { return writes_.get_mark() > 0; }
  std::uint64_t get_version() const override { return version_; }
  Result<void> try_restore_version(std::uint64_t version) override;
  std::uint64_t predict_version(bool releases_savepoint) const override {
    return version_ + (releases_savepoint ? 1 : 0) +
           (writes_.get_mark() > completed_writes_.end ? 1 : 0) +
           (named_locks_.has_statement_calls() ? 1 : 0);
  }
  Sequence get_commit_sequence() const override { return commit_sequence_; }
  bool has_lasting_snapshot() const override { return read_view_ && keeps_snapshot(); }
  std::uint64_t get_write_mark() const override { return writes_.get_mark(); }
  Result<void> undo_writes(std::uint64_t mark) override;
  void begin_optional_insert() override;
  Result<void> end_optional_insert(bool is_inserted) override;
  Result<void> begin_statement(const StatementOptions& options) override;
  Result<void> end_statement() override;
  Result<void> rollback_statement() override;
  Result<void> commit(const CommitLimits& limits, OptionalValue outcome) override;
  Result<void> rollback() override;
  Result<void> set_savepoint(std::string_view name) override;
  Result<void> rollback_to_savepoint(std::string_view name) override;
  Result<void> release_savepoint(std::string_view name) override;
  Result<void> preserve_space(Space space) override;

  Result<Sequence> acquire_snapshot() override;
  Result<Sequence> prepare_snapshot() override;
  Result<Sequence> acquire_statement_snapshot() override;
  Result<OptionalValue> get(Space space, std::string_view key, std::string& buffer,
                            ReadOptions options) override;
  std::unique_ptr<Cursor> open_cursor(Space space, KeyRange range, Direction direction,
                                      ReadOptions options) override;
  Result<void> wait_until_visible(Sequence sequence) override;
  void add_watcher(const std::shared_ptr<SpaceWatcher>& watcher) override {
    shared_.watchers.add_watcher(watcher);
  }
  Sequence get_reported_sequence() const override {
    return shared_.watchers.limit_to_reported(shared_.engine.get_published_sequence());
  }
  Result<void> report_history(SpaceWatcher& watcher, Sequence after) override;
  Sequence get_latest_sequence() const override { return get_latest().get_sequence(); }
  SpaceStatistics get_space_statistics(Space space) override;
  Result<std::optional<std::uint64_t>> find_snapshot_key_count(Space space) override;
  Result<std::uint64_t> estimate_key_count(Space space, KeyRange range) override;

  Result<void> write(Space space, std::string_view key, OptionalValue before,
                     OptionalValue after) override;
  void record_row_write(Space space, std::string_view key, OptionalValue before,
                        OptionalValue after) override;
  Result<DatabaseId> create_database() override;
  Result<Space> create_space(DatabaseId database) override;
  Result<void> drop_space(Space space) override;
  Result<void> drop_database(DatabaseId database) override;
  Result<void> set_annotation(DatabaseId database, std::string_view annotation) override;

  Result<std::uint64_t> get_counter(Space space) override;
  Result<std::uint64_t> advance_counter(Space space, std::uint64_t count) override;
  Result<std::uint64_t> issue_counter_values(Space space, std::uint64_t count,
                                             std::uint64_t max_value) override;
  Result<void> raise_counter(Space space, std::uint64_t minimum) override;
  Result<void> reserve_counter(Space space, std::uint64_t max_value) override;
  void reload_counter(Space space) override { shared_.counters.forget(space); }

  Result<void> lock_space(Space space, SpaceLockMode mode, LockWait wait) override;
  Result<void> begin_replacement() override;
  void defer_escalation(Space space) override { locks_.deferred_escalations.insert(space); }
  Result<void> unlock_spaces() override;
  Result<void> unlock_space(Space space) override;
  Result<void> acquire_statement_lock(Space space, LockWait wait) override;
  Result<void> share_statement_lock(Space space) override;
  Result<void> acquire_named_lock(std::string_view name, std::uint64_t holder_tag,
                                  Duration timeout) override;
  Result<bool> release_named_lock(std::string_view name) override;
  Result<std::uint64_t> release_named_locks() override;
  std::optional<std::uint64_t> get_named_lock_holder(std::string_view name) override;

  // For cursors.

  const WriteSet::View& get_writes() const { return writes_.get_view(); }
  engine::Snapshot get_latest() const { return shared_.engine.get_latest(); }
  Result<const ReadView*> prepare_read_view(Space space, ReadOptions options);
  Result<LockOutcome> lock_scan_step(Space space, KeyRange passed,
                                     std::optional<std::string_view> key, ReadOptions options);
  Result<void> record_locked_entry(Space space, std::string_view key, std::string_view value);
  // Returns `result`, after reporting it if it shows that the engine's files are damaged.
  template <typename T>
  Result<T> check_read(Result<T> result) {
    if (!result.ok()) [[unlikely]] {
      shared_.pipeline.report_read_error(result.error());
    }
    return result;
  }
  // Notes that the current statement has read what commit `sequence` wrote.
  void add_dependency(Sequence sequence) { dependency_ = std::max(dependency_, sequence); }

 private:
  enum class EndReason : std::uint8_t { kCommit, kRollback, kAbort };

  // The state before the statement that has last changed `completed_writes_` or released a
  // savepoint.
  struct UndoPoint {
    std::uint64_t version = 0;
    WriteSet::Mark write_mark = 0;
    std::size_t key_lock_count = 0;
    std::vector<SavepointStack::Savepoint> released_savepoints{};  // A move does not carry them.
  };
  struct OptionalInsert {
    std::uint64_t index = 0;  // In its statement, from 1.
    WriteSet::Mark mark = 0;
    std::size_t key_lock_count = 0;
    bool is_undone = false;  // As StatementInputs::is_undone.
  };

  bool is_multi_statement() const { return !options_.is_single_statement; }
  bool keeps_snapshot() const {
    return is_multi_statement() && options_.isolation == Isolation::kRepeatableRead;
  }
  bool is_insert_undone() const { return statement_.is_undone() || optional_insert_.is_undone; }
  // Enters the Gate for a multi-statement transaction, and otherwise only passes it.
  Result<Gate::Entry> begin_change();
  std::string_view make_engine_key(Space space, std::string_view key);
  Result<OptionalValue> get_locked(Space space, std::string_view key, std::string& buffer,
                                   ReadOptions options);
  Result<OptionalValue> get_before_insert(Space space, std::string_view key, std::string& buffer,
                                          ReadOptions options);
  // The key after the last of StatementInputs::skipped_inserts in `range`, if there is one.
  std::optional<std::string> find_skipped_gap_end(Space space, KeyRange range) const;
  // Rolls back to `mark`, except for preserved spaces and drops of temporary spaces.
  Result<void> roll_back_writes(WriteSet::Mark mark);
  bool is_unlocked_insert(Space space, std::optional<std::string_view> key) const {
    return !unlocked_inserts_.empty() && key &&
           unlocked_inserts_.contains(RowEvidence::hash_key(space, *key));
  }
  // Call it after a rollback to `mark`. See LockTable::unlock_inserts() for the other parameters.
  void release_inserts(WriteSet::Mark mark, std::size_t first_index, bool keeps_unwritten);
  Counters& get_counters(Space space);
  Result<std::uint64_t> change_counter(Space space, std::uint64_t minimum, std::uint64_t count);
  Result<std::uint32_t> allocate_identifier(DatabaseId database, std::uint64_t minimum);
  // Takes the delay that a move's throttle could not impose on a lock's previous holders.
  void wait_for_deferred_delay();
  Result<void> lock_statement_space(LockOwner& owner, Space space, SpaceLockMode mode,
                                    LockWait wait = LockWait::kWait);
  // Waits until the commits that it has read or whose locks it has got are visible.
  Result<void> wait_for_dependencies();
  Result<void> create_read_view();
  // Returns the newest state, or the one that a repeated statement has recorded in `input`.
  Result<StatementInputs::Snapshot> choose_snapshot(
      Sequence newest_sequence, std::optional<StatementInputs::Snapshot> StatementInputs::*input);
  void discard_unused_view();
  void release_statement_view();
  void set_view_in_use(bool is_in_use);
  void set_idle(bool is_idle);
  // Notes that the current statement depends on state that a newer owner could have changed.
  void require_confirmation() { has_unconfirmed_reads_ = !is_confirmed(); }
  // Proves that no newer owner existed when those reads began.
  Result<void> confirm_reads();
  bool is_confirmed() const { return statement_.is_confirmed_by_caller || is_statement_confirmed_; }
  Result<void> finish_statement(bool keeps_writes = false);
  // Makes the statement's acquisitions and releases final. Requires: inside the Gate.
  void complete_named_lock_calls();
  void leave_statement(bool has_succeeded);
  // Returns whether it has compacted them.
  Result<bool> compact_writes();
  // Makes all writes `completed_writes_`. With `rollback_mark`, it first removes the later ones.
  // `is_compacted` tells that the marks have changed.
  void complete_writes(std::optional<WriteSet::Mark> rollback_mark = {}, bool is_compacted = false);

  void export_state(transfer::State& output);
  void import_state(const transfer::State& input);

  Result<Effects> load_effects() const;
  Result<void> visit_changes(const Effects& effects, ChangeVisitor visitor) const;
  Result<bool> has_changes(const Effects& effects) const;
  Result<void> commit_changes(const CommitLimits& limits, OptionalValue outcome);
  Result<Sequence> sequence_commit(const Effects& effects, const CommitLimits& limits,
                                   OptionalValue outcome);
  // Makes the statement depend on a receipt for each aborted transaction whose locks it may have.
  Result<void> store_aborts();
  void notify_watchers(const Effects& effects, Sequence sequence);
  // Call it before the locks are released.
  void unregister_transaction(EndReason reason = EndReason::kAbort);
  // `pending_commit` is this transaction's, if it is not visible yet.
  void release_resources(Sequence pending_commit = {});

  std::shared_ptr<void> account_reference_;
  std::shared_ptr<void> manager_reference_;
  SharedState& shared_;
  const TransactionId id_;
  const TransactionOptions options_;
  bool is_registered_ = false;  // In SharedState::registered_transactions.
  bool is_replacement_ = false;
  StatementOptions statement_;
  Sequence dependency_{};
  Sequence commit_sequence_{};
  RowEvidence evidence_;
  std::uint64_t initial_grant_count_ = 0;  // Of `locks_`, when the statement began.
  std::size_t initial_key_count_ = 0;      // Likewise.
  OptionalInsert optional_insert_;
  // For the hash of each key that StatementInputs::is_undone has left unlocked, the mark before its
  // insert.
  absl::flat_hash_map<std::uint64_t, WriteSet::Mark> unlocked_inserts_;
  bool has_released_savepoint_ = false;  // In this statement, which must then not compact.
  bool has_locked_data_ = false;         // In this statement.
  bool is_view_unused_ = false;          // This statement has created it, and has not read it.
  bool is_statement_confirmed_ = false;
  bool has_unconfirmed_reads_ = false;  // Of this statement or an earlier one.
  std::string engine_key_;
  LockOwner locks_;
  LockOwner statement_locks_;
  LockOwner counter_lock_;  // Excludes others' statement locks during one change of a counter.
  std::atomic<Sequence> oldest_sequence_;
  SpinLock view_lock_;
  bool is_view_in_use_ = false;  // Changes under `view_lock_`.
  // Changes under `view_lock_`. While it is set, the exported members and the locks are constant.
  bool is_idle_ = false;
  bool is_captured_ TDB_GUARDED_BY(view_lock_) = false;  // Nothing has changed since a capture.
  bool is_view_exported_ TDB_GUARDED_BY(view_lock_) = false;
  // The lowest end of `completed_writes_` since the last capture.
  WriteSet::Mark unchanged_mark_ TDB_GUARDED_BY(view_lock_) = 0;
  WriteSet writes_;
  std::size_t imported_bytes_ = 0;  // Until adopt_imported_memory().
  std::optional<AdoptedMemory> adopted_memory_;
  MemoryPin view_pin_;                      // While a statement uses `read_view_`.
  std::optional<ReadView> statement_view_;  // See ReadOptions::uses_statement_snapshot.
  MemoryPin statement_view_pin_;

  // The exported members.
  std::uint64_t version_ = to_number(id_);
  std::optional<UndoPoint> undo_point_;
  bool is_compaction_deferred_ = false;  // Until the next statement begins.
  bool has_temporary_writes_ = false;
  std::atomic<bool> has_hidden_keys_ = false;  // It has inserted keys that differ in a replay.
  std::optional<ReadView> read_view_;          // If it is kept, it is created under `view_lock_`.
  // Those before the current statement. Changes under `view_lock_`.
  WriteSet::View completed_writes_;
  bool has_effects_ = false;      // May have; see Effects.
  bool changes_catalog_ = false;  // May change.
  SavepointStack savepoints_;
  absl::btree_set<Space> changed_counters_;
  Counters temporary_counters_{nullptr};
  NamedLocks named_locks_;
};

}  // namespace tenantdb::txn
