#include "txn/transaction/lock_reservations.h"

#include <algorithm>
#include <utility>

#include "txn/transaction/lock_queue.h"

namespace tenantdb::txn {
namespace {

// No reservation is extended beyond this age, whatever its gateway reports.
constexpr Duration kMaxAge = std::chrono::seconds(30);
// The session of a dead gateway never removes its entry.
constexpr std::size_t kMaxExpiredSessionCount = 1024;

}  // namespace

template <typename Predicate>
void LockReservations::remove_entries(Predicate should_remove) {
  if (std::erase_if(entries_, should_remove) > 0) [[unlikely]] {
    is_empty_ = entries_.empty();
    changed_.notify_all();
  }
}

void LockReservations::remove_expired_entries() {
  remove_entries([this, now = runtime_.now()](const LockReservation& entry) {
    if (entry.deadline > now) {
      return false;
    }
    expire_replacement(entry.session_id);
    return true;
  });
}

const std::vector<LockReservation>& LockReservations::list_entries() {
  remove_expired_entries();
  return entries_;
}

void LockReservations::replace_entries(std::vector<LockReservation> entries) {
  entries_ = std::move(entries);
  is_empty_ = entries_.empty();
  import_time_ = runtime_.now();
  changed_.notify_all();
}

void LockReservations::extend_deadlines(std::span<const SessionId> session_ids) {
  remove_expired_entries();
  for (LockReservation& entry : entries_) {
    if (std::ranges::count(session_ids, entry.session_id) != 0) {
      entry.deadline = std::min(runtime_.now() + kTimeout, *import_time_ + kMaxAge);
    }
  }
}

Result<void> LockReservations::wait_for_predecessors(std::unique_lock<SpinLock>& guard,
                                                     SessionId session_id, Space space,
                                                     SpaceLockMode mode, bool is_holder,
                                                     const StatementOptions& statement) {
  while (true) {
    remove_expired_entries();
    const auto own_entry = std::ranges::find_if(entries_, [&](const LockReservation& entry) {
      return entry.space == space && entry.session_id == session_id;
    });
    const auto predecessor = std::find_if(entries_.begin(), own_entry, [&](const auto& entry) {
      return entry.space == space && (to_mode_set(entry.mode) & get_conflicts(mode)) != 0;
    });
    if (predecessor == own_entry || (is_holder && own_entry == entries_.end())) {
      return {};
    }
    TDB_TRY(wait_for_change(guard, predecessor->deadline, statement));
  }
}

Result<void> LockReservations::wait_for_change(std::unique_lock<SpinLock>& guard,
                                               TimePoint deadline,
                                               const StatementOptions& statement) {
  if (statement.is_cancelled()) {
    return Error{ErrorCode::kCancelled, "lock wait was cancelled"};
  }
  changed_.wait_until(guard, std::min(deadline, runtime_.now() + kCancellationPollInterval));
  return {};
}

void LockReservations::remove_request(SessionId session_id, Space space, SpaceLockMode mode) {
  remove_entries([&](const LockReservation& entry) {
    return entry.session_id == session_id && entry.space == space && entry.mode <= mode;
  });
}

void LockReservations::remove_session(SessionId session_id) {
  remove_entries([&](const LockReservation& entry) { return entry.session_id == session_id; });
}

void LockReservations::add_replacement(SessionId session_id) {
  extend_deadlines({&session_id, 1});
  replacements_.try_emplace(session_id);
}

void LockReservations::expire_replacement(SessionId session_id) {
  if (replacements_.erase(session_id) != 0) {
    if (expired_sessions_.size() >= kMaxExpiredSessionCount) {
      expired_sessions_.erase(expired_sessions_.begin());
    }
    expired_sessions_.push_back(session_id);
  }
}

Result<void> LockReservations::wait_for_replacements(std::unique_lock<SpinLock>& guard,
                                                     SessionId session_id,
                                                     const StatementOptions& statement) {
  // A replacement may be waiting for a reservation of this session.
  if (std::ranges::count(entries_, session_id, &LockReservation::session_id) != 0) {
    return {};
  }
  while (true) {
    remove_expired_entries();
    const auto replacement = std::ranges::find_if(entries_, [this](const LockReservation& entry) {
      return has_replacement(entry.session_id);
    });
    if (replacement == entries_.end()) {
      return {};
    }
    TDB_TRY(wait_for_change(guard, replacement->deadline, statement));
  }
}

bool LockReservations::take_expiry(SessionId session_id) {
  return std::erase(expired_sessions_, session_id) != 0;
}

ReplacementState LockReservations::export_replacements(
    std::vector<LockReservation> positions) const {
  std::erase_if(positions, [this](const LockReservation& position) {
    const auto replacement = replacements_.find(position.session_id);
    return replacement == replacements_.end() || !replacement->second.has_waited;
  });
  return {std::move(positions), expired_sessions_};
}

void LockReservations::import_replacements(ReplacementState state) {
  expired_sessions_ = std::move(state.expired_sessions);
  // The reservations of a move are more recent, and include the other statements.
  if (!import_time_) {
    for (LockReservation& reservation : state.reservations) {
      reservation.deadline = runtime_.now() + kTimeout;
    }
    replace_entries(state.reservations);
  }
  for (const LockReservation& reservation : state.reservations) {
    if (std::ranges::count(entries_, reservation.session_id, &LockReservation::session_id) != 0) {
      note_replacement_wait(reservation.session_id);
    }
  }
}

}  // namespace tenantdb::txn
