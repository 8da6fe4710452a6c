#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "txn/transaction.h"

namespace tenantdb::txn {

// The position in a space's queue of a statement that a change of owner has interrupted.
struct LockReservation {
  Space space;
  SessionId session_id{};
  SpaceLockMode mode = SpaceLockMode::kExclusive;
  TimePoint deadline;
};

// What the next owner must know about table replacements; see Transaction::begin_replacement().
struct ReplacementState {
  std::vector<LockReservation> reservations;  // Of those that have waited for a lock.
  std::vector<SessionId> expired_sessions;    // Of those that have lost a reservation.
};

// Delays requests for space locks until the conflicting statements that preceded them on the
// previous owner have queued again. These waits are not in the waits-for graph, so each reservation
// has a deadline. The LockTable's spin lock guards all but is_empty().
class LockReservations {
 public:
  // It bounds how long a statement whose gateway is dead delays others.
  static constexpr Duration kTimeout = std::chrono::seconds(1);

  explicit LockReservations(Runtime& runtime) : runtime_(runtime) {}

  bool is_empty() const { return is_empty_; }
  // Those of one space are in the order of its queue.
  const std::vector<LockReservation>& list_entries();
  void replace_entries(std::vector<LockReservation> entries);
  // Restarts the timeout of the sessions' unexpired reservations.
  void extend_deadlines(std::span<const SessionId> session_ids);

  // `is_holder` tells that the session holds a lock on `space`, for which the others may wait.
  Result<void> wait_for_predecessors(std::unique_lock<SpinLock>& guard, SessionId session_id,
                                     Space space, SpaceLockMode mode, bool is_holder,
                                     const StatementOptions& statement);
  // Removes the reservation that a request for `mode` replaces.
  void remove_request(SessionId session_id, Space space, SpaceLockMode mode);
  void remove_session(SessionId session_id);

  // Table replacements, running or interrupted.

  bool has_replacement(SessionId session_id) const { return replacements_.contains(session_id); }
  void add_replacement(SessionId session_id);
  // Makes it part of the ReplacementState.
  void note_replacement_wait(SessionId session_id) { replacements_[session_id].has_waited = true; }
  void remove_replacement(SessionId session_id) { replacements_.erase(session_id); }
  // Records that the session's replacement, if it has one, has lost its position.
  void expire_replacement(SessionId session_id);
  // See TransactionManager::wait_for_interrupted_replacements().
  Result<void> wait_for_replacements(std::unique_lock<SpinLock>& guard, SessionId session_id,
                                     const StatementOptions& statement);
  // Returns whether a reservation of the session's replacement has expired, and forgets that.
  bool take_expiry(SessionId session_id);
  // `positions` are those of all statements.
  ReplacementState export_replacements(std::vector<LockReservation> positions) const;
  void import_replacements(ReplacementState state);

 private:
  struct Replacement {
    bool has_waited = false;
  };

  void remove_expired_entries();
  Result<void> wait_for_change(std::unique_lock<SpinLock>& guard, TimePoint deadline,
                               const StatementOptions& statement);
  template <typename Predicate>
  void remove_entries(Predicate should_remove);

  Runtime& runtime_;
  std::vector<LockReservation> entries_;
  std::atomic<bool> is_empty_ = true;
  std::optional<TimePoint> import_time_;  // Of `entries_`.
  ConditionVariable changed_;
  absl::flat_hash_map<SessionId, Replacement> replacements_;
  std::vector<SessionId> expired_sessions_;  // The oldest is first.
};

}  // namespace tenantdb::txn
