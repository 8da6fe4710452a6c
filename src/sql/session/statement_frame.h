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

// The state that belongs to one running statement.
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
};

}  // namespace tenantdb::sql
