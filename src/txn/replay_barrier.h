#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <span>

#include "base/runtime.h"
#include "base/sync.h"
#include "txn/transaction.h"

namespace tenantdb::txn {

// An owner that got its account without a hand-over starts with no locks. This holds its first
// statements while gateways replay their open transactions, so that those regain their locks before
// another session can take them. Correctness does not depend on it: a late replay is validated like
// any other, and is only more likely to fail. Thread-safe.
class ReplayBarrier {
 public:
  // Gateways have this long to announce their replays, from the takeover and from the first of
  // them.
  static constexpr Duration kAnnouncementTimeout = 20ms;
  // The longest that announced replays hold other statements.
  static constexpr Duration kReplayTimeout = 250ms;

  explicit ReplayBarrier(Runtime& runtime) : runtime_(runtime) {}

  // Both precede the first session.
  void set_ownership_start(TimePoint start_time);
  void note_hand_over();
  TimePoint get_ownership_start() const { return ownership_start_; }
  // Whether the previous owner passed on its transactions.
  bool was_handed_over() const { return was_handed_over_; }

  // A gateway with sessions of the previous owner has arrived, and will replay these of them.
  void announce_replays(std::span<const SessionId> session_ids);
  void finish_replay(SessionId session_id);
  // Returns once new statements may run; from then on it costs one atomic load.
  void wait_for_replays() {
    if (is_holding_) [[unlikely]] {
      wait_until_open();
    }
  }

 private:
  void wait_until_open();

  Runtime& runtime_;
  std::atomic<TimePoint> ownership_start_;
  std::atomic<bool> was_handed_over_ = false;
  std::atomic<bool> is_holding_ = false;  // Changes under `mutex_`.
  Mutex mutex_;
  ConditionVariable replays_finished_;
  bool has_announcement_ TDB_GUARDED_BY(mutex_) = false;
  TimePoint start_time_ TDB_GUARDED_BY(mutex_);
  absl::flat_hash_set<SessionId> pending_sessions_ TDB_GUARDED_BY(mutex_);
  // An announcement may follow its replay.
  absl::flat_hash_set<SessionId> finished_sessions_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::txn
