#include "txn/store/account_copy.h"

#include "base/coding.h"
#include "base/log.h"
#include "base/probe.h"
#include "engine/read_recorder.h"
#include "txn/replay_barrier.h"
#include "txn/store/cache_warmer.h"
#include "txn/store/quarantine_file.h"

namespace tenantdb::txn {
namespace {

// How long a new owner's first statements wait for redo and for commits in doubt.
constexpr Duration kRedoTimeout = 30s;
constexpr Duration kPreparationLifetime = 10s;
constexpr Duration kWarmUpTimeout = 60ms;
// After this wait for other accounts' warm-ups, a switch proceeds without one.
constexpr Duration kWarmUpQueueTimeout = 500ms;
// About 65,000 integer keys.
constexpr std::size_t kMaxCachedKeyBytes = std::size_t{1} << 20;
// Above an owner's share, so that a standby does not hold up its link.
constexpr std::size_t kReplicaWalShareBytes = std::size_t{512} << 10;

}  // namespace

std::shared_ptr<AccountCopy> AccountCopy::create(StoreContext& context, const CopyImage& image,
                                                 const Result<void>& damage) {
  auto copy = std::make_shared<AccountCopy>(context, image);
  copy->applier_.set_owner(copy);
  if (!damage.ok()) {
    copy->quarantine(damage.error());
  }
  copy->log_.start();
  return copy;
}

AccountCopy::AccountCopy(StoreContext& context, const CopyImage& image)
    : context_(context),
      key_(image.key),
      applier_(context, log_, storage_manager_),
      log_(context, image, applier_),
      storage_manager_(context, log_, image, [this](const Error& error) { quarantine(error); }),
      checkpointer_(context, log_, storage_manager_),
      policy_(context) {}

void AccountCopy::check_background_work() {
  take_prepared_sequencer(context_.runtime.now() - kPreparationLifetime);
  if (const std::shared_ptr<AccountStorage> storage = storage_manager_.get_if_open()) {
    std::ignore = storage_manager_.report_table_read(storage->get_engine().check_compactions());
  }
}

bool AccountCopy::take_usage() {
  const bool is_storage_used = storage_manager_.take_usage();
  const std::lock_guard guard(lock_);
  return std::exchange(is_sequencer_used_, false) || is_storage_used;
}

std::optional<OpenCost> AccountCopy::estimate_open_cost() const {
  return log_.is_deleted() ? std::nullopt : storage_manager_.estimate_open_cost();
}

bool AccountCopy::try_release_idle_reservations() {
  std::unique_lock lock(lock_);
  const std::shared_ptr<Sequencer> sequencer = sequencer_;
  lock.unlock();
  if (sequencer != nullptr && sequencer->get_transactions().has_open_transactions()) {
    return false;
  }
  release_counter_reservations();
  return true;
}

Result<bool> AccountCopy::try_close_storage(bool must_flush) {
  if (!try_close_sequencer()) {
    return false;
  }
  if (log_.check_health().ok()) {
    const std::optional<AccountLog::Capture> tail = storage_manager_.capture_deferrable_tail();
    const std::unique_ptr<DiskReservation> reservation =
        tail && must_flush ? context_.disk_budget.reserve_for_optional_flush(tail->image.chunks)
                           : nullptr;
    if (!tail || reservation != nullptr) {
      TDB_TRY(storage_manager_.flush_before_closing());
    }
  }
  return storage_manager_.try_close();
}

bool AccountCopy::try_close_sequencer() {
  const std::unique_lock sequencer_lock(sequencer_mutex_, std::try_to_lock);
  std::unique_lock lock(lock_);
  if (!sequencer_lock.owns_lock() || sequencer_.use_count() > 1) {
    return false;
  }
  // Sessions that arrive now wait for `sequencer_mutex_`.
  std::shared_ptr<Sequencer> sequencer = std::move(sequencer_);
  const std::shared_ptr<const Term> term = term_;
  lock.unlock();
  if (sequencer == nullptr) {
    return true;
  }
  TransactionManager& transactions = sequencer->get_transactions();
  if ((transactions.has_open_transactions() || transactions.release_counter_reservations()) &&
      publish_sequencer(term, sequencer)) {
    return false;
  }
  transactions.close();
  return true;
}

void AccountCopy::mark_deleted() {
  log_.write_deletion();
  become_replica();
}

void AccountCopy::stop() {
  log_.close(make_error(ErrorCode::kNotOwner, "the server is stopping: account_id={:x}",
                        to_number(key_.account)));
  become_replica();
}

AccountStatistics AccountCopy::get_statistics() const {
  const StorageSummary summary = storage_manager_.get_summary();
  const std::shared_ptr<AccountStorage> storage = storage_manager_.get_if_open();
  AccountStatistics statistics{.is_open = storage != nullptr,
                               .commit_count = log_.get_owner_commit_count(),
                               .data_bytes = summary.data_bytes,
                               .engine_bytes = summary.engine_bytes,
                               .unflushed_bytes = storage ? storage->get_unflushed_bytes() : 0,
                               .log_bytes = summary.log_bytes,
                               .unapplied_bytes = log_.get_unapplied_bytes()};
  if (const std::optional<Sequence> pinned = log_.get_pinned_sequence();
      pinned.has_value() && *pinned < log_.get_applied_head().sequence) {
    statistics.pinned_bytes =
        storage != nullptr ? storage->get_logs().get_bytes_after(*pinned) : summary.log_bytes;
    const std::uint64_t kept_bytes =
        storage != nullptr ? storage_manager_.get_retention().count_kept_bytes(storage->get_logs())
                           : 0;
    statistics.pinned_excess_bytes =
        statistics.pinned_bytes - std::min(statistics.pinned_bytes, kept_bytes);
  }
  std::unique_lock lock(lock_);
  const std::shared_ptr<Sequencer> sequencer = sequencer_;
  lock.unlock();
  if (sequencer != nullptr) {
    statistics.transactions = sequencer->get_transactions().get_statistics();
  }
  return statistics;
}

Result<void> AccountCopy::wait_until_durable(Sequence sequence, TimePoint deadline) {
  return log_.wait_for_progress(&Progress::durable, sequence, deadline);
}

Result<void> AccountCopy::wait_until_applied(Sequence sequence, TimePoint deadline) {
  return log_.wait_for_progress(&Progress::applied, sequence, deadline);
}

Result<void> AccountCopy::set_metadata(std::string_view metadata) {
  TDB_TRY(log_.write_metadata(metadata));
  return context_.wal.sync();
}

Result<std::shared_ptr<TransactionManager>> AccountCopy::get_transactions() {
  std::unique_lock lock(lock_);
  is_sequencer_used_ = true;
  std::shared_ptr<Sequencer> sequencer = sequencer_;
  lock.unlock();
  if (sequencer == nullptr) {
    const bool has_standby = log_.is_owner_with_standby() || was_quarantined_with_standby_;
    Result<std::shared_ptr<Sequencer>> opened = open_sequencer();
    // The standby takes over, so the caller should look for the new owner.
    if (has_standby &&
        (opened.has_error(ErrorCode::kCorruption) || opened.has_error(ErrorCode::kIoError))) {
      return Error{ErrorCode::kNotOwner, opened.error().message};
    }
    TDB_ASSIGN(sequencer, std::move(opened));
  }
  TransactionManager* transactions = &sequencer->get_transactions();
  return std::shared_ptr<TransactionManager>(std::move(sequencer), transactions);
}

Result<std::shared_ptr<Sequencer>> AccountCopy::open_sequencer() {
  const std::lock_guard sequencer_guard(sequencer_mutex_);
  std::unique_lock lock(lock_);
  if (sequencer_ != nullptr) {
    return sequencer_;
  }
  const std::shared_ptr<const Term> term = term_;
  lock.unlock();
  if (term != nullptr) {
    TDB_ASSIGN(auto sequencer, start_sequencer(term, nullptr));
    if (publish_sequencer(term, sequencer)) {
      return sequencer;
    }
  }
  TDB_TRY(log_.check_health());
  return make_not_owner_error();
}

Result<std::shared_ptr<Sequencer>> AccountCopy::create_sequencer() {
  TDB_ASSIGN(auto storage, storage_manager_.open());
  return Sequencer::create(
      {context_, log_, applier_, storage_manager_, policy_, order_mutex_, std::move(storage)});
}

Result<std::shared_ptr<Sequencer>> AccountCopy::start_sequencer(
    const std::shared_ptr<const Term>& term, std::shared_ptr<Sequencer> sequencer) {
  // Opening first can show that commits in doubt have already been applied and flushed.
  if (sequencer == nullptr) {
    TDB_ASSIGN(sequencer, create_sequencer());
  }
  const Result<void> redone =
      log_.wait_for_progress(&Progress::applied, log_.get_end().head.sequence,
                             context_.runtime.now() + kRedoTimeout, term.get());
  if (redone.has_error(ErrorCode::kTimeout)) {
    return Error{ErrorCode::kUnavailable, "the account is recovering: " + redone.error().message};
  }
  TDB_TRY(redone);
  TDB_TRY(sequencer->begin_term(term));
  sequencer->get_transactions().get_replay_barrier().set_ownership_start(ownership_start_time_);
  return sequencer;
}

bool AccountCopy::publish_sequencer(const std::shared_ptr<const Term>& term,
                                    const std::shared_ptr<Sequencer>& sequencer) {
  const std::lock_guard guard(lock_);
  if (term->is_active) {
    term_ = term;
    sequencer_ = sequencer;
    is_sequencer_used_ = is_sequencer_used_ || sequencer != nullptr;
    return true;
  }
  return false;
}

Error AccountCopy::make_not_owner_error() const {
  return make_error(ErrorCode::kNotOwner, "this server is not the account's owner: account_id={:x}",
                    to_number(key_.account));
}

void AccountCopy::release_counter_reservations() {
  std::unique_lock lock(lock_);
  const std::shared_ptr<Sequencer> sequencer = sequencer_;
  lock.unlock();
  if (sequencer != nullptr) {
    sequencer->get_transactions().release_counter_reservations();
  }
}

bool AccountCopy::is_owner() const {
  const std::lock_guard guard(lock_);
  return term_ != nullptr;
}

Result<void> AccountCopy::become_owner(const OwnerOptions& options) {
  std::unique_lock order_lock(order_mutex_);
  log_.discard_incomplete_commit();
  TDB_ASSIGN(const std::shared_ptr<const Term> term,
             log_.begin_term(options.requires_acknowledgement));
  order_lock.unlock();
  ownership_start_time_ = context_.runtime.now();
  first_owner_epoch_ = options.epoch;
  policy_.set_epoch(options.epoch);
  policy_.set_confirmer(options.confirmer);
  policy_.set_replication_window(options.replication_window);
  policy_.set_write_rate_limit(0);

  std::shared_ptr<Sequencer> sequencer;
  if (!options.carried_transactions.empty()) {
    if (auto imported = import_transactions(term, options); imported.ok()) {
      sequencer = std::move(*imported);
    } else {
      log_warning("carried transactions are rolled back: {}", imported.error().message);
    }
  }
  if (!publish_sequencer(term, sequencer)) {
    TDB_TRY(log_.check_health());
    return make_not_owner_error();
  }
  report_role_change();
  return {};
}

void AccountCopy::report_role_change() {
  ++context_.role_version;
  if (has_schedule()) {
    context_.on_schedule_change(get_key());
  }
}

Result<std::shared_ptr<Sequencer>> AccountCopy::import_transactions(
    const std::shared_ptr<const Term>& term, const OwnerOptions& options) {
  std::unique_lock sequencer_lock(sequencer_mutex_);
  std::shared_ptr<Sequencer> prepared = take_prepared_sequencer();
  sequencer_lock.unlock();
  TDB_ASSIGN(auto sequencer, start_sequencer(term, std::move(prepared)));
  TDB_TRY(sequencer->get_transactions().import_transactions(options.carried_transactions,
                                                            options.carried_age));
  return sequencer;
}

void AccountCopy::become_replica(TimePoint decision_deadline) {
  log_.end_term(decision_deadline);
  std::unique_lock lock(lock_);
  term_ = nullptr;
  const std::shared_ptr<Sequencer> sequencer = std::move(sequencer_);
  lock.unlock();
  policy_.wake_waiters();
  take_prepared_sequencer();
  if (sequencer != nullptr) {
    sequencer->get_transactions().close();
  }
  report_role_change();
}

Sequence AccountCopy::set_acknowledgement_required(bool is_required) {
  return log_.set_acknowledgement_required(is_required);
}

void AccountCopy::set_write_rate_limit(std::uint64_t bytes_per_second) {
  policy_.set_write_rate_limit(bytes_per_second);
}

void AccountCopy::start_recording_reads() {
  if (const auto storage = storage_manager_.get_if_open()) {
    storage->get_engine().get_read_recorder().start_recording();
  }
}

std::string AccountCopy::stop_recording_reads() {
  const auto storage = storage_manager_.get_if_open();
  return storage ? storage->get_engine().get_read_recorder().stop_recording() : "";
}

std::string AccountCopy::list_cached_reads() {
  const auto storage = storage_manager_.get_if_open();
  return storage ? engine::encode_point_reads(
                       storage->get_engine().list_cached_keys(kMaxCachedKeyBytes))
                 : "";
}

Result<void> AccountCopy::repeat_reads(std::string_view reads, TimePoint deadline) {
  if (!context_.repeated_read_permits.acquire_until(deadline)) {
    return {};
  }
  const absl::Cleanup release_permit = [this] { context_.repeated_read_permits.release(); };
  TDB_ASSIGN(const auto storage, storage_manager_.open());
  return storage_manager_.report_table_read(txn::repeat_reads(
      context_.runtime, storage->get_engine().get_snapshot(), reads,
      [&](Space space) { return storage->get_space(space).totals.key_count > 0; }, deadline));
}

Result<void> AccountCopy::admit_and_append(std::string_view records, bool is_from_link) {
  if (records.empty()) {
    return {};
  }
  TDB_TRY(changelog::check_records(records));
  // A replica may use part of the disk's margin, so that it outlasts this server's own writers.
  TDB_TRY(context_.disk_budget.check_write(records.size(), true));
  TDB_TRY(context_.wait_for_wal_capacity(records.size(), is_from_link));
  if (is_from_link) {
    context_.replica_admission.record_link_bytes(records.size());
  }
  log_.limit_wal_share(kReplicaWalShareBytes);
  TDB_TRY(applier_.limit_queue());
  return context_.run_with_wal_space(records.size(), [&] { return append_in_order(records); });
}

Result<void> AccountCopy::append_in_order(std::string_view records) {
  const std::lock_guard guard(order_mutex_);
  LogEnd end = log_.get_end();
  if (end.part_count > 0 && load_fixed<changelog::RecordHeader>(records.data()).get_index() ==
                                RecordIndex::get_first_after(end.head.sequence)) {
    log_.discard_incomplete_commit();
    end = log_.get_end();
  }
  for (std::string_view rest = records; !rest.empty();) {
    TDB_TRY(end.advance(changelog::take_record(rest).header, ErrorCode::kFailedPrecondition));
  }
  return log_.append(std::string(records), end, nullptr);
}

Result<void> AccountCopy::prepare_ownership(std::string_view exported_ahead) {
  // Only a long series of full exports, with the spill files of large transactions, can fill a
  // disk.
  if (AdvanceExport::is_full(exported_ahead)) {
    TDB_TRY(context_.disk_budget.reserve_for_transfer(exported_ahead.size(), /*file_count=*/1));
  }
  // A transaction that is being staged may commit just before the fence.
  TDB_ASSIGN(const auto storage, storage_manager_.open());
  TDB_TRY(storage->get_preparer().advance_all());
  const std::lock_guard preparation_guard(preparation_mutex_);
  TDB_TRY(warm_caches_once());  // Without `sequencer_mutex_`, which a takeover needs.
  const std::lock_guard sequencer_guard(sequencer_mutex_);
  std::shared_ptr<Sequencer> sequencer = take_prepared_sequencer();
  if (sequencer == nullptr) {
    TDB_ASSIGN(sequencer, create_sequencer());
  }
  const Result<void> result = sequencer->get_transactions().import_ahead(exported_ahead);
  {
    const std::lock_guard guard(lock_);
    prepared_sequencer_ = std::move(sequencer);
    preparation_time_ = context_.runtime.now();
  }
  // A deletion or a stop in the meantime has found nothing to release.
  if (const Result<void> health = log_.check_health(); !health.ok()) {
    take_prepared_sequencer();
    return health;
  }
  return result;
}

Result<void> AccountCopy::warm_caches_once() {
  Runtime& runtime = context_.runtime;
  if (const std::lock_guard guard(lock_); prepared_sequencer_ != nullptr) {
    return {};
  }
  if (!context_.warm_up_permits.acquire_until(runtime.now() + kWarmUpQueueTimeout)) {
    return {};
  }
  const absl::Cleanup release_permit = [this] { context_.warm_up_permits.release(); };
  TDB_ASSIGN(const engine::Snapshot snapshot, get_snapshot());
  return storage_manager_.report_table_read(
      warm_caches(runtime, snapshot, runtime.now() + kWarmUpTimeout));
}

std::shared_ptr<Sequencer> AccountCopy::take_prepared_sequencer(TimePoint time) {
  const std::lock_guard guard(lock_);
  return preparation_time_ <= time ? std::move(prepared_sequencer_) : nullptr;
}

Result<void> AccountCopy::discard_after(Sequence sequence) {
  const std::lock_guard guard(order_mutex_);
  if (sequence >= log_.get_end().head.sequence) {
    log_.discard_incomplete_commit();
    return {};
  }
  // Below the applied commit, the log refuses before it looks at the hash.
  Head head{sequence};
  if (sequence >= log_.get_applied_head().sequence) {
    TDB_ASSIGN(head, find_head(sequence));
  }
  TDB_TRY(log_.discard_after(head));
  if (const std::shared_ptr<AccountStorage> storage = storage_manager_.get_if_open()) {
    storage->rollback();
  }
  return {};
}

Result<Head> AccountCopy::find_head(Sequence sequence) {
  return txn::find_head(get_history(), sequence);
}

Result<std::unique_ptr<CommitStream>> AccountCopy::open_stream(Sequence after, StreamEnd end) {
  return txn::open_stream(get_history(), after, end);
}

Result<std::unique_ptr<changelog::Reader>> AccountCopy::open_log(DatabaseId database,
                                                                 LogPosition first) {
  return txn::open_log(get_history(), database, first);
}

Result<void> AccountCopy::visit_expanded(const changelog::Record& record, RecordVisitor visitor) {
  return txn::visit_expanded(get_history(), record, visitor);
}

std::unique_ptr<RetentionPin> AccountCopy::pin_history(Sequence after) {
  return txn::pin_history(get_history(), after);
}

Result<HistoryBounds> AccountCopy::get_history_bounds() {
  TDB_ASSIGN(HistoryBounds bounds, txn::get_history_bounds(get_history()));
  std::unique_lock lock(lock_);
  const std::shared_ptr<Sequencer> sequencer = sequencer_;
  lock.unlock();
  if (sequencer != nullptr) {
    bounds.needed_after =
        std::min(bounds.needed_after, sequencer->get_transactions().find_oldest_sequence());
  }
  return bounds;
}

Result<std::uint64_t> AccountCopy::count_archived_bytes(SequenceRange archived) {
  return txn::count_archived_bytes(get_history(), archived);
}

Result<void> AccountCopy::trim_history(SequenceRange archived) {
  return txn::trim_history(get_history(), archived);
}

Result<AccountContents> AccountCopy::get_contents() {
  TDB_ASSIGN(const auto storage, storage_manager_.open_temporarily());
  return storage->get_contents();
}

Result<engine::Snapshot> AccountCopy::get_snapshot() {
  TDB_ASSIGN(const auto storage, storage_manager_.open());
  return storage->get_engine().get_snapshot();
}

Result<AccountContents> AccountCopy::verify_contents() {
  const std::unique_ptr<RetentionPin> pin = pin_history(Sequence{0});
  return storage_manager_.verify_contents();
}

Result<void> AccountCopy::compact_tables(Sequence through,
                                         absl::FunctionRef<Result<void>()> check_cancelled) {
  TDB_ASSIGN(const auto storage, storage_manager_.open_temporarily());
  if (storage->get_flushed_sequence() < through) {
    TDB_TRY(storage_manager_.flush());
  }
  return storage_manager_.report_table_damage(
      storage->get_engine().compact_all_files(through, check_cancelled));
}

Result<std::unique_ptr<FileSnapshot>> AccountCopy::create_snapshot(SnapshotScope scope,
                                                                   SequenceRange omitted) {
  return txn::create_snapshot(get_history(), scope, omitted);
}

Result<std::string> AccountCopy::read_history_sources() {
  TDB_ASSIGN(const std::optional<HistorySources> file, context_.runtime.run_blocking([&] {
    return txn::read_history_sources(context_.file_system, get_directory());
  }));
  return file ? file->sources : "";
}

Result<std::unique_ptr<HistoryBackfill>> AccountCopy::open_backfill() {
  return txn::open_backfill(get_history());
}

Result<std::string> AccountCopy::read_history_range(const changelog::HistoryRange& range) {
  TDB_ASSIGN(const auto storage, storage_manager_.open());
  return storage_manager_.report_log_damage(storage->get_logs().read_range(range));
}

Result<std::unique_ptr<File>> AccountCopy::open_snapshot_file(std::string_view name) {
  return storage_manager_.open_snapshot_file(name);
}

Result<void> AccountCopy::sync_snapshot_directories() {
  return context_.runtime.run_blocking(
      [&] { return storage_manager_.sync_snapshot_directories(); });
}

void AccountCopy::quarantine(Error reason) {
  const Error error{ErrorCode::kCorruption, "the account is quarantined: " + reason.message};
  if (log_.is_owner_with_standby()) {
    was_quarantined_with_standby_ = true;
  }
  if (!log_.fail(error)) {
    return;
  }
  TDB_PROBE("store.account_quarantined");
  log_error("{}: copy={}", error.message, get_copy_name(key_));
  become_replica();
  context_.on_damage(key_);
  context_.tasks.spawn_thread(
      "quarantine", [self = shared_from_this(), reason = std::move(reason)] {
        if (const Result<void> result =
                write_quarantine_file(self->context_.file_system, self->get_directory(), reason);
            !result.ok()) {
          log_warning("a restart will lift the quarantine: {}", result.error().message);
        }
      });
}

std::optional<Error> AccountCopy::get_quarantine_reason() const {
  const Result<void> health = log_.check_health();
  return health.has_error(ErrorCode::kCorruption) ? std::optional(health.error()) : std::nullopt;
}

}  // namespace tenantdb::txn
