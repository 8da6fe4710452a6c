#include "sql/ddl/innodb_algorithm.h"

#include <algorithm>

#include "sql/binder/column_dependencies.h"
#include "sql/ddl/columns.h"

namespace tenantdb::sql {
namespace {

// InnoDB adds or drops a VIRTUAL column only beside other drops and new plain indexes.
bool mixes_virtual_column_change(const TableDefinition& original, const ast::AlterTable& statement,
                                 const TableDefinition& definition) {
  using enum ast::TableChange::Type;
  const auto is_virtual = [](const TableDefinition& table, std::string_view name) {
    const std::optional<std::uint32_t> index = table.find_column(name);
    return index && table.columns[*index].is_generated() &&
           !table.columns[*index].is_declared_stored;
  };
  bool has_virtual_change = false;
  bool has_other_change =
      requests_rebuild(statement) || statement.options.auto_increment ||
      statement.options.comment || original.collation != definition.collation ||
      std::ranges::any_of(definition.indexes, [](const IndexDefinition& index) {
        return index.is_unique() && index.write_position == IndexDefinition::kNewWritePosition;
      });
  for (const ast::TableChange& change : statement.changes) {
    if ((change.type == kAddColumn && is_virtual(definition, change.column->name)) ||
        (change.type == kDropColumn && is_virtual(original, change.name))) {
      has_virtual_change = true;
    } else {
      has_other_change |=
          change.type != kDropColumn && change.type != kDropIndex && change.type != kAddIndex;
    }
  }
  return has_virtual_change && has_other_change;
}

bool restates_stored_column(const TableDefinition& original, const ast::AlterTable& statement) {
  return std::ranges::any_of(statement.changes, [&](const ast::TableChange& change) {
    const std::optional<std::uint32_t> index = original.find_column(change.name);
    return change.type == ast::TableChange::Type::kChangeColumn && index &&
           original.columns[*index].is_declared_stored;
  });
}

// MyISAM, Aria and MEMORY change only names, defaults and comments in place.
bool changes_files(const TableDefinition& original, const ast::AlterTable& statement,
                   const TableDraft& draft) {
  const TableDefinition& definition = draft.definition;
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    const Type& type = definition.columns[index].type;
    if (draft.source_columns[index] != index ||
        !have_same_definition(original.columns[index].type, type) ||
        original.columns[index].type.is_nullable != type.is_nullable) {
      return true;
    }
  }
  return requests_rebuild(statement) || statement.options.auto_increment ||
         definition.columns.size() != original.columns.size() ||
         definition.indexes.size() != original.indexes.size() ||
         definition.collation != original.collation ||
         std::ranges::count(definition.indexes, IndexDefinition::kNewWritePosition,
                            &IndexDefinition::write_position) != 0;
}

}  // namespace

bool requests_rebuild(const ast::AlterTable& statement) {
  return statement.forces_rebuild || statement.requires_copy || !statement.options.engine.empty() ||
         !statement.options.row_format.empty();
}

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
  return mixes_virtual_column_change(original, statement, definition) ||
         restates_stored_column(original, statement) || original.engine != definition.engine ||
         (definition.engine != TableEngine::kInnoDb && changes_files(original, statement, draft)) ||
         statement.requires_copy || (original.has_primary_key() && !definition.has_primary_key()) ||
         (draft.added_foreign_key_count != 0 && checks_foreign_keys) ||
         std::ranges::count(statement.changes, ast::TableChange::Type::kAddCheck,
                            &ast::TableChange::type) != 0;
}

}  // namespace tenantdb::sql
