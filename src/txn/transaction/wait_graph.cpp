#include "txn/transaction/wait_graph.h"

#include <absl/container/flat_hash_map.h>

#include "txn/transaction/lock_table.h"

namespace tenantdb::txn {
namespace {

std::vector<TransactionId> list_blockers(const LockRequest& request) {
  if (request.queue == nullptr) {
    return request.insert_space->find_gap_holders(request.insert_key, request.owner.group);
  }
  return request.queue->list_blockers(request);
}

}  // namespace

std::vector<LockRequest*> find_cycle(const WaitGraph& graph, const LockRequest& request) {
  // For each reached request, the one that waits for it, or null if that is `request`.
  absl::flat_hash_map<LockRequest*, LockRequest*> predecessors;
  std::vector<LockRequest*> pending{nullptr};
  while (!pending.empty()) {
    LockRequest* const waiter = pending.back();
    pending.pop_back();
    for (const TransactionId group : list_blockers(waiter != nullptr ? *waiter : request)) {
      if (group == request.owner.group) {
        std::vector<LockRequest*> cycle;
        for (LockRequest* member = waiter; member != nullptr; member = predecessors[member]) {
          cycle.push_back(member);
        }
        return cycle;
      }
      const auto blocker = graph.find(group);
      if (blocker != graph.end() && !blocker->second->is_granted &&
          !blocker->second->is_deadlock_victim &&
          predecessors.emplace(blocker->second, waiter).second) {
        pending.push_back(blocker->second);
      }
    }
  }
  return {};
}

bool has_waiter_for(const WaitGraph& graph, TransactionId group) {
  return std::ranges::any_of(graph, [group](const auto& entry) {
    return !entry.second->is_granted && std::ranges::count(list_blockers(*entry.second), group) > 0;
  });
}

bool is_blocked_by(const WaitGraph& graph, TransactionId group, TransactionId blocker) {
  const auto entry = graph.find(group);
  return entry != graph.end() && !entry->second->is_granted &&
         std::ranges::count(list_blockers(*entry->second), blocker) > 0;
}

}  // namespace tenantdb::txn
