#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "txn/transaction.h"

namespace tenantdb::txn {

// The position in a space's queue of a statement that a move has interrupted.
struct LockReservation {
  Space space;
  SessionId session_id{};
  SpaceLockMode mode = SpaceLockMode::kExclusive;
  TimePoint deadline;
};

// Delays requests for space locks until the conflicting statements that preceded them on a move's
// source have queued again. These waits are not in the waits-for graph, so each reservation has a
// deadline. The LockTable's spin lock guards all but is_empty().
class LockReservations {
 public:
  explicit LockReservations(Runtime& runtime) : runtime_(runtime) {}

  bool is_empty() const { return is_empty_; }
  // Those of one space are in the order of its queue.
  const std::vector<LockReservation>& get_entries() const { return entries_; }
  void replace_entries(std::vector<LockReservation> entries);

  // `is_holder` tells that the session holds a lock on `space`, for which the others may wait.
  void wait_for_predecessors(std::unique_lock<SpinLock>& guard, SessionId session_id, Space space,
                             SpaceLockMode mode, bool is_holder);
  // Removes the reservation that a request for `mode` replaces.
  void remove_request(SessionId session_id, Space space, SpaceLockMode mode);
  void remove_session(SessionId session_id);

 private:
  // Also removes the expired ones.
  template <typename Predicate>
  void remove_entries(Predicate should_remove);

  Runtime& runtime_;
  std::vector<LockReservation> entries_;
  std::atomic<bool> is_empty_ = true;
  ConditionVariable changed_;
};

}  // namespace tenantdb::txn
