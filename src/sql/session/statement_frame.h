#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/executor.h"
#include "sql/show/result_table.h"

namespace tenantdb::sql {

// The name under which a StatementTable is found. No identifier can contain NUL.
inline constexpr std::string_view kStatementTableName("\0", 1);

// A table that exists only for the running statement.
struct StatementTable {
  const Table* table = nullptr;
  std::span<const std::vector<Cell>> rows;  // Set for a virtual table.
};

using TableObserver =
    std::function<void(std::string_view database, std::string_view name, bool is_temporary)>;

// What the statements of a running stored program use instead of the session's settings.
struct ProgramEnvironment {
  bool is_of_program(ProgramKind kind, std::string_view database_name,
                     std::string_view name) const {
    return definition->kind == kind && database == database_name && definition->name == name;
  }

  const ProgramDefinition* definition = nullptr;
  std::string_view database;
  SqlMode sql_mode;  // SET changes it until the program ends.
  ProgramVariables variables;
  std::string_view definer;  // It is empty if the session's own privileges apply.
};

// The state that belongs to one running statement. A statement that runs within another one has a
// frame of its own, and shares the transaction, the inputs and the limits of the outermost one.
struct StatementFrame {
  // Releases the statement's memory, and prepares the frame for the next statement. The conditions
  // stay until that one starts.
  void reset() {
    arena.reset();
    database_override.reset();
    sql_mode_override.reset();
    client_collation_override = connection_collation_override = nullptr;
    table = {};
    local_file.reset();
    table_observer = nullptr;
    checks_lock_privileges = false;
  }

  Arena arena;
  Diagnostics diagnostics;
  Executor executor;
  // These are set while a prepared statement runs.
  std::optional<std::string_view> database_override;
  std::optional<SqlMode> sql_mode_override;
  const Collation* client_collation_override = nullptr;
  const Collation* connection_collation_override = nullptr;
  StatementTable table;
  std::optional<std::string_view> local_file;
  TableObserver table_observer;
  // Each table in a view needs the privileges for LOCK TABLES.
  bool checks_lock_privileges = false;
  // The statement's conditions replace the last ones, even if it raises none.
  bool has_used_table = false;
  ProgramEnvironment* program = nullptr;  // Null unless the statement is part of one.
  // Unless empty, it names a statement whose stored functions must not change anything, because it
  // could commit their changes halfway, or run them again.
  std::string_view effect_restriction;
  // A function that may change anything throws DeferredEffects while the statement is bound.
  bool defers_effects = false;
  const char* stack_base = nullptr;  // Of the outermost statement.

  // These are null in the outermost frame.
  StatementFrame* parent = nullptr;
  const Execution* invoker = nullptr;
  const ProgramEnvironment* invoked_program = nullptr;  // A function or a trigger.
  bool is_part_of_write = false;  // As in InnoDB, plain reads then take shared locks.
};

}  // namespace tenantdb::sql
