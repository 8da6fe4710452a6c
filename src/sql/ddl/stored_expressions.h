#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "sql/binder/column_dependencies.h"
#include "sql/ddl/table_editor.h"

// Decides which of a table's checks and generated columns a stored row must satisfy.
namespace tenantdb::sql {

// Makes every row pass the column's check, also that of the type JSON. Expressions read the column
// as before.
void disable_check(ColumnDefinition& column);

// Throws error 1901 if the stored value of a volatile generated column could be read.
void validate_volatile_columns(const TableDefinition& definition, const TableDefinition& original);

// Throws error 1901 or 4029 if an expression needs a value that is assigned after it is evaluated,
// unless `original` has such an expression already.
void validate_evaluation_order(const TableDefinition& definition, const TableDefinition& original);

// Returns `original` without the expressions that a correct stored row need not satisfy: those
// that depend on the writer's session, and the implicit checks of JSON columns.
TableDefinition keep_verifiable_expressions(const TableDefinition& original);

// Returns the draft's definition without its checks, and without the STORED expressions whose text,
// rules and inputs are as in `original`. A copy into it keeps their results.
TableDefinition keep_changed_expressions(const TableDefinition& original, const TableDraft& draft);

}  // namespace tenantdb::sql
