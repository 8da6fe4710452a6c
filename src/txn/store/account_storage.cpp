#include "txn/store/account_storage.h"

#include <set>
#include "base/log.h"
#include "base/probe.h"
#include "base/task_group.h"
#include "changelog/log_readers.h"
#include "txn/store/segment_suffixes.h"

namespace tenantdb::txn {
namespace {

// A bulk commit syncs its change log records at each multiple of this size.
constexpr std::uint64_t kBulkLogBytes = std::uint64_t{8} << 20;
constexpr std::size_t kVerifyConcurrency = 4;

Result<void> verify_log(const std::shared_ptr<const changelog::LogSet>& logs,
                        const DatabaseStatus& database, const VerifiedSegments& verified) {
  LogPosition position{to_number(database.oldest_position) - 1};
  const auto find_next = [&] {
    return verified.find(changelog::get_segment_name(database.id, get_successor(position)));
  };
  for (auto segment = find_next(); segment != verified.end(); segment = find_next()) {
    position = segment->second;
  }
  TDB_ASSIGN(auto reader,
             changelog::open_segment_reader(logs, database.id, get_successor(position)));
  while (position <= database.position) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader->read_next());
    if (!record.has_value()) {
      break;
    }
    position = record->header.position;
  }
  if (position < database.position) {
    return make_error(ErrorCode::kCorruption,
                      "a change log ends early: database_id={} position={} expected_position={}",
                      to_number(database.id), to_number(position), to_number(database.position));
  }
  return {};
}

AccountContents describe_contents(const AccountState& state, const changelog::LogSet& logs) {
  AccountContents contents = state.get_contents();
  contents.removed_time = logs.get_removed_time();
  for (DatabaseStatus& database : contents.databases) {
    const changelog::LogExtent extent = logs.get_extent(database.id);
    database.oldest_position = extent.oldest_position;
    database.log_bytes = extent.byte_count;
  }
  return contents;
}

// Returns the previous size, which is 0 for a missing file.
Result<std::uint64_t> extend_file(FileSystem& file_system, const std::string& path,
                                  std::uint64_t min_size) {
  const Result<FileStatus> status = file_system.get_status(path);
  if (!status.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(status);
  }
  const std::uint64_t size = status.ok() ? status->size : 0;
  if (size < min_size) {
    TDB_TRY(file_system.create_directory(get_parent_path(path)));
    TDB_ASSIGN(const auto file, file_system.open_file(path, {.mode = OpenMode::kOpenOrCreate}));
    TDB_TRY(file->truncate(min_size));
  }
  return size;
}

}  // namespace

Result<std::shared_ptr<AccountStorage>> AccountStorage::open(StoreContext& context,
                                                             std::string directory, Head flushed) {
  TDB_ASSIGN(const auto history_sources,
             context.runtime.run_blocking([&]() -> Result<std::optional<HistorySources>> {
               // Reads need no directory, and the first write creates it.
               if (const Result<void> created = context.file_system.create_directory(directory);
                   !created.has_error(ErrorCode::kNoSpace)) {
                 TDB_TRY(created);
               }
               return read_history_sources(context.file_system, directory);
             }));
  const Head snapshot_head = history_sources ? history_sources->snapshot_head : Head{};
  TDB_ASSIGN(auto engine, engine::Engine::open(context.engine_environment,
                                               fmt::format("{}/{}", directory, kEngineDirectory)));
  const std::string metadata = engine->get_metadata();
  std::string_view log_manifest;
  TDB_ASSIGN(AccountState state, AccountState::decode_metadata(metadata, log_manifest));
  if (const Head head = state.get_end().head;
      head.sequence <= flushed.sequence && head != flushed) {
    return make_error(ErrorCode::kCorruption,
                      "the engine lacks a flushed commit: directory={} sequence={} hash={:x} "
                      "expected_sequence={} expected_hash={:x}",
                      directory, to_number(head.sequence), head.hash, to_number(flushed.sequence),
                      flushed.hash);
  }
  const changelog::SegmentLimits limits{.max_bytes = context.get_max_segment_bytes(),
                                        .max_age = context.get_max_segment_age(),
                                        .sealed_through = snapshot_head.sequence};
  TDB_ASSIGN(auto logs, changelog::LogSet::open(context.runtime, context.file_system,
                                                fmt::format("{}/{}", directory, kLogDirectory),
                                                limits, log_manifest));
  if (history_sources) {
    TDB_TRY(logs->find_missing_files());
  }
  return std::make_shared<AccountStorage>(context, std::move(directory), std::move(engine),
                                          std::move(logs), std::move(state), flushed,
                                          snapshot_head);
}

