#pragma once

#include "sql/ddl/table_editor.h"

// Maintains IndexDefinition::write_position. InnoDB appends a new index to its list, and returns to
// the order of the definition when it rebuilds the table.
namespace tenantdb::sql {

// For a new or rebuilt table.
void reset_write_positions(TableDefinition& definition);
bool has_initial_write_positions(const TableDefinition& definition);

// `draft` is the result of applying `statement` to `original`.
void update_write_positions(const TableDefinition& original, const ast::AlterTable& statement,
                            bool checks_foreign_keys, TableDraft& draft);

}  // namespace tenantdb::sql
