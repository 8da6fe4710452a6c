#pragma once

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// Calls `consume` with each row of the join in its sources' slots. Returns false if `consume` does.
bool run_join(const Join& join, Execution& execution, Continuation consume);

}  // namespace tenantdb::sql
