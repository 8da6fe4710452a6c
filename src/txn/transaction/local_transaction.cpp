#include "txn/transaction/local_transaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/resources/session_meter.h"
#include "txn/transaction/cursors.h"
#include "txn/transaction/effects.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kMaxRecordedSkipCount = 1024;
// Each piece of a reply carries the keys of skipped inserts, so fewer long ones are recorded.
constexpr std::size_t kMaxShortKeyBytes = 64;
constexpr std::size_t kMaxRecordedLongKeyCount = 32;
constexpr std::uint64_t kMaxIdentifier = 0xfffffff0;
constexpr std::uint64_t kMaxExactKeyCount = 32;
// The ExportThrottle never delays a transaction with a smaller write set.
constexpr WriteSet::Mark kMinThrottledBytes = AdvanceExport::kMaxBytes;

bool is_temporary(Space space) {
  return space.database == kTemporaryDatabase;
}

// A space that holds no data, and whose lock is the statement lock of `space`.
Space get_statement_lock_space(Space space) {
  return {DatabaseId{to_number(space.database) | 0x80000000U}, space.id};
}

// Calls `lock`, unless the statement is repeated and had skipped `key`: its holder may not have
// been replayed yet.
Result<LockOutcome> lock_unless_skipped(StatementInputs* inputs, Space space,
                                        std::optional<std::string_view> key, LockWait wait,
                                        absl::FunctionRef<Result<LockOutcome>()> lock) {
  if (wait != LockWait::kSkipLocked || inputs == nullptr || !key) [[likely]] {
    return lock();
  }
  const std::uint64_t hash = RowEvidence::hash_key(space, *key);
  auto& skipped_hashes = inputs->skipped_key_hashes;
  if (inputs->is_repeated && skipped_hashes.contains(hash)) {
    return LockOutcome::kSkipped;
  }
  TDB_ASSIGN(const LockOutcome outcome, lock());
  if (outcome != LockOutcome::kSkipped) {
    skipped_hashes.erase(hash);
  } else if (skipped_hashes.size() < kMaxRecordedSkipCount) {
    skipped_hashes.insert(hash);
  }
  return outcome;
}

}  // namespace

LocalTransaction::LocalTransaction(SharedState& shared, TransactionId id,
                                   const TransactionOptions& options)
    : shared_(shared), id_(id), options_(options), writes_(shared.write_sets) {
  ++shared_.open_count;
  const std::size_t loop_index = shared.write_sets.runtime.get_current_loop_index();
  for (LockOwner* const owner : {&locks_, &statement_locks_, &counter_lock_}) {
    owner->group = options.lock_group.value_or(id);
    owner->loop_index = loop_index;
    owner->session_id = options.session_id;
  }
  statement_locks_.is_restartable = options.session_id != SessionId{};
  locks_.is_restartable = statement_locks_.is_restartable && !is_multi_statement();
  if (is_multi_statement()) {
    const std::lock_guard guard(shared_.registry_lock);
    oldest_sequence_.store(shared_.engine.get_published_sequence(), std::memory_order_relaxed);
    is_registered_ = shared_.registered_transactions.emplace(id, this).second;
  }
}

LocalTransaction::~LocalTransaction() {
  release_resources();
  --shared_.open_count;
}

void LocalTransaction::set_references(std::shared_ptr<void> manager,
                                      std::shared_ptr<void> account) {
  manager_reference_ = std::move(manager);
  account_reference_ = std::move(account);
}

Result<Gate::Entry> LocalTransaction::begin_change() {
  if (is_multi_statement()) {
    set_idle(false);
    return shared_.gate.enter();
  }
  TDB_TRY(shared_.gate.pass());
  return Gate::Entry();
}

std::string_view LocalTransaction::make_engine_key(Space space, std::string_view key) {
  engine_key_.clear();
  append_engine_key(engine_key_, space, key);
  return engine_key_;
}

Result<void> LocalTransaction::begin_statement(const StatementOptions& options) {
  if (writes_.get_mark() >= kMinThrottledBytes) [[unlikely]] {
    shared_.export_throttle.wait_for_credit(options.deadline);
  }
  set_idle(false);
  release_statement_view();  // That of an abandoned statement.
  statement_ = options;
  initial_grant_count_ = locks_.grant_count;
  initial_key_count_ = locks_.keys.size();
  optional_insert_ = {};
  is_statement_confirmed_ = false;
  TDB_TRY(shared_.pipeline.wait_until_connected());
  TDB_TRY(shared_.gate.pass());
  if (std::exchange(is_compaction_deferred_, false) &&
      writes_.get_mark() == completed_writes_.end) {
    TDB_ASSIGN(const bool is_compacted, compact_writes());
    if (is_compacted) {
      TDB_ASSIGN(const Gate::Entry entry, begin_change());
      complete_writes(std::nullopt, is_compacted);
    }
  }
  shared_.locks.note_progress(options_.session_id);
  return shared_.replacement_record.ensure_loaded();
}

