#pragma once

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"

// The rules for a program's body that depend on its kind. Every function throws SqlError.
namespace tenantdb::sql {

// The result refers to `definition` and `arena`.
const ast::Program& parse_definition(const ProgramDefinition& definition, Arena& arena,
                                     std::size_t marker_count = 0);

// Checks a definition before it is stored. `table` is set for a trigger.
void validate_program(const ProgramDefinition& definition, const TableDefinition* table);

// Throws unless `program` can run within a statement, as part of a function or a trigger.
void require_nestable(const ast::Program& program, ProgramKind context);

[[noreturn]] void throw_autocommit_in_function();

// Returns the column that a trigger's NEW.name or OLD.name stands for.
std::uint32_t get_row_column(const TableDefinition& table,
                             const ast::VariableDeclaration& variable);

}  // namespace tenantdb::sql
