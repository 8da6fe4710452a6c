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

// For each flushed sequence before `current`. Snapshots between two flushes share memtables.
std::map<Sequence, std::size_t> measure_idle_snapshots(SharedState& shared, Sequence current) {
  std::map<Sequence, std::size_t> byte_counts;
  visit_idle_views(shared, [&](ReadView& view) {
    const engine::Snapshot& snapshot = view.get_engine_snapshot();
    if (view.pins_memtables() && snapshot.get_flushed_sequence() < current) {
      std::size_t& byte_count = byte_counts[snapshot.get_flushed_sequence()];
      byte_count = std::max(byte_count, snapshot.get_memtable_bytes());
    }
  });
  return byte_counts;
}

void detach_idle_snapshots(SharedState& shared, Sequence first_excess) {
  const engine::Snapshot current = shared.engine.get_snapshot();
  const engine::Snapshot flushed_state = current.copy_flushed_state();
  std::vector<ReadView::Contents> detached;  // Destroyed outside the locks.
  visit_idle_views(shared, [&](ReadView& view) {
    const engine::Snapshot& snapshot = view.get_engine_snapshot();
    if (view.pins_memtables() && snapshot.get_flushed_sequence() >= first_excess &&
        snapshot.get_flushed_sequence() < flushed_state.get_sequence()) {
      TDB_PROBE("txn.snapshot_detached");
      detached.push_back(view.detach(current, flushed_state));
    }
  });
}

}  // namespace

std::uint64_t limit_idle_snapshots(SharedState& shared, std::uint64_t max_bytes) {
  const Sequence current = shared.engine.get_flushed_sequence();
  std::uint64_t kept_bytes = 0;
  for (const auto& [flushed, byte_count] : measure_idle_snapshots(shared, current)) {
    if (kept_bytes + byte_count > max_bytes) {
      detach_idle_snapshots(shared, flushed);
      break;
    }
    kept_bytes += byte_count;
  }
  return kept_bytes;
}

void enforce_snapshot_budget(SharedState& shared) {
  const Sequence current = shared.engine.get_flushed_sequence();
  if (shared.budgeted_flush != current && shared.budgeted_flush.exchange(current) != current) {
    limit_idle_snapshots(shared, shared.write_sets.limits.snapshot_memory_bytes);
  }
}

}  // namespace tenantdb::txn
