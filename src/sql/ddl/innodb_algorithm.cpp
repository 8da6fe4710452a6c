#include "sql/ddl/innodb_algorithm.h"

#include <algorithm>

#include "sql/binder/column_dependencies.h"
#include "sql/ddl/columns.h"

namespace tenantdb::sql {

bool is_copied_in_mariadb(const TableDefinition& original, const ast::AlterTable& statement,
                          bool checks_foreign_keys, const TableDraft& draft) {
  const TableDefinition& definition = draft.definition;
  const bool has_stored_column =
      std::ranges::any_of(definition.columns, &ColumnDefinition::is_declared_stored);
  for (std::size_t index = 0; index < definition.columns.size(); ++index) {
    const ColumnDefinition& column = definition.columns[index];
    if (const std::optional<std::uint32_t> source = draft.source_columns[index]) {
      const ColumnDefinition& old_column = original.columns[*source];
      if (!keeps_innodb_format(old_column, column) ||
          (column.is_declared_stored && draft.regenerated_columns.contains(*source)) ||
          (has_stored_column && old_column.type.is_nullable != column.type.is_nullable)) {
        return true;
      }
    } else if (column.is_declared_stored ||
               (column.default_kind == DefaultKind::kExpression &&
                !is_constant_expression(column.default_expression, definition))) {
      return true;
    }
  }
  return original.engine != TableEngine::kInnoDb || definition.engine != TableEngine::kInnoDb ||
         statement.requires_copy || (original.has_primary_key() && !definition.has_primary_key()) ||
         (draft.added_foreign_key_count != 0 && checks_foreign_keys) ||
         std::ranges::count(statement.changes, ast::TableChange::Type::kAddCheck,
                            &ast::TableChange::type) != 0;
}

}  // namespace tenantdb::sql
