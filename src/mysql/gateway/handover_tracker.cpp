#include "mysql/gateway/handover_tracker.h"

#include <algorithm>
#include <mutex>
#include <tuple>
#include <utility>

#include "base/wake_batch.h"
#include "mysql/owner/handover_report.h"

namespace tenantdb::mysql {
namespace {

// Their sum is well below txn::TransactionLimits::resume_timeout, so one lost report is harmless.
constexpr Duration kReportInterval = 100ms;
constexpr Duration kReportTimeout = 250ms;
// Lets a move's held statements go first. It is well below txn::ReplayBarrier's timeouts.
constexpr Duration kFirstReportDelay = 3ms;
// By then, a new owner has rolled back the transactions that nobody reports.
constexpr Duration kRecentEndLifetime = 1s;

}  // namespace

void HandoverTracker::update_account(const std::shared_ptr<cluster::AccountRoute>& route,
                                     absl::FunctionRef<void(Account&)> update) {
  std::unique_lock lock(lock_);
  const auto [entry, is_new] = accounts_.try_emplace(route.get());
  if (is_new) {
    entry->second = std::make_unique<Account>();
    entry->second->report_time = runtime_.now() + kReportInterval;
  }
  Account& account = *entry->second;
  update(account);
  lock.unlock();
  if (is_new) {
    tasks_.spawn(
        "handover reports", [this, route, &account] { send_reports(*route, account); },
        Placement::kControlLoop);
  }
}

void HandoverTracker::add_session(const cluster::AccountRoute& route, Session& session) {
  const std::lock_guard guard(lock_);
  if (const auto entry = accounts_.find(&route); entry != accounts_.end()) {
    session.may_leave_locks = entry->second->recent_ends.erase(session.id) != 0;
  }
}

void HandoverTracker::track_session(const std::shared_ptr<cluster::AccountRoute>& route,
                                    Session& session) {
  update_account(route, [&](Account& account) {
    account.sessions.insert(&session);
    session.is_tracked = true;
    session.is_woken = false;
    // COM_CHANGE_USER starts a new session under the same identifier.
    std::erase(account.ended_sessions, session.id);
    if (!std::exchange(account.is_first_report, true)) {
      account.report_time = runtime_.now() + kFirstReportDelay;
      account.changed.notify_one();
    }
  });
}

void HandoverTracker::watch_session(const std::shared_ptr<cluster::AccountRoute>& route,
                                    Session& session) {
  if (!session.is_watched.exchange(true)) {
    update_account(route, [&](Account& account) {
      account.sessions.insert(&session);
      session.is_tracked = true;
    });
  }
}

void HandoverTracker::remove_session(const std::shared_ptr<cluster::AccountRoute>& route,
                                     Session& session) {
  const bool may_leave_locks = session.may_leave_locks || session.has_transaction;
  if (!session.is_tracked && !may_leave_locks) {
    return;
  }
  update_account(route, [&](Account& account) {
    account.sessions.erase(&session);
    if (session.route_version != route->get_version()) {
      account.ended_sessions.push_back(session.id);
      account.changed.notify_one();
    }
    if (may_leave_locks) {
      account.recent_ends[session.id] = {session.route_version,
                                         runtime_.now() + kRecentEndLifetime};
    }
  });
}

void HandoverTracker::collect_pending_sessions(const cluster::AccountRoute& route, Account& account,
                                               HandoverReport& report) {
  const bool wakes_sessions = !std::exchange(account.is_first_report, false);
  absl::erase_if(account.recent_ends, [&, now = runtime_.now()](const auto& entry) {
    if (entry.second.route_version != route.get_version()) {
      report.ended_sessions.push_back(entry.first);
    }
    return entry.second.expiry_time <= now;
  });
  const WakeBatch wake_batch;
  absl::erase_if(account.sessions, [&](Session* session) {
    const bool is_watched = session->is_watched;
    if (is_watched) {
      session->check_connection_reset();
    }
    if (session->route_version == route.get_version()) {
      if (is_watched) {
        return false;
      }
      session->is_tracked = false;  // From here on the session may be destroyed.
      return true;
    }
    if (wakes_sessions && !std::exchange(session->is_woken, true)) {
      session->wake_session();
    }
    sql::ProcessInfo process = session->get_process_info();
    const bool is_killed = process.statement_number != 0 &&
                           process.statement_number == session->killed_statement_number;
    report.pending_sessions.push_back({session->id, std::move(process), session->has_transaction,
                                       is_killed, session->revocation_count});
    return false;
  });
}

void HandoverTracker::apply_reply(Account& account, const HandoverReport& report,
                                  const HandoverReply& reply, std::uint64_t route_version) {
  const WakeBatch wake_batch;
  for (Session* session : account.sessions) {
    // A session that has resumed meanwhile has got its orders from the owner.
    if (session->route_version >= route_version) {
      continue;
    }
    if (reply.is_takeover && session->takeover_version.exchange(route_version) != route_version) {
      session->wake_session();
    }
    if (std::ranges::count(reply.killed_connections, session->id) != 0) {
      session->kill_session(/*is_query_only=*/false, session->get_process_info().statement_number);
    } else if (std::ranges::count(reply.killed_queries, session->id) != 0) {
      // The session may have started another statement since the report.
      const auto reported = std::ranges::find(report.pending_sessions, session->id,
                                              &HandoverReport::PendingSession::id);
      if (reported != report.pending_sessions.end()) {
        const std::uint64_t number = reported->process.statement_number;
        session->kill_session(/*is_query_only=*/true, number);
        if (std::exchange(session->killed_statement_number, number) != number) {
          account.report_time = runtime_.now();  // KILL waits for this confirmation.
        }
      }
    }
  }
}

void HandoverTracker::send_reports(cluster::AccountRoute& route, Account& account) {
  std::unique_lock lock(lock_);
  while (!account.sessions.empty() || !account.ended_sessions.empty() ||
         !account.recent_ends.empty()) {
    if (account.ended_sessions.empty()) {
      account.changed.wait_until(lock, account.report_time);
    }
    HandoverReport report{.account_id = route.get_account_id(),
                          .ended_sessions = std::exchange(account.ended_sessions, {})};
    if (const TimePoint now = runtime_.now(); now >= account.report_time) {
      account.report_time = now + kReportInterval;
      collect_pending_sessions(route, account, report);
    }
    if (report.pending_sessions.empty() && report.ended_sessions.empty()) {
      continue;
    }
    lock.unlock();
    std::uint64_t route_version = 0;
    const Result<HandoverReply> reply = send_report(route, report, route_version);
    lock.lock();
    if (reply) {
      apply_reply(account, report, *reply, route_version);
      for (const SessionId session_id : report.ended_sessions) {
        if (const auto entry = account.recent_ends.find(session_id);
            entry != account.recent_ends.end()) {
          entry->second.route_version = route_version;
        }
      }
    }
  }
  accounts_.erase(&route);
}

// Errors need no retry: pending sessions and `recent_ends` are in the next report.
Result<HandoverReply> HandoverTracker::send_report(cluster::AccountRoute& route,
                                                   const HandoverReport& report,
                                                   std::uint64_t& route_version) {
  TDB_ASSIGN(const auto owner, route.get_route(runtime_.now() + kReportTimeout));
  const cluster::Route& server = *owner;
  route_version = server.version;
  const auto call_owner = [&]() -> Result<HandoverReply> {
    TDB_ASSIGN(const std::string message,
               rpc_.call(server.peer_address, net::Lane::kControl, kHandoverMethod,
                         encode_handover_report(report), runtime_.now() + kReportTimeout));
    return decode_handover_reply(message);
  };
  Result<HandoverReply> reply =
      server.local_account != nullptr
          ? apply_handover_report(*server.local_account, registry_, report)
          : call_owner();
  if (!reply) {
    // The account may have moved again before this process began to watch that server.
    std::ignore = route.get_next_route(server, runtime_.now() + kReportInterval);
  }
  return reply;
}

}  // namespace tenantdb::mysql
