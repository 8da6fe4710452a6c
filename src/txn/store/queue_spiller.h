#pragma once

#include "txn/store/copy_table.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// If the unapplied records in memory exceed StoreOptions::queue_memory_bytes, moves those of the
// largest queues to backlog files. Suspends.
void spill_largest_queues(StoreContext& context, const CopyTable& copies);

}  // namespace tenantdb::txn
