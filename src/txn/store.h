#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/runtime.h"
#include "engine/environment.h"
#include "txn/account.h"
#include "txn/backpressure.h"
#include "txn/transaction_manager.h"

namespace tenantdb::txn {

class Replay;

struct ArchivedReceipt {
  Sequence sequence{};
  std::string bytes;
};
// Returns the receipts of commits that a copy's files lack, in order. It returns promptly.
using ArchivedReceiptReader =
    std::function<Result<std::vector<ArchivedReceipt>>(CopyKey key, SequenceRange range)>;
// Visits the expanded records of commits that a copy's files lack. It may wait for the archive.
using ArchivedCommitReader =
    std::function<Result<void>(CopyKey key, SequenceRange range, changelog::RecordVisitor visitor)>;

struct StoreOptions {
  std::string directory;  // Created if missing.
  // If set, an existing directory that holds the WAL. After a change, open() moves the WAL.
  std::string wal_directory;

  // For a server whose accounts have no second copy that would reveal a lost end of the WAL. It
  // costs a second sync for each group of commits.
  bool guards_wal_end = false;
  // If not empty, a directory in memory that outlives the process. It gets a copy of the WAL's end
  // mark, which reveals a disk image that is restored without a reboot.
  std::string runtime_directory;
  // Whether damaged tables are ToleratedDamage, except on an owner that has a standby.
  bool keeps_last_copy_serving = false;

  std::uint64_t wal_segment_bytes = std::uint64_t{16} << 20;
  // A checkpoint starts when the WAL has grown by this much, or by 1/32 of the file system if that
  // is less, and at the latest after the interval. This bounds recovery time and memory.
  std::uint64_t checkpoint_wal_bytes = std::uint64_t{256} << 20;
  Duration checkpoint_interval = std::chrono::seconds(30);
  // An account flushes by itself when its memtable and change log buffers reach this size.
  std::uint64_t account_flush_bytes = std::uint64_t{64} << 20;
  // The largest accounts flush sooner while those of all accounts together exceed this size.
  std::uint64_t unflushed_memory_bytes = std::uint64_t{4} << 30;
  // The flushed memtables that the idle transactions of all accounts may keep.
  std::uint64_t idle_snapshot_memory_bytes = std::uint64_t{2} << 30;
  // A checkpoint flushes an account whose unflushed records exceed this size. Those of the others
  // go to a shared file, which holds `checkpoint_wal_bytes` at most.
  std::uint64_t account_min_flush_bytes = std::uint64_t{256} << 10;
  // An account's unapplied records beyond this size overflow to disk.
  std::uint64_t account_queue_bytes = std::uint64_t{16} << 20;
  // Likewise for those of all accounts, from the largest queues. The applied records that stay in
  // memory for lagging streams have a budget of the same size.
  std::uint64_t queue_memory_bytes = std::uint64_t{1} << 30;
  // A transaction of this size is staged ahead of its commit, as is every spilled one.
  std::uint64_t min_staged_bytes = std::uint64_t{4} << 20;
  // The largest payload of a fragment; at most changelog::kPartBytes.
  std::size_t fragment_bytes = changelog::kPartBytes;
  // Bytes per second of one account's large commits, while other accounts commit small ones. It
  // rises as far as their latency allows. 0 removes the limit.
  std::uint64_t large_commit_rate = std::uint64_t{32} << 20;
  // The least recently used accounts close when the open ones exceed either budget.
  std::uint64_t open_memory_bytes = std::uint64_t{1} << 30;
  std::uint64_t open_descriptor_count = 16'384;
  // An account is flushed and closed after this idle time, and no commit stays unflushed longer.
  Duration idle_timeout = std::chrono::hours(24);
  // A statement fails with kNotOwner after waiting this long for its OwnershipConfirmer.
  Duration confirmation_timeout = std::chrono::milliseconds(1500);

