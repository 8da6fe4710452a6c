#pragma once

#include "sql/ddl/table_editor.h"

namespace tenantdb::sql {

// Whether the statement asks for new rows, whatever else it changes.
bool requests_rebuild(const ast::AlterTable& statement);

// Whether MariaDB would copy the table, and so evaluate all its expressions again, instead of
// leaving the change to InnoDB. `draft` is the result of applying `statement` to `original`.
bool is_copied_in_mariadb(const TableDefinition& original, const ast::AlterTable& statement,
                          bool checks_foreign_keys, const TableDraft& draft);

}  // namespace tenantdb::sql
