#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "sql/catalog/definitions.h"
#include "sql/error.h"
#include "sql/session.h"
#include "sql/session/system_variables.h"

// The state of a session that outlives a statement, and its encoding for another server.
namespace tenantdb::sql {

// The key for the name of a user variable, a prepared statement or a savepoint.
std::string fold_name(std::string_view name);

struct UserVariable {
  OwnedValue value;
  Type type;
};

// An entry of LOCK TABLES.
struct TableLock {
  QualifiedName table;
  // The name under which statements may use the table; empty for a table inside a locked view.
  std::string alias;
  bool is_write = false;
};

struct SessionSettings {
  std::string database;
  SystemVariables variables;
  // Both by fold_name().
  std::map<std::string, UserVariable, std::less<>> user_variables;
  std::map<std::string, PreparedStatement, std::less<>> prepared_statements;
  std::vector<TablePtr> temporary_tables;
  std::vector<TableLock> table_locks;
};

struct RowCounts {
  std::uint64_t last_insert_id = 0;
  std::uint64_t found_rows = 0;
  std::int64_t affected_rows = 0;  // -1 after a result set or an error.
};

struct SessionProgress {
  RowCounts counts;
  // Of the last statement that used a table or raised a condition.
  Diagnostics diagnostics;
};

void encode_settings(const SessionSettings& settings, std::string& output);
void encode_progress(const SessionProgress& progress, std::string& output);

// Both apply the input to the state of a new session. They throw SqlError, or mark the reader as
// failed, if it is malformed.
void decode_settings(ByteReader& input, SessionSettings& settings);
void decode_progress(ByteReader& input, SessionProgress& progress);

}  // namespace tenantdb::sql
