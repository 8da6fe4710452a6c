#pragma once

#include <vector>

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// What the conditions of a step that reads a virtual table say about its single columns. The
// filters are valid during the statement, and overwrite the slots of those columns.
std::vector<VirtualTableFilter> list_virtual_table_filters(const JoinStep& step,
                                                           Execution& execution);

}  // namespace tenantdb::sql
