#pragma once

#include <memory>

#include "txn/transaction.h"

namespace tenantdb::txn {

class LocalTransaction;

// Sets `output` to the engine keys of `range` in `space`. The result has both bounds.
void assign_engine_range(engine::OwnedKeyRange& output, Space space, KeyRange range);

// Call reset() on the result before next().
std::unique_ptr<Cursor> make_snapshot_cursor(LocalTransaction& transaction, Space space,
                                             ReadOptions options);
std::unique_ptr<Cursor> make_locking_cursor(LocalTransaction& transaction, Space space,
                                            ReadOptions options);

}  // namespace tenantdb::txn
