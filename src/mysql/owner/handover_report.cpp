#include "mysql/owner/handover_report.h"

#include "base/task.h"
#include "sql/inspect/session_revocations.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

// An idle session runs nothing before its resumption, which checks the revocations itself.
Result<KillOrder> find_stored_order(txn::TransactionManager& transactions,
                                    const HandoverReport::PendingSession& session) {
  const sql::ProcessInfo& process = session.process;
  if (process.statement.empty()) {
    return KillOrder::kNone;
  }
  TDB_ASSIGN(const bool ends_session,
             sql::is_session_revoked(transactions, session.id, session.generation));
  TDB_ASSIGN(const bool ends_connection,
             sql::is_connection_id_revoked(transactions, process.connection_id, process.login_name,
                                           session.generation));
  if (ends_session || ends_connection) {
    return KillOrder::kConnection;
  }
  TDB_ASSIGN(const bool ends_statement,
             sql::is_statement_revoked(transactions, session.id, process.statement_number));
  return ends_statement ? KillOrder::kQuery : KillOrder::kNone;
}

}  // namespace

Result<HandoverReply> apply_handover_report(txn::Account& account, SessionRegistry& registry,
                                            const HandoverReport& report) {
  TDB_ASSIGN(const auto transactions, account.get_transactions());
  txn::ReplayBarrier& barrier = transactions->get_replay_barrier();
  HandoverReply reply{.is_takeover = !barrier.was_handed_over()};
  std::vector<SessionId> pending_ids;
  std::vector<SessionId> replaying_ids;
  for (const HandoverReport::PendingSession& session : report.pending_sessions) {
    pending_ids.push_back(session.id);
    if (session.has_transaction) {
      replaying_ids.push_back(session.id);
    }
  }
  transactions->extend_resume_timeout(pending_ids);
  barrier.announce_replays(replaying_ids);
  for (const HandoverReport::PendingSession& session : report.pending_sessions) {
    // After an error, the next report repeats the lookup.
    const Result<KillOrder> stored_order = find_stored_order(*transactions, session);
    const KillOrder order = registry.add_pending_session(
        report.account_id, to_number(session.id), session.process,
        stored_order.ok() ? *stored_order : KillOrder::kNone, session.is_statement_killed);
    if (order != KillOrder::kNone) {
      (order == KillOrder::kQuery ? reply.killed_queries : reply.killed_connections)
          .push_back(session.id);
    }
    yield_if_due();
  }
  for (const SessionId session_id : report.ended_sessions) {
    transactions->roll_back_unresumed(session_id);
    transactions->cancel_lock_reservations(session_id);
    registry.remove_pending_session(report.account_id, to_number(session_id));
    barrier.finish_replay(session_id);
  }
  return reply;
}

}  // namespace tenantdb::mysql
