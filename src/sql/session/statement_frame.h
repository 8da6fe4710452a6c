#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/catalog/virtual_table.h"
#include "sql/executor/executor.h"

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
    table = {};
    table_observer = nullptr;
  }

  Arena arena;
  Diagnostics diagnostics;
  Executor executor;
  // Both are set while a prepared statement runs.
  std::optional<std::string_view> database_override;
  std::optional<SqlMode> sql_mode_override;
  StatementTable table;
  TableObserver table_observer;
  bool has_used_table = false;
  ProgramEnvironment* program = nullptr;  // Null unless the statement is part of one.

  // These are null in the outermost frame.
  StatementFrame* parent = nullptr;
  const Execution* invoker = nullptr;
  const ProgramEnvironment* invoked_program = nullptr;  // A function or a trigger.
  bool is_part_of_write = false;  // As in InnoDB, plain reads then take shared locks.
};

}  // namespace tenantdb::sql