Result<std::shared_ptr<AccountStorage>> AccountStorage::open_snapshot(StoreContext& context,
                                                                      std::string directory,
                                                                      Head head) {
  TDB_ASSIGN(auto storage, open(context, std::move(directory), head));
  if (storage->get_end().head != head) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the files are of another snapshot: sequence={} expected_sequence={}",
                      to_number(storage->get_end().head.sequence), to_number(head.sequence));
  }
  return storage;
}

AccountStorage::AccountStorage(StoreContext& context, std::string directory,
                               std::unique_ptr<engine::Engine> engine,
                               std::unique_ptr<changelog::LogSet> logs, AccountState state,
                               Head flushed, Head snapshot_head)
    : context_(context),
      directory_(std::move(directory)),
      snapshot_head_(snapshot_head),
      engine_(std::move(engine)),
      logs_(std::move(logs)),
      preparer_(context, logs_->get_fragments()),
      log_participant_(*logs_, context.disk_budget),
      engine_participant_(*engine_),
      data_bytes_(state.get_data_bytes()),
      schedule_key_count_(state.count_schedule_keys()),
      schedule_version_(state.get_schedule_version()),
      flushed_sequence_(flushed.sequence),
      is_directory_durable_(!engine_->get_metadata().empty()),
      state_(std::move(state)),
      flushed_head_(flushed) {
  logs_->publish(state_.get_end().head.sequence);
  logs_->record_commit_time(state_.get_end().head.sequence, state_.get_end().time);
}

Result<void> AccountStorage::prepare(const CommitSummary& summary, std::uint64_t data_quota) {
  const PrepareRequest request{summary, key_.account, data_bytes_.load(std::memory_order_relaxed),
                               data_quota};
  for (Participant* participant : participants_) {
    TDB_TRY(participant->prepare(request));
  }
  return {};
}

void AccountStorage::stage(std::string_view records) {
  for (Participant* participant : participants_) {
    participant->stage(records);
  }
}

Result<Head> AccountStorage::commit(std::string_view records) {
  const std::lock_guard guard(mutex_);
  TDB_TRY(apply_to_state(records));
  return publish_state(records, nullptr);
}

Result<void> AccountStorage::prepare_staged(changelog::StagingId staging) {
  TDB_TRY(sync_fragments());
  return preparer_.advance_transaction(staging);
}

Result<Head> AccountStorage::commit_staged(std::string_view records) {
  TDB_PROBE("store.staged_commit_applied");
  std::string_view first_record = records;
  TDB_ASSIGN(const changelog::StagedWrites writes,
             changelog::decode_staged_writes(changelog::take_record(first_record)));
  if (!logs_->get_fragments().is_synced(writes.staging)) {
    TDB_TRY(sync_fragments());
  }
  TDB_TRY(complete_ingestion());
  TDB_ASSIGN(auto files, preparer_.take_files(writes.staging));
  const std::uint64_t fragment_bytes =
      logs_->get_fragments().find_uncommitted(writes.staging)->size;
  const std::lock_guard guard(mutex_);
  TDB_TRY(apply_to_state(records));
  for (std::string_view rest = records; !rest.empty();) {
    write_to_engine(changelog::take_record(rest), *files).value();  // They hold only the drops.
  }
  return publish_state(records, std::move(files), [this, staging = writes.staging, fragment_bytes] {
    return preparer_.rebuild_files(staging, fragment_bytes);
  });
}

