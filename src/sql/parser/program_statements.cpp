// The statements of a stored program that contain no other statement.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/parser/grammar.h"
#include "sql/parser/program_builder.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::Instruction;
using ast::Operation;
using Kind = ast::StatementKind;
using SymbolKind = ProgramBuilder::SymbolKind;

DiagnosticsItem parse_item(TokenStream& tokens, DiagnosticsItem first, DiagnosticsItem last) {
  tokens.reject_any({"ROW_NUMBER"}, "condition item ");
  for (auto index = static_cast<std::size_t>(first); index <= static_cast<std::size_t>(last);
       ++index) {
    if (tokens.accept(ast::kDiagnosticsItemKeywords[index])) {
      return static_cast<DiagnosticsItem>(index);
    }
  }
  tokens.throw_syntax_error();
}

Instruction parse_signal(TokenStream& tokens, Operation operation) {
  Instruction signal{operation};
  if (operation == Operation::kSignal || tokens.is_at("SQLSTATE") || tokens.is_at_identifier()) {
    signal.sql_state = (tokens.is_at("SQLSTATE")
                            ? parse_condition_value(tokens)
                            : tokens.get_program()
                                  ->get_symbol(SymbolKind::kCondition, tokens.read_identifier())
                                  .condition)
                           .sql_state;
    if (signal.sql_state.empty()) {
      throw_error(ErrorNumber::kSignalNeedsSqlState,
                  "SIGNAL/RESIGNAL can only use a CONDITION defined with SQLSTATE");
    }
  }
  if (tokens.accept("SET")) {
    ListBuilder<DiagnosticsItem> items;
    signal.expressions = tokens.read_list([&items](TokenStream& stream) {
      const DiagnosticsItem item =
          parse_item(stream, DiagnosticsItem::kClassOrigin, DiagnosticsItem::kErrorNumber);
      if (std::ranges::count(items, item) != 0) {
        throw_error(ErrorNumber::kDuplicateSignalItem, "Duplicate condition information item '{}'",
                    get_keyword(ast::kDiagnosticsItemKeywords, item));
      }
      items.push_back(item);
      stream.expect("=");
      return parse_primary(stream);
    });
    signal.items = tokens.copy_list(items);
  }
  return signal;
}

Instruction parse_get_diagnostics(TokenStream& tokens) {
  tokens.accept("CURRENT");
  tokens.expect("DIAGNOSTICS");
  Instruction get{Operation::kGetDiagnostics};
  if (tokens.accept("CONDITION")) {
    const ast::Expression* number = parse_primary(tokens);
    get.expressions = tokens.copy_list(&number, 1);
  }
  ListBuilder<DiagnosticsItem> items;
  get.targets = tokens.read_list([&](TokenStream& stream) {
    const ast::VariableTarget target = parse_variable_target(stream);
    stream.expect("=");
    items.push_back(
        get.expressions.empty()
            ? parse_item(stream, DiagnosticsItem::kConditionCount, DiagnosticsItem::kRowCount)
            : parse_item(stream, DiagnosticsItem::kSqlState, DiagnosticsItem::kErrorNumber));
    return target;
  });
  get.items = tokens.copy_list(items);
  return get;
}

ast::ExpressionList parse_optional_arguments(TokenStream& tokens) {
  if (!tokens.accept("(") || tokens.accept(")")) {
    return {};
  }
  const ast::ExpressionList arguments = tokens.read_list(parse_expression);
  tokens.expect(")");
  return arguments;
}

Instruction parse_call(TokenStream& tokens, ProgramBuilder& program) {
  Instruction call{.operation = Operation::kCall, .procedure = tokens.read_table_name()};
  call.expressions = parse_optional_arguments(tokens);
  program.get_program().has_side_effects = true;
  return call;
}

Instruction parse_open(TokenStream& tokens, ProgramBuilder& program) {
  const std::string_view name = tokens.read_identifier();
  const ProgramBuilder::Symbol cursor = program.get_symbol(SymbolKind::kCursor, name);
  const ast::ExpressionList arguments = parse_optional_arguments(tokens);
  if (arguments.size() != cursor.cursor_parameters.size()) {
    throw_error(ErrorNumber::kWrongCursorArgumentCount, "Incorrect parameter count to cursor '{}'",
                name);
  }
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    program.add_assignment(*cursor.cursor_parameters[index].index, arguments[index]);
  }
  return {.operation = Operation::kOpenCursor, .statement = cursor.query, .cursor = cursor.index};
}

std::uint32_t read_cursor(TokenStream& tokens) {
  return tokens.get_program()->get_symbol(SymbolKind::kCursor, tokens.read_identifier()).index;
}

