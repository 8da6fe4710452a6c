#pragma once

#include <cstdint>

#include "sql/executor/buffers.h"

namespace tenantdb::sql {

// Both return false if `consume` does.
bool run_query(const Query& query, Execution& execution, RowConsumer consume);
bool replay_rows(const RowBuffer& rows, Execution& execution, RowConsumer consume);

// The rows of the previous iteration of a recursive query that is running.
const RowBuffer& get_working_table(StateId working_table, Execution& execution);

}  // namespace tenantdb::sql
