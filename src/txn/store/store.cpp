#include "txn/store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "base/io_timer.h"
#include "base/log.h"
#include "base/sync.h"
#include "txn/generated_paths.h"
#include "txn/replay.h"
#include "txn/store/checkpointer.h"
#include "txn/store/copy_evictor.h"
#include "txn/store/copy_table.h"
#include "txn/store/memtable_budget.h"
#include "txn/store/quarantine_file.h"
#include "txn/store/queue_spiller.h"
#include "txn/store/recovery.h"
#include "txn/store/reserve_file.h"
#include "txn/store/scratch_replay.h"
#include "txn/store/snapshot_expiry.h"
#include "txn/store/wal_location.h"

namespace tenantdb::txn {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
constexpr Duration kSnapshotExpiryInterval = 250ms;

Result<void> check_options(const StoreOptions& options) {
  if (options.wal_segment_bytes == 0 || options.wal_segment_bytes % kBlockBytes != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "wal_segment_bytes must be a positive multiple of {}: wal_segment_bytes={}",
                      kBlockBytes, options.wal_segment_bytes);
  }
  return {};
}

class LocalStore final : public Store {
 public:
  LocalStore(Runtime& runtime, FileSystem& file_system, StoreOptions options)
      : runtime_(runtime),
        io_scheduler_(runtime, options.io_latency_allowance),
        io_timer_(runtime),
        timed_file_system_(make_timed_file_system(file_system, io_timer_)),
        scheduled_file_system_(make_scheduled_file_system(*timed_file_system_, io_scheduler_)),
        file_system_(*scheduled_file_system_),
        options_(std::move(options)),
        scratch_(file_system_, options_.directory + "/spool", runtime.generate_random()),
        reserve_file_(file_system_, options_, "reserve"),
        snapshot_reserve_(file_system_, options_, "snapshot-reserve"),
        environment_(runtime, file_system_, options_.engine),
        tasks_(runtime) {}
  ~LocalStore() override { stop(); }

  Result<void> start() {
    Checkpoint checkpoint;
    std::vector<RecoveredCopy> recovered;
    wal::EndMark end_mark;
    TDB_TRY(runtime_.run_blocking([&]() -> Result<void> {
      TDB_TRY(lock_directory());
      TDB_TRY(reserve_file_.release_if_disk_is_full());
      TDB_ASSIGN(checkpoint, begin_incarnation());
      TDB_ASSIGN(wal_location_, place_wal(file_system_, options_, runtime_));
      TDB_ASSIGN(end_mark, wal::read_end_mark(file_system_, wal_location_.directory));
      if (const Result<Lsn> lsn = open_runtime_mark(checkpoint.store_id); lsn.ok()) {
        end_mark.durable_lsn = std::max(end_mark.durable_lsn, *lsn);
      } else {
        log_warning("cannot keep the end of the WAL in the runtime directory: {}",
                    lsn.error().message);
      }
      TDB_ASSIGN(recovered, recover_wal(checkpoint));
      for (RecoveredCopy& copy : recovered) {
        const std::string directory = get_copy_directory(options_, copy.image.key);
        if (const std::optional<Error> reason = read_quarantine_file(file_system_, directory)) {
          copy.damage = *reason;
        }
      }
      TDB_TRY(queue_unused_files(checkpoint, recovered));
      disk_budget_.emplace(*wal_, options_.min_free_bytes, checkpoint.lsn);
      environment_.set_compaction_budget(*disk_budget_);
      return measure_disk();
    }));
    identity_ = {checkpoint.store_id, checkpoint.incarnation, wal_->get_durable_lsn(),
                 may_lack_commits(end_mark), end_mark.is_copy_of_open_wal};
    context_.reset(new StoreContext{
        runtime_, file_system_, io_scheduler_, options_, *wal_, environment_, scratch_,
        *disk_budget_, snapshot_reserve_, tasks_, [this](CopyKey key) { report_damage(key); },
        [this](CopyKey key) { evictor_->record_open(key); }, [this] { evictor_->request_scan(); },
        [this](CopyKey key) { report_schedule_change(key); }});
    evictor_.emplace(*context_, copies_);
    runtime_.run_blocking([&] { checkpointer_.emplace(*context_, copies_, checkpoint); });

    for (RecoveredCopy& copy : recovered) {
      TDB_TRY(copies_.insert(AccountCopy::create(*context_, copy.image, copy.damage), false));
    }
    start_maintenance();
    return {};
  }

