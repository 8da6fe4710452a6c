#include "cluster/replication/ranked_slots.h"

namespace tenantdb::cluster {

RankedSlots::Slot RankedSlots::acquire_slot(Rank rank, TimePoint deadline) {
  std::unique_lock lock(lock_);
  const auto entry = waiting_ranks_.insert(rank);
  const bool is_acquired = changed_.wait_until(lock, deadline, [&]() TDB_REQUIRES(lock_) {
    return free_count_ > 0 && waiting_ranks_.begin() == entry;
  });
  waiting_ranks_.erase(entry);
  free_count_ -= is_acquired ? 1 : 0;
  if (free_count_ > 0) {
    changed_.notify_all();
  }
  return {is_acquired ? this : nullptr, [](RankedSlots* slots) { slots->release_slot(); }};
}

void RankedSlots::release_slot() {
  const std::lock_guard guard(lock_);
  ++free_count_;
  changed_.notify_all();
}

}  // namespace tenantdb::cluster
