#pragma once

#include "simulator/machine.h"

namespace tenantdb::simulator {

// Requires: `server` owns the account, or will within 5 s.
inline std::shared_ptr<txn::TransactionManager> get_transaction_manager(Server& server,
                                                                        AccountId id) {
  return server.node->get_router()
      .get_local_account(id, server.process.now() + 5s)
      .value()
      ->get_transactions()
      .value();
}

}  // namespace tenantdb::simulator