  void stop() override {
    const std::lock_guard guard(stop_mutex_);
    if (context_ != nullptr) {
      context_->is_stopping = true;
      evictor_->request_scan();
    }
    stop_requested_.set();
    const CopyTable::Copies copies = copies_.close();
    for (const std::shared_ptr<AccountCopy>& copy : copies) {
      copy->stop();
    }
    if (wal_ != nullptr) {
      wal_->stop();
    }
    tasks_.join();
    for (const std::shared_ptr<AccountCopy>& copy : copies) {
      copy->release_storage();
    }
  }

  Result<void> run_checkpoint(TimePoint flush_deadline) override {
    return checkpointer_->run_now(flush_deadline);
  }
  FileSystem& get_file_system() override { return file_system_; }
  StoreIdentity get_identity() const override { return identity_; }
  Result<void> accept_wal_end() override { return wal_->reset_end_mark(); }
  Lsn get_durable_lsn() const override { return wal_->get_durable_lsn(); }
  Duration get_disk_delay() const override {
    return std::max(wal_->get_write_delay(), io_timer_.get_delay());
  }

  Backpressure update_backpressure() override { return context_->update_backpressure(); }

  std::uint64_t get_released_snapshot_bytes() const override {
    return scratch_.get_released_snapshot_bytes();
  }

  StoreStatistics get_disk_statistics() const override {
    const wal::WalStatistics wal = wal_->get_statistics();
    return {
        .wal_sync_count = wal.sync_count,
        .wal_written_bytes = wal.written_bytes,
        .wal_sync_time = wal.sync_time,
        .wal_write_delay = wal_->get_write_delay(),
        .io_window_bytes = io_scheduler_.get_window_bytes(),
        .io_wait_time = io_scheduler_.get_wait_time(),
        .wal_bytes_since_checkpoint = disk_budget_->get_wal_bytes_since_checkpoint(),
        .checkpoint_count = checkpointer_->get_checkpoint_count(),
        .shared_checkpoint_bytes = checkpointer_->get_shared_bytes(),
        .queue_memory_bytes = context_->unapplied_budget.get_used_bytes(),
        .eviction_count = evictor_->get_eviction_count(),
        .write_error_count = context_->write_error_count,
        .log_bytes_removed_early = context_->log_bytes_removed_early,
        .disk_total_bytes = disk_budget_->get_total_bytes(),
        .disk_reserved_bytes = disk_budget_->get_reserved_bytes(),
        .disk_usable_bytes =
            static_cast<std::uint64_t>(std::max<std::int64_t>(disk_budget_->get_usable_bytes(), 0)),
        .disk_spare_bytes =
            static_cast<std::uint64_t>(std::max<std::int64_t>(disk_budget_->get_spare_bytes(), 0)),
        .disk_total_inodes = disk_budget_->get_total_inodes(),
        .disk_usable_inodes = static_cast<std::uint64_t>(
            std::max<std::int64_t>(disk_budget_->get_usable_inodes(), 0)),
        .engine = environment_.get_statistics()};
  }

  StoreStatistics get_statistics() const override {
    StoreStatistics statistics = get_disk_statistics();
    statistics.commit_count = copies_.get_deleted_commit_count();
    for (const std::shared_ptr<AccountCopy>& copy : copies_.list()) {
      const AccountStatistics account = copy->get_statistics();
      ++statistics.copy_count;
      statistics.open_count += account.is_open ? 1 : 0;
      statistics.quarantined_count += copy->get_quarantine_reason().has_value() ? 1 : 0;
      statistics.commit_count += account.commit_count;
      statistics.log_bytes += account.log_bytes;
      statistics.pinned_bytes += account.pinned_bytes;
    }
    return statistics;
  }

  Result<std::shared_ptr<Account>> create_copy(CopyKey key, const CopyOptions& options) override {
    TDB_TRY(disk_budget_->check_write(0));
    CopyImage image{.key = key,
                    .metadata = options.metadata,
                    .is_awaiting_snapshot = options.snapshot_head.has_value(),
                    .storage = {.flushed = options.snapshot_head.value_or(Head{})}};
    image.end.rewind_to(image.storage.flushed);
    const std::shared_ptr<AccountCopy> copy = AccountCopy::create(*context_, image);
    TDB_TRY(copies_.insert(copy, true));
    ++context_->role_version;
    TDB_TRY(wal_->sync());
    return copy;
  }

  Result<void> delete_copy(CopyKey key) override {
    if (const std::shared_ptr<AccountCopy> copy = copies_.find(key)) {
      copy->mark_deleted();
      TDB_TRY(wal_->sync());
      copies_.mark_deleted(copy);
      ++context_->role_version;
    }
    return {};
  }

