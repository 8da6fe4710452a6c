#pragma once

#include <absl/functional/function_ref.h>

#include "changelog/reader.h"
#include "engine/engine.h"
#include "txn/account.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Implements Replay::check_earlier_log(). `data` and `database` are as of one commit.
Result<void> check_retained_log(StoreContext& context, changelog::Reader& reader,
                                const engine::Snapshot& data, const DatabaseStatus& database,
                                changelog::RecordVisitor on_record);

// Publishes what `fill` writes as the next commit of an engine that no log backs, and flushes it
// when its memory is at the limit. Suspends.
Result<void> commit_to_scratch_engine(StoreContext& context, engine::Engine& engine,
                                      absl::FunctionRef<void(engine::Writer&)> fill);

}  // namespace tenantdb::txn
