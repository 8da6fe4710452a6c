#include "txn/store/storage_manager.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>

#include "base/log.h"
#include "base/probe.h"
#include "base/resources/allocation_sampler.h"
#include "base/task_group.h"
#include "changelog/log_readers.h"
#include "txn/store/queue_reader.h"

namespace tenantdb::txn {
namespace {

// An engine keeps descriptors after an open or a flush. These leave the following fractions of the
// reserve to the WAL, checkpoints and accounts that close.
constexpr double kMinDescriptorReserveForOpen = 0.75;
constexpr double kMinDescriptorReserveForFlush = 0.5;
// Measured for an account with one table, and for each further SST file.
constexpr std::uint64_t kOpenCopyBytes = std::uint64_t{128} << 10;
constexpr std::uint64_t kOpenSstFileBytes = std::uint64_t{16} << 10;
constexpr std::size_t kReplayBatchBytes = std::size_t{32} << 10;
constexpr Duration kDiscardTimeout = 5s;
constexpr Duration kDiscardRetryInterval = 100ms;

// Empty if `name` has no directory.
std::string get_leaf_name(std::string_view name) {
  const std::size_t separator = name.find('/');
  return std::string(separator == std::string_view::npos ? "" : name.substr(separator + 1));
}

bool is_snapshot_file_name(std::string_view name) {
  const std::string_view directory = name.substr(0, name.find('/'));
  const std::string leaf = get_leaf_name(name);
  return (directory == kEngineDirectory || directory == kLogDirectory) && !leaf.empty() &&
         absl::ascii_isalnum(leaf.front()) && std::ranges::all_of(leaf, [](char character) {
           return absl::ascii_isalnum(character) || character == '.' || character == '-';
         });
}

Result<std::uint64_t> count_sst_bytes(FileSystem& file_system, const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  std::uint64_t byte_count = 0;
  if (names.has_error(ErrorCode::kNotFound)) {
    return byte_count;
  }
  TDB_TRY(names);
  for (const std::string& name : *names) {
    if (engine::is_sst_file_name(name)) {
      TDB_ASSIGN(const FileStatus status, file_system.get_status(directory + "/" + name));
      byte_count += status.size;
    }
  }
  return byte_count;
}

}  // namespace

StorageManager::StorageManager(StoreContext& context, AccountLog& log, const CopyImage& image,
                               std::function<void(const Error&)> on_corruption)
    : context_(context),
      log_(log),
      key_(image.key),
      directory_(get_copy_directory(context.options, key_)),
      on_corruption_(std::move(on_corruption)),
      retention_(context, log, image.age_marks),
      closed_summary_(image.storage) {}

StorageSummary StorageManager::get_summary() const {
  std::unique_lock lock(lock_);
  if (storage_ == nullptr) {
    return closed_summary_;
  }
  const std::shared_ptr<AccountStorage> storage = storage_;
  lock.unlock();
  return storage->get_summary();
}

std::shared_ptr<AccountStorage> StorageManager::get_if_open() const {
  const std::lock_guard guard(lock_);
  return storage_;
}

void StorageManager::set_storage(std::shared_ptr<AccountStorage> storage) {
  const bool is_open = storage != nullptr;
  const bool has_new_schedule = is_open && storage->has_schedule() && !has_schedule();
  if (is_open) {
    storage->set_key(key_);
  }
  {
    const std::lock_guard guard(lock_);
    storage_.swap(storage);
  }
  if (is_open) {
    context_.on_open(key_);
  }
  if (has_new_schedule) {
    context_.on_schedule_change(key_);
  }
}

bool StorageManager::has_schedule() const {
  const std::lock_guard guard(lock_);
  return storage_ != nullptr ? storage_->has_schedule() : closed_summary_.schedule_key_count != 0;
}

std::optional<OpenCost> StorageManager::estimate_open_cost() const {
  const std::shared_ptr<AccountStorage> storage = get_if_open();
  if (storage == nullptr) {
    return std::nullopt;
  }
  const std::uint64_t file_count = storage->get_engine().get_sst_file_count();
  // Beyond the size of a tail, the next checkpoint releases the memory.
  const std::uint64_t tail_bytes =
      std::min(storage->get_unflushed_bytes(), 2 * context_.get_max_tail_bytes());
  return OpenCost{.memory_bytes = kOpenCopyBytes + file_count * kOpenSstFileBytes + tail_bytes,
                  .descriptor_count = file_count + 1};
}

std::optional<AccountLog::Capture> StorageManager::capture_deferrable_tail() {
  const StorageSummary summary = get_summary();
  const std::uint64_t max_bytes = context_.get_max_tail_bytes();
  if (log_.get_unapplied_bytes() > max_bytes) {
    return std::nullopt;
  }
  AccountLog::Capture capture = log_.capture_image(summary.flushed.sequence);
  const std::vector<Chunk>& chunks = capture.image.chunks;
  if (capture.start != summary.flushed.sequence || count_chunk_bytes(chunks) > max_bytes ||
      !std::ranges::all_of(chunks, is_deferrable)) {
    return std::nullopt;
  }
  capture.image.storage = summary;
  return capture;
}

Result<std::shared_ptr<AccountStorage>> StorageManager::open() {
  is_used_.store(true, std::memory_order_relaxed);
  return open_temporarily();
}

Result<std::shared_ptr<AccountStorage>> StorageManager::open_temporarily() {
  TDB_TRY(log_.check_health());
  if (std::shared_ptr<AccountStorage> storage = get_if_open()) {
    return storage;
  }
  return report_table_read(open_files());
}

Result<std::shared_ptr<AccountStorage>> StorageManager::open_files() {
  const UnchargedScope uncharged;
  const std::lock_guard open_guard(open_mutex_);
  TDB_TRY(log_.check_health());
  if (std::shared_ptr<AccountStorage> storage = get_if_open()) {
    return storage;
  }
  if (log_.is_awaiting_snapshot()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the copy has not received its snapshot: directory={}", directory_);
  }
  TDB_TRY(check_descriptors(kMinDescriptorReserveForOpen));
  log_.end_deferral();
  // The steps' own blocking calls stay on this thread.
  return context_.runtime.run_blocking([&]() -> Result<std::shared_ptr<AccountStorage>> {
    TDB_ASSIGN(auto storage, AccountStorage::open(context_, directory_, get_summary().flushed));
    // Concurrent opens have all passed the first check.
    TDB_TRY(check_descriptors(kMinDescriptorReserveForFlush));
    TDB_TRY(restore_segment_sizes(*storage));
    const Head head = storage->get_end().head;
    TDB_TRY(head.sequence < log_.get_applied_head().sequence ? replay_tail(*storage)
                                                             : adopt_head(head));
    set_storage(storage);
    return storage;
  });
}

// The first record's link to its predecessor also checks the head of the files.
Result<void> StorageManager::replay_tail(AccountStorage& storage) {
  TDB_PROBE("store.tail_replayed");
  const Head applied = log_.get_applied_head();
  QueueReader reader(context_, log_, storage.get_end().get_next_index());
  std::string batch;
  while (reader.get_next_index().sequence <= applied.sequence) {
    const Result<std::optional<changelog::Record>> record = reader.read_next(applied.sequence);
    if (record.has_error(ErrorCode::kNotFound) || (record.ok() && !record->has_value())) {
      break;
    }
    TDB_TRY(record);
    batch.append((*record)->bytes);
    if (const changelog::RecordHeader& header = (*record)->header;
        header.is_last_part() &&
        (batch.size() >= kReplayBatchBytes || header.sequence == applied.sequence)) {
      TDB_TRY(storage.commit(batch));
      batch.clear();
    }
  }
  if (const Head head = storage.get_end().head; head != applied) {
    return make_error(ErrorCode::kCorruption,
                      "the deferred commits are incomplete: directory={} sequence={} "
                      "expected_sequence={}",
                      directory_, to_number(head.sequence), to_number(applied.sequence));
  }
  return {};
}

Result<void> StorageManager::check_descriptors(double min_reserve) const {
  if (context_.file_system.measure_descriptor_reserve() < min_reserve) {
    context_.on_descriptor_shortage();
    return make_error(ErrorCode::kResourceExhausted,
                      "the server is nearly out of file descriptors: copy={}", get_copy_name(key_));
  }
  return {};
}

bool StorageManager::may_be_last_copy() const {
  return context_.options.keeps_last_copy_serving && !log_.is_owner_with_standby() &&
         get_if_open() != nullptr;
}

// A flush after the last checkpoint leaves the files ahead of what recovery assumed.
Result<void> StorageManager::adopt_head(Head head) {
  if (head == log_.get_applied_head()) {
    return {};
  }
  QueueReader reader(context_, log_, {head.sequence, 0});
  while (head.sequence > log_.get_applied_head().sequence) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader.read_next(head.sequence));
    if (!record.has_value()) {
      break;
    }
    if (record->header.hash == head.hash) {
      TDB_PROBE("recovery.engine_ahead_of_checkpoint");
      log_.mark_applied(head, 0);
      return {};
    }
  }
  TDB_PROBE("recovery.engine_differs_from_wal");
  return make_error(ErrorCode::kCorruption,
                    "the engine holds a commit that the WAL lacks: directory={} sequence={} "
                    "wal_sequence={}",
                    directory_, to_number(head.sequence), to_number(log_.get_end().head.sequence));
}

