#pragma once

#include "changelog/reader.h"
#include "engine/engine.h"
#include "txn/account.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Implements Replay::check_earlier_log(). `data` and `database` are as of one commit.
Result<void> check_retained_log(StoreContext& context, changelog::Reader& reader,
                                const engine::Snapshot& data, const DatabaseStatus& database,
                                changelog::RecordVisitor on_record);

}  // namespace tenantdb::txn
