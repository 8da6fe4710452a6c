#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/show/information_schema.h"

// The read-only tables of the `mysql` database, which describe the session's own account. The
// database is in no list of databases, so that dumps and panels leave it alone.
namespace tenantdb::sql {

inline constexpr std::string_view kSystemDatabaseName = "mysql";

bool has_own_system_database(SessionContext& context);
// False if the account has created a database of that name, which then hides these tables.
inline bool is_system_database(SessionContext& context, std::string_view database) {
  return database == kSystemDatabaseName && !has_own_system_database(context);
}

// The results live as long as the process.
std::span<const TablePtr> list_system_tables();
const Table* find_system_table(std::string_view name);
// `access` has TableAccess bits. Only a login that manages logins may read their tables.
void require_system_table_access(SessionContext& context, std::string_view name,
                                 std::uint8_t access);
void scan_system_table(SessionContext& context, const Table& table, CellConsumer consume);

}  // namespace tenantdb::sql
