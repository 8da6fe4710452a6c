#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/router.h"
#include "mysql/forwarding.h"
#include "net/rpc.h"

namespace tenantdb::mysql {

// Reports to an account's new owner the sessions of this process that have not resumed there yet,
// and those that have ended instead. The owner keeps a carried transaction only while such reports
// arrive, so its locks outlast neither its session nor its gateway. An owner that has taken the
// account over says so in its reply, and waits for the reported replays. Thread-safe.
class HandoverTracker {
 public:
  struct Session {
    const SessionId id;
    // Called 100 ms after a change of the route, or as soon as that is known to be a takeover,
    // unless the session has followed it. It runs on another task and must not suspend.
    const std::function<void()> wake;
    // The newest version of the route on whose owner the session is known to run.
    std::atomic<std::uint64_t> route_version = 0;
    // The newest version of the route that is known to result from a takeover.
    std::atomic<std::uint64_t> takeover_version = 0;
    std::atomic<bool> has_transaction = false;
    std::atomic<bool> is_tracked = false;  // Changes under the tracker's lock.
    bool is_woken = false;                 // Guarded by the tracker's lock.
  };

  HandoverTracker(Runtime& runtime, net::RpcNode& rpc)
      : runtime_(runtime), rpc_(rpc), tasks_(runtime) {}

  // Call it after each change of the route. Never suspends.
  void track_session(const std::shared_ptr<cluster::AccountRoute>& route, Session& session);
  // Call it before `session` is destroyed, and after its last track_session(). Never suspends.
  void remove_session(const cluster::AccountRoute& route, Session& session);
  // Waits for the last reports. Requires: all sessions have been removed.
  void join() { tasks_.join(); }

 private:
  struct Account {
    absl::flat_hash_set<Session*> sessions;
    std::vector<SessionId> ended_sessions;
    TimePoint report_time = kNoDeadline;
    bool is_first_report = true;  // Since the last change of the route.
    ConditionVariable changed;
  };

  // Returns when the account has nothing more to report.
  void send_reports(cluster::AccountRoute& route, Account& account);
  // Adds the pending sessions to `report`, and forgets the others.
  void collect_pending_sessions(const cluster::AccountRoute& route, Account& account,
                                HandoverReport& report) TDB_REQUIRES(lock_);
  void announce_takeover(Account& account, std::uint64_t route_version) TDB_REQUIRES(lock_);
  // Returns the route's version if its server has taken the account over.
  std::optional<std::uint64_t> send_report(cluster::AccountRoute& route,
                                           const HandoverReport& report);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  SpinLock lock_;
  // Each has one task, which also owns the key.
  absl::flat_hash_map<const cluster::AccountRoute*, std::unique_ptr<Account>> accounts_
      TDB_GUARDED_BY(lock_);
  TaskGroup tasks_;
};

}  // namespace tenantdb::mysql
