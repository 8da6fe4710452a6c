#pragma once

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// Buffers the rows that `produce` yields, computes the block's window functions over them, and
// calls `consume` for each row, in the order of the last window.
void run_windows(const QueryBlock& block, Execution& execution,
                 absl::FunctionRef<void(Continuation)> produce, Continuation consume);

}  // namespace tenantdb::sql
