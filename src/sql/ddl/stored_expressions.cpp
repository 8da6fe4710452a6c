#include "sql/ddl/stored_expressions.h"

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/error.h"

namespace tenantdb::sql {

void validate_volatile_columns(const TableDefinition& definition) {
  for (const std::uint32_t index : list_volatile_columns(definition)) {
    const auto uses_column = [&](const std::string& text) {
      return list_used_columns(text, definition).contains(index);
    };
    const auto has_column = [index](const IndexDefinition& key) {
      return std::ranges::count(key.parts, index, &KeyPart::column_index) != 0;
    };
    if (definition.columns[index].is_declared_stored ||
        std::ranges::any_of(definition.indexes, has_column) ||
        std::ranges::any_of(definition.checks, uses_column, &CheckDefinition::expression) ||
        std::ranges::any_of(definition.columns, uses_column, &ColumnDefinition::check_expression)) {
      throw_error(ErrorNumber::kExpressionNotAllowed,
                  "Generated column '{}' depends on the clock or the session and cannot be stored, "
                  "indexed or checked",
                  definition.columns[index].name);
    }
  }
}

TableDefinition keep_verifiable_expressions(TableDefinition definition) {
  const std::set<std::uint32_t> zoned_columns = list_session_dependent_columns(definition);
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
