#pragma once

#include "sql/executor/open_tables.h"

namespace tenantdb::sql {

// Passes what each table, view and function name of `plan` refers to, also inside those functions,
// to SessionAccess::record_name_binding(). Requires: TableLocker has locked `tables`.
void record_name_bindings(const Plan& plan, const TableList& tables,
                          const StatementContext& context, TableResolver& resolver);

}  // namespace tenantdb::sql
