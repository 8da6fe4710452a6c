#pragma once

#include <span>
#include <vector>

#include "txn/store/account_copy.h"
#include "txn/store/checkpoint_file.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Makes copies independent of the WAL before `lsn` without reading their own files. Returns the
// images that a recovery from the `durable` checkpoint would have at `lsn`, with the WAL's records
// in backlog files. A copy that was created after `lsn` has none. Blocks.
Result<std::vector<CopyImage>> rebuild_images(StoreContext& context, const Checkpoint& durable,
                                              Lsn lsn, std::span<AccountCopy* const> copies);

}  // namespace tenantdb::txn
