#include "sql/ddl/stored_expressions.h"

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/error.h"

namespace tenantdb::sql {

namespace {

// Whether a stored value, an index or a check depends on the column's value at the time of a write.
bool is_stored_or_checked(const TableDefinition& definition, std::uint32_t index) {
  const auto uses_column = [&](const std::string& text) {
    return list_used_columns(text, definition).contains(index);
  };
  const ColumnDefinition& column = definition.columns[index];
  return column.is_declared_stored || (column.is_generated() && definition.is_indexed(index)) ||
         std::ranges::any_of(definition.checks, uses_column, &CheckDefinition::expression) ||
         std::ranges::any_of(definition.columns, uses_column, &ColumnDefinition::check_expression);
}

std::optional<SqlError> find_evaluation_order_error(const TableDefinition& definition) {
  const std::vector<ColumnDefinition>& columns = definition.columns;
  const auto make_id_error = [&](std::uint32_t index) {
    return SqlError(ErrorNumber::kExpressionNotAllowed,
                    fmt::format("Column '{}' depends on AUTO_INCREMENT and cannot be used by a "
                                "stored or indexed expression, a default or a check",
                                columns[index].name));
  };
  for (std::uint32_t index = 0; index < columns.size(); ++index) {
    const ColumnDefinition& column = columns[index];
    const bool is_default = !column.is_generated();
    for (const std::uint32_t input : list_used_columns(
             is_default ? column.default_expression : column.generated_expression, definition)) {
      if (is_default && columns[input].is_auto_increment) return make_id_error(input);
      // Constant defaults are evaluated first, then the other defaults, then generated columns,
      // each in column order.
      const bool has_variable_default =
          columns[input].default_kind > DefaultKind::kValue &&
          !is_constant_expression(columns[input].default_expression, definition);
      const bool is_later = columns[input].is_generated()
                                ? is_default || input >= index
                                : is_default && input >= index && has_variable_default;
      if (is_later) {
        return SqlError(
            ErrorNumber::kUninitializedColumnReference,
            fmt::format("The expression of column '{}' reads column '{}', which is computed later",
                        column.name, columns[input].name));
      }
    }
  }
  std::set<std::uint32_t> id_dependents;
  if (const auto index = definition.find_auto_increment_column()) id_dependents.insert(*index);
  add_dependent_columns(definition, id_dependents);
  for (const std::uint32_t index : id_dependents) {
    if (is_stored_or_checked(definition, index)) return make_id_error(index);
  }
  return std::nullopt;
}

bool keeps_values(const ColumnDefinition& old_column, const ColumnDefinition& column) {
  const Type& old_type = old_column.type;
  const Type& type = column.type;
  return have_same_definition(old_type, type) && old_type.length == type.length &&
         old_type.is_zerofill == type.is_zerofill && (type.is_nullable || !old_type.is_nullable) &&
         old_column.is_auto_increment == column.is_auto_increment &&
         old_column.has_json_check() == column.has_json_check() &&
         old_column.is_declared_stored == column.is_declared_stored;
}

}  // namespace

void validate_evaluation_order(const TableDefinition& definition, const TableDefinition& original) {
  const std::optional<SqlError> error = find_evaluation_order_error(definition);
  if (error && !find_evaluation_order_error(original)) throw SqlError(*error);
}

void validate_volatile_columns(const TableDefinition& definition, const TableDefinition& original) {
  const auto is_existing = [&](const ColumnDefinition& column) {
    return std::ranges::any_of(list_volatile_columns(original), [&](std::uint32_t index) {
      return original.columns[index].name == column.name &&
             original.columns[index].generated_expression == column.generated_expression &&
             is_stored_or_checked(original, index);
    });
  };
  for (const std::uint32_t index : list_volatile_columns(definition)) {
    if (is_stored_or_checked(definition, index) && !is_existing(definition.columns[index])) {
      throw_error(ErrorNumber::kExpressionNotAllowed,
                  "Generated column '{}' depends on the clock or the session and cannot be stored, "
                  "indexed or checked",
                  definition.columns[index].name);
    }
  }
}

void disable_check(ColumnDefinition& column) {
  column.check_expression = column.has_json_check() ? "json_valid('1')" : "1";
}

TableDefinition keep_verifiable_expressions(const TableDefinition& original) {
  TableDefinition definition = original;
  for (const std::uint32_t index : list_session_dependent_columns(original))
    definition.columns[index].generated_expression.clear();
  for (ColumnDefinition& column : definition.columns) {
    if (column.check_expression == make_json_check(column.name) ||
        is_session_dependent(column.check_expression, original)) {
      disable_check(column);
    }
  }
  std::erase_if(definition.checks, [&](const CheckDefinition& check) {
    return is_session_dependent(check.expression, original);
  });
  return definition;
}

TableDefinition keep_changed_expressions(const TableDefinition& original, const TableDraft& draft) {
  TableDefinition definition = draft.definition;
  std::set<std::uint32_t> unchanged_columns;
  const auto is_unaffected = [&](const std::string& text) {
    return text.empty() ||
           (definition.has_legacy_expressions == original.has_legacy_expressions &&
            (definition.collation == original.collation || !may_depend_on_table_collation(text)) &&
            std::ranges::includes(unchanged_columns, list_used_columns(text, definition)));
  };
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    if (!draft.source_columns[index]) continue;
    ColumnDefinition& column = definition.columns[index];
    const ColumnDefinition& old_column = original.columns[*draft.source_columns[index]];
    const bool takes_other_name =
        column.name != old_column.name && original.find_column(column.name);
    if (takes_other_name || draft.regenerated_columns.contains(*draft.source_columns[index]) ||
        !keeps_values(old_column, column) || !is_unaffected(column.generated_expression))
      continue;
    unchanged_columns.insert(index);
    if (column.is_declared_stored) column.generated_expression.clear();
  }
  std::ranges::for_each(definition.columns, disable_check);
  definition.checks.clear();
  return definition;
}

}  // namespace tenantdb::sql
