#pragma once

#include "base/result.h"
#include "mysql/forwarding.h"
#include "txn/account.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {

// Keeps the carried transactions of the pending sessions, and rolls back those of the ended ones.
inline Result<HandoverReply> apply_handover_report(txn::Account& account,
                                                   const HandoverReport& report) {
  TDB_ASSIGN(const auto transactions, account.get_transactions());
  transactions->extend_resume_timeout(report.pending_sessions);
  for (const SessionId session_id : report.ended_sessions) {
    transactions->roll_back_unresumed(session_id);
  }
  txn::ReplayBarrier& barrier = transactions->get_replay_barrier();
  barrier.announce_replays(report.replaying_sessions);
  return HandoverReply{.is_takeover = !barrier.was_handed_over()};
}

}  // namespace tenantdb::mysql
