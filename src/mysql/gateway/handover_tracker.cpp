#include "mysql/gateway/handover_tracker.h"

#include <mutex>
#include <tuple>
#include <utility>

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

void HandoverTracker::send_reports(cluster::AccountRoute& route, Account& account) {
  std::unique_lock lock(lock_);
  while (!account.sessions.empty() || !account.ended_sessions.empty()) {
    account.session_ended.wait_until(lock, runtime_.now() + kReportInterval,
                                     [&] { return !account.ended_sessions.empty(); });
    HandoverReport report{.account_id = route.get_account_id(),
                          .ended_sessions = std::exchange(account.ended_sessions, {})};
    absl::erase_if(account.sessions, [&](Session* session) {
      if (session->route_version == route.get_version()) {
        session->is_tracked = false;  // From here on the session may be destroyed.
        return true;
      }
      report.pending_sessions.push_back(session->id);
      return false;
    });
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
  if (const std::shared_ptr<txn::Account>& account = (*owner)->local_account) {
    std::ignore = apply_handover_report(*account, report);
  } else {
    std::ignore = rpc_.call((*owner)->peer_address, net::Lane::kControl, kHandoverMethod,
                            encode_handover_report(report), runtime_.now() + kReportTimeout);
  }
}

}  // namespace tenantdb::mysql
