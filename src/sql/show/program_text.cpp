#include "sql/show/program_text.h"

#include <absl/strings/str_replace.h>

#include "sql/functions/interval.h"
#include "sql/parser/printer.h"
#include "sql/show/show_create.h"

namespace tenantdb::sql {
namespace {

std::string quote_comment(const ProgramDefinition& program) {
  return program.sql_mode.has(SqlMode::kNoBackslashEscapes)
             ? fmt::format("'{}'", absl::StrReplaceAll(program.comment, {{"'", "''"}}))
             : quote_string(program.comment);
}

std::string format_time(const EventSchedule& schedule, std::int64_t time) {
  std::string text = "'";
  append_datetime(text, unpack_datetime(to_local_time(schedule, time)), 0);
  return text + "'";
}

std::string format_routine_clauses(const ProgramDefinition& routine) {
  std::string text;
  if (routine.kind == ProgramKind::kFunction) {
    const Type& type = routine.return_type;
    text = " RETURNS " + format_type(type);
    if (type.get_charset() != Charset::kBinary && !type.is_uuid()) {
      text += fmt::format(" CHARSET {} COLLATE {}", get_charset_name(type.get_charset()),
                          type.collation->name);
    }
  }
  text += '\n';
  if (routine.data_access != DataAccess::kContainsSql) {
    text += fmt::format("    {}\n", get_keyword(kDataAccessKeywords, routine.data_access));
  }
  text += routine.is_deterministic ? "    DETERMINISTIC\n" : "";
  text += routine.has_invoker_rights ? "    SQL SECURITY INVOKER\n" : "";
  return routine.comment.empty() ? text
                                 : fmt::format("{}    COMMENT {}\n", text, quote_comment(routine));
}

std::string format_event_clauses(const ProgramDefinition& event) {
  constexpr auto kStatusKeywords =
      std::to_array<std::string_view>({"ENABLE", "DISABLE", "DISABLE ON SLAVE"});
  const EventSchedule& schedule = event.schedule;
  return fmt::format(
      " ON SCHEDULE {} {}{} ON COMPLETION {}PRESERVE {}{} DO ",
      schedule.is_recurring()
          ? fmt::format("EVERY {} {} STARTS", format_interval(schedule), schedule.interval_unit)
          : "AT",
      format_time(schedule, schedule.start_time),
      schedule.end_time ? " ENDS " + format_time(schedule, *schedule.end_time) : "",
      schedule.is_preserved ? "" : "NOT ", get_keyword(kStatusKeywords, schedule.status),
      event.comment.empty() ? "" : " COMMENT " + quote_comment(event));
}

}  // namespace

std::int64_t to_local_time(const EventSchedule& schedule, std::int64_t time) {
  return TimeZone::parse(schedule.time_zone)
      .value_or(TimeZone())
      .to_local(from_unix_microseconds(time * kMicrosecondsPerSecond));
}

std::string format_interval(const EventSchedule& schedule) {
  constexpr std::string_view kSeparators = " -  ::";  // Before each of IntervalFields::Field.
  const IntervalFields fields = get_interval_fields(*parse_interval_unit(schedule.interval_unit));
  std::int64_t rest = schedule.interval_months + schedule.interval_seconds * kMicrosecondsPerSecond;
  std::string text;
  for (int field = fields.first; field <= fields.last; ++field) {
    const std::int64_t size = fields.multiplier * IntervalFields::get_size(field);
    text += fmt::format("{}{}", text.empty() ? "" : kSeparators.substr(field, 1), rest / size);
    rest %= size;
  }
  return fields.first == fields.last ? text : fmt::format("'{}'", text);
}

std::string format_create_program(const ProgramDefinition& program, std::string_view definer_name,
                                  std::string_view table_name) {
  Arena arena;
  const auto convert = [&](const std::string& utf8) {
    return std::string(
        convert_charset(utf8, Charset::kUtf8mb4, program.client_charset, arena).text);
  };
  std::string text = convert(fmt::format("CREATE {} {} {}", format_definer_clause(definer_name),
                                         get_keyword(kProgramKeywords, program.kind),
                                         quote_identifier(program.name)));
  if (program.kind == ProgramKind::kTrigger) {
    text += convert(fmt::format(
        " {} {} ON {} FOR EACH ROW ", get_keyword(kTriggerTimingKeywords, program.timing),
        get_keyword(kTriggerEventKeywords, program.event), quote_identifier(table_name)));
  } else if (program.kind == ProgramKind::kEvent) {
    text += convert(format_event_clauses(program));
  } else {
    text += fmt::format("({}){}", program.parameters, convert(format_routine_clauses(program)));
  }
  return text + program.body;
}

}  // namespace tenantdb::sql
