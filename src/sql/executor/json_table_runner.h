#pragma once

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// Yields the rows for the document that the current slots give. Returns false if `consume` does.
bool run_json_table(const JsonTable& table, Execution& execution, RowConsumer consume);

}  // namespace tenantdb::sql
