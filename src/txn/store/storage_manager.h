#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/sync.h"
#include "txn/store/account_log.h"
#include "txn/store/account_storage.h"
#include "txn/store/checkpoint_file.h"
#include "txn/store/retention.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// An estimate of what closing a copy would release.
struct OpenCost {
  std::uint64_t memory_bytes = 0;
  std::uint64_t descriptor_count = 0;
};

// Opens, flushes and closes one copy's AccountStorage. Thread-safe; most functions may suspend.
class StorageManager {
 public:
  // `on_corruption` is called, outside all locks, when the files turn out to be damaged.
  StorageManager(StoreContext& context, AccountLog& log, const CopyImage& image,
                 std::function<void(const Error&)> on_corruption);

  CopyKey get_key() const { return key_; }
  const std::string& get_directory() const { return directory_; }
  StorageSummary get_summary() const;
  bool has_schedule() const;
  // nullptr if closed. Does not count as a use.
  std::shared_ptr<AccountStorage> get_if_open() const;
  // Replays the deferred commits before it returns a closed storage.
  Result<std::shared_ptr<AccountStorage>> open();
  // As open(), but not a use: a storage that only these calls have opened soon closes again.
  Result<std::shared_ptr<AccountStorage>> open_temporarily();
  // nullopt if closed.
  std::optional<OpenCost> estimate_open_cost() const;
  // Returns nullopt unless the log retains the tail, and that may stay outside the files.
  std::optional<AccountLog::Capture> capture_deferrable_tail();
  // Returns whether open() has been called since the last call of this function.
  bool take_usage() { return is_used_.exchange(false); }
  // Returns whether the storage is closed. It stays open while anyone holds it and, unless the
  // copy has been deleted, while it is compacting or has unflushed commits that cannot be deferred.
  bool try_close();
  // Drops this object's reference, flushed or not.
  void release();

  // Applies retention too. Does nothing if the storage is closed.
  Result<void> flush();
  Result<void> open_and_flush();
  // As flush(), before try_close(). It runs even if descriptors are scarce, since closing frees
  // them.
  Result<void> flush_before_closing();
  bool is_retention_due();
  const Retention& get_retention() const { return retention_; }
  Retention& get_retention() { return retention_; }
  Result<void> discard_history();
  // Removes the output of a flush or compaction that an earlier process did not finish. Opens the
  // storage only if its files differ in size from the summary.
  Result<void> remove_unfinished_files();

  Result<std::unique_ptr<File>> open_snapshot_file(std::string_view name);
  void verify_snapshot_file(std::string_view name);
  Result<void> sync_snapshot_directories();  // Blocks.
  Result<void> install_snapshot(bool tolerates_log_damage, std::string_view history_sources,
                                SequenceRange omitted);

  // Requires: the history is pinned.
  Result<AccountContents> verify_contents();
  // Makes missing or truncated change log segments tolerated damage.
  Result<void> restore_segment_sizes(AccountStorage& storage);

  // Passes `result` through, and reports it if it is kCorruption.
  template <typename T>
  Result<T> report_corruption(Result<T> result) const {
    if (result.has_error(ErrorCode::kCorruption)) {
      on_corruption_(result.error());
    }
    return result;
  }

  // The same for a read of the tables. An I/O error may be transient, so it is tolerated.
  template <typename T>
  Result<T> report_table_read(Result<T> result) {
    if (result.has_error(ErrorCode::kIoError)) {
      record_damage({result.error(), /*affects_tables=*/true});
    }
    return report_table_damage(std::move(result));
  }

  // As report_corruption(), except for StoreOptions::keeps_last_copy_serving.
  template <typename T>
  Result<T> report_table_damage(Result<T> result) {
    if (result.has_error(ErrorCode::kCorruption) && may_be_last_copy()) {
      record_damage({result.error(), /*affects_tables=*/true});
      return result;
    }
    return report_corruption(std::move(result));
  }

  // The same for a read of the change logs, whose damage is always tolerated.
  template <typename T>
  Result<T> report_log_damage(Result<T> result) {
    if (result.has_error(ErrorCode::kCorruption) || result.has_error(ErrorCode::kIoError)) {
      record_damage({result.error()});
    }
    return result;
  }
  std::optional<ToleratedDamage> get_tolerated_damage() const;
  std::optional<TimePoint> get_verification_time() const;

 private:
  bool may_be_last_copy() const;
  Result<void> check_descriptors(double min_reserve) const;
  void record_damage(const ToleratedDamage& damage);
  void clear_damage();
  // Notes that the tables are intact. `log_result` is that of the change logs' check.
  void record_verification(const Result<void>& log_result);
  Result<std::shared_ptr<AccountStorage>> open_files();
  Result<void> adopt_head(Head head);
  Result<void> replay_tail(AccountStorage& storage);
  Result<void> flush_if_parts_are_damaged();
  void set_storage(std::shared_ptr<AccountStorage> storage);

  StoreContext& context_;
  AccountLog& log_;
  const CopyKey key_;
  const std::string directory_;
  const std::function<void(const Error&)> on_corruption_;
  Retention retention_;
  std::atomic<bool> is_used_ = false;
  Mutex open_mutex_;  // Held while the storage opens or closes.
  // The awaited snapshot's files that have passed their check.
  VerifiedSegments verified_segments_ TDB_GUARDED_BY(open_mutex_);
  std::set<std::string, std::less<>> verified_sst_names_ TDB_GUARDED_BY(open_mutex_);

  mutable SpinLock lock_;
  std::shared_ptr<AccountStorage> storage_ TDB_GUARDED_BY(lock_);
  StorageSummary closed_summary_ TDB_GUARDED_BY(lock_);
  std::optional<ToleratedDamage> damage_ TDB_GUARDED_BY(lock_);
  std::optional<TimePoint> verification_time_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
