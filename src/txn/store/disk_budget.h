#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>

#include "base/file_system.h"
#include "base/result.h"
#include "base/sync.h"
#include "changelog/log_set.h"
#include "txn/store.h"
#include "txn/store/record_queue.h"
#include "wal/wal.h"

namespace tenantdb::txn {

// Decides whether the disk has bytes and inodes for a write. It keeps back a margin, and room for
// flushing everything in the WAL and in shared files. The output of running compactions counts as
// free, because they stop when it is needed. Thread-safe; a check writes no memory.
class DiskBudget final : public engine::CompactionBudget {
 public:
  DiskBudget(const wal::Wal& wal, std::uint64_t min_free_bytes, Lsn checkpoint_lsn)
      : wal_(wal), min_free_bytes_(min_free_bytes), checkpoint_lsn_(checkpoint_lsn) {}

  // `lsn` is the durable LSN from before `space` was measured.
  void update_space(DiskSpace space, Lsn lsn);
  void set_checkpoint_lsn(Lsn lsn) { checkpoint_lsn_ = lsn; }
  void set_shared_bytes(std::uint64_t byte_count) { shared_bytes_ = byte_count; }

  std::uint64_t get_wal_bytes_since_checkpoint() const;
  std::uint64_t get_total_bytes() const { return total_bytes_; }
  std::uint64_t get_total_inodes() const { return static_cast<std::uint64_t>(total_inodes_); }
  std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  // Negative once the margin is in use.
  std::int64_t get_usable_bytes() const;
  std::int64_t get_usable_inodes() const;
  // Usable beyond the headroom for the commits of the resident accounts. 0 without a spare inode.
  std::int64_t get_spare_bytes() const;
  std::int64_t get_spare_compaction_bytes() const override;
  void add_compaction_bytes(std::int64_t byte_count) override;

  // A write that frees space may use half of the margin, so that customers can make room.
  Result<void> check_write(std::uint64_t byte_count, bool frees_space = false) const;
  // As check_write(), but admits small commits beyond it from an allowance of an eighth of the
  // margin, which deletions do not depend on. An account may use at most as much as remains, so the
  // others keep a share. A measurement with usable space renews the allowance.
  Result<void> charge_allowance(AccountId account, std::uint64_t byte_count);
  // For a commit that starts a change log, in an account that has `account_file_count` log files.
  // The fewer inodes remain, the fewer an account may have, so no account can take the last ones.
  Result<void> check_new_log(std::uint64_t account_file_count) const;
  Result<std::unique_ptr<DiskReservation>> reserve(std::uint64_t byte_count,
                                                   bool frees_space = false);
  // For data from elsewhere, which must leave headroom for the commits of the resident accounts.
  Result<std::unique_ptr<DiskReservation>> reserve_for_transfer(std::uint64_t byte_count,
                                                                std::uint64_t file_count);
  // The same for the flush of a tail that can also stay in a shared file. nullptr without room.
  std::unique_ptr<DiskReservation> reserve_for_optional_flush(std::span<const Chunk> tail);
  // The pending ones are for the next flushes and the running transfers.
  changelog::InodeCounters& get_inode_counters() { return inodes_; }

 private:
  class Reservation;

  std::uint64_t get_margin_bytes() const;
  std::int64_t get_pending_file_bytes() const;
  std::int64_t get_margin_inodes() const;
  std::int64_t get_spare_inodes() const;
  Result<void> check_headroom(std::uint64_t byte_count, std::uint64_t file_count) const;

  const wal::Wal& wal_;
  const std::uint64_t min_free_bytes_;
  std::atomic<Lsn> checkpoint_lsn_;
  std::atomic<std::uint64_t> shared_bytes_ = 0;
  std::atomic<Lsn> measured_lsn_{};
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::atomic<std::int64_t> available_bytes_ = 0;
  std::atomic<std::uint64_t> used_allowance_bytes_ = 0;
  std::atomic<std::uint64_t> reserved_bytes_ = 0;
  std::atomic<std::int64_t> compaction_bytes_ = 0;
  std::atomic<std::int64_t> total_inodes_ = 0;
  changelog::InodeCounters inodes_;
  SpinLock allowance_lock_;  // Serializes the changes of `used_allowance_bytes_`.
  absl::flat_hash_map<AccountId, std::uint64_t> account_allowance_bytes_
      TDB_GUARDED_BY(allowance_lock_);
  SpinLock transfer_lock_;  // Serializes reserve_for_transfer().
};

}  // namespace tenantdb::txn
