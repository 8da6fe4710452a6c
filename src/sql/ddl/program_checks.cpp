#include "sql/ddl/program_checks.h"

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/parser/parser.h"
#include "sql/session/system_variables.h"

namespace tenantdb::sql {
namespace {

using Role = ast::VariableDeclaration::Role;

constexpr std::size_t kMaxProgramBytes = std::size_t{1} << 20;

void validate_row_variable(const ProgramDefinition& trigger, const TableDefinition& table,
                           const ast::VariableDeclaration& variable) {
  const bool is_new = variable.role == Role::kNewColumn;
  if (trigger.event == (is_new ? TriggerEvent::kDelete : TriggerEvent::kInsert)) {
    throw_error(ErrorNumber::kTriggerLacksRow, "There is no {} row in on {} trigger",
                is_new ? "NEW" : "OLD", get_keyword(kTriggerEventKeywords, trigger.event));
  }
  if (variable.is_assigned && trigger.timing == TriggerTiming::kAfter) {
    throw_error(ErrorNumber::kTriggerCannotChangeRow,
                "Updating of NEW row is not allowed in after trigger");
  }
  get_row_column(table, variable);
}

// A misspelled local variable is an unknown system variable.
void validate_assignment(const ast::VariableAssignment& assignment, bool is_nested) {
  if (assignment.type != ast::VariableAssignment::Type::kSystemVariable ||
      assignment.scope == ast::VariableScope::kGlobal || is_replication_setting(assignment.name)) {
    return;
  }
  if (get_variable_definition(assignment.name).name == "autocommit" && is_nested) {
    throw_autocommit_in_function();
  }
}

}  // namespace

Type VariableTypeFactory::make_type(const ast::VariableDeclaration& variable) {
  poller_.poll_tick();
  const std::string_view* const key = variable.type.members.data();
  if (const auto entry = member_types_.find(key); entry != member_types_.end()) {
    return entry->second;
  }
  Type type = make_declared_type(variable.type, default_collation_, variable.name);
  if (!variable.type.members.empty()) {
    member_types_.emplace(key, type);
  }
  return type;
}

Type get_program_value_type(Type declared_type) {
  if (declared_type.id == TypeId::kJson) {
    declared_type.id = TypeId::kLongText;
  }
  return declared_type;
}

void throw_autocommit_in_function() {
  throw_error(ErrorNumber::kAutocommitInFunction,
              "Not allowed to set autocommit from a stored function or trigger");
}

const ast::Program& parse_definition(const ProgramDefinition& definition, Arena& arena,
                                     std::size_t marker_count) {
  return parse_program({definition.kind, definition.parameters, definition.body, marker_count},
                       make_dialect(definition.sql_mode, definition.client_charset), arena);
}

void validate_program(const ProgramDefinition& definition, const TableDefinition* table) {
  if (const std::size_t byte_count =
          definition.parameters.size() + definition.body.size() + definition.comment.size();
      byte_count > kMaxProgramBytes) {
    throw_error(ErrorNumber::kUserLimitReached,
                "The text of '{}' has {} bytes, and the limit is {}", definition.name, byte_count,
                kMaxProgramBytes);
  }
  Arena arena;
  const ast::Program& program = parse_definition(definition, arena);
  VariableTypeFactory types(*definition.database_collation);
  for (const ast::VariableDeclaration& variable : program.variables) {
    if (variable.role == Role::kNewColumn || variable.role == Role::kOldColumn) {
      validate_row_variable(definition, *table, variable);
    } else if (variable.anchor == nullptr) {
      types.make_type(variable);
    }
  }
  const bool is_nested =
      definition.kind == ProgramKind::kFunction || definition.kind == ProgramKind::kTrigger;
  for (const ast::Instruction& instruction : program.instructions) {
    if (instruction.statement != nullptr &&
        instruction.statement->kind == ast::StatementKind::kSet) {
      validate_assignment(instruction.statement->as<ast::Set>().assignments.front(), is_nested);
    }
  }
  if (is_nested) {
    require_nestable(program, definition.kind);
  }
  if (definition.kind == ProgramKind::kFunction &&
      std::ranges::count(program.instructions, ast::Operation::kReturn,
                         &ast::Instruction::operation) == 0) {
    throw_error(ErrorNumber::kFunctionLacksReturn, "No RETURN found in FUNCTION {}",
                definition.name);
  }
}

void require_nestable(const ast::Program& program, ProgramKind context) {
  if (program.has_dynamic_sql) {
    throw_error(ErrorNumber::kNotAllowedInFunction,
                "Dynamic SQL is not allowed in stored function or trigger");
  }
  if (program.has_result_sets) {
    throw_error(ErrorNumber::kResultSetInFunction, "Not allowed to return a result set from a {}",
                context == ProgramKind::kTrigger ? "trigger" : "function");
  }
  if (program.has_commits) {
    throw_error(ErrorNumber::kCommitInFunction,
                "Explicit or implicit commit is not allowed in stored function or trigger");
  }
  if (program.has_account_commands) {
    throw_not_supported("KILL and SET GLOBAL in a stored function or trigger");
  }
  if (program.has_savepoints) {
    throw_not_supported("savepoints in a stored function or trigger");
  }
}

std::uint32_t get_row_column(const TableDefinition& table,
                             const ast::VariableDeclaration& variable) {
  const std::optional<std::uint32_t> column = table.find_column(variable.name);
  if (!column) {
    throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in '{}'", variable.name,
                variable.role == Role::kNewColumn ? "NEW" : "OLD");
  }
  return *column;
}

}  // namespace tenantdb::sql