Instruction parse_fetch(TokenStream& tokens) {
  if (!tokens.accept("NEXT", "FROM")) {
    tokens.accept("FROM");
  }
  Instruction fetch{.operation = Operation::kFetch, .cursor = read_cursor(tokens)};
  tokens.expect("INTO");
  fetch.targets = tokens.read_list(parse_variable_target);
  return fetch;
}

std::optional<Instruction> try_parse_instruction(TokenStream& tokens, ProgramBuilder& program) {
  if (tokens.accept("RETURN")) {
    if (program.get_kind() != ProgramKind::kFunction) {
      throw_error(ErrorNumber::kReturnOutsideFunction, "RETURN is only allowed in a FUNCTION");
    }
    const ast::Expression* value = parse_expression(tokens);
    return Instruction{.operation = Operation::kReturn, .expressions = tokens.copy_list(&value, 1)};
  }
  if (tokens.accept("CALL")) {
    return parse_call(tokens, program);
  }
  if (tokens.accept("OPEN")) {
    return parse_open(tokens, program);
  }
  if (tokens.accept("FETCH")) {
    return parse_fetch(tokens);
  }
  if (tokens.accept("CLOSE")) {
    return Instruction{.operation = Operation::kCloseCursor, .cursor = read_cursor(tokens)};
  }
  if (tokens.accept("SIGNAL")) {
    return parse_signal(tokens, Operation::kSignal);
  }
  if (tokens.accept("RESIGNAL")) {
    return parse_signal(tokens, Operation::kResignal);
  }
  return tokens.accept("GET") ? std::optional(parse_get_diagnostics(tokens)) : std::nullopt;
}

// Unlike outside a program, each assignment sees the earlier ones.
void add_assignments(TokenStream& tokens, ProgramBuilder& program, const ast::Set& set) {
  for (const ast::VariableAssignment& assignment : set.assignments) {
    if (assignment.type != ast::VariableAssignment::Type::kProgramVariable) {
      auto& single = tokens.create<ast::Set>() = set;
      single.assignments = {&assignment, 1};
      program.get_program().has_account_commands |= assignment.scope == ast::VariableScope::kGlobal;
      program.add_instruction({.statement = &single});
    } else if (program.try_mark_assigned(assignment.variable_index)) {
      program.add_assignment(assignment.variable_index, assignment.value);
    } else {
      throw_error(ErrorNumber::kTriggerCannotChangeRow,
                  "Updating of OLD row is not allowed in trigger");
    }
  }
}

bool has_result_set(const ast::Statement& statement) {
  switch (statement.kind) {
    case Kind::kSelect:
      return statement.as<ast::SelectStatement>().into_variables.empty();
    case Kind::kInsert:
      return !statement.as<ast::InsertStatement>().returning.empty();
    case Kind::kDelete:
      return !statement.as<ast::DeleteStatement>().returning.empty();
    default:
      return statement.kind == Kind::kExplain || statement.kind == Kind::kShow ||
             statement.kind == Kind::kMaintainTable;
  }
}

void record_effects(const ast::Statement& statement, ast::Program& program) {
  program.has_result_sets |= has_result_set(statement);
  switch (statement.kind) {
    case Kind::kSelect:
    case Kind::kExplain:
    case Kind::kShow:
    case Kind::kDo:
      return;
    case Kind::kInsert:
    case Kind::kUpdate:
    case Kind::kDelete:
      break;
    case Kind::kKill:
      program.has_account_commands = true;
      break;
    case Kind::kSavepoint:
      program.has_savepoints = true;
      break;
    case Kind::kPrepare:
    case Kind::kExecute:
    case Kind::kDeallocate:
      program.has_dynamic_sql = true;
      break;
    case Kind::kCreateTable:
      program.has_commits |= !statement.as<ast::CreateTable>().is_temporary;
      break;
    case Kind::kDropTable:
      program.has_commits |= !statement.as<ast::DropTable>().is_temporary;
      break;
    default:
      program.has_commits = true;
  }
  program.has_side_effects = true;
}

