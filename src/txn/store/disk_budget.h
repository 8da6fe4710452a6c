#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/file_system.h"
#include "base/result.h"
#include "txn/store.h"
#include "wal/wal.h"

namespace tenantdb::txn {

// Decides whether the disk has room for a write. It keeps back a margin for compaction, and room
// for the checkpoint that everything in the WAL will need. Thread-safe; a check writes no memory.
class DiskBudget {
 public:
  DiskBudget(const wal::Wal& wal, std::uint64_t min_free_bytes, Lsn checkpoint_lsn)
      : wal_(wal), min_free_bytes_(min_free_bytes), checkpoint_lsn_(checkpoint_lsn) {}

  // `lsn` is the durable LSN from before `space` was measured.
  void update_space(DiskSpace space, Lsn lsn);
  void set_checkpoint_lsn(Lsn lsn) { checkpoint_lsn_ = lsn; }

  std::uint64_t get_wal_bytes_since_checkpoint() const;
  std::uint64_t get_total_bytes() const { return total_bytes_; }
  std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  // Negative once the margin is in use.
  std::int64_t get_usable_bytes() const;

  // A write that frees space may use half of the margin, so that customers can make room.
  Result<void> check_write(std::uint64_t byte_count, bool frees_space = false) const;
  Result<std::unique_ptr<DiskReservation>> reserve(std::uint64_t byte_count);

 private:
  class Reservation;

  std::uint64_t get_margin_bytes() const;

  const wal::Wal& wal_;
  const std::uint64_t min_free_bytes_;
  std::atomic<Lsn> checkpoint_lsn_;
  std::atomic<Lsn> measured_lsn_{};
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::atomic<std::int64_t> available_bytes_ = 0;
  std::atomic<std::uint64_t> reserved_bytes_ = 0;
};

}  // namespace tenantdb::txn
