#pragma once

#include <atomic>
#include <cstdint>

#include "base/sync.h"
#include "base/time.h"
#include "txn/backpressure.h"

namespace tenantdb::txn {

// Decides how a lagging checkpoint limits the records that links deliver. Their owners have already
// sequenced them, and would take a wait here for a failure. So the store accepts them beyond the
// limits of its own commits, and asks the owners to delay further commits. It does no I/O and reads
// no clock. See journal/replica-backpressure.md. Thread-safe.
class ReplicaAdmission {
 public:
  // A checkpoint that makes commits wait for this long has failed.
  static constexpr Duration kCheckpointTimeout = 10s;

  // The WAL size above which a write of `byte_count` bytes waits, unless a link has delivered it.
  static std::uint64_t get_commit_limit(std::uint64_t byte_count, std::uint64_t checkpoint_bytes);
  // The same for the records of a link.
  std::uint64_t get_link_limit(std::uint64_t byte_count, std::uint64_t checkpoint_bytes) const;

  void record_link_bytes(std::uint64_t byte_count) {
    link_bytes_.fetch_add(byte_count, std::memory_order_relaxed);
  }
  std::uint64_t get_link_bytes() const { return link_bytes_; }
  // `link_bytes` is get_link_bytes() at the checkpoint's start.
  void record_checkpoint(std::uint64_t link_bytes);
  // Until the next checkpoint, links get no more than own commits, so owners replace this server.
  void record_checkpoint_failure() { has_checkpoint_failed_ = true; }

  // `wal_bytes` is the growth since the last checkpoint, and `checkpoint_bytes` starts one.
  Backpressure update_backpressure(TimePoint now, std::uint64_t wal_bytes,
                                   std::uint64_t checkpoint_bytes);
  // The same for record queues. A spill that lags for kCheckpointTimeout causes no more of it, so
  // links wait for the spill, and owners replace this server.
  Backpressure update_spill_backpressure(TimePoint now, bool has_lagging_spill);

 private:
  std::atomic<std::uint64_t> link_bytes_ = 0;
  std::atomic<bool> has_checkpoint_failed_ = false;
  SpinLock lock_;
  std::uint64_t checkpointed_link_bytes_ TDB_GUARDED_BY(lock_) = 0;
  TimePoint checkpoint_deadline_ TDB_GUARDED_BY(lock_) = kNoDeadline;
  TimePoint spill_deadline_ TDB_GUARDED_BY(lock_) = kNoDeadline;
};

}  // namespace tenantdb::txn