Result<void> LocalTransaction::confirm_reads() {
  if (has_unconfirmed_reads_ && options_.confirms_reads) {
    if (!is_confirmed()) {
      TDB_TRY(shared_.pipeline.confirm_ownership());
    }
    has_unconfirmed_reads_ = false;
    is_statement_confirmed_ = true;
  }
  return {};
}

Result<void> LocalTransaction::wait_for_dependencies() {
  add_dependency(locks_.dependency);
  if (dependency_ > shared_.engine.get_published_sequence() &&
      !shared_.pipeline.wait_until_applied(dependency_).ok()) {
    return make_not_owner_error();
  }
  return {};
}

Result<void> LocalTransaction::finish_statement(bool keeps_writes) {
  shared_.locks.unlock_all(statement_locks_);
  if (!keeps_writes) {
    TDB_TRY(confirm_reads());
  }
  if (std::exchange(has_locked_data_, false) && !statement_.is_repeated()) {
    TDB_TRY(store_aborts());
  }
  if (std::exchange(is_view_unused_, false)) {
    discard_unused_view();
  }
  set_view_in_use(false);
  view_pin_.set_ids({});
  release_statement_view();
  if (options_.isolation == Isolation::kReadCommitted) {
    read_view_.reset();
  }
  return wait_for_dependencies();
}

void LocalTransaction::leave_statement(bool has_succeeded) {
  if (statement_.inputs != nullptr) {
    std::exchange(evidence_, {}).store_results(has_succeeded, *statement_.inputs);
    statement_.inputs->has_taken_row_locks |= locks_.grant_count != initial_grant_count_;
  }
  is_statement_confirmed_ = false;
  set_idle(is_multi_statement());
}

Result<void> LocalTransaction::end_statement() {
  const std::uint64_t written_bytes = writes_.get_mark() - completed_writes_.end;
  TDB_TRY(finish_statement(/*keeps_writes=*/written_bytes > 0));
  // A compaction would remove the undo point, which a lost reply needs. Temporary tables have no
  // use for that, and an idle session must not keep those that it has dropped.
  is_compaction_deferred_ = written_bytes > 0 && is_multi_statement() && !has_temporary_writes_;
  TDB_ASSIGN(const bool is_compacted,
             is_compaction_deferred_ ? Result<bool>(false) : compact_writes());
  if (written_bytes > 0 || is_compacted || named_locks_.has_statement_calls()) {
    if (writes_.get_mark() >= kMinThrottledBytes) {
      shared_.export_throttle.record_writes(written_bytes);
    }
    TDB_ASSIGN(const Gate::Entry entry, begin_change());
    const UndoPoint undo_point{version_, completed_writes_.end, initial_key_count_};
    complete_writes(std::nullopt, is_compacted);
    if (written_bytes > 0 && !is_compacted) {
      undo_point_ = undo_point;
    }
    complete_named_lock_calls();
    version_ += written_bytes > 0 ? 1 : 0;
  }
  leave_statement(/*has_succeeded=*/true);
  return {};
}

// Without this, a long session's overwritten rows and dropped temporary tables would spill.
Result<bool> LocalTransaction::compact_writes() {
  if (std::exchange(has_released_savepoint_, false) || !savepoints_.is_empty() ||
      !writes_.should_compact()) {
    return false;
  }
  TDB_ASSIGN(const Effects effects, load_effects());
  return writes_.compact([&](const KeyChange& change) {
    // A write that has restored the newest version still hides the snapshot's version.
    return effects.is_needed(change) || (has_lasting_snapshot() && change.before == change.after);
  });
}

void LocalTransaction::complete_writes(std::optional<WriteSet::Mark> rollback_mark,
                                       bool is_compacted) {
  initial_key_count_ = locks_.keys.size();
  undo_point_.reset();
  WriteSet::View previous;  // Destroyed outside the lock.
  const std::lock_guard guard(view_lock_);
  if (rollback_mark) {
    writes_.roll_back_to(*rollback_mark);
  }
  unchanged_mark_ = is_compacted ? 0 : std::min(unchanged_mark_, writes_.get_mark());
  previous = std::exchange(completed_writes_, writes_.get_view());
}