// An unqualified column in an UPDATE of several tables may belong to any of them.
std::vector<ast::TableName> list_written_tables(const ast::Statement& statement) {
  if (const auto* insert = statement.try_as<ast::InsertStatement>()) {
    return {insert->table};
  }
  const auto* update = statement.try_as<ast::UpdateStatement>();
  const auto* deletion = statement.try_as<ast::DeleteStatement>();
  if (update == nullptr && deletion == nullptr) {
    return {};
  }
  const auto is_target = [&](std::string_view alias) {
    if (deletion != nullptr) {
      return deletion->targets.empty() ||
             std::ranges::count(deletion->targets, alias, &ast::TableName::name) != 0;
    }
    return std::ranges::any_of(update->assignments, [&](const ast::Assignment& assignment) {
      return assignment.column->table.name.empty() || assignment.column->table.name == alias;
    });
  };
  std::vector<ast::TableName> names;
  for (std::vector pending{update != nullptr ? update->tables : deletion->tables};
       !pending.empty();) {
    const ast::TableReference* reference = pending.back();
    pending.pop_back();
    if (const auto* join = reference->try_as<ast::Join>()) {
      pending.insert(pending.end(), {join->left, join->right});
    } else if (const auto* table = reference->try_as<ast::NamedTable>();
               table != nullptr &&
               is_target(table->alias.empty() ? table->name.name : table->alias)) {
      names.push_back(table->name);
    }
  }
  return names;
}

void add_sql_statement(TokenStream& tokens, ProgramBuilder& program) {
  for (const std::string_view keyword : {"USE", "LOCK", "UNLOCK", "LOAD"}) {
    if (tokens.is_at(keyword)) {
      throw_error(ErrorNumber::kNotAllowedInProgram, "{} is not allowed in stored procedures",
                  keyword);
    }
  }
  const std::size_t first_table = program.get_table_count();
  ast::Statement& statement = parse_any_statement(tokens);
  if (const auto* set = statement.try_as<ast::Set>()) {
    return add_assignments(tokens, program, *set);
  }
  const ast::Statement* inner = &statement;
  while (const auto* wrapper = inner->try_as<ast::SetStatement>()) {
    inner = wrapper->statement;
  }
  record_effects(*inner, program.get_program());
  for (const ast::TableName& name : list_written_tables(*inner)) {
    program.mark_table_written(first_table, name);
  }
  Instruction instruction{.statement = &statement,
                          .may_send_rows = has_result_set(*inner) || inner->kind == Kind::kExecute};
  if (inner->kind == Kind::kSelect && !has_result_set(*inner)) {
    // The node is still private to the parser.
    auto& select = const_cast<ast::SelectStatement&>(inner->as<ast::SelectStatement>());
    instruction.operation = Operation::kSelectInto;
    instruction.targets = select.program_targets = std::exchange(select.into_variables, {});
    select.is_assigned = true;
  }
  program.add_instruction(instruction);
}

}  // namespace

ast::HandlerCondition parse_condition_value(TokenStream& tokens) {
  if (!tokens.accept("SQLSTATE")) {
    const std::uint32_t number = tokens.read_length();
    if (number == 0) {
      throw_error(ErrorNumber::kWrongValue, "Incorrect CONDITION value: '0'");
    }
    return {ast::HandlerCondition::Type::kErrorNumber, number};
  }
  tokens.accept("VALUE");
  const std::string_view state = tokens.read_string();
  const auto is_valid = [](char byte) {
    return absl::ascii_isdigit(byte) || absl::ascii_isupper(byte);
  };
  if (state.size() != 5 || state.starts_with("00") || !std::ranges::all_of(state, is_valid)) {
    throw_error(ErrorNumber::kBadSqlState, "Bad SQLSTATE: '{}'", state);
  }
  return {.type = ast::HandlerCondition::Type::kSqlState, .sql_state = state};
}

void record_used_table(TokenStream& tokens, const ast::TableName& name) {
  if (tokens.get_program() != nullptr) {
    tokens.get_program()->add_table(name);
  }
}

ast::TableName read_used_table(TokenStream& tokens) {
  const ast::TableName name = tokens.read_table_name();
  record_used_table(tokens, name);
  return name;
}

ast::VariableTarget parse_variable_target(TokenStream& tokens) {
  if (tokens.get_token().type == TokenType::kUserVariable) {
    return {tokens.read_user_variable()};
  }
  const std::string_view name = tokens.read_identifier();
  if (tokens.get_program() == nullptr) {
    throw_error(ErrorNumber::kUndeclaredVariable, "Undeclared variable: {}", name);
  }
  return {.index = tokens.get_program()->get_symbol(SymbolKind::kVariable, name).index};
}

void parse_simple_statement(TokenStream& tokens) {
  ProgramBuilder& program = *tokens.get_program();
  if (const std::optional<Instruction> instruction = try_parse_instruction(tokens, program)) {
    program.add_instruction(*instruction);
  } else {
    add_sql_statement(tokens, program);
  }
}

}  // namespace tenantdb::sql::grammar
