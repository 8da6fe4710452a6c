#include "txn/replay_barrier.h"

#include <mutex>
#include <utility>

#include "base/probe.h"

namespace tenantdb::txn {

void ReplayBarrier::set_ownership_start(TimePoint start_time) {
  const std::lock_guard guard(mutex_);
  ownership_start_ = start_time_ = start_time;
  is_holding_ = !was_handed_over_;
}

void ReplayBarrier::note_hand_over() {
  const std::lock_guard guard(mutex_);
  was_handed_over_ = true;
  is_holding_ = false;
}

void ReplayBarrier::announce_replays(std::span<const SessionId> session_ids) {
  if (was_handed_over_) {
    return;
  }
  const std::lock_guard guard(mutex_);
  if (!std::exchange(has_announcement_, true)) {
    start_time_ = runtime_.now();
    is_holding_ = true;
  }
  for (const SessionId session_id : session_ids) {
    if (is_holding_ && !finished_sessions_.contains(session_id)) {
      pending_sessions_.insert(session_id);
    }
  }
}

void ReplayBarrier::finish_replay(SessionId session_id) {
  if (!is_holding_) {
    return;
  }
  const std::lock_guard guard(mutex_);
  finished_sessions_.insert(session_id);
  if (pending_sessions_.erase(session_id) != 0 && pending_sessions_.empty()) {
    replays_finished_.notify_all();
  }
}

void ReplayBarrier::wait_until_open() {
  std::unique_lock lock(mutex_);
  while (is_holding_) {
    const TimePoint deadline =
        start_time_ + (pending_sessions_.empty() ? kAnnouncementTimeout : kReplayTimeout);
    if (runtime_.now() < deadline) {
      TDB_PROBE("txn.held_for_replays");
      replays_finished_.wait_until(lock, deadline);
    } else {
      is_holding_ = false;
      pending_sessions_ = {};
      finished_sessions_ = {};
    }
  }
}

}  // namespace tenantdb::txn