Result<void> LocalTransaction::rollback_statement() {
  const std::size_t first_key_index = initial_key_count_;
  TDB_TRY(finish_statement());
  if (writes_.get_mark() != completed_writes_.end || named_locks_.has_statement_calls()) {
    TDB_ASSIGN(const Gate::Entry entry, begin_change());
    writes_.roll_back_to(completed_writes_.end);
    complete_writes();
    complete_named_lock_calls();
  }
  release_inserts(completed_writes_.end, first_key_index, /*keeps_unwritten=*/false);
  leave_statement(/*has_succeeded=*/false);
  return {};
}

Result<void> LocalTransaction::undo_writes(std::uint64_t mark) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  writes_.roll_back_to(mark);
  return {};
}

void LocalTransaction::begin_optional_insert() {
  const std::uint64_t index = optional_insert_.index + 1;
  optional_insert_ = {
      index, writes_.get_mark(), locks_.keys.size(),
      statement_.is_repeated() && statement_.inputs->released_insert_indexes.contains(index)};
}

// Others may take a released key, so a repetition of the statement must know not to lock it.
Result<void> LocalTransaction::end_optional_insert(bool is_inserted) {
  const bool is_undone = std::exchange(optional_insert_.is_undone, false);
  if (is_inserted && is_undone) {
    return Error{ErrorCode::kAborted, "a repeated statement inserts a row that it had skipped"};
  }
  StatementInputs* const inputs = statement_.inputs;
  const bool can_record = inputs != nullptr && !inputs->is_repeated &&
                          inputs->released_insert_indexes.size() < kMaxRecordedSkipCount;
  if (is_undone || (!is_inserted && can_record)) {
    const std::size_t key_count = locks_.keys.size();
    release_inserts(optional_insert_.mark, optional_insert_.key_lock_count,
                    /*keeps_unwritten=*/false);
    if (can_record && locks_.keys.size() < key_count) {
      inputs->released_insert_indexes.insert(optional_insert_.index);
    }
  }
  return {};
}

void LocalTransaction::set_view_in_use(bool is_in_use) {
  if (is_view_in_use_ != is_in_use) {
    const std::lock_guard guard(view_lock_);
    is_view_in_use_ = is_in_use;
  }
}

void LocalTransaction::set_idle(bool is_idle) {
  if (is_idle_ != is_idle) {
    const std::lock_guard guard(view_lock_);
    is_idle_ = is_idle;
    is_captured_ = false;
  }
}

void LocalTransaction::visit_idle_view(absl::FunctionRef<void(ReadView&)> visitor) {
  const std::lock_guard guard(view_lock_);
  if (keeps_snapshot() && !is_view_in_use_ && read_view_) {
    visitor(*read_view_);
  }
}

Result<Sequence> LocalTransaction::acquire_snapshot() {
  is_view_unused_ = false;
  set_view_in_use(true);
  if (!read_view_) {
    require_confirmation();
  }
  // Rows may be sent from here on, and they may show what earlier statements read and wrote.
  TDB_TRY(confirm_reads());
  if (!read_view_) {
    TDB_TRY(create_read_view());
  }
  view_pin_.set_ids(read_view_->get_engine_snapshot().get_memtable_ids());
  if (statement_.inputs != nullptr) {
    statement_.inputs->snapshot = {read_view_->get_sequence(), read_view_->get_catalog_version()};
  }
  return read_view_->get_catalog_version();
}

Result<Sequence> LocalTransaction::prepare_snapshot() {
  const bool is_new = keeps_snapshot() && !read_view_;
  if (is_new && statement_.is_repeated() && statement_.inputs->snapshot &&
      statement_.inputs->snapshot->sequence == StatementInputs::kDiscardedSequence) [[unlikely]] {
    return shared_.catalog_versions.get_version(shared_.engine.get_published_sequence());
  }
  const bool is_unused = is_view_unused_ || (is_new && !statement_.is_repeated());
  TDB_ASSIGN(const Sequence catalog_version, acquire_snapshot());
  is_view_unused_ = is_unused;
  return catalog_version;
}

void LocalTransaction::discard_unused_view() {
  std::optional<ReadView> view;  // Destroyed outside the lock.
  const std::lock_guard guard(view_lock_);
  // A move's destination keeps the first snapshot that it gets.
  if (!is_view_exported_) {
    view.swap(read_view_);
    if (statement_.inputs != nullptr) {
      statement_.inputs->snapshot = {.sequence = StatementInputs::kDiscardedSequence};
    }
  }
}

