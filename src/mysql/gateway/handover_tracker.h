#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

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
#include "mysql/owner/session_registry.h"
#include "net/rpc.h"

namespace tenantdb::mysql {

// Reports to an account's new owner the sessions of this process that have not resumed there yet,
// and those that have ended instead. The owner keeps a carried transaction only while such reports
// arrive, so its locks outlast neither its session nor its gateway. An owner that has taken the
// account over says so in its reply, and waits for the reported replays. Thread-safe.
class HandoverTracker {
 public:
  // Its functions run on another task and must not suspend.
  struct Session {
    explicit Session(SessionId session_id) : id(session_id) {}

    // Called 100 ms after a change of the route, or as soon as that is known to be a takeover,
    // unless the session has followed it.
    virtual void wake_session() = 0;
    virtual sql::ProcessInfo get_process_info() const = 0;
    virtual void kill_session(bool is_query_only, std::uint64_t statement_number) = 0;
    // Sets `route_version` to 0 if the connection to the owner was reset.
    virtual void check_connection_reset() {}

    const SessionId id;
    // The newest version of the route on whose owner the session is known to run.
    std::atomic<std::uint64_t> route_version = 0;
    // The newest version of the route that is known to result from a takeover.
    std::atomic<std::uint64_t> takeover_version = 0;
    std::atomic<bool> has_transaction = false;
    std::atomic<bool> is_watched = false;  // See watch_session().
    std::atomic<std::uint64_t> revocation_count = kUnknownRevocationCount;
    std::uint64_t killed_statement_number = 0;  // Guarded by the tracker's lock.
    // Whether a move may carry locks of it that it releases on the former owner. For its own task.
    bool may_leave_locks = false;
    std::atomic<bool> is_tracked = false;  // Changes under the tracker's lock.
    bool is_woken = false;                 // Guarded by the tracker's lock.

   protected:
    ~Session() = default;
  };

  HandoverTracker(Runtime& runtime, net::RpcNode& rpc, SessionRegistry& registry)
      : runtime_(runtime), rpc_(rpc), registry_(registry), tasks_(runtime) {}

  // Call it for a new session. After COM_CHANGE_USER, that has the identifier of an ended one.
  void add_session(const cluster::AccountRoute& route, Session& session);
  // Call it after each change of the route. Never suspends.
  void track_session(const std::shared_ptr<cluster::AccountRoute>& route, Session& session);
  // Call it before the session waits for its client to read, since it cannot resume meanwhile. A
  // reset then has it reported, until it clears `is_watched`. Never suspends.
  void watch_session(const std::shared_ptr<cluster::AccountRoute>& route, Session& session);
  // Call it before `session` is destroyed, and after its last track_session(). Never suspends.
  void remove_session(const std::shared_ptr<cluster::AccountRoute>& route, Session& session);
  // Waits for the last reports. Requires: all sessions have been removed.
  void join() { tasks_.join(); }

 private:
  // A session that may have ended after the export of a move which this process has not seen yet.
  struct RecentEnd {
    std::uint64_t route_version = 0;  // Of the last route whose owner knows of the end.
    TimePoint expiry_time;
  };

  struct Account {
    absl::flat_hash_map<SessionId, RecentEnd> recent_ends;
    absl::flat_hash_set<Session*> sessions;
    std::vector<SessionId> ended_sessions;
    TimePoint report_time;
    bool is_first_report = false;  // Since the last change of the route.
    ConditionVariable changed;
  };

  // Calls `update` under the lock, and then starts the account's task unless it runs.
  void update_account(const std::shared_ptr<cluster::AccountRoute>& route,
                      absl::FunctionRef<void(Account&)> update);
  // Returns when the account has nothing more to report.
  void send_reports(cluster::AccountRoute& route, Account& account);
  // Adds the sessions of earlier routes to `report`, and forgets the others.
  void collect_pending_sessions(const cluster::AccountRoute& route, Account& account,
                                HandoverReport& report) TDB_REQUIRES(lock_);
  // `route_version` is that of the server that has replied.
  void apply_reply(Account& account, const HandoverReport& report, const HandoverReply& reply,
                   std::uint64_t route_version) TDB_REQUIRES(lock_);
  Result<HandoverReply> send_report(cluster::AccountRoute& route, const HandoverReport& report,
                                    std::uint64_t& route_version);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  SessionRegistry& registry_;
  SpinLock lock_;
  // Each has one task, which also owns the key.
  absl::flat_hash_map<const cluster::AccountRoute*, std::unique_ptr<Account>> accounts_
      TDB_GUARDED_BY(lock_);
  TaskGroup tasks_;
};

}  // namespace tenantdb::mysql
