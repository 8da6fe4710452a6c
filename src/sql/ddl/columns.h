#pragma once

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"
#include "sql/result_sink.h"

// Builds column definitions. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

ColumnDefinition make_column(SessionContext& context, const ast::ColumnDefinition& syntax,
                             const Collation& table_collation);
// For a variable, a parameter or the result of a stored program.
Type make_declared_type(const ast::DataType& syntax, const Collation& default_collation,
                        std::string_view name);
// For CREATE TABLE ... SELECT.
ColumnDefinition make_column(SessionContext& context, const ResultColumn& result_column);

// A null `value` removes the default.
void set_default(SessionContext& context, ColumnDefinition& column, const ast::Expression* value,
                 const Collation& table_collation);
// Returns NULL if the default is not constant, or fails.
OwnedValue evaluate_constant_default(SessionContext& context, const ColumnDefinition& column,
                                     const TableDefinition& table);
// ALTER TABLE ... CONVERT TO CHARACTER SET.
void convert_column(SessionContext& context, ColumnDefinition& column, const Collation& collation);

// The text to store for a default, a check or a generated column.
std::string print_table_expression(SessionContext& context, const ast::Expression& expression,
                                   bool must_be_deterministic = true);

// Whether every stored value and key of `old_type` is valid, and means the same, in `new_type`.
bool is_widening(const Type& old_type, const Type& new_type);
// Whether InnoDB can change the column without converting its values.
bool keeps_innodb_format(const ColumnDefinition& old_column, const ColumnDefinition& column);

// About the bytes that MariaDB counts towards its row and key size limits, so that dumps load
// there.
std::uint64_t get_stored_size(const Type& type);

// As print_table_expression(), for a value that is stored and so must not follow lc_time_names.
std::string print_generated_expression(SessionContext& context, const ast::Expression& expression);

// CHARACTER SET DEFAULT means that of `parent`: the database of a table, or the server.
const Collation& resolve_character_set_clause(const ast::CharacterSetClause& clause,
                                              const Collation& current, const Collation& parent);

}  // namespace tenantdb::sql
