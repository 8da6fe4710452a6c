#include "txn/transaction/snapshot_budget.h"

#include <map>
#include <mutex>
#include <vector>

#include "base/probe.h"
#include "txn/transaction/local_transaction.h"

namespace tenantdb::txn {
namespace {

void visit_idle_views(SharedState& shared, absl::FunctionRef<void(ReadView&)> visitor) {
  const std::lock_guard guard(shared.registry_lock);
  for (const auto& [id, transaction] : shared.registered_transactions) {
    transaction->visit_idle_view(visitor);
  }
}

// Returns the flushed sequence of the oldest snapshots that exceed the budget, or `current`.
Sequence find_first_excess(SharedState& shared, Sequence current) {
  std::map<Sequence, std::size_t> byte_counts;  // Snapshots between two flushes share memtables.
  visit_idle_views(shared, [&](ReadView& view) {
    if (const engine::Snapshot& snapshot = view.get_engine_snapshot()) {
      std::size_t& byte_count = byte_counts[snapshot.get_flushed_sequence()];
      byte_count = std::max(byte_count, snapshot.get_memtable_bytes());
    }
  });
  std::size_t total_bytes = 0;
  for (const auto& [flushed, byte_count] : byte_counts) {
    if ((total_bytes += byte_count) > shared.write_sets.limits.snapshot_memory_bytes) {
      return flushed;
    }
  }
  return current;
}

}  // namespace

void enforce_snapshot_budget(SharedState& shared) {
  const Sequence current = shared.engine.get_flushed_sequence();
  if (shared.budgeted_flush == current || shared.budgeted_flush.exchange(current) == current) {
    return;
  }
  const Sequence first_excess = find_first_excess(shared, current);
  std::vector<ReadView::Contents> detached;  // Destroyed outside the locks.
  visit_idle_views(shared, [&](ReadView& view) {
    const engine::Snapshot& snapshot = view.get_engine_snapshot();
    if (snapshot && snapshot.get_flushed_sequence() >= first_excess &&
        snapshot.get_flushed_sequence() < current) {
      TDB_PROBE("txn.snapshot_detached");
      detached.push_back(view.detach());
    }
  });
}

}  // namespace tenantdb::txn