bool StorageManager::try_close() {
  // An installation holds the mutex for long, and the caller serves other accounts too.
  const std::unique_lock open_lock(open_mutex_, std::try_to_lock);
  if (!open_lock.owns_lock()) {
    return false;
  }
  const bool is_deleted = log_.is_deleted();
  const std::optional<AccountLog::Capture> tail = capture_deferrable_tail();
  const StorageSummary summary = tail ? tail->image.storage : get_summary();
  // The next open can restore the commits through this one.
  const Sequence restorable = tail ? tail->applied : summary.flushed.sequence;
  std::shared_ptr<AccountStorage> storage;
  {
    const std::lock_guard guard(lock_);
    if (storage_ == nullptr) {
      return true;
    }
    if (storage_.use_count() > 1 ||
        (!is_deleted && (storage_->get_logs().get_published_sequence() != restorable ||
                         storage_->get_flushed_sequence() != summary.flushed.sequence ||
                         storage_->get_engine().is_compacting()))) {
      return false;
    }
    closed_summary_ = summary;
    storage_.swap(storage);
  }
  log_.begin_deferral(summary.flushed.sequence);
  return true;
}

void StorageManager::release() {
  const std::lock_guard open_guard(open_mutex_);
  const StorageSummary summary = get_summary();
  set_storage(nullptr);
  const std::lock_guard guard(lock_);
  closed_summary_ = summary;
}

