#pragma once

#include <cstdint>

namespace tenantdb::txn {

struct SharedState;

// An idle transaction's snapshot keeps memtables alive after their flush. This keeps the oldest
// such snapshots, up to `max_bytes`, and detaches the others from theirs. Returns the bytes
// that are kept. A detached ReadView is rebuilt from the change logs if it is read again.
std::uint64_t limit_idle_snapshots(SharedState& shared, std::uint64_t max_bytes);

// Applies TransactionLimits::snapshot_memory_bytes, once per flush.
void enforce_snapshot_budget(SharedState& shared);

}  // namespace tenantdb::txn
