#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>
#include <utility>

#include "base/sync.h"

namespace tenantdb::cluster {

// A semaphore that serves the waiter with the lowest rank first. Thread-safe.
class RankedSlots {
 public:
  using Rank = std::pair<int, std::uint64_t>;
  // Releases its slot when it is destroyed, which never suspends.
  using Slot = std::unique_ptr<RankedSlots, void (*)(RankedSlots*)>;

  explicit RankedSlots(std::size_t slot_count) : free_count_(slot_count) {}

  // Returns null if `deadline` passes first.
  Slot acquire_slot(Rank rank, TimePoint deadline);

 private:
  void release_slot();

  SpinLock lock_;
  ConditionVariable changed_;
  std::size_t free_count_ TDB_GUARDED_BY(lock_);
  std::multiset<Rank> waiting_ranks_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