  std::uint64_t log_segment_bytes = std::uint64_t{8} << 20;
  Duration log_retention_age = std::chrono::hours(7 * 24);
  std::uint64_t log_target_bytes = std::uint64_t{1} << 30;  // For each database.
  // The two limits above remove no commit that is younger than this, while the disk has headroom.
  Duration log_min_age = std::chrono::hours(24);
  std::uint64_t log_retention_bytes = std::uint64_t{1} << 40;  // For each database, at any age.
  // For all change logs together; 0 selects a quarter of the file system.
  std::uint64_t log_budget_bytes = 0;
  // Writes are refused when they would leave less than this free, or less than a tenth of the file
  // system if that is smaller.
  std::uint64_t min_free_bytes = std::uint64_t{1} << 30;

  // Background I/O may make a WAL sync take twice as long as usual, plus this.
  Duration io_latency_allowance = std::chrono::milliseconds(1);

  // Both are empty without an archive.
  ArchivedReceiptReader read_archived_receipts;
  ArchivedCommitReader visit_archived_commits;

  engine::EnvironmentOptions engine;
  TransactionLimits transactions;
};

// Lets the cluster layer detect an empty or an old disk.
struct StoreIdentity {
  std::uint64_t store_id = 0;     // Random, chosen when the directory was initialized.
  std::uint64_t incarnation = 0;  // Rises durably with each open, from 1.
  Lsn recovered_lsn{};            // At least every earlier incarnation's get_durable_lsn().
  // The WAL's last groups are damaged, or its files were copied before its writer had stopped.
  bool may_lack_commits = false;
  // The latter, also without StoreOptions::guards_wal_end.
  bool is_copy_of_open_wal = false;
};

struct CopyOptions {
  std::string metadata;
  // If set, the copy takes the records after this head at once, and applies them after
  // Account::install_snapshot(). Otherwise it starts empty.
  std::optional<Head> snapshot_head;
};

// Disk space that commits and other reservations cannot use, until it is destroyed.
class DiskReservation {
 public:
  virtual ~DiskReservation() = default;
  // Gives up part of the reservation, as the holder writes its files. Thread-safe.
  virtual void release(std::uint64_t byte_count) = 0;
};

struct StoreStatistics {
  std::uint64_t copy_count = 0;
  std::uint64_t open_count = 0;
  std::uint64_t quarantined_count = 0;
  std::uint64_t commit_count = 0;
  std::uint64_t wal_sync_count = 0;
  std::uint64_t wal_written_bytes = 0;
  Duration wal_sync_time{};  // The total time of writes and syncs.
  Duration wal_write_delay{};
  std::uint64_t io_window_bytes = 0;
  Duration io_wait_time{};
  std::uint64_t wal_bytes_since_checkpoint = 0;
  std::uint64_t checkpoint_count = 0;
  std::uint64_t shared_checkpoint_bytes = 0;  // Unflushed records in shared files.
  std::uint64_t queue_memory_bytes = 0;       // Unapplied records; see StoreOptions.
  std::uint64_t eviction_count = 0;
  std::uint64_t write_error_count = 0;  // Flushes and checkpoints that an I/O error has failed.
  std::uint64_t log_bytes = 0;
  std::uint64_t log_bytes_removed_early = 0;  // Before StoreOptions::log_min_age.
  std::uint64_t pinned_bytes = 0;
  std::uint64_t disk_total_bytes = 0;
  std::uint64_t disk_reserved_bytes = 0;
  std::uint64_t disk_usable_bytes = 0;  // What commits and new reservations may still take.
  std::uint64_t disk_spare_bytes = 0;   // What Store::reserve_disk() may still take.
  std::uint64_t disk_total_inodes = 0;
  std::uint64_t disk_usable_inodes = 0;
  engine::EnvironmentStatistics engine;
};

// The storage of one server: the shared WAL and the account copies. See docs/storage.md.
// Thread-safe. Functions may suspend, so call them from any task that is allowed to.
class Store {
 public:
  // Locks the directory and reads the WAL. Accounts redo their commits in the background, and each
  // serves as soon as it has finished. A damaged WAL is kCorruption.
  static Result<std::unique_ptr<Store>> open(Runtime& runtime, FileSystem& file_system,
                                             StoreOptions options);
  // Calls stop(). Requires: every object that came from the store has been destroyed.
  virtual ~Store() = default;