  std::shared_ptr<Account> find_copy(CopyKey key) const override { return copies_.find(key); }

  std::vector<std::shared_ptr<Account>> list_copies() const override {
    const CopyTable::Copies copies = copies_.list();
    return {copies.begin(), copies.end()};
  }

  std::vector<std::shared_ptr<Account>> list_open_copies() const override {
    const CopyTable::Copies copies = evictor_->list_copies();
    return {copies.begin(), copies.end()};
  }

  std::uint64_t get_role_version() const override { return context_->role_version; }

  void set_schedule_handler(std::function<void(CopyKey)> handler) override {
    const std::lock_guard guard(schedule_lock_);
    schedule_handler_ = std::move(handler);
  }

  void set_damage_handler(std::function<void(CopyKey)> handler) override {
    const std::lock_guard guard(handler_mutex_);
    damage_handler_ = std::move(handler);
  }

  Result<std::unique_ptr<DiskReservation>> reserve_disk(std::uint64_t byte_count,
                                                        std::uint64_t file_count) override {
    return disk_budget_->reserve_for_transfer(byte_count, file_count);
  }

  Result<std::optional<Error>> verify_snapshot(const std::string& directory, Head head) override {
    TDB_ASSIGN(const auto storage, AccountStorage::open_snapshot(*context_, directory, head));
    TDB_TRY(storage->get_engine().verify_files());
    const Result<void> log_result = storage->verify_logs();
    if (log_result.has_error(ErrorCode::kCorruption) || log_result.has_error(ErrorCode::kIoError)) {
      return std::optional(log_result.error());
    }
    TDB_TRY(log_result);
    return std::nullopt;
  }

  Result<std::unique_ptr<Replay>> open_replay(RecordExpander& source,
                                              const std::string& snapshot_directory) override {
    return open_scratch_replay(*context_, source, snapshot_directory);
  }

 private:
  Result<void> lock_directory() {
    TDB_TRY(create_directories(file_system_, options_.directory));
    TDB_ASSIGN(lock_file_, file_system_.open_file(options_.directory + "/lock",
                                                  {.mode = OpenMode::kOpenOrCreate}));
    if (const Result<void> locked = lock_file_->try_lock(); !locked.ok()) {
      return make_error(locked.error().code, "another process uses the data directory: {}",
                        locked.error().message);
    }
    return {};
  }

  // Returns the checkpoint with the new incarnation, once that is durable.
  Result<Checkpoint> begin_incarnation() {
    TDB_ASSIGN(std::optional<Checkpoint> checkpoint,
               read_checkpoint(file_system_, options_, scratch_));
    for (const std::string& directory :
         {get_default_wal_directory(options_), get_copies_directory(options_),
          get_shared_directory(options_), scratch_.get_directory()}) {
      TDB_TRY(file_system_.create_directory(directory));
      TDB_ASSIGN(const auto names, file_system_.list_directory(directory));
      if (!checkpoint.has_value() && !names.empty()) {
        return make_error(ErrorCode::kCorruption,
                          "the checkpoint file is missing, but there is data: directory={}",
                          directory);
      }
    }
    if (!checkpoint.has_value()) {
      checkpoint = {.store_id = runtime_.generate_random(),
                    .wal_checksum_seed = runtime_.generate_random(),
                    .wal_segment_bytes = options_.wal_segment_bytes};
    }
    ++checkpoint->incarnation;
    TDB_TRY(write_checkpoint(file_system_, options_.directory, *checkpoint));
    return std::move(*checkpoint);
  }

  Result<std::vector<RecoveredCopy>> recover_wal(const Checkpoint& checkpoint) {
    const TimePoint start_time = runtime_.now();
    TDB_ASSIGN(const DiskSpace space, file_system_.get_disk_space(options_.directory));
    Recovery recovery(checkpoint.copies);
    TDB_ASSIGN(wal_,
               wal::Wal::open(
                   runtime_, file_system_,
                   {.directory = wal_location_.directory,
                    .segment_bytes = checkpoint.wal_segment_bytes,
                    .checksum_seed = checkpoint.wal_checksum_seed,
                    .incarnation = checkpoint.incarnation,
                    .max_spare_bytes = 2 * get_checkpoint_wal_bytes(options_, space.total_bytes),
                    .syncs_end_mark = options_.guards_wal_end,
                    .is_disk_short = [this] { return is_disk_short_.load(); },
                    .on_sync = std::bind_front(&IoScheduler::record_wal_sync, &io_scheduler_),
                    .on_durable = std::bind_front(&LocalStore::write_runtime_mark, this)},
                   checkpoint.lsn,
                   [&recovery](std::string_view entry) { return recovery.apply_entry(entry); }));
    std::vector<RecoveredCopy> copies = recovery.finish();
    log_info("opened the store: incarnation={} copy_count={} wal_bytes={} duration_ms={:.0f}",
             checkpoint.incarnation, copies.size(),
             to_number(wal_->get_durable_lsn()) - to_number(checkpoint.lsn),
             to_milliseconds(runtime_.now() - start_time));
    return copies;
  }

