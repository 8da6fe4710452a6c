#include "sql/ddl/stored_expressions.h"

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

void visit_expression(const std::string& text, const PrintOptions& visitors) {
  if (text.empty()) return;
  Arena arena;
  print_expression(parse_expression(text, arena), visitors);
}

bool calls_time_zone_function(const std::string& text) {
  bool is_called = false;
  const auto inspect = [&is_called](const ast::Expression& node) {
    const auto* call = node.try_as<ast::Call>();
    is_called |=
        call != nullptr && (call->name == "from_unixtime" || call->name == "unix_timestamp");
  };
  visit_expression(text, {.inspect = inspect});
  return is_called;
}

}  // namespace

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

void add_dependent_columns(const TableDefinition& definition, std::set<std::uint32_t>& columns) {
  // Generated columns are computed in column order, so one pass finds them all.
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    for (const std::uint32_t input :
         list_used_columns(definition.columns[index].generated_expression, definition)) {
      if (columns.contains(input)) columns.insert(index);
    }
  }
}

TableDefinition keep_verifiable_expressions(TableDefinition definition) {
  std::set<std::uint32_t> zoned_columns;
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    const ColumnDefinition& column = definition.columns[index];
    if (column.type.id == TypeId::kTimestamp ||
        calls_time_zone_function(column.generated_expression)) {
      zoned_columns.insert(index);
    }
  }
  add_dependent_columns(definition, zoned_columns);
  const auto depends_on_time_zone = [&](const std::string& text) {
    return calls_time_zone_function(text) ||
           std::ranges::any_of(list_used_columns(text, definition),
                               [&](std::uint32_t index) { return zoned_columns.contains(index); });
  };
  for (const std::uint32_t index : zoned_columns)
    definition.columns[index].generated_expression.clear();
  for (ColumnDefinition& column : definition.columns) {
    if (column.check_expression == make_json_check(column.name) ||
        depends_on_time_zone(column.check_expression)) {
      column.check_expression = kSatisfiedCheck;
    }
  }
  std::erase_if(definition.checks, [&](const CheckDefinition& check) {
    return depends_on_time_zone(check.expression);
  });
  return definition;
}

}  // namespace tenantdb::sql
