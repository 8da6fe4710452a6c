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

  // One term of a sum, until it is destroyed.
  class Summand {
   public:
    explicit Summand(std::atomic<std::uint64_t>& sum) : sum_(sum) {}
    Summand(const Summand&) = delete;
    ~Summand() { set_size(0); }

    void set_size(std::uint64_t size) { sum_ += size - size_.exchange(size); }
    std::uint64_t get_size() const { return size_; }

   private:
    std::atomic<std::uint64_t>& sum_;
    std::atomic<std::uint64_t> size_ = 0;
  };
  // A share of the pinned bytes.
  struct PinnedBytes : Summand {
    explicit PinnedBytes(TransferScheduler& scheduler) : Summand(scheduler.pinned_bytes_) {}
  };
  // The bytes per second that an account's WriteThrottle has removed from the links.
  struct ReleasedRate : Summand {
    explicit ReleasedRate(TransferScheduler& scheduler) : Summand(scheduler.released_rate_) {}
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
  // Delays the sender of a placement's bytes to CommitPressure::get_placement_rate() plus the
  // released rates. The latter do not apply during CommitPressure::has_long_wait().
  void yield_to_commits(std::size_t byte_count);
  const std::shared_ptr<CommitPressure>& get_commit_pressure() const { return commit_pressure_; }

 private:
  Runtime& runtime_;
  txn::Store& store_;
  const std::uint64_t budget_bytes_;
  const double max_rate_;                  // In bytes per second; 0 is unlimited.
  std::array<RankedSlots, 2> send_slots_;  // Both are indexed by TransferPurpose.
  std::array<RankedSlots, 2> receive_slots_;
  std::atomic<std::uint64_t> pinned_bytes_ = 0;
  std::atomic<std::uint64_t> released_rate_ = 0;
  const std::shared_ptr<CommitPressure> commit_pressure_ = std::make_shared<CommitPressure>();

  Mutex mutex_;  // Also orders admissions.
  TimePoint next_send_time_ TDB_GUARDED_BY(mutex_);
  // These apply to placements, while commits wait for a link.
  TimePoint next_admission_time_ TDB_GUARDED_BY(mutex_);
  std::uint64_t requested_bytes_ TDB_GUARDED_BY(mutex_) = 0;  // In all.
  std::uint64_t granted_bytes_ TDB_GUARDED_BY(mutex_) = 0;    // Of those, by `grant_time_`.
  TimePoint grant_time_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