Result<Head> AccountStorage::commit_bulk(
    absl::FunctionRef<Result<void>(RecordVisitor)> visit_parts) {
  TDB_TRY(flush({}));
  const std::lock_guard flush_guard(flush_mutex_);
  std::unique_lock lock(mutex_);
  AccountState state = state_;
  lock.unlock();

  // Readers see none of these records before the commit is published.
  auto files = std::make_unique<engine::PreparedFiles>(
      context_.engine_environment, context_.scratch.get_directory(), kSpacePrefixBytes);
  TDB_TRY(
      visit_parts([&](const changelog::Record& record) TDB_REQUIRES(flush_mutex_) -> Result<void> {
        TDB_TRY(state.apply_record(record));
        TDB_TRY(write_to_engine(record, *files));
        logs_->append(record.bytes);
        yield_if_due();
        return logs_->get_unsynced_bytes() < kBulkLogBytes ? Result<void>()
                                                           : write_logs(logs_->begin_flush());
      }));
  TDB_TRY(files->finish_files());
  lock.lock();
  state_ = std::move(state);
  return publish_state({}, std::move(files));
}

Result<void> AccountStorage::apply_to_state(std::string_view records) {
  while (health_.ok() && !records.empty()) {
    health_ = state_.apply_record(changelog::take_record(records));
  }
  return health_;
}

Head AccountStorage::publish_state(std::string_view records,
                                   std::unique_ptr<engine::PreparedFiles> files,
                                   FileBuilder rebuild_files) {
  const Head head = state_.get_end().head;
  if (files != nullptr) {
    engine_->stage_files(head.sequence, *files);
  }
  for (Participant* participant : participants_) {
    participant->commit(records, head.sequence);
  }
  data_bytes_.store(state_.get_data_bytes(), std::memory_order_relaxed);
  if (const std::uint64_t version = state_.get_schedule_version();
      std::exchange(schedule_version_, version) != version) [[unlikely]] {
    const std::uint64_t key_count = state_.count_schedule_keys();
    if (schedule_key_count_.exchange(key_count) + key_count != 0) {
      context_.on_schedule_change(key_);
    }
  }
  if (files != nullptr) {
    ingestion_ = std::make_shared<Ingestion>(
        Ingestion{capture_flush(), std::move(files), std::move(rebuild_files)});
  }
  return head;
}

void AccountStorage::rollback() {
  const std::lock_guard guard(mutex_);
  for (Participant* participant : participants_) {
    participant->rollback();
  }
}

std::shared_ptr<const changelog::LogSet> AccountStorage::share_logs() const {
  return {shared_from_this(), logs_.get()};
}

LogEnd AccountStorage::get_end() const {
  const std::lock_guard guard(mutex_);
  return state_.get_end();
}

AccountStorage::DatabaseHead AccountStorage::get_database_head(DatabaseId database) const {
  const std::lock_guard guard(mutex_);
  const DatabaseState& state = state_.get_database(database);
  return {state.position, state.checksum};
}

SpaceState AccountStorage::get_space(Space space) const {
  const std::lock_guard guard(mutex_);
  return state_.get_space(space);
}

AccountContents AccountStorage::get_contents() const {
  const std::lock_guard guard(mutex_);
  return get_contents_locked();
}

AccountContents AccountStorage::get_contents_locked() const {
  return describe_contents(state_, *logs_);
}

StorageSummary AccountStorage::get_summary() const {
  const changelog::LogTotals totals = logs_->get_totals();
  StorageSummary summary{.data_bytes = data_bytes_,
                         .engine_bytes = engine_->get_disk_bytes(),
                         .log_bytes = totals.byte_count,
                         .largest_log_bytes = totals.largest_byte_count,
                         .oldest_log_time = totals.oldest_time,
                         .schedule_key_count = schedule_key_count_};
  const std::lock_guard guard(mutex_);
  summary.flushed = flushed_head_;
  return summary;
}

std::uint64_t AccountStorage::get_unflushed_bytes() const {
  return engine_->get_unflushed_bytes() + logs_->get_unsynced_bytes();
}

