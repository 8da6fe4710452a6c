#include "txn/transaction/lock_reservations.h"

#include <algorithm>
#include <utility>

#include "txn/transaction/lock_queue.h"

namespace tenantdb::txn {

template <typename Predicate>
void LockReservations::remove_entries(Predicate should_remove) {
  if (entries_.empty()) [[likely]] {
    return;
  }
  const TimePoint now = runtime_.now();
  const std::size_t removed_count = std::erase_if(entries_, [&](const LockReservation& entry) {
    return entry.deadline <= now || should_remove(entry);
  });
  if (removed_count > 0) {
    is_empty_ = entries_.empty();
    changed_.notify_all();
  }
}

void LockReservations::replace_entries(std::vector<LockReservation> entries) {
  entries_ = std::move(entries);
  is_empty_ = entries_.empty();
  changed_.notify_all();
}

void LockReservations::wait_for_predecessors(std::unique_lock<SpinLock>& guard,
                                             SessionId session_id, Space space, SpaceLockMode mode,
                                             bool is_holder) {
  while (true) {
    const auto own_entry = std::ranges::find_if(entries_, [&](const LockReservation& entry) {
      return entry.space == space && entry.session_id == session_id;
    });
    const TimePoint now = runtime_.now();
    const auto predecessor = std::find_if(entries_.begin(), own_entry, [&](const auto& entry) {
      return entry.space == space && entry.deadline > now &&
             (to_mode_set(entry.mode) & get_conflicts(mode)) != 0;
    });
    if (predecessor == own_entry || (is_holder && own_entry == entries_.end())) {
      return;
    }
    const TimePoint deadline = predecessor->deadline;
    changed_.wait_until(guard, deadline);
  }
}

void LockReservations::remove_request(SessionId session_id, Space space, SpaceLockMode mode) {
  remove_entries([&](const LockReservation& entry) {
    return entry.session_id == session_id && entry.space == space && entry.mode <= mode;
  });
}

void LockReservations::remove_session(SessionId session_id) {
  remove_entries([&](const LockReservation& entry) { return entry.session_id == session_id; });
}

}  // namespace tenantdb::txn
