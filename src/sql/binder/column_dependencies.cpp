#include "sql/binder/column_dependencies.h"

#include <algorithm>
#include <array>

#include "sql/error.h"
#include "sql/parser/lexer.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/planner/nodes.h"

namespace tenantdb::sql {
namespace {

void visit_expression(const std::string& text, const PrintOptions& visitors) {
  if (text.empty()) return;
  Arena arena;
  print_expression(parse_expression(text, arena), visitors);
}

bool contains_call(const std::string& text, bool (*predicate)(const ast::Call&)) {
  bool is_called = false;
  const auto inspect = [&](const ast::Expression& node) {
    const auto* call = node.try_as<ast::Call>();
    is_called |= call != nullptr && predicate(*call);
  };
  visit_expression(text, {.inspect = inspect});
  return is_called;
}

bool has_floating_or_long_literal(const std::string& text) {
  Lexer lexer(text, {});
  for (Token token; (token = lexer.read_token()).type != TokenType::kEnd;) {
    if (token.type == TokenType::kFloat ||
        (token.type == TokenType::kDecimal && token.text.size() > Decimal::kMaxScale))
      return true;
  }
  return false;
}

// Release 0.3.0 differs for floating-point operands, for literals beyond Decimal::kMaxScale, and
// where a number or a string is read as a date or time.
bool may_have_corrected_result(const std::string& text, const Type& target,
                               const TableDefinition& definition) {
  constexpr std::string_view kNonTemporalNames =
      " * + - / < <= <=> <> = > >= abs and between case char_length coalesce concat concat_ws crc32"
      " hex if ifnull in isnull lcase left like ltrim md5 negate not nullif octet_length or regexp"
      " replace reverse right rtrim sha sha2 substr substring_index trim ucase unhex ";
  bool may_convert_times = target.is_temporal();
  const auto inspect = [&](const ast::Expression& node) {
    const auto* call = node.try_as<ast::Call>();
    may_convert_times |=
        call == nullptr ||
        (!call->arguments.empty() && !call->name.starts_with("json_") &&
         kNonTemporalNames.find(fmt::format(" {} ", call->name)) == std::string_view::npos);
  };
  visit_expression(text, {.inspect = inspect});
  return has_floating_or_long_literal(text) ||
         std::ranges::any_of(list_used_columns(text, definition), [&](std::uint32_t index) {
           const Type& type = definition.columns[index].type;
           return type.is_floating() || (may_convert_times && !type.is_temporal());
         });
}

}  // namespace

bool is_volatile_call(const ast::Call& call) {
  constexpr std::string_view kNames =
      " get_lock is_free_lock is_used_lock last_insert_id rand random_bytes release_all_locks"
      " release_lock sleep sysdate uuid uuid_short ";
  return kNames.find(fmt::format(" {} ", call.name)) != std::string_view::npos;
}

bool is_deterministic(const ast::Call& call) {
  constexpr std::string_view kNames =
      " connection_id curdate current_date current_time current_timestamp current_user curtime"
      " database found_rows localtime localtimestamp now row_count schema session_user system_user"
      " user utc_date utc_time utc_timestamp version ";
  return !is_volatile_call(call) &&
         kNames.find(fmt::format(" {} ", call.name)) == std::string_view::npos &&
         (call.name != "unix_timestamp" || !call.arguments.empty());
}

bool uses_time_locale(const ast::Call& call) {
  if (call.name != "date_format" || call.arguments.size() != 2) {
    return call.name == "dayname" || call.name == "monthname";
  }
  const auto* format = call.arguments[1]->try_as<ast::Literal>();
  return format == nullptr ||
         std::ranges::any_of(std::array{"%M", "%b", "%W", "%a"}, [format](const char* specifier) {
           return format->value.find(specifier) != std::string_view::npos;
         });
}

bool calls_time_zone_function(const std::string& text) {
  return contains_call(text, [](const ast::Call& call) {
    return call.name == "from_unixtime" || call.name == "unix_timestamp";
  });
}

bool may_depend_on_table_collation(const std::string& text) {
  return !is_ascii(text) || contains_call(text, [](const ast::Call& call) {
    constexpr std::string_view kIndependentNames =
        " * + - / and case coalesce concat concat_ws if ifnull isnull json_extract json_unquote"
        " json_valid json_value negate not or ";
    // These take the collation of a first argument that is a column.
    constexpr std::string_view kColumnCollatedNames =
        " < <= <=> <> = > >= between char_length date in length year ";
    const std::string name = fmt::format(" {} ", call.name);
    return !call.arguments.empty() && kIndependentNames.find(name) == std::string_view::npos &&
           (kColumnCollatedNames.find(name) == std::string_view::npos ||
            call.arguments.front()->kind != ast::ExpressionKind::kColumn);
  });
}

bool has_corrected_expressions(const TableDefinition& definition) {
  const auto is_corrected = [&](const std::string& text, const Type& target = {}) {
    return may_have_corrected_result(text, target, definition);
  };
  return std::ranges::any_of(definition.checks, is_corrected, &CheckDefinition::expression) ||
         std::ranges::any_of(definition.columns, [&](const ColumnDefinition& column) {
           return is_corrected(column.generated_expression, column.type) ||
                  is_corrected(column.default_expression, column.type) ||
                  is_corrected(column.check_expression);
         });
}

bool has_division(const TableDefinition& definition) {
  const auto divides = [](const std::string& text) {
    return contains_call(text, [](const ast::Call& call) { return call.name == "/"; });
  };
  return std::ranges::any_of(definition.checks, divides, &CheckDefinition::expression) ||
         std::ranges::any_of(definition.columns, [&](const ColumnDefinition& column) {
           return (!column.is_index_expression() && divides(column.generated_expression)) ||
                  divides(column.default_expression) || divides(column.check_expression);
         });
}

bool has_preset_default_expression(const ColumnDefinition& column,
                                   const TableDefinition& definition) {
  const auto depends_on_session = [](const ast::Call& call) {
    return uses_time_locale(call) || call.name == "from_unixtime" ||
           (call.name == "date_format" && call.arguments.size() == 2) ||
           (call.name == "week" && call.arguments.size() == 1);
  };
  return is_constant_expression(column.default_expression, definition) &&
         !contains_call(column.default_expression, depends_on_session);
}

std::set<std::uint32_t> list_used_columns(const std::string& text,
                                          const TableDefinition& definition) {
  std::set<std::uint32_t> columns;
  const auto record_column = [&](const ast::Column& column) {
    if (const auto index = definition.find_column(column.name)) columns.insert(*index);
    return std::string();
  };
  visit_expression(text, {.map_column = record_column});
  return columns;
}

bool is_constant_expression(const std::string& text, const TableDefinition& definition) {
  return !text.empty() && list_used_columns(text, definition).empty() &&
         !contains_call(text, [](const ast::Call& call) { return !is_deterministic(call); });
}

void add_dependent_columns(const TableDefinition& definition, std::set<std::uint32_t>& columns) {
  // Generated columns are computed in column order, so one pass finds them all.
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    for (const std::uint32_t input :
         list_used_columns(definition.columns[index].generated_expression, definition)) {
      if (columns.contains(input)) columns.insert(index);
    }
  }
}