Result<AccountContents> StorageManager::verify_contents() {
  TDB_ASSIGN(const auto storage, open());
  TDB_TRY(flush_if_parts_are_damaged());
  TDB_TRY(report_table_read(storage->get_engine().verify_files()));
  // A mismatch in valid files may come from a commit, and then every copy has it.
  Result<AccountContents> contents = storage->verify_checksums();
  if (contents.has_error(ErrorCode::kCorruption) || contents.has_error(ErrorCode::kIoError)) {
    record_damage({contents.error(), /*affects_tables=*/true});
  }
  TDB_TRY(contents);
  const Result<void> log_result = storage->verify_logs();
  record_verification(log_result);
  TDB_TRY(log_result);
  // The storage publishes a commit before the log marks it as applied, where streams end.
  TDB_TRY(log_.wait_for_progress(&Progress::applied, contents->head.sequence, kNoDeadline));
  return contents;
}

// The open storage has the records of the tail, so a flush repairs the copy.
Result<void> StorageManager::flush_if_parts_are_damaged() {
  const AccountLog::Capture capture = log_.capture_image(get_summary().flushed.sequence);
  const Result<void> result = context_.runtime.run_blocking([&]() -> Result<void> {
    for (const Chunk& chunk : capture.image.chunks) {
      if (chunk.is_shared()) {
        TDB_TRY(read_backlog_chunk(context_.file_system, chunk));
      }
    }
    return {};
  });
  if (result.ok()) {
    return {};
  }
  log_error("{}: copy={}", result.error().message, get_copy_name(key_));
  return flush();
}

Result<void> StorageManager::restore_segment_sizes(AccountStorage& storage) {
  TDB_ASSIGN(const std::optional<Error> damage, storage.restore_segment_sizes());
  if (damage) {
    record_damage({*damage});
  }
  return {};
}

std::optional<ToleratedDamage> StorageManager::get_tolerated_damage() const {
  const std::lock_guard guard(lock_);
  return damage_;
}

std::optional<TimePoint> StorageManager::get_verification_time() const {
  const std::lock_guard guard(lock_);
  return verification_time_;
}