  // Fails all waiting and later calls and joins the background tasks. It does not checkpoint.
  virtual void stop() = 0;
  // Flushes every account and releases the WAL, so that the next open has nothing to redo.
  // The small changes of accounts that it has not reached by `flush_deadline` go to a shared file.
  virtual Result<void> run_checkpoint(TimePoint flush_deadline = kNoDeadline) = 0;

  // The file system that the store was opened with, under its IoScheduler.
  virtual FileSystem& get_file_system() = 0;
  virtual StoreIdentity get_identity() const = 0;
  // Keeps the next open from reporting StoreIdentity::may_lack_commits again.
  virtual Result<void> accept_wal_end() = 0;
  virtual Lsn get_durable_lsn() const = 0;
  // How long the slowest running operation has been waiting for a disk. Never blocks.
  virtual Duration get_disk_delay() const = 0;
  // Returns what the owners of this store's replicas must delay now. Never blocks.
  virtual Backpressure update_backpressure() = 0;
  // Visits every copy.
  virtual StoreStatistics get_statistics() const = 0;
  // The same in constant time, without the fields that are sums over the copies.
  virtual StoreStatistics get_disk_statistics() const = 0;
  // The size of the snapshots that have been destroyed, and whose files await their removal.
  virtual std::uint64_t get_released_snapshot_bytes() const = 0;

  // Creation and deletion each wait for one WAL sync, which concurrent calls share.
  virtual Result<std::shared_ptr<Account>> create_copy(CopyKey key, const CopyOptions& options) = 0;
  // The files are removed in the background, once running reads have ended. Succeeds if the copy
  // does not exist. Its key must not be used again.
  virtual Result<void> delete_copy(CopyKey key) = 0;
  // nullptr if there is none.
  virtual std::shared_ptr<Account> find_copy(CopyKey key) const = 0;
  // Ascending by key.
  virtual std::vector<std::shared_ptr<Account>> list_copies() const = 0;
  // The same for those that were open a few seconds ago at most. It visits no others.
  virtual std::vector<std::shared_ptr<Account>> list_open_copies() const = 0;
  // Rises after each creation and deletion of a copy, and each change of a copy's role.
  virtual std::uint64_t get_role_version() const = 0;
  // `handler` runs on a task of its own whenever a copy is quarantined, or gains or loses
  // tolerated damage. Replacing it waits for running calls.
  virtual void set_damage_handler(std::function<void(CopyKey)> handler) = 0;
  // `handler`, which may be null and must not suspend, is called when a copy that has or had
  // Account::has_schedule() changes its role, that schedule, or its system database.
  virtual void set_schedule_handler(std::function<void(CopyKey)> handler) = 0;

  // kNoSpace unless the bytes and inodes are usable beyond the headroom for resident accounts.
  virtual Result<std::unique_ptr<DiskReservation>> reserve_disk(std::uint64_t byte_count,
                                                                std::uint64_t file_count) = 0;

  // Applies the checks of Account::install_snapshot() to the files in `directory`, and changes
  // none. Damage that affects only the change logs is the result's value.
  virtual Result<std::optional<Error>> verify_snapshot(const std::string& directory, Head head) = 0;
  // Starts a replay (txn/replay.h) in scratch space, from a directory with a snapshot's files,
  // which it does not change, or from the empty account if `snapshot_directory` is empty. `source`
  // supplies the writes of staged commits, and must outlive the result.
  virtual Result<std::unique_ptr<Replay>> open_replay(RecordExpander& source,
                                                      const std::string& snapshot_directory) = 0;
};

}  // namespace tenantdb::txn