std::vector<GeneratedColumn> plan_generated_columns(const TableDefinition& definition,
                                                    const WriteTarget& target,
                                                    const SlotList& read_slots) {
  const auto reads_any = [&](std::uint32_t column, const std::set<std::uint32_t>& inputs) {
    return std::ranges::any_of(list_slots(*target.column_expressions[column]), [&](Slot slot) {
      return inputs.contains(slot - target.first_slot);
    });
  };
  std::set<std::uint32_t> pending;
  for (std::uint32_t column = 0; column < definition.columns.size(); ++column) {
    if (definition.columns[column].is_generated()) pending.insert(column);
  }
  if (pending.empty()) return {};

  std::vector<GeneratedColumn> result;
  std::set<std::uint32_t> id_dependents;
  if (target.auto_increment_column) id_dependents.insert(*target.auto_increment_column);
  while (!pending.empty()) {
    const auto ready = std::ranges::find_if(
        pending, [&](std::uint32_t column) { return !reads_any(column, pending); });
    const std::uint32_t column = ready != pending.end() ? *ready : *pending.begin();
    pending.erase(column);
    result.push_back({.column = column, .reads_auto_increment = reads_any(column, id_dependents)});
    if (result.back().reads_auto_increment) id_dependents.insert(column);
  }

  std::set<std::uint32_t> enforced;
  const auto enforce_slot = [&](Slot slot) { enforced.insert(slot - target.first_slot); };
  std::ranges::for_each(read_slots, enforce_slot);
  for (const CheckRule& check : target.checks) visit_slots(*check.condition, enforce_slot);
  for (const IndexDefinition& index : definition.indexes) {
    for (const KeyPart& part : index.parts) enforced.insert(part.column_index);
  }
  const std::set<std::uint32_t> recomputed = list_recomputed_columns(definition);
  for (auto entry = result.rbegin(); entry != result.rend(); ++entry) {
    entry->is_recomputed = recomputed.contains(entry->column);
    entry->ignores_warnings =
        !definition.columns[entry->column].is_declared_stored && !enforced.contains(entry->column);
    if (!entry->ignores_warnings)
      visit_slots(*target.column_expressions[entry->column], enforce_slot);
  }
  return result;
}

