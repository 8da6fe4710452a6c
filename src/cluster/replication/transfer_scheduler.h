#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/options.h"
#include "cluster/replication/commit_pressure.h"
#include "cluster/replication/ranked_slots.h"
#include "txn/store.h"

namespace tenantdb::cluster {

// How close the bytes pinned by transfers are to their budget.
enum class DiskPressure : std::uint8_t { kNormal, kThrottleWriters, kAbortTransfers };

// A repair copies an account that lacks its standby. It never queues behind the other transfers.
enum class TransferPurpose : std::uint8_t { kPlacement, kRepair };

// Bounds what snapshot transfers cost a server's other tenants: their number, the bytes that they
// pin and their rate. Thread-safe.
class TransferScheduler {
 public:
  using Slot = RankedSlots::Slot;

  // A share of the pinned bytes, until it is destroyed.
  class PinnedBytes {
   public:
    explicit PinnedBytes(TransferScheduler& scheduler) : scheduler_(scheduler) {}
    PinnedBytes(const PinnedBytes&) = delete;
    ~PinnedBytes() { set_size(0); }

    void set_size(std::uint64_t size) { scheduler_.pinned_bytes_ += size - size_.exchange(size); }
    std::uint64_t get_size() const { return size_; }

   private:
    TransferScheduler& scheduler_;
    std::atomic<std::uint64_t> size_ = 0;
  };

  TransferScheduler(Runtime& runtime, txn::Store& store, const ClusterOptions& options);

  // Both fail with kResourceExhausted, which names what the transfer waits for.
  Result<Slot> acquire_send_slot(TransferPurpose purpose, RankedSlots::Rank rank,
                                 TimePoint deadline);
  Result<Slot> acquire_receive_slot(TransferPurpose purpose);
  // Charges a new snapshot to `pinned`, if the budget admits it. An account that is larger than the
  // budget is admitted alone.
  Result<void> admit_snapshot(TransferPurpose purpose, std::uint64_t byte_count,
                              PinnedBytes& pinned);
  DiskPressure get_disk_pressure() const;

  // Delays the caller so that all transfers keep to ClusterOptions::transfer_bytes_per_second.
  void pace_transfer(std::size_t byte_count);
  // Delays the sender of a placement's bytes; see CommitPressure::get_placement_rate().
  void yield_to_commits(std::size_t byte_count);
  const std::shared_ptr<CommitPressure>& get_commit_pressure() const { return commit_pressure_; }

 private:
  // Sleeps until `next_time`, which it advances by the time of `byte_count` bytes.
  void wait_for_turn(TimePoint TransferScheduler::*next_time, std::size_t byte_count,
                     double bytes_per_second);

  Runtime& runtime_;
  txn::Store& store_;
  const std::uint64_t budget_bytes_;
  const double max_rate_;                  // In bytes per second; 0 is unlimited.
  std::array<RankedSlots, 2> send_slots_;  // Both are indexed by TransferPurpose.
  std::array<RankedSlots, 2> receive_slots_;
  std::atomic<std::uint64_t> pinned_bytes_ = 0;
  const std::shared_ptr<CommitPressure> commit_pressure_ = std::make_shared<CommitPressure>();

  Mutex mutex_;  // Also orders admissions.
  TimePoint next_send_time_ TDB_GUARDED_BY(mutex_);
  // Both apply to placements, while commits wait for a link.
  TimePoint next_yielding_send_time_ TDB_GUARDED_BY(mutex_);
  TimePoint next_admission_time_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