  // Returns the end that the previous process has left in StoreOptions::runtime_directory.
  Result<Lsn> open_runtime_mark(std::uint64_t store_id) {
    if (options_.runtime_directory.empty()) {
      return Lsn{};
    }
    const std::string directory =
        fmt::format("{}/wal-{:016x}", options_.runtime_directory, store_id);
    TDB_TRY(file_system_.create_directory(directory));
    TDB_ASSIGN(const wal::EndMark mark, wal::read_end_mark(file_system_, directory));
    TDB_ASSIGN(runtime_mark_, wal::EndMarkWriter::open(file_system_, directory));
    return mark.durable_lsn;
  }

  // After a failure, the mark is older or torn, and so reveals less.
  void write_runtime_mark(Lsn durable_lsn) {
    if (!runtime_mark_) {
      return;
    }
    const Result<void> result = runtime_mark_->write_mark(durable_lsn);
    if (!result.ok() && !std::exchange(has_runtime_mark_failed_, true)) {
      log_warning(
          "cannot record the end of the WAL, so a restored disk image may go undetected: "
          "runtime_directory={} error={}",
          options_.runtime_directory, result.error().message);
    }
  }

  bool may_lack_commits(const wal::EndMark& end_mark) const {
    if (wal_->get_durable_lsn() < end_mark.durable_lsn) {
      log_error("the end of the WAL is damaged or missing: directory={} lsn={} expected_lsn={}",
                wal_location_.directory, to_number(wal_->get_durable_lsn()),
                to_number(end_mark.durable_lsn));
      return true;
    }
    if (end_mark.is_copy_of_open_wal && options_.guards_wal_end) {
      log_error("the WAL was copied from a server that had not stopped in order: directory={}",
                wal_location_.directory);
      return true;
    }
    return false;
  }

  // Finds what earlier processes left behind: deleted copies, snapshots, old chunks' files.
  Result<void> queue_unused_files(const Checkpoint& checkpoint,
                                  const std::vector<RecoveredCopy>& copies) {
    absl::flat_hash_set<std::string> used_paths;
    for (const CopyImage& image : checkpoint.copies) {
      for (const Chunk& chunk : image.chunks) {
        used_paths.insert(*chunk.path);
      }
    }
    for (const RecoveredCopy& copy : copies) {
      used_paths.insert(get_copy_directory(options_, copy.image.key));
    }
    const std::pair<std::string, const char*> name_patterns[] = {
        {get_copies_directory(options_), "[0-9a-f]{16}-[0-9a-f]{16}"},
        {get_shared_directory(options_), R"([0-9a-f]{8}-[0-9a-f]{8}\.parts)"},
        {scratch_.get_directory(), R"([0-9a-f]{16}(-\d+|\.staging)|spill-[0-9a-f]{16})"}};
    for (const auto& [directory, pattern] : name_patterns) {
      TDB_ASSIGN(auto paths, list_generated_paths(file_system_, directory, pattern));
      for (std::string& path : paths) {
        if (!used_paths.contains(path)) {
          scratch_.queue_removal(std::move(path));
        }
      }
    }
    return {};
  }

  Result<void> measure_disk() {
    const Lsn lsn = wal_->get_durable_lsn();
    TDB_ASSIGN(const DiskSpace space, file_system_.get_disk_space(options_.directory));
    disk_budget_->update_space(space, lsn);
    is_disk_short_ = disk_budget_->get_usable_bytes() < 0;
    return {};
  }

