#pragma once

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// Runs the block's join and calls `consume` once per group, with the group's first row and its
// aggregates in the slots. Groups come in key order, unless the block sorts them afterwards.
void run_grouping(const QueryBlock& block, const JoinOrder& order, Execution& execution,
                  Continuation consume);

// Whether each aggregate needs only the first row of an index.
bool has_ordered_extrema(const QueryBlock& block, Execution& execution);

}  // namespace tenantdb::sql
