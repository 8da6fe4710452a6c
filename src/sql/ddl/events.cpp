// CREATE, ALTER and DROP EVENT.

#include <algorithm>

#include "sql/catalog/event_timers.h"
#include "sql/ddl/definers.h"
#include "sql/ddl/names.h"
#include "sql/ddl/program_checks.h"
#include "sql/ddl/programs.h"
#include "sql/ddl/schema_change.h"
#include "sql/functions/interval.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

constexpr std::int64_t kMaxIntervalSeconds = 1'000'000'000;
constexpr std::int64_t kMaxIntervalMonths = 12'000;
constexpr std::size_t kMaxTimerCount = 1024;

std::int64_t evaluate_time(SessionContext& context, const ast::Expression& expression,
                           std::string_view clause) {
  const auto [value, type] = context.evaluate(expression);
  const ConversionContext conversion = context.make_conversion_context();
  const std::optional<std::int64_t> local =
      value.is_null() ? std::nullopt : to_datetime(value, type, conversion);
  const std::int64_t time =
      local && !unpack_datetime(*local).has_zero_in_date()
          ? to_unix_microseconds(conversion.time_zone->to_utc(*local)) / kMicrosecondsPerSecond
          : 0;
  if (time <= 0 || time > kMaxTimestampSeconds) {
    throw_error(ErrorNumber::kWrongValue, "Incorrect {} value: '{}'", clause,
                value.is_null() ? "NULL" : describe_value(value, type, conversion));
  }
  return time;
}

void set_interval(SessionContext& context, const ast::EventSchedule& syntax,
                  EventSchedule& schedule) {
  const IntervalFields fields = get_interval_fields(*parse_interval_unit(syntax.interval_unit));
  if (fields.last == IntervalFields::kMicrosecond) {
    throw_not_supported("MICROSECOND");
  }
  const auto [value, type] = context.evaluate(*syntax.interval);
  if (value.is_null()) {
    throw_error(ErrorNumber::kWrongValue, "Incorrect INTERVAL value: 'NULL'");
  }
  const ConversionContext conversion = context.make_conversion_context();
  __int128 size =
      fields.first == fields.last
          ? to_integer(value, type, conversion) * fields.multiplier *
                IntervalFields::get_size(fields.last)
          : parse_compound_interval(to_text(value, type, conversion), fields).value_or(0);
  size /= fields.counts_months() ? 1 : kMicrosecondsPerSecond;
  if (size <= 0 || size > (fields.counts_months() ? kMaxIntervalMonths : kMaxIntervalSeconds)) {
    throw_error(ErrorNumber::kWrongEventInterval, "INTERVAL is either not positive or too big");
  }
  (fields.counts_months() ? schedule.interval_months : schedule.interval_seconds) =
      static_cast<std::int64_t>(size);
  schedule.interval_unit = syntax.interval_unit;
}

void set_schedule(SessionContext& context, const ast::EventSchedule& syntax,
                  EventSchedule& schedule) {
  const std::optional<std::int64_t> previous_end_time = schedule.end_time;
  schedule = {.time_zone = context.get_variables().time_zone.get_name(),
              .is_preserved = schedule.is_preserved,
              .status = schedule.status,
              .last_execution_time = schedule.last_execution_time};
  if (syntax.interval != nullptr) {
    set_interval(context, syntax, schedule);
    schedule.end_time = previous_end_time;
  }
  schedule.start_time =
      syntax.start != nullptr
          ? evaluate_time(context, *syntax.start, schedule.is_recurring() ? "STARTS" : "AT")
          : context.get_start_time() / kMicrosecondsPerSecond;
  if (syntax.end != nullptr) {
    schedule.end_time = evaluate_time(context, *syntax.end, "ENDS");
    if (*schedule.end_time <= schedule.start_time) {
      throw_error(ErrorNumber::kEventEndsBeforeStart, "ENDS is either invalid or before STARTS");
    }
  }
}

[[noreturn]] void throw_unknown_event(std::string_view name) {
  throw_error(ErrorNumber::kNoSuchEvent, "Unknown event '{}'", name);
}

// Runs one CREATE EVENT or ALTER EVENT.
class EventEditor {
 public:
  EventEditor(SessionContext& context, const ast::DefineProgram& statement)
      : context_(context),
        statement_(statement),
        change_(context, statement),
        database_(lock_database(statement.name)) {}

  void run() {
    const ProgramDefinitionPtr existing =
        change_.get_store().find_program(database_.id, ProgramKind::kEvent, statement_.name.name);
    if (statement_.is_alter && !existing) {
      throw_unknown_event(statement_.name.name);
    }
    if (existing && !statement_.is_alter && !statement_.or_replace) {
      return report_existing_event(statement_.name.name);
    }
    const std::optional<EventTimer> timer = get_schedules().find_timer(statement_.name.name);
    get_schedules().erase_timer(statement_.name.name);
    change_.get_store().erase_program(database_.id, ProgramKind::kEvent, statement_.name.name);
    change_.annotate(database_.id);
    if (statement_.is_alter) {
      event_ = *existing;
      event_.schedule.last_execution_time =
          timer ? timer->last_execution_time : event_.schedule.last_execution_time;
    }
    apply_clauses();
    if (!statement_.new_name.name.empty()) {
      rename_event();
    }
    // A time that is already due stays so unless the schedule changes.
    store_event(timer && !statement_.schedule ? std::optional(timer->next_time)
                                              : find_first_time());
    change_.commit();
  }