Result<void> AccountStorage::flush(changelog::RetentionPolicy retention) {
  const std::lock_guard flush_guard(flush_mutex_);
  // If this flush fails, the change logs are where a checkpoint finds the unflushed commits.
  retention.pinned_after = std::min(retention.pinned_after, flushed_sequence_.load());
  const changelog::RemovedHistory removed = logs_->apply_retention(retention);
  if (removed.recent_byte_count > 0) {
    context_.log_bytes_removed_early += removed.recent_byte_count;
    log_warning(
        "removed history early: directory={} removed_bytes={} oldest_sequence={} "
        "max_database_bytes={} max_account_bytes={}",
        directory_, removed.recent_byte_count, to_number(logs_->get_removed_sequence()) + 1,
        retention.max_database_bytes, retention.max_total_bytes);
  }
  has_unflushed_retention_ |= logs_->release_abandoned_fragments() || removed.byte_count > 0;
  return has_unflushed_retention_ || !is_flushed() ? flush_locked() : Result<void>();
}

Result<void> AccountStorage::flush_retention() {
  const std::lock_guard flush_guard(flush_mutex_);
  return has_unflushed_retention_ ? flush_locked() : Result<void>();
}

Result<void> AccountStorage::flush_locked(AccountContents* contents) {
  std::unique_lock lock(mutex_);
  while (ingestion_ != nullptr) {
    lock.unlock();
    TDB_TRY(complete_ingestion_locked());
    lock.lock();
  }
  TDB_TRY(health_);
  logs_->release_abandoned_fragments();
  const CapturedFlush flush = capture_flush();
  if (contents != nullptr) {
    *contents = get_contents_locked();
  }
  lock.unlock();

  TDB_TRY(write_flush(flush));
  has_unflushed_retention_ = false;
  remove_unlisted_files();
  return {};
}

std::shared_ptr<AccountStorage::Ingestion> AccountStorage::get_ingestion() const {
  const std::lock_guard guard(mutex_);
  return ingestion_;
}

Result<void> AccountStorage::complete_ingestion() {
  if (get_ingestion() == nullptr) {
    return {};
  }
  const std::lock_guard flush_guard(flush_mutex_);
  return complete_ingestion_locked();
}

Result<void> AccountStorage::complete_ingestion_locked() {
  const std::shared_ptr<Ingestion> ingestion = get_ingestion();
  if (ingestion == nullptr) {
    return {};
  }
  Result<void> result = write_flush(ingestion->flush);
  if (result.has_error(ErrorCode::kNotFound) && rebuild_missing_files(*ingestion).ok()) {
    result = write_flush(ingestion->flush);
  }
  if (!result.ok()) {
    TDB_PROBE("store.ingestion_failed");
    engine_->fail_pending_reads(result.error());
    return result;
  }
  const std::lock_guard guard(mutex_);
  ingestion_ = nullptr;
  return {};
}

Result<void> AccountStorage::rebuild_missing_files(Ingestion& ingestion) {
  const bool has_missing_file = context_.runtime.run_blocking([&] {
    return std::ranges::any_of(ingestion.files->get_paths(), [this](const std::string& path) {
      return context_.file_system.get_status(path).has_error(ErrorCode::kNotFound);
    });
  });
  if (has_missing_file && ingestion.rebuild_files) {
    TDB_ASSIGN(ingestion.files, ingestion.rebuild_files());
    engine_->replace_staged_files(*ingestion.files);
  }
  return {};
}

AccountStorage::CapturedFlush AccountStorage::capture_flush() {
  CapturedFlush flush{.head = state_.get_end().head, .logs = logs_->begin_flush()};
  flush.metadata = state_.encode_metadata(flush.logs.manifest);
  flush.live_bytes = state_.count_engine_entry_bytes() + flush.metadata.size();
  return flush;
}

Result<void> AccountStorage::write_flush(const CapturedFlush& flush) {
  TDB_TRY(write_logs(flush.logs));
  TDB_TRY(engine_->flush(flush.head.sequence, flush.metadata));
  engine_->reclaim_space(flush.live_bytes);
  const std::lock_guard guard(mutex_);
  flushed_head_ = flush.head;
  flushed_sequence_ = flush.head.sequence;
  return {};
}

Result<void> AccountStorage::write_logs(changelog::LogFlush log_flush) {
  if (!is_directory_durable_) {
    TDB_TRY(context_.runtime.run_blocking([&]() -> Result<void> {
      TDB_TRY(context_.file_system.create_directory(directory_));
      return context_.file_system.sync_directory(get_parent_path(directory_));
    }));
    is_directory_durable_ = true;
  }
  return logs_->write_flush(std::move(log_flush));
}

