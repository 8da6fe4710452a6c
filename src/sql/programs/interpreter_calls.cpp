// The part of Interpreter that calls procedures and returns from them.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/programs/interpreter.h"
#include "sql/programs/program_cache.h"

namespace tenantdb::sql {
namespace {

using Role = ast::VariableDeclaration::Role;

bool is_assignable(const ast::Expression& argument, const CompiledProgram& caller) {
  if (const auto* variable = argument.try_as<ast::ProgramVariable>()) {
    const Role role = caller.get_syntax().variables[variable->index].role;
    return role != Role::kOldColumn &&
           (role != Role::kNewColumn || caller.get_definition().timing == TriggerTiming::kBefore);
  }
  const auto* user_variable = argument.try_as<ast::UserVariable>();
  return user_variable != nullptr && user_variable->assigned_value == nullptr;
}

}  // namespace

void Interpreter::check_call(const ast::Instruction& instruction,
                             const CompiledProgram& procedure) {
  const std::string& database = procedure.get_source().database;
  const std::string& name = procedure.get_definition().name;
  const auto depth = std::ranges::count_if(stack_.activations, [&](const auto& activation) {
    return activation->environment.is_of_program(ProgramKind::kProcedure, database, name);
  });
  if (const std::uint64_t limit = context_.get_variables().max_recursion_depth;
      static_cast<std::uint64_t>(depth) > limit) {
    throw_error(ErrorNumber::kRecursionDepthExceeded,
                "Recursive limit {} (as set by the max_sp_recursion_depth variable) was exceeded "
                "for routine {}",
                limit, name);
  }
  steps_.check_procedure(procedure);
  const ast::Program& syntax = procedure.get_syntax();
  if (syntax.parameter_count != instruction.expressions.size()) {
    throw_error(ErrorNumber::kWrongRoutineArgumentCount,
                "Incorrect number of arguments for PROCEDURE {}.{}; expected {}, got {}", database,
                name, syntax.parameter_count, instruction.expressions.size());
  }
  for (std::size_t index = 0; index < syntax.parameter_count; ++index) {
    if (syntax.variables[index].role != Role::kIn &&
        !is_assignable(*instruction.expressions[index], *get_activation().program)) {
      throw_error(ErrorNumber::kArgumentNotVariable,
                  "OUT or INOUT argument {} for routine {}.{} is not a variable or NEW "
                  "pseudo-variable in BEFORE trigger",
                  index + 1, database, name);
    }
  }
}

std::unique_ptr<Activation> Interpreter::make_callee(const ast::Instruction& instruction) {
  // After a success, a step for the arguments still follows from the state: its results fit any
  // procedure that passes the checks.
  absl::Cleanup record_failure = [this] { steps_.record_catalog_read(); };
  const std::shared_ptr<CatalogCache> catalog =
      CatalogCache::get_current(context_.get_transactions().get_manager());
  ProgramPtr procedure =
      ProgramCache(context_, *catalog)
          .get_routine(ProgramKind::kProcedure,
                       context_.resolve_database(instruction.procedure.database),
                       instruction.procedure.name, context_.get_session_login().get_login());
  check_call(instruction, *procedure);
  auto callee = std::make_unique<Activation>(std::move(procedure),
                                             get_activation().environment.definer, *catalog);
  std::move(record_failure).Cancel();
  return callee;
}

void Interpreter::call_procedure(const ast::Instruction& instruction, const Code& code) {
  std::unique_ptr<Activation> callee = make_callee(instruction);
  if (code.statement != nullptr) {
    const auto get_input = [&](std::size_t index, Value value) {
      return callee->program->get_syntax().variables[index].role != Role::kOut ? value : Value();
    };
    evaluate_expressions(
        code,
        [&](std::size_t index, Value value, const ExpressionType& type) {
          store_variable(*callee, static_cast<std::uint32_t>(index), get_input(index, value), type);
        },
        [&](std::size_t index, Value value, const ExpressionType& type) {
          return convert_for_variable(*callee, static_cast<std::uint32_t>(index),
                                      get_input(index, value), type);
        });
  }
  steps_.record_catalog_read();
  push_activation(std::move(callee));
  enter_activation();
}

void Interpreter::return_to_caller() {
  const std::unique_ptr<Activation> callee = stack_.pop_activation(context_);
  enter_activation();
  keeps_conditions_ = false;
  RowCounts& counts = context_.get_progress().counts;
  counts.affected_rows.returned_call_count =
      static_cast<std::int64_t>(counts.call_affected_rows - callee->initial_affected_rows);
  // The conditions that the callee has left count as those of the CALL statement.
  if (callee->diagnostics_version != stack_.diagnostics_version) {
    context_.get_diagnostics() = context_.get_progress().diagnostics;
  }
  assign_out_parameters(*callee);
  const std::uint32_t position = get_activation().position++;
  if (context_.get_diagnostics().count() != 0) {
    handle_conditions(position);
  }
}

void Interpreter::assign_out_parameters(const Activation& callee) {
  const Activation& caller = get_activation();
  const ProgramSource& source = caller.program->get_source();
  std::vector<ResultColumn> columns;
  std::vector<Value> row;
  for (std::uint32_t index = 0; index < callee.program->get_syntax().parameter_count; ++index) {
    const ast::VariableDeclaration& parameter = callee.program->get_syntax().variables[index];
    if (parameter.role == Role::kIn) {
      continue;
    }
    const Value value = callee.variables[index].get();
    const ExpressionType& type = callee.program->get_variable_types()[index];
    const ast::Expression& argument = *caller.get_instruction().expressions[index];
    const auto* variable = argument.try_as<ast::ProgramVariable>();
    if (variable == nullptr) {
      store_target({argument.as<ast::UserVariable>().name}, value, type);
    } else if (variable->index >= source.marker_variables.size()) {
      store_target({.index = variable->index}, value, type);
    } else if (source.sends_out_parameters) {
      columns.push_back({std::string(parameter.name), type, callee.program->get_source().database,
                         callee.program->get_definition().name});
      row.push_back(value);
    } else if (const std::string& name = source.marker_variables[variable->index]; !name.empty()) {
      store_target({name}, value, type);
    }
  }
  if (!columns.empty() && steps_.get_sink().accepts_out_parameters()) {
    steps_.end_result_set();
    const SystemVariables& variables = context_.get_variables();
    steps_.get_sink().send_columns(columns, {.collation = variables.result_collation,
                                             .time_zone = &variables.time_zone,
                                             .holds_out_parameters = true});
    steps_.get_sink().send_row(row);
  }
}

}  // namespace tenantdb::sql