Result<void> LocalTransaction::create_read_view() {
  TDB_TRY(wait_for_dependencies());
  Gate::Entry entry;
  if (keeps_snapshot()) {
    TDB_ASSIGN(entry, begin_change());
  }
  engine::Snapshot snapshot = shared_.engine.get_snapshot();
  TDB_ASSIGN(const auto chosen,
             choose_snapshot(snapshot.get_sequence(), &StatementInputs::snapshot));
  const std::lock_guard guard(view_lock_);
  read_view_.emplace(std::move(snapshot), chosen.sequence, chosen.catalog_version);
  return {};
}

Result<StatementInputs::Snapshot> LocalTransaction::choose_snapshot(
    Sequence newest_sequence, std::optional<StatementInputs::Snapshot> StatementInputs::*input) {
  StatementInputs* const inputs = statement_.inputs;
  if (!statement_.is_repeated() || !(inputs->*input)) [[likely]] {
    return StatementInputs::Snapshot{newest_sequence,
                                     shared_.catalog_versions.get_version(newest_sequence)};
  }
  const StatementInputs::Snapshot recorded = *(inputs->*input);
  if (recorded.sequence > newest_sequence) {
    return make_error(ErrorCode::kAborted,
                      "a repeated statement's snapshot is in the future: sequence={}",
                      to_number(recorded.sequence));
  }
  inputs->needs_continuous_locks |= locks_.holds_data_locks();
  if (inputs->needs_continuous_locks && inputs->has_interrupted_locks) {
    return Error{ErrorCode::kAborted,
                 "a repeated statement's snapshot relies on locks that were lost"};
  }
  oldest_sequence_ = std::min(get_oldest_sequence(), recorded.sequence);
  return recorded;
}

Result<Sequence> LocalTransaction::acquire_statement_snapshot() {
  if (!statement_view_) {
    require_confirmation();
    TDB_TRY(confirm_reads());
    TDB_TRY(wait_for_dependencies());
    engine::Snapshot snapshot = shared_.engine.get_snapshot();
    TDB_ASSIGN(const auto chosen,
               choose_snapshot(snapshot.get_sequence(), &StatementInputs::statement_snapshot));
    statement_view_pin_.set_ids(snapshot.get_memtable_ids());
    statement_view_.emplace(std::move(snapshot), chosen.sequence, chosen.catalog_version);
    if (statement_.inputs != nullptr) {
      statement_.inputs->statement_snapshot = chosen;
    }
  }
  return statement_view_->get_catalog_version();
}

void LocalTransaction::release_statement_view() {
  if (statement_view_) [[unlikely]] {
    statement_view_.reset();
    statement_view_pin_.set_ids({});
  }
}

Result<const ReadView*> LocalTransaction::prepare_read_view(Space space, ReadOptions options) {
  if (options.uses_statement_snapshot) [[unlikely]] {
    TDB_TRY(acquire_statement_snapshot());
    TDB_TRY(statement_view_->prepare(space, shared_, statement_));
    statement_view_pin_.set_ids(statement_view_->get_engine_snapshot().get_memtable_ids());
    return &*statement_view_;
  }
  TDB_TRY(acquire_snapshot());
  TDB_TRY(read_view_->prepare(space, shared_, statement_));
  // A detached view has got another snapshot.
  view_pin_.set_ids(read_view_->get_engine_snapshot().get_memtable_ids());
  return &*read_view_;
}

Result<Transaction::OptionalValue> LocalTransaction::get(Space space, std::string_view key,
                                                         std::string& buffer, ReadOptions options) {
  const std::string_view engine_key = make_engine_key(space, key);
  TDB_ASSIGN(const auto written, writes_.find(engine_key, buffer));
  if (written || is_temporary(space)) {
    is_view_unused_ &= is_temporary(space) || options.uses_statement_snapshot;
    return written.value_or(std::nullopt);
  }
  if (options.precedes_insert) {
    return get_before_insert(space, key, buffer, options);
  }
  if (options.lock != LockMode::kNone) {
    return get_locked(space, key, buffer, options);
  }
  TDB_ASSIGN(const ReadView* view, prepare_read_view(space, options));
  return check_read(view->get(engine_key, buffer));
}