// Freeing a large file takes long, and an ingestion may be waiting for `flush_mutex_`.
void AccountStorage::remove_unlisted_files() {
  const Result<void> result =
      logs_->remove_unlisted_files([this](const std::string& path) -> Result<void> {
        const ScratchSpace::Path new_path = context_.scratch.allocate_path();
        return context_.file_system.rename_path(path, *new_path);
      });
  if (!result.ok()) {
    log_warning("cannot remove expired change log segments: {}", result.error().message);
  }
}

bool AccountStorage::has_space_for_flush() const {
  const Result<DiskSpace> space = context_.runtime.run_blocking(
      [&] { return context_.file_system.get_disk_space(context_.options.directory); });
  return !space.ok() || space->available_bytes >= get_unflushed_bytes();
}

Result<std::unique_ptr<changelog::LogSet>> AccountStorage::open_flushed_logs(
    AccountContents* contents) {
  const std::string metadata = engine_->get_metadata();
  std::string_view manifest;
  TDB_ASSIGN(const AccountState state, AccountState::decode_metadata(metadata, manifest));
  TDB_ASSIGN(auto logs, logs_->open_manifest(manifest));
  if (contents != nullptr) {
    *contents = describe_contents(state, *logs);
  }
  return logs;
}

Result<AccountStorage::LinkedFiles> AccountStorage::link_files(const std::string& output_directory,
                                                               SnapshotScope scope,
                                                               SequenceRange omitted) {
  if (scope != SnapshotScope::kTablesOnly) {
    for (const changelog::HistoryFile& file : logs_->get_missing_files().list_files()) {
      TDB_TRY(logs_->get_missing_files().wait_for_file(file.name));
    }
  }
  FileSystem& file_system = context_.file_system;
  std::unique_lock flush_lock(flush_mutex_);
  LinkedFiles linked;
  std::unique_ptr<changelog::LogSet> flushed_logs;
  // A flush that fails would also use up the space for the links.
  if (scope == SnapshotScope::kForCatchUp && !has_space_for_flush()) {
    TDB_PROBE("store.snapshot_without_flush");
    TDB_ASSIGN(flushed_logs, open_flushed_logs(&linked.contents));
  } else {
    TDB_TRY(flush_locked(&linked.contents));
  }
  std::set<std::string> omitted_names;
  std::unique_ptr<changelog::LogSet> snapshot_logs;
  if (scope == SnapshotScope::kTablesOnly) {
    for (const changelog::HistoryFile& file : logs_->list_history_files()) {
      // A transaction that has committed since the flush is uncommitted in the snapshot.
      if (!file.range.staging || file.last_sequence <= linked.contents.head.sequence) {
        omitted_names.insert(file.name);
      }
    }
  } else if (!omitted.is_empty()) {
    TDB_ASSIGN(snapshot_logs, open_flushed_logs());
    for (const changelog::SegmentFile& file : snapshot_logs->remove_archived_files(omitted)) {
      omitted_names.insert(file.name);
    }
  }

  TDB_TRY(context_.runtime.run_blocking([&]() -> Result<void> {
    TDB_TRY(file_system.create_directory(output_directory));
    TDB_TRY(file_system.create_directory(fmt::format("{}/{}", output_directory, kLogDirectory)));
    for (const changelog::SegmentFile& file : (flushed_logs ? flushed_logs : logs_)->list_files()) {
      if (omitted_names.contains(file.name)) {
        continue;
      }
      const std::string name = fmt::format("{}/{}", kLogDirectory, file.name);
      TDB_TRY(file_system.link_file(directory_ + "/" + name, output_directory + "/" + name));
      linked.files.push_back({name, file.size});
    }
    return {};
  }));
  TDB_ASSIGN(
      const engine::SnapshotFiles engine_files,
      engine_->create_snapshot_files(fmt::format("{}/{}", output_directory, kEngineDirectory)));
  if (flushed_logs != nullptr && engine_files.sequence != linked.contents.head.sequence) {
    return make_error(ErrorCode::kNoSpace, "a failed flush must be repeated first: directory={}",
                      directory_);
  }
  for (const engine::SnapshotFile& file : engine_files.files) {
    linked.files.push_back({fmt::format("{}/{}", kEngineDirectory, file.name), file.size});
  }
  flush_lock.unlock();
  if (snapshot_logs != nullptr) {
    link_segment_suffixes(context_, output_directory, omitted, *snapshot_logs, linked.files);
  }
  return linked;
}

