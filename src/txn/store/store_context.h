#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>

#include "base/file_system.h"
#include "base/io_scheduler.h"
#include "base/runtime.h"
#include "base/task_group.h"
#include "engine/environment.h"
#include "txn/store.h"
#include "txn/store/disk_budget.h"
#include "txn/store/large_commit_pacer.h"
#include "txn/store/queue_budget.h"
#include "txn/store/replica_admission.h"
#include "txn/store/reserve_file.h"
#include "txn/store/scratch_space.h"
#include "wal/wal.h"

namespace tenantdb::txn {

// What a store shares with its account copies.
struct StoreContext {
  Runtime& runtime;
  FileSystem& file_system;
  IoScheduler& io_scheduler;
  const StoreOptions& options;
  wal::Wal& wal;
  engine::Environment& engine_environment;
  ScratchSpace& scratch;
  DiskBudget& disk_budget;
  ReserveFile& snapshot_reserve;
  TaskGroup& tasks;
  std::function<void(CopyKey)> on_damage;
  std::function<void(CopyKey)> on_open;  // Never suspends.
  std::function<void()> on_descriptor_shortage;
  std::function<void(CopyKey)> on_schedule_change;  // See Store::set_schedule_handler().
  std::atomic<bool> is_stopping = false;
  std::atomic<std::uint64_t> role_version = 0;       // See Store.
  std::atomic<std::uint64_t> write_error_count = 0;  // See StoreStatistics.
  // What each account may retain so that all of them stay within the change log budget.
  std::atomic<std::uint64_t> max_account_log_bytes = std::numeric_limits<std::uint64_t>::max();
  // Below that of `options` while the memtables exceed their budget.
  std::atomic<std::uint64_t> account_flush_bytes = options.account_flush_bytes;
  std::atomic<std::uint64_t> log_bytes_removed_early = 0;
  std::atomic<std::size_t> scratch_engine_count = 0;
  // The last commit of an account that has made no large one recently.
  std::atomic<TimePoint> small_commit_time{};
  LargeCommitPacer large_commit_pacer{options.large_commit_rate};
  QueueBudget unapplied_budget{options.queue_memory_bytes};
  QueueBudget applied_budget{options.queue_memory_bytes};
  ReplicaAdmission replica_admission;
  // The running spills of queues that are half as long as those at which links wait.
  std::atomic<std::size_t> lagging_spill_count = 0;
  std::atomic<bool> is_spilling_largest_queues = false;
  // Limits the blocking threads that redo and replay occupy, so that clients' reads get some.
  Semaphore apply_thread_permits{64};
  // A drain prepares hundreds of accounts at once. These limit the threads of warm_caches() and
  // repeat_reads(), which would otherwise outnumber the event loops.
  Semaphore warm_up_permits{2};
  Semaphore repeated_read_permits{2};

  // Suspends while checkpoints lag so far behind that recovery time and memory would be unbounded.
  // It also waits while a full disk leaves the WAL without a spare segment.
  // Large writes wait sooner, so that they cannot make the other accounts wait.
  Result<void> wait_for_wal_capacity(std::uint64_t byte_count, bool is_from_link = false) const;
  // See Store.
  Backpressure update_backpressure();
  // Waits for Wal::try_reserve_space().
  Result<void> reserve_wal_space(std::uint64_t byte_count) const;
  // Returns the result of `append`, which may add `byte_count` bytes to the WAL.
  template <typename Append>
  auto run_with_wal_space(std::uint64_t byte_count, Append append) const -> decltype(append()) {
    TDB_TRY(reserve_wal_space(byte_count));
    const absl::Cleanup release = [&] { wal.release_space(byte_count); };
    return append();
  }
  std::uint64_t get_checkpoint_wal_bytes() const;
  std::uint64_t get_max_segment_bytes() const;
  Duration get_max_segment_age() const;
  // The most record bytes of a copy that stay outside its files. They fit in one change log
  // segment, so retention keeps its granularity.
  std::uint64_t get_max_tail_bytes() const;
};

// The WAL size at which a checkpoint starts.
std::uint64_t get_checkpoint_wal_bytes(const StoreOptions& options, std::uint64_t disk_total_bytes);
std::string get_copies_directory(const StoreOptions& options);
std::string get_shared_directory(const StoreOptions& options);
std::string get_copy_name(CopyKey key);
std::string get_copy_directory(const StoreOptions& options, CopyKey key);

}  // namespace tenantdb::txn
