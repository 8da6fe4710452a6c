#pragma once

#include <vector>

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// MariaDB's columns.
const std::vector<ResultColumn>& get_explain_columns();

// Yields one row for each source of each query block, in the order in which they would be joined.
void explain_plan(Execution& execution, RowConsumer consume);

}  // namespace tenantdb::sql
