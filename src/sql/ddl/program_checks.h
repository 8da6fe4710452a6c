#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"
#include "sql/preemption.h"

// The rules for a program's body that depend on its kind. Every function throws SqlError.
namespace tenantdb::sql {

// Makes the types of one program's variables. Those of one declaration share their ENUM or SET
// members, which would otherwise take the product of both lists' lengths in time and memory.
class VariableTypeFactory {
 public:
  explicit VariableTypeFactory(const Collation& default_collation)
      : default_collation_(default_collation) {}

  // Requires: `variable` has a type of its own, and outlives this object.
  Type make_type(const ast::VariableDeclaration& variable);

 private:
  const Collation& default_collation_;
  InterruptPoller poller_;
  absl::flat_hash_map<const std::string_view*, Type> member_types_;  // By the members' syntax.
};

// The type of a variable or function result. As in MariaDB, JSON is plain text outside a column.
Type get_program_value_type(Type declared_type);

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