// Reads the newest version, under LockMode::kNone too. Requires: `engine_key_` is that of `key`.
Result<Transaction::OptionalValue> LocalTransaction::get_locked(Space space, std::string_view key,
                                                                std::string& buffer,
                                                                ReadOptions options) {
  require_confirmation();
  evidence_.note_locking_read();
  has_locked_data_ |= !space.is_catalog();
  TDB_ASSIGN(const LockOutcome outcome,
             lock_unless_skipped(statement_.inputs, space, key, options.wait,
                                 [&]() -> Result<LockOutcome> {
                                   if (options.lock == LockMode::kNone) {
                                     return LockOutcome::kLocked;
                                   }
                                   return shared_.locks.lock_key(locks_, space, key, options.lock,
                                                                 {options.wait, statement_});
                                 }));
  TDB_TRY(shared_.gate.pass());
  if (outcome == LockOutcome::kSkipped) {
    return std::nullopt;
  }
  const engine::Snapshot latest = get_latest();
  TDB_ASSIGN(const engine::Snapshot::Lookup lookup,
             check_read(latest.get(engine_key_, buffer, kSpacePrefixBytes)));
  add_dependency(lookup.sequence);
  if (lookup.value && options.lock != LockMode::kNone) {
    TDB_TRY(record_locked_entry(space, key, *lookup.value));
  }
  if (lookup.value && lookup.value->data() != buffer.data()) {
    TDB_TRY(admit_copy(lookup.value->size()));
    buffer.assign(*lookup.value);  // It points into `latest`.
  }
  return lookup.value ? OptionalValue(buffer) : std::nullopt;
}

Result<Transaction::OptionalValue> LocalTransaction::get_before_insert(Space space,
                                                                       std::string_view key,
                                                                       std::string& buffer,
                                                                       ReadOptions options) {
  if (is_insert_undone()) [[unlikely]] {
    TDB_ASSIGN(const OptionalValue value, get_locked(space, key, buffer, {}));
    if (!value) {
      return value;
    }
  }
  while (true) {
    const std::size_t key_count = locks_.keys.size();
    TDB_ASSIGN(const OptionalValue value, get_locked(space, key, buffer, options));
    if (value || locks_.keys.size() == key_count) {
      return value;
    }
    TDB_ASSIGN(const LockOutcome outcome,
               shared_.locks.prepare_insert(locks_, options.is_insert_required,
                                            {options.wait, statement_}));
    if (outcome == LockOutcome::kLocked) {
      return value;
    }
  }
}

std::unique_ptr<Cursor> LocalTransaction::open_cursor(Space space, KeyRange range,
                                                      Direction direction, ReadOptions options) {
  std::unique_ptr<Cursor> cursor = options.lock == LockMode::kNone || is_temporary(space)
                                       ? make_snapshot_cursor(*this, space, options)
                                       : make_locking_cursor(*this, space, options);
  cursor->reset(range, direction);
  return cursor;
}

std::optional<std::string> LocalTransaction::find_skipped_gap_end(Space space,
                                                                  KeyRange range) const {
  if (!statement_.is_repeated()) [[likely]] {
    return std::nullopt;
  }
  engine::OwnedKeyRange engine_range;
  assign_engine_range(engine_range, space, range);
  const auto& keys = statement_.inputs->skipped_inserts;
  auto key = keys.lower_bound(engine_range.upper);
  if (key == keys.begin() || *--key < engine_range.lower) {
    return std::nullopt;
  }
  return key->substr(kSpacePrefixBytes) + '\0';
}

Result<LockOutcome> LocalTransaction::lock_scan_step(Space space, KeyRange passed,
                                                     std::optional<std::string_view> key,
                                                     ReadOptions options) {
  require_confirmation();
  evidence_.note_locking_read();
  has_locked_data_ |= !space.is_catalog();
  const bool locks_gap =
      options_.isolation == Isolation::kRepeatableRead || options.always_locks_gaps;
  // Others may since have locked what the original left unlocked. RowEvidence covers the rest.
  const bool ignores_other_keys = statement_.is_repeated() && !locks_gap;
  if (options.scan_locking == ScanLocking::kNoKeys ||
      (options.scan_locking == ScanLocking::kContendedKeys && ignores_other_keys)) {
    TDB_TRY(shared_.gate.pass());
    return LockOutcome::kLocked;
  }
  const std::optional<std::string> gap_start = find_skipped_gap_end(space, passed);
  if (gap_start) {
    passed.lower = *gap_start;
  }
  std::optional<std::string> skipped_insert;
  const ScanStep step{.passed = passed,
                      .key = is_unlocked_insert(space, key) ? std::nullopt : key,
                      .mode = options.lock,
                      .locks_gap = locks_gap,
                      .locks_uncontended_key = options.scan_locking == ScanLocking::kAllKeys,
                      .waits_for_inserts = !ignores_other_keys,
                      .passes_pending_inserts = options.passes_pending_inserts,
                      .skipped_insert = &skipped_insert};
  TDB_ASSIGN(const LockOutcome outcome,
             lock_unless_skipped(statement_.inputs, space, key, options.wait, [&] {
               return shared_.locks.lock_scan_step(locks_, space, step, {options.wait, statement_});
             }));
  if (skipped_insert && statement_.inputs != nullptr &&
      statement_.inputs->skipped_inserts.size() < (skipped_insert->size() <= kMaxShortKeyBytes
                                                       ? kMaxRecordedSkipCount
                                                       : kMaxRecordedLongKeyCount)) {
    statement_.inputs->skipped_inserts.emplace(make_engine_key(space, *skipped_insert));
  }
  TDB_TRY(shared_.gate.pass());
  return outcome;
}

