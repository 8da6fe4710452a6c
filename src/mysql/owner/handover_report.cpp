#include "mysql/owner/handover_report.h"

#include "txn/replay_barrier.h"

namespace tenantdb::mysql {

Result<HandoverReply> apply_handover_report(txn::Account& account, SessionRegistry& registry,
                                            const HandoverReport& report) {
  TDB_ASSIGN(const auto transactions, account.get_transactions());
  txn::ReplayBarrier& barrier = transactions->get_replay_barrier();
  HandoverReply reply{.is_takeover = !barrier.was_handed_over()};
  std::vector<SessionId> pending_ids;
  std::vector<SessionId> replaying_ids;
  for (const auto& [id, process, has_transaction] : report.pending_sessions) {
    pending_ids.push_back(id);
    if (has_transaction) {
      replaying_ids.push_back(id);
    }
    const KillOrder order = registry.add_pending_session(report.account_id, to_number(id), process);
    if (order != KillOrder::kNone) {
      (order == KillOrder::kQuery ? reply.killed_queries : reply.killed_connections).push_back(id);
    }
  }
  transactions->extend_resume_timeout(pending_ids);
  barrier.announce_replays(replaying_ids);
  for (const SessionId session_id : report.ended_sessions) {
    transactions->roll_back_unresumed(session_id);
    registry.remove_pending_session(report.account_id, to_number(session_id));
    barrier.finish_replay(session_id);
  }
  return reply;
}

}  // namespace tenantdb::mysql