void StorageManager::record_damage(const ToleratedDamage& damage) {
  {
    const std::lock_guard guard(lock_);
    if (damage_ && (damage_->affects_tables || !damage.affects_tables)) {
      return;
    }
    damage_ = damage;
  }
  TDB_PROBE("store.damage_tolerated");
  log_error("{}: copy={}", damage.error.message, get_copy_name(key_));
  context_.on_damage(key_);
}

void StorageManager::clear_damage() {
  if (const std::lock_guard guard(lock_); !std::exchange(damage_, std::nullopt)) {
    return;
  }
  context_.on_damage(key_);
}

void StorageManager::record_verification(const Result<void>& log_result) {
  {
    const std::lock_guard guard(lock_);
    verification_time_ = context_.runtime.now();
    if (!log_result.ok() && damage_) {
      damage_ = {log_result.error()};
    }
  }
  if (log_result.ok()) {
    clear_damage();
  }
  std::ignore = report_log_damage(log_result);
}

Result<void> StorageManager::flush() {
  TDB_TRY(check_descriptors(kMinDescriptorReserveForFlush));
  return flush_before_closing();
}

Result<void> StorageManager::open_and_flush() {
  TDB_ASSIGN(const auto storage, open());
  return flush();
}

Result<void> StorageManager::flush_before_closing() {
  const std::shared_ptr<AccountStorage> storage = get_if_open();
  if (storage == nullptr) {
    return {};
  }
  const changelog::RetentionPolicy policy = retention_.compute_policy();
  const Sequence flushed = storage->get_summary().flushed.sequence;
  const Result<void> result = report_table_damage(storage->flush(policy));
  // A full check of the copy decides whether its files are the cause.
  if (result.has_error(ErrorCode::kNotFound) || result.has_error(ErrorCode::kIoError)) {
    record_damage({result.error()});
  }
  if (result.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(restore_segment_sizes(*storage));
  }
  context_.write_error_count += result.has_error(ErrorCode::kIoError) ? 1 : 0;
  TDB_TRY(result);
  const StorageSummary summary = storage->get_summary();
  log_.mark_flushed(summary.flushed.sequence);  // So that no reader finds removed commits there.
  retention_.mark_applied(policy, flushed, summary);
  return {};
}

Result<void> StorageManager::discard_history() {
  TDB_ASSIGN(const auto storage, open());
  // A pin on later commits must not keep the segments that are being written.
  const Sequence last_sequence = storage->get_logs().seal_segments();
  TDB_TRY(flush());  // Retention removes only flushed commits.
  // The server's own checks of a damaged copy pin its history, unknown to the operator.
  const TimePoint deadline = context_.runtime.now() + kDiscardTimeout;
  while (true) {
    changelog::RetentionPolicy policy = retention_.compute_policy();
    policy.max_total_bytes = 0;
    bool is_pinned = policy.pinned_after < last_sequence;
    policy.find_current_pin = [&] {
      const std::optional<Sequence> pinned = log_.get_pinned_sequence();
      is_pinned = is_pinned || pinned.value_or(last_sequence) < last_sequence;
      return pinned;
    };
    TDB_TRY(report_corruption(storage->flush(policy)));
    if (!is_pinned || context_.runtime.now() >= deadline) {
      break;
    }
    context_.runtime.sleep_for(kDiscardRetryInterval);
  }
  // The next read finds any damage in what remains.
  if (const auto damage = get_tolerated_damage(); damage && !damage->affects_tables) {
    clear_damage();
  }
  return {};
}

Result<void> StorageManager::remove_unfinished_files() {
  if (log_.is_awaiting_snapshot() || !log_.check_health().ok()) {
    return {};
  }
  const Result<std::uint64_t> byte_count = context_.runtime.run_blocking([this] {
    return count_sst_bytes(context_.file_system,
                           fmt::format("{}/{}", directory_, kEngineDirectory));
  });
  if (byte_count.ok() && *byte_count == get_summary().engine_bytes) {
    return {};
  }
  TDB_ASSIGN(const auto storage, open());
  return report_corruption(storage->get_engine().resume_compaction());
}

bool StorageManager::is_retention_due() {
  return retention_.is_due(get_summary()) && log_.check_health().ok();
}

