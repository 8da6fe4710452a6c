#pragma once

#include "sql/executor/execution.h"
#include "sql/executor/executor.h"

namespace tenantdb::sql {

// Both fill `result`, and pass the rows of RETURNING to `consume`.
void run_insert(const InsertPlan& plan, Execution& execution, RowConsumer consume,
                ExecutionResult& result);
void run_modify(const ModifyPlan& plan, Execution& execution, RowConsumer consume,
                ExecutionResult& result);

// Evaluates RETURNING, if the statement has it, on the row in the slots.
inline void emit_returning(const Returning& returning, Execution& execution, RowConsumer consume) {
  if (returning.outputs.empty()) return;
  const std::span<Value> row = execution.arena->create_array<Value>(returning.outputs.size());
  for (std::size_t column = 0; column < row.size(); ++column) {
    row[column] = returning.outputs[column]->evaluate(execution);
  }
  consume(row);
}

}  // namespace tenantdb::sql
