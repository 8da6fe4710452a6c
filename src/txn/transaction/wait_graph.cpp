#include "txn/transaction/wait_graph.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "txn/transaction/lock_table.h"

namespace tenantdb::txn {
namespace {

std::vector<TransactionId> list_blockers(const LockRequest& request) {
  if (request.queue == nullptr) {
    return request.insert_space->find_gap_holders(request.insert_key, request.owner.group);
  }
  return request.queue->list_blockers(request);
}

LockConflict describe_queue(const LockQueue& queue) {
  LockConflict conflict;
  const LockRequest& first = *queue.get_waiters().front();
  for (const LockQueue::Holder& holder : queue.get_holders()) {
    if ((holder.modes & get_conflicts(first.mode)) != 0 && holder.group != first.owner.group) {
      conflict.holders.push_back(holder.owner->session_id);
    }
  }
  for (const LockRequest* waiter : queue.get_waiters()) {
    conflict.waiters.push_back(waiter->owner.session_id);
  }
  return conflict;
}

LockConflict describe_gap_wait(const LockRequest& request) {
  LockConflict conflict{.waiters = {request.owner.session_id}};
  for (const GapSet& gaps : request.insert_space->gaps) {
    if (gaps.owner->group != request.owner.group && gaps.contains(request.insert_key)) {
      conflict.holders.push_back(gaps.owner->session_id);
    }
  }
  return conflict;
}

}  // namespace

std::vector<LockConflict> list_conflicts(const WaitGraph& graph) {
  std::vector<LockConflict> conflicts;
  absl::flat_hash_set<const LockQueue*> listed_queues;
  for (const auto& [group, request] : graph) {
    if (request->is_granted || request->is_for_named_lock) {
      continue;
    }
    if (request->queue == nullptr) {
      conflicts.push_back(describe_gap_wait(*request));
    } else if (listed_queues.insert(request->queue).second) {
      conflicts.push_back(describe_queue(*request->queue));
    }
  }
  return conflicts;
}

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

}  // namespace tenantdb::txn