SpaceStatistics LocalTransaction::get_space_statistics(Space space) {
  return is_temporary(space) ? SpaceStatistics() : shared_.pipeline.get_space_statistics(space);
}

Result<std::optional<std::uint64_t>> LocalTransaction::find_snapshot_key_count(Space space) {
  TDB_TRY(acquire_snapshot());
  // The statistics include a commit before any snapshot does. A dropped space has none.
  const SpaceStatistics statistics = get_space_statistics(space);
  if (has_writes() || statistics.key_count == 0 ||
      statistics.key_count_sequence > read_view_->get_sequence()) {
    return std::nullopt;
  }
  return statistics.key_count;
}

Result<std::uint64_t> LocalTransaction::estimate_key_count(Space space, KeyRange range) {
  engine::OwnedKeyRange part;
  assign_engine_range(part, space, range);
  const engine::Snapshot snapshot = shared_.engine.get_snapshot();
  const auto cursor =
      make_overlay_cursor(get_writes(), snapshot.create_cursor(engine::ScanKind::kInteractive));
  cursor->reset(part.view(), Direction::kForward);
  for (std::uint64_t count = 0; count <= kMaxExactKeyCount; ++count) {
    TDB_ASSIGN(const bool has_key, check_read(cursor->next()));
    if (!has_key) {
      return count;
    }
  }
  engine::OwnedKeyRange whole;
  assign_engine_range(whole, space, {});
  const double estimate = static_cast<double>(get_space_statistics(space).key_count) *
                          snapshot.estimate_fraction(part.view(), whole.view());
  return std::max(kMaxExactKeyCount + 1, static_cast<std::uint64_t>(estimate));
}

Result<void> LocalTransaction::write(Space space, std::string_view key, OptionalValue before,
                                     OptionalValue after) {
  if (!is_temporary(space)) {
    const LockWaitOptions options{.statement = statement_};
    has_locked_data_ |= !space.is_catalog();
    if (is_insert_undone() && (!before || is_unlocked_insert(space, key))) [[unlikely]] {
      TDB_TRY(shared_.locks.lock_space(locks_, space, SpaceLockMode::kIntentionExclusive, options));
      unlocked_inserts_.try_emplace(RowEvidence::hash_key(space, key), writes_.get_mark());
    } else if (before) {
      TDB_TRY(shared_.locks.lock_key(locks_, space, key, LockMode::kExclusive, options));
    } else {
      TDB_TRY(shared_.locks.lock_insert(locks_, space, key, options));
    }
  } else {
    has_temporary_writes_ = true;
    writes_.note_obsolete_bytes(before ? 2 * (kSpacePrefixBytes + key.size() + before->size()) : 0);
  }
  if (space.is_catalog()) [[unlikely]] {
    TDB_ASSIGN(const Gate::Entry entry, begin_change());
    changes_catalog_ = true;
  }
  // The statement's own writes are not exported, so a fence need not wait for a spill.
  TDB_TRY(shared_.gate.pass());
  return writes_.write(make_engine_key(space, key), before, after);
}

Result<void> LocalTransaction::record_locked_entry(Space space, std::string_view key,
                                                   std::string_view value) {
  if (!is_multi_statement() || space.is_catalog()) {
    return {};
  }
  if (has_hidden_keys_) {
    std::string buffer;
    TDB_ASSIGN(const auto own_write, writes_.find(make_engine_key(space, key), buffer));
    if (own_write) {
      return {};
    }
  }
  evidence_.add_locked_entry(space, key, value);
  return {};
}

