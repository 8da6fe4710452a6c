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

bool is_permitted(const sql::KillRequest& request, const ListedSession& session) {
  return !request.login_name || session.process.login_name == *request.login_name;
}

Result<sql::KillTarget> select_target(const sql::KillRequest& request,
                                      const ListedSession& session) {
  if (!is_permitted(request, session)) {
    return make_error(ErrorCode::kPermissionDenied, "the session has another login: id={}",
                      request.connection_id);
  }
  const std::uint64_t statement_number = session.process.statement_number;
  return sql::KillTarget{txn::SessionId{session.id},
                         request.is_query_only ? std::optional(statement_number) : std::nullopt,
                         session.is_pending && statement_number != 0};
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
  const Result<ListedSession> session = find_session(request.connection_id);
  if (session.has_error(ErrorCode::kNotFound)) {
    // A gateway that has been silent since an earlier owner may have the connection.
    TDB_TRY(sql::revoke_target(transactions_, request, {}, origin_));
    return finish_unknown_kill(request);
  }
  TDB_TRY(session);
  TDB_ASSIGN(const sql::KillTarget target, select_target(request, *session));
  if (!origin_ && !request.is_query_only) {
    defer_cutovers();
  }
  TDB_TRY(request.is_query_only ? cancel_and_commit(request, target)
                                : commit_kill(request, target, origin_));
  return target.statement_number == 0U ? Result<void>() : finish_kill(target);
}

Result<std::size_t> SessionKiller::kill_all_connections() {
  defer_cutovers();
  const Result<void> revoked = sql::revoke_all_sessions(transactions_);
  const std::vector<ListedSession> sessions = registry_.list_sessions(account_);
  if (!revoked) {
    for (const ListedSession& session : sessions) {
      registry_.get_kill_table().add_uncommitted_kill(account_, {txn::SessionId{session.id}});
    }
  }
  registry_.kill_all_connections(account_);
  TDB_TRY(revoked);
  for (const ListedSession& session : sessions) {
    TDB_TRY(finish_kill({txn::SessionId{session.id}}));
  }
  return sessions.size();
}

Result<void> SessionKiller::finish_unknown_kill(const sql::KillRequest& request) {
  const Result<ListedSession> session = find_session(request.connection_id);
  if (session && is_permitted(request, *session)) {
    const sql::KillTarget target{txn::SessionId{session->id}};
    TDB_TRY(commit_kill({request.connection_id}, target, std::nullopt));
    TDB_TRY(finish_kill(target));
  } else if (!session && !session.has_error(ErrorCode::kNotFound)) {
    return session.error();
  }
  return make_not_found_error(request);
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
  // A kill that changes nothing needs no commit, and may be repeated on another owner.
  TDB_ASSIGN(
      const bool is_idle_or_revoked,
      target.statement_number == 0U
          ? Result<bool>(true)
          : sql::is_statement_revoked(transactions_, target.session_id, *target.statement_number));
  if (is_idle_or_revoked) {
    return transactions_.confirm_ownership();
  }
  const auto commit = std::make_shared<KillCommit>();
  registry_.begin_kill(account_, target, commit);
  Result<void> result = commit_kill(request, target, origin_);
  commit->is_owner_lost = is_owner_lost(result);
  commit->finished.set();
  return result;
}

Result<void> SessionKiller::commit_kill(const sql::KillRequest& request,
                                        const sql::KillTarget& target,
                                        const std::optional<sql::KillOrigin>& origin) {
  Result<void> result = sql::revoke_target(transactions_, request, target, origin);
  // After the loss of the owner the request runs again, and must find the session.
  if (!result && !is_owner_lost(result)) {
    registry_.get_kill_table().add_uncommitted_kill(account_, target);
    registry_.apply_kill(account_, target);
  }
  return result;
}

Result<void> SessionKiller::repeat_kill(const sql::KillRequest& request,
                                        const sql::KillTarget& target) {
  if (target.session_id == txn::SessionId{}) {
    return finish_unknown_kill(request);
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