 private:
  Database lock_database(const ast::TableName& name) {
    const std::string_view database = context_.resolve_database(name.database);
    context_.get_session_login().require_database_privilege(database, kEventPrivilege);
    return change_.get_database(database);
  }

  ScheduleStore get_schedules() {
    return {change_.get_transaction(), database_.id, txn::LockMode::kExclusive};
  }

  void report_existing_event(std::string_view name) {
    context_.report_failure(statement_.if_not_exists, ErrorNumber::kEventExists,
                            fmt::format("Event '{}' already exists", name));
  }

  void apply_clauses() {
    apply_program_clauses(context_, statement_, *database_.collation, event_);
    validate_program(event_, nullptr);
    EventSchedule& schedule = event_.schedule;
    if (statement_.schedule) {
      set_schedule(context_, *statement_.schedule, schedule);
    }
    schedule.is_preserved = statement_.is_preserved.value_or(schedule.is_preserved);
    schedule.status = statement_.status.value_or(schedule.status);
  }

  void rename_event() {
    validate_name(statement_.new_name.name, "routine", ErrorNumber::kWrongRoutineName);
    const DatabaseId old_database = std::exchange(database_, lock_database(statement_.new_name)).id;
    if (database_.id == old_database &&
        make_name_key(event_.name) == make_name_key(statement_.new_name.name)) {
      throw_error(ErrorNumber::kSameEventName, "Same old and new event name");
    }
    event_.name = statement_.new_name.name;
    if (change_.get_store().find_program(database_.id, ProgramKind::kEvent, event_.name)) {
      report_existing_event(event_.name);
    }
    change_.annotate(database_.id);
  }

  // An event with one time that has passed while it was disabled runs when it is enabled.
  std::optional<std::int64_t> find_first_time() const {
    const EventSchedule& schedule = event_.schedule;
    const std::int64_t now = context_.get_start_time() / kMicrosecondsPerSecond;
    if (!schedule.is_recurring()) {
      return find_scheduled_time(schedule,
                                 statement_.schedule ? now : schedule.last_execution_time + 1);
    }
    return find_scheduled_time(schedule, std::max(now, schedule.last_execution_time + 1));
  }

  void store_event(std::optional<std::int64_t> next_time) {
    EventSchedule& schedule = event_.schedule;
    if (!next_time && statement_.schedule) {
      constexpr std::string_view kPrefix = "Event execution time is in the past";
      if (!schedule.is_preserved) {
        return context_.report_failure(
            !statement_.is_alter,
            statement_.is_alter ? ErrorNumber::kPastEventUnchanged : ErrorNumber::kPastEventDropped,
            fmt::format("{} and ON COMPLETION NOT PRESERVE is set. The event was {}", kPrefix,
                        statement_.is_alter ? "not changed. Specify a time in the future"
                                            : "dropped immediately after creation"));
      }
      context_.add_note(ErrorNumber::kPastEventDisabled,
                        fmt::format("{}. Event has been disabled", kPrefix));
    }
    if (schedule.status == EventStatus::kEnabled && next_time) {
      if (get_schedules().list_timers().size() >= kMaxTimerCount) {
        throw_error(ErrorNumber::kUserLimitReached, "A database can have {} enabled events",
                    kMaxTimerCount);
      }
      get_schedules().put_timer({event_.name, *next_time, schedule.last_execution_time});
    } else if (schedule.status == EventStatus::kEnabled) {
      schedule.status = EventStatus::kDisabled;
    }
    change_.get_store().put_program(database_.id, event_);
  }

  SessionContext& context_;
  const ast::DefineProgram& statement_;
  SchemaChange change_;
  Database database_;
  ProgramDefinition event_;
};

}  // namespace

void define_event(SessionContext& context, const ast::DefineProgram& statement) {
  EventEditor(context, statement).run();
}

// As in MariaDB, an execution that has started continues.
void drop_event(SessionContext& context, const ast::DropProgram& statement) {
  const QualifiedName name = context.resolve_table(statement.name);
  context.get_session_login().require_database_privilege(name.database, kEventPrivilege);
  SchemaChange change(context, statement);
  const std::optional<Database> database = change.find_database(name.database);
  if (!database || !change.get_store().find_program(database->id, ProgramKind::kEvent, name.name)) {
    if (!statement.if_exists) {
      throw_unknown_event(name.name);
    }
    return context.add_note(ErrorNumber::kRoutineOrSavepointMissing,
                            fmt::format("Event {} does not exist", name.name));
  }
  change.get_store().erase_program(database->id, ProgramKind::kEvent, name.name);
  ScheduleStore(change.get_transaction(), database->id, txn::LockMode::kExclusive)
      .erase_timer(name.name);
  change.annotate(database->id);
  change.commit();
}

}  // namespace tenantdb::sql