void LocalTransaction::record_row_write(Space space, std::string_view key, OptionalValue before,
                                        OptionalValue after) {
  if (is_multi_statement()) {
    evidence_.add_written_row(space, key, before, after);
  }
}

Result<std::uint32_t> LocalTransaction::allocate_identifier(DatabaseId database,
                                                            std::uint64_t minimum) {
  TDB_ASSIGN(const std::uint64_t last, change_counter({database, kCatalogSpace}, minimum - 1, 1));
  if (last >= kMaxIdentifier) {
    return make_error(ErrorCode::kResourceExhausted, "identifiers are exhausted: database={}",
                      to_number(database));
  }
  return static_cast<std::uint32_t>(last + 1);
}

Result<DatabaseId> LocalTransaction::create_database() {
  TDB_ASSIGN(const std::uint32_t number, allocate_identifier(kSystemDatabase, 1));
  return DatabaseId{number};
}

Result<Space> LocalTransaction::create_space(DatabaseId database) {
  TDB_ASSIGN(const std::uint32_t number,
             allocate_identifier(database, to_number(kFirstAllocatedSpace)));
  const Space space{database, SpaceId{number}};
  TDB_TRY(lock_space(space, SpaceLockMode::kExclusive, LockWait::kWait));
  return space;
}

Result<void> LocalTransaction::drop_space(Space space) {
  TDB_TRY(lock_space(space, SpaceLockMode::kExclusive, LockWait::kWait));
  if (is_temporary(space)) {
    has_temporary_writes_ = true;
    engine::OwnedKeyRange range;
    assign_engine_range(range, space, {});
    TDB_TRY(writes_.note_obsolete_range(range.view()));
  }
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  has_effects_ = true;
  changes_catalog_ |= !is_temporary(space);
  return Effects::add_dropped_space(writes_, space);
}

Result<void> LocalTransaction::drop_database(DatabaseId database) {
  TDB_TRY(lock_space({database, kCatalogSpace}, SpaceLockMode::kExclusive, LockWait::kWait));
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  has_effects_ = changes_catalog_ = true;
  return Effects::add_dropped_database(writes_, database);
}

Result<void> LocalTransaction::set_annotation(DatabaseId database, std::string_view annotation) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  has_effects_ = true;
  return Effects::set_annotation(writes_, database, annotation);
}

Counters& LocalTransaction::get_counters(Space space) {
  return is_temporary(space) ? temporary_counters_ : shared_.counters;
}

Result<std::uint64_t> LocalTransaction::change_counter(Space space, std::uint64_t minimum,
                                                       std::uint64_t count) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  if (!is_temporary(space)) {
    changed_counters_.insert(space);
  }
  return get_counters(space).advance(space, minimum, count);
}

Result<std::uint64_t> LocalTransaction::get_counter(Space space) {
  return get_counters(space).get_value(space);
}

Result<std::uint64_t> LocalTransaction::advance_counter(Space space, std::uint64_t count) {
  has_hidden_keys_ = true;
  return change_counter(space, 0, count);
}

Result<std::uint64_t> LocalTransaction::issue_counter_values(Space space, std::uint64_t count,
                                                             std::uint64_t max_value) {
  TDB_TRY(lock_statement_space(counter_lock_, space, SpaceLockMode::kMetadata));
  const absl::Cleanup unlock_counter = [this] { shared_.locks.unlock_all(counter_lock_); };
  // Inside the Gate, so that a move carries a counter that covers every recorded range.
  set_idle(false);
  TDB_ASSIGN(const Gate::Entry entry, shared_.gate.enter());
  if (!is_temporary(space)) {
    changed_counters_.insert(space);
  }
  Counters& counters = get_counters(space);
  StatementInputs* const inputs = statement_.inputs;
  // A move does not carry the statement lock. If others have taken values since, those that the
  // restarted statement still needs would not follow its recorded ones.
  if (inputs != nullptr && !inputs->is_repeated && inputs->used_range_count == 0 &&
      !inputs->counter_ranges.empty() &&
      statement_locks_.holds_exclusive_lock(get_statement_lock_space(space))) [[unlikely]] {
    const CounterRange& last = inputs->counter_ranges.back();
    TDB_ASSIGN(const std::uint64_t value, counters.get_value(space));
    if (value != last.previous_value + last.count) {
      inputs->counter_ranges.clear();
    }
  }
  if (inputs != nullptr && inputs->used_range_count < inputs->counter_ranges.size()) [[unlikely]] {
    const CounterRange& values = inputs->counter_ranges[inputs->used_range_count];
    if (values.space == space && values.count == count &&
        (inputs->is_repeated || values.counter_instance == counters.get_instance(space))) {
      ++inputs->used_range_count;
      TDB_TRY(counters.advance(space, values.previous_value + count, 0));
      return values.previous_value;
    }
    if (inputs->is_repeated) {
      return make_error(ErrorCode::kAborted,
                        "a repeated statement needs other counter values: count={} "
                        "original_count={}",
                        count, values.count);
    }
    inputs->counter_ranges.resize(inputs->used_range_count);
  }
  TDB_ASSIGN(const CounterRange values, counters.take_values(space, 0, count));
  // A single statement needs no reservation: its commit stores the counter before it replies.
  if (is_multi_statement() && !is_temporary(space)) {
    TDB_ASSIGN(const Sequence reservation, counters.reserve_values(values, max_value));
    add_dependency(reservation);
  }
  if (inputs != nullptr) {
    inputs->counter_ranges.push_back(values);
    ++inputs->used_range_count;
  }
  return values.previous_value;
}

