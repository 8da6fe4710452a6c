#include "mysql/owner/handover_report.h"

#include "base/task.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {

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
    const sql::ProcessInfo& process = session.process;
    registry.add_pending_session(report.account_id, to_number(session.id), process,
                                 session.is_statement_killed);
    // After an error, the next report repeats the lookup.
    const Result<KillOrder> order =
        registry.get_kill_table().find_order(report.account_id, *transactions,
                                             {session.id, process.connection_id, process.login_name,
                                              session.revocation_count, process.statement_number});
    if (order.ok() && *order != KillOrder::kNone) {
      (*order == KillOrder::kQuery ? reply.killed_queries : reply.killed_connections)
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
