#pragma once

#include <cstdint>

#include "sql/executor/execution.h"
#include "sql/executor/executor.h"

// Runs a SELECT statement, and assigns the variables of its INTO clause from left to right.
namespace tenantdb::sql {

// Returns the value for FOUND_ROWS(). `default_limit` applies if the query has no LIMIT.
std::uint64_t run_select(const SelectPlan& select, Execution& execution, RowConsumer consume,
                         std::uint64_t default_limit);
// For a plan with SelectPlan::into_variables.
void select_into_variables(const SelectPlan& select, Execution& execution, ExecutionResult& result);

}  // namespace tenantdb::sql
