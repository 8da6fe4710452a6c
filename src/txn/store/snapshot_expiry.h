#pragma once

#include "txn/store/copy_table.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// While the row versions of old snapshots take more of the disk than commits can still use, ends
// those snapshots in the copies that keep the most. Suspends.
void expire_largest_snapshots(StoreContext& context, const CopyTable::Copies& open_copies);

}  // namespace tenantdb::txn
