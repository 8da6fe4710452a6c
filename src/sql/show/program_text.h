#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/catalog/program_definition.h"

// Stored programs as SQL text, in the form that MariaDB prints.
namespace tenantdb::sql {

// The result is in the program's own character set and dialect. `table_name` is a trigger's.
std::string format_create_program(const ProgramDefinition& program, std::string_view definer_name,
                                  std::string_view table_name = {});
// Returns what precedes the unit, such as 5 or '1:30'. Requires: schedule.is_recurring().
std::string format_interval(const EventSchedule& schedule);
// Converts seconds since 1970 to a packed datetime in the event's time zone.
std::int64_t to_local_time(const EventSchedule& schedule, std::int64_t time);

}  // namespace tenantdb::sql
