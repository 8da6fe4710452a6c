#pragma once

namespace tenantdb::txn {

struct SharedState;

// An idle transaction's snapshot keeps memtables alive after their flush. Once per flush, this
// keeps the oldest such snapshots, up to TransactionLimits::snapshot_memory_bytes, and detaches the
// others from the engine. A detached ReadView is rebuilt from the change logs if it is read again.
void enforce_snapshot_budget(SharedState& shared);

}  // namespace tenantdb::txn