  // Each duty has its own task, so that a slow one does not delay the others.
  void start_maintenance() {
    repeat("disk-space", kMaintenanceInterval, Placement::kOwnThread, [this] {
      std::ignore = measure_disk();  // The last measurement stays in use.
      reserve_file_.create_if_missing(*disk_budget_);
      snapshot_reserve_.create_if_missing(*disk_budget_);
      std::ignore = scratch_.create_directory_if_missing();  // The next run repeats it.
    });
    repeat("checkpoint", kMaintenanceInterval, Placement::kBulkLoop,
           [this] { checkpointer_->run_if_due(); });
    repeat("spill-queues", kMaintenanceInterval, Placement::kBulkLoop,
           [this] { spill_largest_queues(*context_, copies_); });
    repeat("limit-memtables", kMaintenanceInterval, Placement::kBulkLoop, [this] {
      flush_largest_memtables(*context_, copies_);
      detach_largest_snapshots(*context_, copies_);
    });
    repeat("expire-snapshots", kSnapshotExpiryInterval, Placement::kBulkLoop, [this] {
      // With half of the disk usable, the row versions cannot exceed that.
      if (std::cmp_less(disk_budget_->get_usable_bytes(), disk_budget_->get_total_bytes() / 2)) {
        expire_largest_snapshots(*context_, evictor_->list_copies());
      }
    });
    repeat("remove-files", kMaintenanceInterval, Placement::kBulkLoop, [this] {
      copies_.release_deleted(scratch_);
      if (scratch_.has_queued_removals()) {
        runtime_.run_blocking([this] { scratch_.remove_queued(); });
      }
    });
    tasks_.spawn(
        "remove-unfinished",
        [this] {
          for (const std::shared_ptr<AccountCopy>& copy : copies_.list()) {
            if (const Result<void> result = copy->remove_unfinished_files(); !result.ok()) {
              log_warning("cannot remove unfinished SST files: {}", result.error().message);
            }
          }
        },
        Placement::kBulkLoop);
    tasks_.spawn(
        "evict-copies", [this] { evictor_->run(); }, Placement::kBulkLoop);
  }

  void repeat(const char* name, Duration interval, Placement placement, TaskFunction function) {
    tasks_.spawn(
        name,
        [this, interval, function = std::move(function)]() mutable {
          while (!stop_requested_.wait_until(runtime_.now() + interval)) {
            function();
          }
        },
        placement);
  }

  void report_schedule_change(CopyKey key) {
    const std::lock_guard guard(schedule_lock_);
    if (schedule_handler_) {
      schedule_handler_(key);
    }
  }

  void report_damage(CopyKey key) {
    tasks_.spawn("report-damage", [this, key] {
      const std::lock_guard guard(handler_mutex_);
      if (damage_handler_) {
        damage_handler_(key);
      }
    });
  }

  Runtime& runtime_;
  IoScheduler io_scheduler_;
  IoTimer io_timer_;
  const std::unique_ptr<FileSystem> timed_file_system_;
  const std::unique_ptr<FileSystem> scheduled_file_system_;
  FileSystem& file_system_;
  const StoreOptions options_;
  std::unique_ptr<File> lock_file_;
  WalLocation wal_location_;
  StoreIdentity identity_;
  ScratchSpace scratch_;
  // A start rewrites the checkpoint file and opens accounts. A snapshot has a reserve of its own,
  // because the program that fills the disk takes whatever is released.
  ReserveFile reserve_file_;
  ReserveFile snapshot_reserve_;
  engine::Environment environment_;
  std::atomic<bool> is_disk_short_ = false;  // The WAL exists before `disk_budget_`.
  std::optional<wal::EndMarkWriter> runtime_mark_;
  bool has_runtime_mark_failed_ = false;  // Only the WAL's writer accesses it.
  std::unique_ptr<wal::Wal> wal_;
  std::optional<DiskBudget> disk_budget_;
  std::unique_ptr<StoreContext> context_;
  CopyTable copies_;
  std::optional<Checkpointer> checkpointer_;
  std::optional<CopyEvictor> evictor_;

  SpinLock schedule_lock_;
  std::function<void(CopyKey)> schedule_handler_ TDB_GUARDED_BY(schedule_lock_);
  Mutex handler_mutex_;
  std::function<void(CopyKey)> damage_handler_ TDB_GUARDED_BY(handler_mutex_);
  Mutex stop_mutex_;
  Event stop_requested_;
  TaskGroup tasks_;
};

}  // namespace

Result<std::unique_ptr<Store>> Store::open(Runtime& runtime, FileSystem& file_system,
                                           StoreOptions options) {
  TDB_TRY(check_options(options));
  auto store = std::make_unique<LocalStore>(runtime, file_system, std::move(options));
  TDB_TRY(store->start());
  return store;
}

}  // namespace tenantdb::txn
