#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"
#include "sql/sql_mode.h"
#include "sql/types/time_zone.h"

// Definitions as SQL text, in the form that MariaDB prints.
namespace tenantdb::sql {

class SessionContext;

struct TableFormat {
  SqlMode sql_mode;
  TimeZone time_zone;
  std::optional<std::uint64_t> next_auto_increment;
};

// A `definer_name` is name@host.
std::string format_create_table(const Table& table, const TableFormat& format);
std::string format_create_table(SessionContext& context, const Table& table);
std::string format_create_view(const Table& view, std::string_view definer_name, SqlMode mode);
std::string format_create_view(SessionContext& context, const Table& view);
std::string get_definer_name(SessionContext& context, std::string_view definer);
std::string format_definer_clause(std::string_view definer_name);
std::string format_create_database(const Database& database, bool if_not_exists);

// What follows DEFAULT. Absent if the column has no default other than NULL.
std::optional<std::string> format_default(const ColumnDefinition& column, const TimeZone& time_zone,
                                          bool quotes_strings = true);
std::string format_current_timestamp(const Type& type);
std::string_view get_action_name(ReferentialAction action);
// Absent without an AUTO_INCREMENT column.
std::optional<std::uint64_t> find_next_auto_increment(SessionContext& context, const Table& table);

}  // namespace tenantdb::sql
