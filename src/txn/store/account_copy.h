#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "base/sync.h"
#include "txn/account.h"
#include "txn/store/account_log.h"
#include "txn/store/commit_applier.h"
#include "txn/store/copy_checkpointer.h"
#include "txn/store/history.h"
#include "txn/store/owner_policy.h"
#include "txn/store/sequencer.h"
#include "txn/store/storage_manager.h"

namespace tenantdb::txn {

// Composes the parts of one copy, and changes its role.
class AccountCopy final : public Account, public std::enable_shared_from_this<AccountCopy> {
 public:
  // Starts redo. With `damage`, the copy starts in quarantine instead.
  static std::shared_ptr<AccountCopy> create(StoreContext& context, const CopyImage& image,
                                             const Result<void>& damage = {});
  AccountCopy(StoreContext& context, const CopyImage& image);

  // For the store.

  AccountLog& get_log() { return log_; }
  CopyCheckpointer& get_checkpointer() { return checkpointer_; }
  const std::string& get_directory() const { return storage_manager_.get_directory(); }
  std::shared_ptr<AccountStorage> get_storage_if_open() const {
    return storage_manager_.get_if_open();
  }
  // Reports damage that compactions have found, and ends an expired prepare_ownership(). Suspends.
  void check_background_work();
  // Returns whether the copy has been used since the last call.
  bool take_usage();
  // nullopt if the copy is closed or deleted.
  std::optional<OpenCost> estimate_open_cost() const;
  // 0 if the copy is closed.
  std::uint64_t get_unflushed_bytes() const {
    const std::shared_ptr<AccountStorage> storage = storage_manager_.get_if_open();
    return storage != nullptr ? storage->get_unflushed_bytes() : 0;
  }
  void start_flush() { applier_.start_flush(); }
  // See TransactionManager. 0 unless the copy is the owner.
  std::uint64_t limit_idle_snapshots(std::uint64_t max_bytes) {
    std::unique_lock lock(lock_);
    const std::shared_ptr<Sequencer> sequencer = sequencer_;
    lock.unlock();
    return sequencer != nullptr ? sequencer->get_transactions().limit_idle_snapshots(max_bytes) : 0;
  }
  // Returns false while a transaction is open.
  bool try_release_idle_reservations();
  // Returns whether the copy is closed, or the error of its flush. A small tail stays unflushed
  // without `must_flush`, or if the disk lacks room for its files. Suspends.
  Result<bool> try_close_storage(bool must_flush);
  Result<void> remove_unfinished_files() { return storage_manager_.remove_unfinished_files(); }
  // Writes the deletion to the WAL, and fails all later calls.
  void mark_deleted();
  // Returns whether the files of a deleted copy are closed. Suspends.
  bool try_close() { return storage_manager_.try_close(); }
  // Fails all waiting and later calls.
  void stop();
  // Requires: stop() has been called. Suspends.
  void release_storage() { storage_manager_.release(); }

  // Account.

  CopyKey get_key() const override { return key_; }
  Progress get_progress() const override { return log_.get_progress(); }
  AccountStatistics get_statistics() const override;
  void add_observer(ProgressObserver& observer) override { log_.add_observer(observer); }
  void remove_observer(ProgressObserver& observer) override { log_.remove_observer(observer); }
  Result<void> wait_until_durable(Sequence sequence, TimePoint deadline) override;
  Result<void> wait_until_applied(Sequence sequence, TimePoint deadline) override;
  std::string get_metadata() const override { return log_.get_metadata(); }
  Result<void> set_metadata(std::string_view metadata) override;

  Result<std::shared_ptr<TransactionManager>> get_transactions() override;
  bool is_owner() const override;
  void release_counter_reservations() override;
  bool has_schedule() const override { return storage_manager_.has_schedule(); }
  Epoch get_first_owner_epoch() const override { return first_owner_epoch_; }
  Result<void> become_owner(const OwnerOptions& options) override;
  void become_replica(TimePoint decision_deadline = TimePoint::min()) override;
  void set_epoch(Epoch epoch) override { policy_.set_epoch(epoch); }
  Sequence set_acknowledgement_required(bool is_required) override;
  void set_redundancy(Redundancy redundancy) override { log_.set_redundancy(redundancy); }
  void acknowledge(Sequence sequence) override { log_.decide_through(sequence, true); }
  void set_write_rate_limit(std::uint64_t bytes_per_second) override;

  void start_recording_reads() override;
  std::string stop_recording_reads() override;
  std::string list_cached_reads() override;
  Result<void> repeat_reads(std::string_view reads, TimePoint deadline) override;
  Result<void> append_records(std::string_view records) override {
    return admit_and_append(records, /*is_from_link=*/false);
  }
  Result<void> append_link_records(std::string_view records) override {
    return admit_and_append(records, /*is_from_link=*/true);
  }
  void commit_through(Sequence sequence) override { log_.decide_through(sequence, false); }
  Result<void> prepare_ownership(std::string_view exported_ahead) override;
  Result<void> discard_after(Sequence sequence) override;

