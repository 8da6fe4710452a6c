#pragma once

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// Call it after a SELECT or its EXPLAIN. The first SELECT of a table starts the transaction's
// snapshot even if it needs no row of it, unless constants make its block empty. Under an empty
// outer block or EXPLAIN, MariaDB still reads the rows of constant unique keys, and MIN and MAX.
void acquire_snapshot_for_unevaluated_blocks(Execution& execution);

// Whether MariaDB reads the source's only row while it optimizes the query.
bool has_constant_unique_key(const Source& source);

}  // namespace tenantdb::sql
