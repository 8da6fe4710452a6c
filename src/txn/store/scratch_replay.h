#pragma once

#include <memory>
#include <string>

#include "txn/replay.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Implements Store::open_replay().
Result<std::unique_ptr<Replay>> open_scratch_replay(StoreContext& context, RecordExpander& source,
                                                    const std::string& snapshot_directory);

}  // namespace tenantdb::txn