  Result<Head> find_head(Sequence sequence) override;
  Result<std::unique_ptr<CommitStream>> open_stream(Sequence after, StreamEnd end) override;
  Result<std::unique_ptr<changelog::Reader>> open_log(DatabaseId database,
                                                      LogPosition first) override;
  Result<void> visit_expanded(const changelog::Record& record, RecordVisitor visitor) override;
  std::unique_ptr<RetentionPin> pin_history(Sequence after) override;
  Result<HistoryBounds> get_history_bounds() override;
  Result<std::uint64_t> count_archived_bytes(SequenceRange archived) override;
  Result<void> trim_history(SequenceRange archived) override;
  Result<AccountContents> get_contents() override;
  Result<engine::Snapshot> get_snapshot() override;
  Result<AccountContents> verify_contents() override;
  Result<void> compact_tables(Sequence through,
                              absl::FunctionRef<Result<void>()> check_cancelled) override;

  Result<std::unique_ptr<FileSnapshot>> create_snapshot(SnapshotScope scope,
                                                        SequenceRange omitted) override;
  bool is_awaiting_snapshot() const override { return log_.is_awaiting_snapshot(); }
  Result<std::unique_ptr<File>> open_snapshot_file(std::string_view name) override;
  Result<void> sync_snapshot_directories() override;
  void verify_snapshot_file(std::string_view name) override {
    storage_manager_.verify_snapshot_file(name);
  }
  Result<void> install_snapshot(bool tolerates_log_damage, std::string_view history_sources,
                                SequenceRange omitted) override {
    return storage_manager_.install_snapshot(tolerates_log_damage, history_sources, omitted);
  }
  Result<std::string> read_history_sources() override;
  Result<std::unique_ptr<HistoryBackfill>> open_backfill() override;
  Result<std::string> read_history_range(const changelog::HistoryRange& range) override;

  void quarantine(Error reason) override;
  std::optional<Error> get_quarantine_reason() const override;
  std::optional<ToleratedDamage> get_tolerated_damage() const override {
    return storage_manager_.get_tolerated_damage();
  }
  std::optional<TimePoint> get_verification_time() const override {
    return storage_manager_.get_verification_time();
  }
  Result<void> discard_history() override { return storage_manager_.discard_history(); }

 private:
  void report_role_change();
  History get_history() { return {context_, log_, storage_manager_, shared_from_this()}; }
  Result<void> admit_and_append(std::string_view records, bool is_from_link);
  Result<void> append_in_order(std::string_view records);
  Result<std::shared_ptr<Sequencer>> create_sequencer();
  // Waits for redo, and gives `term` to `sequencer`, or to a new one if that is null.
  Result<std::shared_ptr<Sequencer>> start_sequencer(const std::shared_ptr<const Term>& term,
                                                     std::shared_ptr<Sequencer> sequencer);
  // Does nothing if a sequencer is prepared.
  Result<void> warm_caches_once();
  // Returns null unless there is one that was last prepared by `time`.
  std::shared_ptr<Sequencer> take_prepared_sequencer(TimePoint time = kNoDeadline);
  Result<std::shared_ptr<Sequencer>> open_sequencer();
  Result<std::shared_ptr<Sequencer>> import_transactions(const std::shared_ptr<const Term>& term,
                                                         const OwnerOptions& options);
  // Lets sessions in, unless `term` has ended. Without a `sequencer`, the first session opens one.
  bool publish_sequencer(const std::shared_ptr<const Term>& term,
                         const std::shared_ptr<Sequencer>& sequencer);
  // Returns whether there is no sequencer any more.
  bool try_close_sequencer();
  Error make_not_owner_error() const;

  StoreContext& context_;
  const CopyKey key_;
  CommitApplier applier_;
  AccountLog log_;
  StorageManager storage_manager_;
  CopyCheckpointer checkpointer_;
  OwnerPolicy policy_;
  std::atomic<TimePoint> ownership_start_time_;
  std::atomic<Epoch> first_owner_epoch_{};
  std::atomic<bool> was_quarantined_with_standby_ = false;
  Mutex preparation_mutex_;  // Orders the calls of prepare_ownership(). Taken first.

  Mutex order_mutex_;      // Held by whoever changes the end of `log_`.
  Mutex sequencer_mutex_;  // Held while a sequencer is prepared, or opened or closed within a term.

  mutable SpinLock lock_;
  std::shared_ptr<const Term> term_ TDB_GUARDED_BY(lock_);
  std::shared_ptr<Sequencer> sequencer_ TDB_GUARDED_BY(lock_);
  bool is_sequencer_used_ TDB_GUARDED_BY(lock_) = false;
  // Of prepare_ownership(); it has no term.
  std::shared_ptr<Sequencer> prepared_sequencer_ TDB_GUARDED_BY(lock_);
  TimePoint preparation_time_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