Result<void> LocalTransaction::raise_counter(Space space, std::uint64_t minimum) {
  TDB_TRY(lock_statement_space(counter_lock_, space, SpaceLockMode::kMetadata));
  const absl::Cleanup unlock_counter = [this] { shared_.locks.unlock_all(counter_lock_); };
  TDB_TRY(change_counter(space, minimum, 0));
  return {};
}

Result<void> LocalTransaction::reserve_counter(Space space, std::uint64_t max_value) {
  set_idle(false);
  TDB_ASSIGN(const Gate::Entry entry, shared_.gate.enter());
  TDB_ASSIGN(const std::uint64_t value, shared_.counters.get_value(space));
  if (value == 0) return {};
  TDB_ASSIGN(const Sequence reservation,
             shared_.counters.reserve_values({space, value}, max_value));
  add_dependency(reservation);
  return {};
}

Result<void> LocalTransaction::lock_space(Space space, SpaceLockMode mode, LockWait wait) {
  if (is_temporary(space)) {
    return {};
  }
  if (mode >= SpaceLockMode::kShared && wait != LockWait::kNoWait) {
    wait_for_deferred_delay();
  }
  const bool follows_savepoint =
      !savepoints_.is_empty() && mode == SpaceLockMode::kMetadata && !locks_.holds_lock(space);
  TDB_TRY(shared_.locks.lock_space(locks_, space, mode, {wait, statement_}));
  if (follows_savepoint) {
    TDB_ASSIGN(const Gate::Entry entry, begin_change());
    savepoints_.add_metadata_lock(space);
  }
  if (mode >= SpaceLockMode::kShared) {
    require_confirmation();
    has_locked_data_ |= !space.is_catalog();
  }
  return shared_.gate.pass();
}

void LocalTransaction::wait_for_deferred_delay() {
  if (!locks_.holds_data_locks()) {
    shared_.pipeline.wait_for_deferred_delay();
  }
}

Result<void> LocalTransaction::begin_replacement() {
  is_replacement_ = true;
  shared_.locks.begin_replacement(options_.session_id);
  return shared_.locks.check_replacement(options_.session_id);
}

Result<void> LocalTransaction::lock_statement_space(LockOwner& owner, Space space,
                                                    SpaceLockMode mode, LockWait wait) {
  if (is_temporary(space)) {
    return {};
  }
  LockWaitOptions options{wait, statement_};
  options.statement.metadata_lock_timeout.reset();
  return shared_.locks.lock_space(owner, get_statement_lock_space(space), mode, options);
}

Result<void> LocalTransaction::acquire_statement_lock(Space space, LockWait wait) {
  TDB_TRY(lock_statement_space(statement_locks_, space, SpaceLockMode::kExclusive, wait));
  return shared_.gate.pass();
}

Result<void> LocalTransaction::share_statement_lock(Space space) {
  TDB_TRY(lock_statement_space(statement_locks_, space, SpaceLockMode::kMetadata));
  return shared_.gate.pass();
}

Result<void> LocalTransaction::unlock_space(Space space) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  shared_.locks.unlock_space(locks_, space, SpaceLockMode::kExclusive);
  return {};
}

Result<void> LocalTransaction::unlock_spaces() {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  shared_.locks.unlock_unused_spaces(locks_);
  return {};
}

}  // namespace tenantdb::txn