Result<void> AccountStorage::remove_omitted_history(SequenceRange omitted) {
  const std::lock_guard flush_guard(flush_mutex_);
  const bool has_removed_files = !logs_->remove_archived_files(omitted).empty();
  TDB_ASSIGN(const bool has_cut_segments,
             adopt_segment_suffixes(context_, directory_, omitted, *logs_));
  return has_removed_files || has_cut_segments ? flush_locked() : Result<void>();
}

Result<std::optional<Error>> AccountStorage::restore_segment_sizes() {
  const std::lock_guard flush_guard(flush_mutex_);
  std::vector<changelog::SegmentFile> segments = logs_->list_files();
  std::erase_if(segments, [&](const changelog::SegmentFile& segment) {
    return logs_->get_missing_files().contains_file(segment.name);
  });
  if (segments.empty()) {
    return std::nullopt;
  }
  return context_.runtime.run_blocking([&]() -> Result<std::optional<Error>> {
    std::optional<Error> damage;
    for (const changelog::SegmentFile& segment : segments) {
      const std::string path = fmt::format("{}/{}/{}", directory_, kLogDirectory, segment.name);
      TDB_ASSIGN(const std::uint64_t size, extend_file(context_.file_system, path, segment.size));
      if (size < segment.size) {
        damage = make_error(ErrorCode::kCorruption,
                            "a change log segment is missing or truncated: path={} size={} "
                            "expected_size={}",
                            path, size, segment.size);
      }
    }
    return damage;
  });
}

Result<AccountContents> AccountStorage::verify_checksums() {
  std::unique_lock lock(mutex_);
  TDB_TRY(health_);
  const AccountState state = state_;
  const engine::Snapshot snapshot = engine_->get_snapshot();
  AccountContents contents = get_contents_locked();
  lock.unlock();
  TDB_TRY(state.check_against(snapshot));
  return contents;
}

Result<void> AccountStorage::verify_logs(const VerifiedSegments& verified) {
  const std::shared_ptr<const changelog::LogSet> logs = share_logs();
  std::vector<std::function<Result<void>()>> checks;
  std::unique_lock lock(mutex_);
  std::vector<DatabaseStatus> databases = get_contents_locked().databases;
  const changelog::LogExtent stubs = logs->get_extent(changelog::kFragmentStubLog);
  lock.unlock();
  databases.push_back({.id = changelog::kFragmentStubLog,
                       .position = stubs.last_position,
                       .oldest_position = stubs.oldest_position});
  // Until the history is complete, the check at each file's arrival stands for this one.
  std::set<std::string> missing_names;
  for (const changelog::HistoryFile& file : logs->get_missing_files().list_files()) {
    missing_names.insert(file.name);
    std::erase_if(databases, [&](const DatabaseStatus& database) {
      return !file.range.staging && database.id == file.range.database;
    });
  }
  for (const DatabaseStatus& database : databases) {
    checks.emplace_back([&] { return verify_log(logs, database, verified); });
  }
  for (const changelog::StagingId staging : logs->get_fragments().list_stored()) {
    if (const std::string name = changelog::get_fragment_file_name(staging);
        !verified.contains(name) && !missing_names.contains(name)) {
      checks.emplace_back([&, staging] { return logs->get_fragments().verify_fragments(staging); });
    }
  }
  std::vector<Result<void>> results(checks.size());
  run_in_parallel(
      context_.runtime, checks.size(), kVerifyConcurrency,
      [&](std::size_t index) { results[index] = context_.runtime.run_blocking(checks[index]); },
      Placement::kBulkLoop);
  for (const Result<void>& result : results) {
    TDB_TRY(result);
  }
  return {};
}

}  // namespace tenantdb::txn