Result<std::unique_ptr<File>> StorageManager::open_snapshot_file(std::string_view name) {
  const std::lock_guard open_guard(open_mutex_);
  TDB_TRY(log_.check_health());
  if (!is_snapshot_file_name(name) || !log_.is_awaiting_snapshot()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unexpected snapshot file: name={} is_awaiting_snapshot={}", name,
                      log_.is_awaiting_snapshot());
  }
  const std::string path = fmt::format("{}/{}", directory_, name);
  verified_segments_.erase(get_leaf_name(name));
  verified_sst_names_.erase(get_leaf_name(name));
  return context_.runtime.run_blocking([&]() -> Result<std::unique_ptr<File>> {
    TDB_TRY(context_.file_system.create_directory(directory_));
    TDB_TRY(context_.file_system.create_directory(get_parent_path(path)));
    return context_.file_system.open_file(
        path, {.mode = OpenMode::kOpenOrCreate, .priority = IoPriority::kBulk});
  });
}

// A failure is not reported, because install_snapshot() then checks the file itself.
void StorageManager::verify_snapshot_file(std::string_view name) {
  const std::string directory = get_parent_path(fmt::format("{}/{}", directory_, name));
  const std::string leaf = get_leaf_name(name);
  Runtime& runtime = context_.runtime;
  if (name.starts_with(kLogDirectory)) {
    const Result<LogPosition> last = runtime.run_blocking(
        [&] { return changelog::verify_segment_file(context_.file_system, directory, leaf); });
    const std::lock_guard open_guard(open_mutex_);
    if (last.ok() && log_.is_awaiting_snapshot()) {
      verified_segments_[leaf] = *last;
    }
  } else if (name.ends_with(".sst")) {
    const Result<void> result = runtime.run_blocking(
        [&] { return engine::verify_sst_file(context_.engine_environment, directory, leaf); });
    const std::lock_guard open_guard(open_mutex_);
    if (result.ok() && log_.is_awaiting_snapshot()) {
      verified_sst_names_.insert(leaf);
    }
  }
}

Result<void> StorageManager::sync_snapshot_directories() {
  for (const std::string_view name : {kEngineDirectory, kLogDirectory}) {
    const Result<void> result =
        context_.file_system.sync_directory(fmt::format("{}/{}", directory_, name));
    if (!result.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(result);
    }
  }
  TDB_TRY(context_.file_system.sync_directory(directory_));
  return context_.file_system.sync_directory(get_parent_path(directory_));
}

Result<void> StorageManager::install_snapshot(bool tolerates_log_damage,
                                              std::string_view history_sources,
                                              SequenceRange omitted) {
  const std::lock_guard open_guard(open_mutex_);
  TDB_TRY(log_.check_health());
  if (!log_.is_awaiting_snapshot()) {
    return context_.wal.sync();
  }
  const Head head = log_.get_applied_head();
  if (!history_sources.empty()) {
    TDB_TRY(context_.runtime.run_blocking([&] {
      return write_history_sources(context_.file_system, directory_,
                                   {head, std::string(history_sources)});
    }));
  }
  TDB_ASSIGN(auto storage, AccountStorage::open_snapshot(context_, directory_, head));
  if (!omitted.is_empty()) {
    TDB_TRY(storage->remove_omitted_history(omitted));
  }
  Result<void> engine_result;
  Result<void> log_result;
  const auto verified_sst_names = std::exchange(verified_sst_names_, {});
  const auto is_verified = [&](std::string_view name) { return verified_sst_names.contains(name); };
  const VerifiedSegments verified_segments = std::exchange(verified_segments_, {});
  TaskGroup checks(context_.runtime);
  checks.spawn(
      "verify-engine", [&] { engine_result = storage->get_engine().verify_files(is_verified); },
      Placement::kBulkLoop);
  checks.spawn("verify-logs", [&] { log_result = storage->verify_logs(verified_segments); });
  TDB_TRY(context_.runtime.run_blocking([this] { return sync_snapshot_directories(); }));
  checks.join();
  TDB_TRY(engine_result);
  if (!tolerates_log_damage || !log_result.has_error(ErrorCode::kCorruption)) {
    TDB_TRY(log_result);
  }
  TDB_TRY(storage->get_engine().resume_compaction());
  record_verification(log_result);

  is_used_ = true;
  log_.end_deferral();
  set_storage(storage);
  TDB_TRY(log_.write_installation());
  return context_.wal.sync();
}

}  // namespace tenantdb::txn
