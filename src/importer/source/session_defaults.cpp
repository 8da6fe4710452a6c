#include "importer/source/session_defaults.h"

#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

// Lists one zone for each distinct history since 1970.
constexpr const char* kZoneTablePath = "/usr/share/zoneinfo/zone1970.tab";

// Besides time_zone, these change the results of an application that does not set them.
constexpr std::string_view kTextVariables[] = {"sql_mode", "collation_server", "tx_isolation",
                                               "lc_time_names"};
constexpr std::string_view kNumberVariables[] = {"autocommit",
                                                 "check_constraint_checks",
                                                 "div_precision_increment",
                                                 "default_week_format",
                                                 "foreign_key_checks",
                                                 "group_concat_max_len",
                                                 "auto_increment_increment",
                                                 "auto_increment_offset",
                                                 "max_sp_recursion_depth"};

std::vector<absl::TimeZone> load_time_zones() {
  std::vector zones{absl::UTCTimeZone()};
  std::ifstream table(kZoneTablePath);
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, '\t');
    if (absl::TimeZone zone;
        !line.starts_with('#') && fields.size() > 2 && absl::LoadTimeZone(fields[2], &zone)) {
      zones.push_back(zone);
    }
  }
  return zones;
}

// The seconds before and at each transition of any zone, from 1970 until a year from now.
std::set<std::int64_t> list_transition_times(const std::vector<absl::TimeZone>& zones) {
  std::set<std::int64_t> times{0};
  const absl::Time end = absl::Now() + absl::Hours(24 * 366);
  for (const absl::TimeZone& zone : zones) {
    absl::TimeZone::CivilTransition transition;
    for (absl::Time time = absl::UnixEpoch(); zone.NextTransition(time, &transition);) {
      time = zone.At(transition.to).trans;
      if (time > end) {
        break;
      }
      times.insert({absl::ToUnixSeconds(time) - 1, absl::ToUnixSeconds(time)});
    }
  }
  return times;
}

// system_time_zone is only an abbreviation such as CET, which zones with other rules share.
Result<std::string> identify_system_time_zone(Connection& source) {
  const std::vector<absl::TimeZone> zones = load_time_zones();
  TDB_ASSIGN(const auto offsets,
             source.query_rows(fmt::format(
                 "SET STATEMENT time_zone = 'SYSTEM' FOR WITH times (t) AS (VALUES ({})) "
                 "SELECT t, TIMESTAMPDIFF(SECOND, '1970-01-01', FROM_UNIXTIME(t)) - t AS seconds "
                 "FROM times "
                 "HAVING seconds IS NOT NULL",
                 fmt::join(list_transition_times(zones), "),("))));
  for (const absl::TimeZone& zone : zones) {
    const auto has_offset = [&zone](const Row& row) {
      return zone.At(absl::FromUnixSeconds(std::stoll(row[0]))).offset == std::stoll(row[1]);
    };
    if (std::ranges::all_of(offsets, has_offset)) {
      return zone == absl::UTCTimeZone() ? "SYSTEM" : zone.name();
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "no zone of this machine's tzdata has the offsets of the source's system time "
                    "zone; name it with --system-time-zone");
}

}  // namespace

Result<std::string> read_session_defaults(Connection& source, const std::string& system_time_zone) {
  TDB_ASSIGN(Row values,
             source.query_row(fmt::format("SELECT @@global.time_zone, @@global.{}, @@global.{}",
                                          fmt::join(kTextVariables, ", @@global."),
                                          fmt::join(kNumberVariables, ", @@global."))));
  auto value = values.begin();
  if (*value == "SYSTEM") {
    TDB_ASSIGN(*value, system_time_zone.empty() ? identify_system_time_zone(source)
                                                : Result<std::string>(system_time_zone));
  }
  std::string statement = "SET GLOBAL time_zone = " + sql::quote_string(*value++);
  for (const std::string_view name : kTextVariables) {
    statement += fmt::format(", GLOBAL {} = {}", name, sql::quote_string(*value++));
  }
  for (const std::string_view name : kNumberVariables) {
    statement += fmt::format(", GLOBAL {} = {}", name, *value++);
  }
  return statement;
}

}  // namespace tenantdb::importer
