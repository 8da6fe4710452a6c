#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <vector>

#include "base/sync.h"
#include "txn/store/checkpoint_file.h"
#include "txn/store/copy_table.h"
#include "txn/store/shared_checkpoint.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Moves the start of recovery forward: captures the durable LSN, makes every copy independent of
// the WAL before it, replaces the checkpoint file, and only then releases the WAL. Thread-safe.
class Checkpointer {
 public:
  // `checkpoint` is the durable one. Blocks.
  Checkpointer(StoreContext& context, CopyTable& copies, const Checkpoint& checkpoint);

  // Runs a paced checkpoint if the WAL's size, the time or the disk calls for one. Suspends.
  void run_if_due();
  // Runs one at full speed that also flushes small tails: with a `flush_deadline`, a limited number
  // of them until then. Suspends.
  Result<void> run_now(TimePoint flush_deadline);
  std::uint64_t get_checkpoint_count() const { return checkpoint_count_; }
  std::uint64_t get_shared_bytes() const { return shared_.get_used_bytes(); }

 private:
  struct Pace {
    TimePoint start_time;
    std::uint64_t start_wal_bytes = 0;
    std::size_t turn_count = 0;
  };

  bool is_due() TDB_REQUIRES(mutex_);
  Result<void> run(bool shares_tails) TDB_REQUIRES(mutex_);
  // Returns whether it has flushed every copy.
  bool flush_tails(TimePoint deadline) TDB_REQUIRES(mutex_);
  Result<void> flush_copies(const CopyTable::Copies& copies, bool tolerates_full_disk,
                            Checkpoint& checkpoint) TDB_REQUIRES(mutex_);
  void retain_files(const Checkpoint& checkpoint) TDB_REQUIRES(mutex_);
  void wait_for_turn(const Pace& pace, std::size_t turn) const TDB_REQUIRES(mutex_);
  void divide_log_budget() TDB_REQUIRES(mutex_);

  bool is_disk_short() const;

  StoreContext& context_;
  CopyTable& copies_;
  std::atomic<std::uint64_t> checkpoint_count_ = 0;
  std::atomic<int> waiter_count_ = 0;  // In run_now().

  Mutex mutex_;
  const Checkpoint header_;  // Without an LSN and copies.
  SharedCheckpoint shared_;  // Changed under `mutex_`.
  Checkpoint durable_;       // Changed under `mutex_`.
  // The files of the last durable checkpoint, and of failed ones that may have replaced it.
  std::map<std::string_view, ScratchSpace::Path> retained_files_ TDB_GUARDED_BY(mutex_);
  const TimePoint start_time_;
  TimePoint next_time_ TDB_GUARDED_BY(mutex_);
  TimePoint retry_time_ TDB_GUARDED_BY(mutex_);
  int failure_count_ TDB_GUARDED_BY(mutex_) = 0;  // Since `durable_`.
};

}  // namespace tenantdb::txn
