#pragma once

#include "base/result.h"
#include "mysql/forwarding.h"
#include "mysql/owner/session_registry.h"
#include "txn/account.h"

namespace tenantdb::mysql {

// Keeps the pending sessions' carried transactions, waits for their replays, and lists them as
// processes. Rolls back the transactions of the ended ones.
Result<HandoverReply> apply_handover_report(txn::Account& account, SessionRegistry& registry,
                                            const HandoverReport& report);

}  // namespace tenantdb::mysql
