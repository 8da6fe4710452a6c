#include "sql/programs/compiled_program.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "sql/binder/binder.h"
#include "sql/binder/column_dependencies.h"
#include "sql/binder/scope.h"
#include "sql/ddl/program_checks.h"
#include "sql/ddl/schema_change.h"

namespace tenantdb::sql {
namespace {

using Role = ast::VariableDeclaration::Role;

// Each statement of a procedure has a time and random inputs of its own. A function or a trigger
// has those of the invoking statement.
constexpr auto kClockFunctions = std::to_array<std::string_view>(
    {"curdate", "current_date", "current_time", "current_timestamp", "curtime", "localtime",
     "localtimestamp", "now", "unix_timestamp", "utc_date", "utc_time", "utc_timestamp"});
constexpr auto kSessionFunctions = std::to_array<std::string_view>(
    {"get_lock", "is_free_lock", "is_used_lock", "release_all_locks", "release_lock", "sleep"});

bool reads_statement_inputs(const ast::Expression& node) {
  const auto* call = node.try_as<ast::Call>();
  return call != nullptr && (std::ranges::count(kClockFunctions, call->name) != 0 ||
                             (is_volatile_call(*call) && call->name != "last_insert_id"));
}

bool needs_statement(const ast::Expression& node) {
  using enum ast::ExpressionKind;
  if (const auto* call = node.try_as<ast::Call>()) {
    return may_be_stored_call(*call) || std::ranges::count(kSessionFunctions, call->name) != 0 ||
           (call->name == "last_insert_id" && !call->arguments.empty());
  }
  return std::ranges::count(std::array{kLiteral, kProgramVariable, kCast, kCollate, kRow},
                            node.kind) == 0;
}

std::string make_unique_cache_key() {
  // No normalized statement starts with a backslash.
  static std::atomic<std::uint64_t> last_number = 0;
  return fmt::format("\\{}", ++last_number);
}

}  // namespace

DirectExpressions bind_direct_expressions(const ast::Instruction& instruction,
                                          const StatementContext& context) {
  DirectExpressions bound;
  for (const ast::Expression* expression : instruction.expressions) {
    Plan plan;
    TableResolver tables(context, {});
    bound.expressions.push_back(
        bind_expression(*expression, {context, tables, expression->text}, plan));
    bound.depend_on_variable_values |= plan.depends_on_variable_values;
  }
  return bound;
}

CompiledProgram::CompiledProgram(ProgramSource source, TableDefinitionPtr table,
                                 SessionContext& context, CatalogCache& catalog,
                                 std::optional<TypingSettings> settings)
    : source_(std::move(source)),
      table_(std::move(table)),
      arena_({context.get_memory_limits().get_memory_limit().byte_count}),
      syntax_(parse_definition(get_definition(), arena_, source_.marker_variables.size())) {
  const ProgramDefinition& definition = get_definition();
  VariableTypeFactory types(*definition.database_collation);
  for (std::uint32_t index = 0; index < syntax_.variables.size(); ++index) {
    add_variable(index, types, catalog);
  }

  ProgramEnvironment environment{
      &definition, source_.database, definition.sql_mode, {source_.variable_types.data()}};
  StatementContext statement = context.make_statement_context(environment);
  if (settings) {
    statement.typing.division_scale_increment = settings->division_scale_increment;
    statement.typing.has_time_zone_transitions = settings->has_time_zone_transitions;
  }
  typing_ = statement.typing;
  code_.reserve(syntax_.instructions.size());
  TickObserver ticks;
  for (const ast::Instruction& instruction : syntax_.instructions) {
    code_.push_back(compile_instruction(instruction, statement));
    if (ticks.has_advanced()) {
      context.get_timer().check_interrupt();
    }
  }
}

bool CompiledProgram::matches_settings(const SystemVariables& variables, SqlMode sql_mode) const {
  return typing_.sql_mode == sql_mode &&
         typing_.division_scale_increment == static_cast<int>(variables.division_scale_increment) &&
         typing_.has_time_zone_transitions == variables.time_zone.has_transitions();
}

void CompiledProgram::add_variable(std::uint32_t index, VariableTypeFactory& types,
                                   CatalogCache& catalog) {
  const ast::VariableDeclaration& variable = syntax_.variables[index];
  if (index < source_.variable_types.size()) {
    return;
  }
  ExpressionType type;
  if (variable.role == Role::kNewColumn || variable.role == Role::kOldColumn) {
    row_variables_.push_back(
        {index, get_row_column(*table_, variable), variable.role == Role::kNewColumn});
    type = ExpressionType(table_->columns[row_variables_.back().column].type);
  } else if (const ast::Column* anchor = variable.anchor) {
    const QualifiedName name{
        anchor->table.database.empty() ? source_.database : std::string(anchor->table.database),
        std::string(anchor->table.name)};
    const Table* table = catalog.find_table(name.database, name.name);
    if (table == nullptr) {
      throw_no_such_table(name);
    }
    const std::optional<std::uint32_t> column = table->definition->find_column(anchor->name);
    if (!column) {
      throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in '{}'", anchor->name,
                  name.name);
    }
    type = ExpressionType(get_program_value_type(table->definition->columns[*column].type));
  } else {
    type = get_program_value_type(types.make_type(variable));
  }
  source_.variable_types.push_back(type.with_nullable(true));
}

CompiledProgram::Code CompiledProgram::compile_instruction(const ast::Instruction& instruction,
                                                           const StatementContext& context) {
  const ProgramKind kind = get_definition().kind;
  Code code{instruction.expressions.empty() ? instruction.statement
                                            : make_select(instruction.expressions)};
  const bool runs_once = kind == ProgramKind::kAnonymous && syntax_.instructions.size() == 1;
  if (code.statement != nullptr && code.statement->kind <= ast::StatementKind::kDelete &&
      !runs_once) {
    code.cache_key = {.key = make_unique_cache_key(), .text = code.statement->text};
  }
  const bool has_fixed_time = kind == ProgramKind::kFunction || kind == ProgramKind::kTrigger;
  if (std::ranges::none_of(instruction.expressions, [&](const ast::Expression* expression) {
        return contains_node(*expression, needs_statement) ||
               (!has_fixed_time && contains_node(*expression, reads_statement_inputs));
      })) {
    try {
      code.direct = bind_direct_expressions(instruction, context);
    } catch (const SqlError&) {
      // An invalid expression is an error only if it is ever reached.
    }
  }
  return code;
}

const ast::Statement* CompiledProgram::make_select(ast::ExpressionList expressions) {
  const std::span<ast::SelectItem> items = arena_.create_array<ast::SelectItem>(expressions.size());
  for (std::size_t index = 0; index < items.size(); ++index) {
    items[index] = {expressions[index], ""};
  }
  auto& select = *arena_.create<ast::Select>();
  select.items = items;
  auto& statement = *arena_.create<ast::SelectStatement>();
  statement.query = &select;
  statement.is_assigned = true;
  statement.is_expression_list = true;
  statement.text = {expressions.front()->text.begin(), expressions.back()->text.end()};
  return &statement;
}

}  // namespace tenantdb::sql
