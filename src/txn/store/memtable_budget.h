#pragma once

#include "txn/store/copy_table.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// If the unflushed commits of all copies exceed StoreOptions::unflushed_memory_bytes, lowers
// StoreContext::account_flush_bytes to a fair share, and starts to flush the copies above it.
void flush_largest_memtables(StoreContext& context, const CopyTable& copies);

// If the flushed memtables that idle transactions keep exceed
// StoreOptions::idle_snapshot_memory_bytes, detaches the snapshots of the accounts that keep more
// than a fair share. Suspends.
void detach_largest_snapshots(StoreContext& context, const CopyTable& copies);

}  // namespace tenantdb::txn
