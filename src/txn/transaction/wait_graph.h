#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "txn/transaction/lock_queue.h"

namespace tenantdb::txn {

// The request for which each lock group waits.
using WaitGraph = absl::btree_map<TransactionId, LockRequest*>;

// Returns the other requests of a cycle of waits that `request` closes, starting with the one that
// waits for its group, or nothing. Only a new wait can close a cycle, so a search from each new
// request finds them all.
std::vector<LockRequest*> find_cycle(const WaitGraph& graph, const LockRequest& request);

bool has_waiter_for(const WaitGraph& graph, TransactionId group);
bool is_blocked_by(const WaitGraph& graph, TransactionId group, TransactionId blocker);

}  // namespace tenantdb::txn
