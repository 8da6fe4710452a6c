#pragma once

#include <vector>

#include "mysql/context.h"
#include "txn/transaction_manager.h"

namespace tenantdb::mysql {

// Probes the gateways of the sessions in `conflicts`. A session whose gateway has been silent for
// ServerOptions::gateway_timeout is ended here if it delays one whose gateway answers. It then
// resumes as after a lost connection.
void end_silent_sessions(Context& context, AccountId account, txn::TransactionManager& transactions,
                         const std::vector<txn::LockConflict>& conflicts);

}  // namespace tenantdb::mysql
