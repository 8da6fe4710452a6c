#include "sql/executor/select_runner.h"

#include <algorithm>

#include "sql/executor/block_runner.h"
#include "sql/executor/output_timing.h"
#include "sql/scoped_value.h"

namespace tenantdb::sql {
namespace {

[[noreturn]] void throw_too_many_rows() {
  throw_error(ErrorNumber::kTooManyRows, "Result consisted of more than one row");
}

void assign_user_variable(const std::string& name, Value value, const QueryBlock& block,
                          std::size_t column, Execution& execution) {
  const ExpressionType& type = block.columns[column].type;
  execution.get_host().set_user_variable(
      name, value, type.id == TypeId::kNull ? get_assigned_type(*block.outputs[column]) : type);
}

// The interpreter assigns the variable itself afterwards, and reports the conversion's conditions.
Value convert_silently(Value value, const ExpressionType& type, const ExpressionType& target_type,
                       ConversionContext context) {
  Diagnostics ignored_warnings;
  context.diagnostics = &ignored_warnings;
  context.are_warnings_errors = false;
  return convert_for_assignment(value, type, target_type, {}, context);
}

// Returns copies of the program's variables that the plan reads, or none if it reads no target.
// The originals must not change before the statement has ended, since it may have to run again.
std::vector<OwnedValue> copy_variables(const SelectPlan& select, Execution& execution) {
  const std::vector<std::uint32_t>& indexes = execution.plan().program_variables;
  const auto is_read = [&](const SelectPlan::Target& target) {
    return target.program_variable && std::ranges::count(indexes, *target.program_variable) != 0;
  };
  std::vector<OwnedValue> copies;
  if (std::any_of(select.ordered_targets.begin(), select.ordered_targets.end() - 1, is_read)) {
    copies.resize(std::ranges::max(indexes) + 1);
    for (const std::uint32_t index : indexes) copies[index] = execution.program_variables[index];
  }
  return copies;
}

std::span<const Value> evaluate_in_order(const SelectPlan& select, Execution& execution) {
  const QueryBlock& block = *select.block;
  std::vector<OwnedValue> copies = copy_variables(select, execution);
  const ScopedValue variables(execution.program_variables,
                              copies.empty() ? execution.program_variables : copies.data());
  const std::span<Value> row = execution.arena->create_array<Value>(block.outputs.size());
  const std::span<OutputTiming> timings = execution.arena->create_array<OutputTiming>(row.size());
  const auto evaluate_output = [&](std::size_t column) {
    // As in SET, strict mode makes a warning in the value of a program's variable an error.
    const bool is_strict = timings[column].obeys_strict_mode && execution.sql_mode.is_strict() &&
                           select.ordered_targets[column].program_variable;
    const ScopedValue strictness(execution.are_warnings_errors,
                                 execution.are_warnings_errors || is_strict);
    row[column] = block.outputs[column]->evaluate(execution).copy_to(*execution.arena);
  };
  for (std::size_t column = 0; column < row.size(); ++column) {
    timings[column] = get_output_timing(select, column, execution);
    if (timings[column].precedes_assignments) evaluate_output(column);
  }
  for (std::size_t column = 0; column < row.size(); ++column) {
    const auto& [index, name] = select.ordered_targets[column];
    if (!timings[column].precedes_assignments) evaluate_output(column);
    if (!index) {
      assign_user_variable(name, row[column], block, column, execution);
    } else if (*index < copies.size()) {
      copies[*index].assign(convert_silently(row[column], block.columns[column].type,
                                             execution.statement().program_variables.types[*index],
                                             execution));
    }
  }
  return row;
}

}  // namespace

std::uint64_t run_select(const SelectPlan& select, Execution& execution, RowConsumer consume,
                         std::uint64_t default_limit) {
  if (select.ordered_targets.empty()) [[likely]]
    return run_block(*select.block, execution, consume, default_limit).found_rows;
  bool has_row = false;
  const auto evaluate_row = [&](std::span<const Value>) {
    if (std::exchange(has_row, true)) throw_too_many_rows();
    return consume(evaluate_in_order(select, execution));
  };
  return run_block(*select.block, execution, evaluate_row, default_limit,
                   /*evaluates_outputs=*/false)
      .found_rows;
}

void select_into_variables(const SelectPlan& select, Execution& execution,
                           ExecutionResult& result) {
  const auto assign_row = [&](std::span<const Value> row) {
    if (result.affected_rows++ != 0) throw_too_many_rows();
    for (std::size_t column = select.ordered_targets.size(); column < row.size(); ++column) {
      assign_user_variable(select.into_variables[column], row[column], *select.block, column,
                           execution);
    }
    return true;
  };
  result.found_rows = run_select(select, execution, assign_row, kNoRowLimit);
  if (result.affected_rows == 0) {
    execution.warn(ErrorNumber::kNoRowsFetched, std::string(kNoRowsMessage));
  }
}

}  // namespace tenantdb::sql
