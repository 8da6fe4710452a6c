#include "mysql/owner/silent_sessions.h"

#include "base/log.h"

namespace tenantdb::mysql {

void end_silent_sessions(Context& context, AccountId account, txn::TransactionManager& transactions,
                         const std::vector<txn::LockConflict>& conflicts) {
  const Duration timeout = context.options.gateway_timeout;
  SessionRegistry& registry = context.registry;
  std::size_t ended_count = 0;
  for (const txn::LockConflict& conflict : conflicts) {
    // Silent waiters go too, or each would take the lock in turn. One outage may silence the holder
    // and all waiters, and then ends none.
    bool has_live_successor = false;
    const auto review_session = [&](txn::SessionId session_id) {
      const Duration silence = registry.probe_gateway(account, to_number(session_id));
      if (silence >= timeout && has_live_successor) {
        ended_count += registry.time_out_session(account, to_number(session_id), timeout) ? 1 : 0;
        // The silence may date from before the account left this server and came back.
        transactions.roll_back_parked(session_id);
      }
      return silence;
    };
    for (auto waiter = conflict.waiters.rbegin(); waiter != conflict.waiters.rend(); ++waiter) {
      const Duration silence = review_session(*waiter);
      has_live_successor |= silence < timeout / 2;
    }
    std::ranges::for_each(conflict.holders, review_session);
  }
  if (ended_count > 0) {
    log_info(
        "ended sessions whose gateway is silent while others wait for their locks: "
        "account_id={:016x} session_count={}",
        to_number(account), ended_count);
  }
}

}  // namespace tenantdb::mysql