std::set<std::uint32_t> list_volatile_columns(const TableDefinition& definition) {
  const auto is_volatile = [](const ast::Call& call) {
    return !is_deterministic(call) || uses_time_locale(call);
  };
  std::set<std::uint32_t> columns;
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    if (contains_call(definition.columns[index].generated_expression, is_volatile))
      columns.insert(index);
  }
  if (!columns.empty()) add_dependent_columns(definition, columns);
  return columns;
}

std::set<std::uint32_t> list_session_dependent_columns(const TableDefinition& definition) {
  std::set<std::uint32_t> columns = list_volatile_columns(definition);
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    const ColumnDefinition& column = definition.columns[index];
    if (column.type.id == TypeId::kTimestamp ||
        calls_time_zone_function(column.generated_expression)) {
      columns.insert(index);
    }
  }
  if (!columns.empty()) add_dependent_columns(definition, columns);
  return columns;
}

std::set<std::uint32_t> list_outdated_virtual_columns(const TableDefinition& definition) {
  std::set<std::uint32_t> columns;
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    const ColumnDefinition& column = definition.columns[index];
    if (!column.is_generated() || column.is_declared_stored || definition.is_indexed(index))
      continue;
    if (definition.has_legacy_expressions ||
        (!definition.requires_current_expressions &&
         may_have_corrected_result(column.generated_expression, column.type, definition)))
      columns.insert(index);
  }
  return columns;
}

// A TIME that is converted to a date takes the current day. An indexed column keeps its stored
// value, so that its index stays usable.
std::set<std::uint32_t> list_recomputed_columns(const TableDefinition& definition) {
  std::set<std::uint32_t> columns = list_outdated_virtual_columns(definition);
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    if (definition.columns[index].type.id == TypeId::kTime) columns.insert(index);
  }
  if (!columns.empty()) add_dependent_columns(definition, columns);
  for (const IndexDefinition& index : definition.indexes) {
    for (const KeyPart& part : index.parts) columns.erase(part.column_index);
  }
  columns.merge(list_session_dependent_columns(definition));
  std::erase_if(columns, [&](std::uint32_t index) {
    const ColumnDefinition& column = definition.columns[index];
    return !column.is_generated() || column.is_declared_stored || column.is_index_expression();
  });
  return columns;
}

bool is_session_dependent(const std::string& text, const TableDefinition& definition) {
  const std::set<std::uint32_t> inputs = list_used_columns(text, definition);
  return calls_time_zone_function(text) ||
         (!inputs.empty() &&
          std::ranges::any_of(list_session_dependent_columns(definition),
                              [&](std::uint32_t index) { return inputs.contains(index); }));
}

std::string make_json_check(std::string_view column_name) {
  return fmt::format("json_valid({})", quote_identifier(column_name));
}

}  // namespace tenantdb::sql
