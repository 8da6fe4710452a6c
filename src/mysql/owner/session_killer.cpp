#include "mysql/owner/session_killer.h"

#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

constexpr Duration kPollInterval = 1ms;
// Gateways report their sessions to a new owner within this time.
constexpr Duration kFirstReportTimeout = 1s;
constexpr Duration kMaxCutoverDeferral = 5s;

Error make_not_found_error(const sql::KillRequest& request) {
  return make_error(ErrorCode::kNotFound, "the account has no such session: id={}",
                    request.connection_id);
}

bool is_owner_lost(const Result<void>& result) {
  return result.has_error(ErrorCode::kNotOwner) || result.has_error(ErrorCode::kOutcomeUnknown);
}

}  // namespace

void SessionKiller::defer_cutovers() {
  cutover_deferral_.emplace(transactions_.get_cutover_guard(), runtime_.now() + kMaxCutoverDeferral,
                            lock_wait_);
}

Result<void> SessionKiller::kill_connection(const sql::KillRequest& request) {
  if (origin_) {
    TDB_ASSIGN(const auto committed_target, sql::find_kill_target(transactions_, *origin_));
    if (committed_target) {
      return repeat_kill(request, *committed_target);
    }
  }
  TDB_ASSIGN(const sql::KillTarget target, select_target(request));
  if (!origin_ && !request.is_query_only) {
    defer_cutovers();
  }
  TDB_TRY(request.is_query_only ? cancel_and_commit(request, target)
                                : commit_kill(request, target));
  return target.statement_number == 0U ? Result<void>() : finish_kill(target);
}

Result<std::size_t> SessionKiller::kill_all_connections() {
  defer_cutovers();
  const Result<void> revoked = sql::revoke_all_sessions(transactions_);
  const std::vector<ListedSession> sessions = registry_.list_sessions(account_);
  registry_.kill_all_connections(account_);
  TDB_TRY(revoked);
  for (const ListedSession& session : sessions) {
    TDB_TRY(finish_kill({txn::SessionId{session.id}}));
  }
  return sessions.size();
}

Result<sql::KillTarget> SessionKiller::select_target(const sql::KillRequest& request) {
  Result<ListedSession> session = find_session(request.connection_id);
  if (session.has_error(ErrorCode::kNotFound)) {
    // A gateway that has been silent since an earlier owner may have the connection.
    TDB_TRY(sql::revoke_target(transactions_, request, {}, origin_));
    session = find_session(request.connection_id);  // It may have arrived during the commit.
  }
  if (!session) {
    return session.has_error(ErrorCode::kNotFound) ? make_not_found_error(request)
                                                   : session.error();
  }
  const sql::ProcessInfo& process = session->process;
  if (request.login_name && process.login_name != *request.login_name) {
    return make_error(ErrorCode::kPermissionDenied, "the session has another login: id={}",
                      request.connection_id);
  }
  return sql::KillTarget{
      txn::SessionId{session->id},
      request.is_query_only ? std::optional(process.statement_number) : std::nullopt,
      session->is_pending && process.statement_number != 0};
}

Result<ListedSession> SessionKiller::find_session(std::uint64_t connection_id) {
  const TimePoint start_time = transactions_.get_replay_barrier().get_ownership_start();
  while (true) {
    Result<ListedSession> session = registry_.find_session(account_, connection_id, start_time);
    if (!session.has_error(ErrorCode::kNotFound)) {
      return session;
    }
    // The session may have left for a newer owner.
    TDB_TRY(transactions_.confirm_serving());
    if (runtime_.now() >= start_time + kFirstReportTimeout) {
      return session;
    }
    TDB_TRY(wait_for_poll());
  }
}

// The cancellation does not wait for a slow commit. The target's client does, since the KILL would
// otherwise select its next statement if the commit is lost. The gate keeps a move from carrying an
// uncommitted cancellation.
Result<void> SessionKiller::cancel_and_commit(const sql::KillRequest& request,
                                              const sql::KillTarget& target) {
  TDB_ASSIGN(const txn::Gate::Entry entry,
             transactions_.get_cutover_guard().get_outer_gate().enter());
  if (target.statement_number ==
      0U) {  // The session is idle, or its gateway numbers no statements.
    registry_.apply_kill(account_, target);
    return transactions_.check_ownership();
  }
  const auto commit = std::make_shared<KillCommit>();
  registry_.begin_kill(account_, target, commit);
  Result<void> result = commit_kill(request, target);
  commit->is_owner_lost = is_owner_lost(result);
  commit->finished.set();
  return result;
}

Result<void> SessionKiller::commit_kill(const sql::KillRequest& request,
                                        const sql::KillTarget& target) {
  Result<void> result = sql::revoke_target(transactions_, request, target, origin_);
  // After the loss of the owner the request runs again, and must find the session.
  if (!result && !is_owner_lost(result)) {
    registry_.apply_kill(account_, target);
  }
  return result;
}

Result<void> SessionKiller::repeat_kill(const sql::KillRequest& request,
                                        const sql::KillTarget& target) {
  if (target.session_id == txn::SessionId{}) {
    return make_not_found_error(request);
  }
  if (target.may_run_elsewhere) {
    if (const auto session = find_session(request.connection_id);
        !session.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(session);
    }
  }
  return finish_kill(target);
}

// A session that has resumed during the commit has not seen it, so apply_kill() must follow it.
Result<void> SessionKiller::finish_kill(const sql::KillTarget& target) {
  const bool ends_session = !target.statement_number;
  if (ends_session) {
    transactions_.roll_back_unresumed(target.session_id);  // Before a resumption takes the locks.
  }
  while (!registry_.apply_kill(account_, target)) {
    TDB_TRY(wait_for_poll());
    TDB_TRY(check_owner());
  }
  if (ends_session) {
    transactions_.roll_back_unresumed(target.session_id);
    registry_.remove_pending_session(account_, to_number(target.session_id));
  }
  return check_owner();  // A move may have carried the locks.
}

Result<void> SessionKiller::check_owner() {
  return origin_ ? transactions_.confirm_serving() : Result<void>();
}

Result<void> SessionKiller::wait_for_poll() {
  if (is_interrupted_()) {
    return Error{ErrorCode::kCancelled, "the wait for a session was interrupted"};
  }
  runtime_.sleep_for(kPollInterval);
  return {};
}

}  // namespace tenantdb::mysql
