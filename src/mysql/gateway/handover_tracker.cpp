#include "mysql/gateway/handover_tracker.h"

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

}  // namespace

void HandoverTracker::track_session(const std::shared_ptr<cluster::AccountRoute>& route,
                                    Session& session) {
  std::unique_lock lock(lock_);
  const auto [entry, is_new] = accounts_.try_emplace(route.get());
  if (is_new) {
    entry->second = std::make_unique<Account>();
  }
  Account& account = *entry->second;
  account.sessions.insert(&session);
  session.is_tracked = true;
  session.is_woken = false;
  // COM_CHANGE_USER starts a new session under the same identifier.
  std::erase(account.ended_sessions, session.id);
  lock.unlock();
  if (is_new) {
    tasks_.spawn(
        "handover reports", [this, route, &account] { send_reports(*route, account); },
        Placement::kControlLoop);
  }
}

void HandoverTracker::remove_session(const cluster::AccountRoute& route, Session& session) {
  if (!session.is_tracked) {
    return;
  }
  const std::lock_guard guard(lock_);
  if (session.is_tracked) {
    Account& account = *accounts_.at(&route);
    account.sessions.erase(&session);
    if (session.route_version != route.get_version()) {
      account.ended_sessions.push_back(session.id);
      account.session_ended.notify_one();
    }
  }
}

std::vector<SessionId> HandoverTracker::collect_pending_sessions(const cluster::AccountRoute& route,
                                                                 Account& account) {
  std::vector<SessionId> session_ids;
  const WakeBatch wake_batch;
  absl::erase_if(account.sessions, [&](Session* session) {
    if (session->route_version == route.get_version()) {
      session->is_tracked = false;  // From here on the session may be destroyed.
      return true;
    }
    if (!std::exchange(session->is_woken, true)) {
      session->wake();
    }
    session_ids.push_back(session->id);
    return false;
  });
  return session_ids;
}

void HandoverTracker::send_reports(cluster::AccountRoute& route, Account& account) {
  TimePoint report_time = runtime_.now() + kReportInterval;
  std::unique_lock lock(lock_);
  while (!account.sessions.empty() || !account.ended_sessions.empty()) {
    account.session_ended.wait_until(lock, report_time,
                                     [&] { return !account.ended_sessions.empty(); });
    HandoverReport report{.account_id = route.get_account_id(),
                          .ended_sessions = std::exchange(account.ended_sessions, {})};
    if (const TimePoint now = runtime_.now(); now >= report_time) {
      report_time = now + kReportInterval;
      report.pending_sessions = collect_pending_sessions(route, account);
    }
    lock.unlock();
    if (!report.pending_sessions.empty() || !report.ended_sessions.empty()) {
      send_report(route, report);
    }
    lock.lock();
  }
  accounts_.erase(&route);
}

// Errors need no retry: pending sessions are in the next report, and ended ones time out.
void HandoverTracker::send_report(cluster::AccountRoute& route, const HandoverReport& report) {
  const auto owner = route.get_route(runtime_.now() + kReportTimeout);
  if (!owner) {
    return;
  }
  const cluster::Route& server = **owner;
  const bool is_delivered =
      server.local_account != nullptr
          ? apply_handover_report(*server.local_account, report).ok()
          : rpc_.call(server.peer_address, net::Lane::kControl, kHandoverMethod,
                      encode_handover_report(report), runtime_.now() + kReportTimeout)
                .ok();
  if (!is_delivered) {
    // The account may have moved again before this process began to watch that server.
    std::ignore = route.get_next_route(server, runtime_.now() + kReportInterval);
  }
}

}  // namespace tenantdb::mysql
