#pragma once

#include <string>

#include "importer/connection.h"
#include "importer/source/schema.h"

// Values travel as text that loses nothing: strings as their stored bytes, floating-point numbers
// with the digits of a DOUBLE, ENUM, SET and BIT values as numbers, and TIMESTAMP values in UTC.
namespace tenantdb::importer {

// The mode and the disabled checks admit every value that MariaDB can have stored. The binlog has
// the rows that triggers wrote, so they must not run again.
inline constexpr std::string_view kDestinationSettings =
    "SET NAMES utf8mb4, character_set_results = binary, time_zone = '+00:00', "
    "sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES,NO_BACKSLASH_ESCAPES', "
    "auto_increment_increment = 1, auto_increment_offset = 1, "
    "check_constraint_checks = 0, foreign_key_checks = 0, "
    "tenantdb_run_triggers = 0, wait_timeout = 604800";

// Selects all columns but the virtual ones, whose values can depend on the reader. The names of
// ENUM and SET values follow, so that a comparison covers them too. If the table has a virtual JSON
// column, the last item has its values for malformed text.
std::string format_select(const Table& table);
std::vector<std::string> list_select_items(const Table& table);  // Those of format_select().
// Ends with VALUES, and names all columns but the generated ones.
std::string format_insert_prefix(const Table& table);

// Both write literals for a session with kDestinationSettings.
void append_literal(std::string& output, const Column& column, Field value);
std::string quote_text(std::string_view text);

}  // namespace tenantdb::importer
