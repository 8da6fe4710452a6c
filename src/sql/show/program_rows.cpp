#include "sql/show/program_rows.h"

#include <algorithm>
#include <tuple>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/event_timers.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/definers.h"
#include "sql/ddl/program_checks.h"
#include "sql/session/session_context.h"
#include "sql/show/program_text.h"
#include "sql/show/show_create.h"

namespace tenantdb::sql {
namespace {

using Role = ast::VariableDeclaration::Role;

constexpr Privileges kRoutinePrivileges =
    kExecutePrivilege | kAlterRoutinePrivilege | kCreateRoutinePrivilege;

bool has_any_privilege(SessionContext& context, std::string_view database, Privileges privileges) {
  return (context.get_session_login().get_login().get_privileges(database) & privileges) != 0;
}

// A body may hold secrets, so a login that can only execute the routine does not see it.
bool can_see_body(SessionContext& context, std::string_view database,
                  const ProgramDefinition& routine) {
  return has_any_privilege(context, database, kAlterRoutinePrivilege) ||
         is_definer(context.get_catalog(), context.get_session_login().get_login(), routine);
}

bool can_see_routine(SessionContext& context, std::string_view database,
                     const ProgramDefinition& routine) {
  return has_any_privilege(context, database, kRoutinePrivileges) ||
         can_see_body(context, database, routine);
}

CatalogStore get_store(SessionContext& context) {
  return {context.get_catalog_transaction(), txn::LockMode::kNone};
}

void visit_visible_routines(SessionContext& context, std::string_view database_name,
                            ProgramKind kind,
                            absl::FunctionRef<void(const ProgramDefinitionPtr&)> visit) {
  if (const std::optional<Database> database = get_store(context).find_database(database_name)) {
    get_store(context).visit_programs(database->id, kind, [&](const ProgramDefinitionPtr& routine) {
      if (can_see_routine(context, database_name, *routine)) {
        visit(routine);
      }
    });
  }
}

Cell get_body(const ProgramDefinition& program) {
  Arena arena;
  return convert_charset(program.body, program.client_charset, Charset::kUtf8mb4, arena).text;
}

Cell get_local_time(SessionContext& context, std::int64_t microseconds) {
  return Cell(Value::from_datetime(context.get_variables().time_zone.to_local(
      truncate_fraction(from_unix_microseconds(microseconds), 0))));
}

// NULL stands for an absent time or 0.
Cell get_event_time(const EventSchedule& schedule, std::optional<std::int64_t> time) {
  return time.value_or(0) != 0 ? Cell(Value::from_datetime(to_local_time(schedule, *time)))
                               : Cell();
}

void append_cells(std::vector<Cell>& row, std::span<const Cell> cells) {
  row.insert(row.end(), cells.begin(), cells.end());
}

// Appends the three columns with which most of these results end.
std::vector<Cell> append_character_sets(std::vector<Cell> row, const ProgramDefinition& program) {
  row.insert(row.end(), {get_charset_name(program.client_charset),
                         program.connection_collation->name, program.database_collation->name});
  return row;
}

void add_parameter_row(const RowOutput& output, std::string_view database,
                       const ProgramDefinition& routine, std::size_t position,
                       const ast::VariableDeclaration* parameter) {
  std::vector<Cell> row{kCatalogName, database, routine.name, position};
  if (parameter == nullptr) {
    row.resize(row.size() + 2);
    append_cells(row, describe_type(routine.return_type));
  } else {
    row.insert(row.end(), {parameter->role == Role::kIn    ? "IN"
                           : parameter->role == Role::kOut ? "OUT"
                                                           : "INOUT",
                           parameter->name});
    append_cells(row, parameter->anchor != nullptr
                          ? TypeCells{"TYPE OF"}
                          : describe_type(make_declared_type(
                                parameter->type, *routine.database_collation, parameter->name)));
  }
  row.emplace_back(get_keyword(kProgramKeywords, routine.kind));
  output.consume(row);
}

// `text_column` is the index of the CREATE statement, which is in the creator's character set.
ResultTable make_definition_table(std::string_view titles, std::size_t text_column,
                                  const ProgramDefinition& program, std::vector<Cell> row) {
  std::vector<ColumnDefinition> columns = parse_columns(titles);
  columns[text_column].type =
      make_string_type(TypeId::kLongText, get_default_collation(program.client_charset));
  ResultTable result(std::move(columns));
  result.add_row(std::move(row));
  return result;
}

constexpr std::string_view kCharacterSetTitles =
    "character_set_client,collation_connection,Database Collation";

ResultTable show_create_trigger(SessionContext& context, const std::optional<Database>& database,
                                const QualifiedName& name) {
  const auto table_name =
      database ? get_store(context).find_trigger_table(database->id, name.name) : std::nullopt;
  if (!table_name) {
    throw_error(ErrorNumber::kNoSuchTrigger, "Trigger does not exist");
  }
  if (!has_any_privilege(context, name.database, kTriggerPrivilege)) {
    context.get_session_login().require_account_privilege(kTriggerPrivilege);
  }
  const TablePtr table = get_store(context).find_table(*database, *table_name);
  const ProgramDefinition& trigger =
      **std::ranges::find(table->triggers, name.name, &ProgramDefinition::name);
  std::vector<Cell> row = append_character_sets(
      {trigger.name, format_sql_mode(trigger.sql_mode),
       format_create_program(trigger, get_definer_name(context, trigger.definer), *table_name)},
      trigger);
  row.push_back(get_local_time(context, trigger.creation_time));
  return make_definition_table(
      fmt::format("Trigger,sql_mode,SQL Original Statement,{},Created@", kCharacterSetTitles), 2,
      trigger, std::move(row));
}

}  // namespace

void add_routine_rows(const RowOutput& output, std::string_view database) {
  add_routine_rows(output, database, ProgramKind::kFunction);
  add_routine_rows(output, database, ProgramKind::kProcedure);
}

void add_routine_rows(const RowOutput& output, std::string_view database, ProgramKind kind) {
  SessionContext& context = output.context;
  visit_visible_routines(context, database, kind, [&](const ProgramDefinitionPtr& routine) {
    std::vector<Cell> row{routine->name, kCatalogName, database, routine->name,
                          get_keyword(kProgramKeywords, routine->kind)};
    append_cells(row, routine->kind == ProgramKind::kFunction ? describe_type(routine->return_type)
                                                              : TypeCells{""});
    row.insert(
        row.end(),
        {"SQL", can_see_body(context, database, *routine) ? get_body(*routine) : Cell(), Cell(),
         Cell(), "SQL", routine->is_deterministic ? "YES" : "NO",
         get_keyword(kDataAccessKeywords, routine->data_access), Cell(),
         routine->has_invoker_rights ? "INVOKER" : "DEFINER",
         get_local_time(context, routine->creation_time),
         get_local_time(context, routine->modification_time), format_sql_mode(routine->sql_mode),
         routine->comment, get_definer_name(context, routine->definer)});
    output.consume(append_character_sets(std::move(row), *routine));
  });
}

void add_parameter_rows(const RowOutput& output, std::string_view database) {
  const auto add_rows = [&](const ProgramDefinitionPtr& routine) {
    if (routine->kind == ProgramKind::kFunction) {
      add_parameter_row(output, database, *routine, 0, nullptr);
    }
    Arena arena;
    const ast::Program& syntax = parse_definition(*routine, arena);
    for (std::size_t index = 0; index < syntax.parameter_count; ++index) {
      add_parameter_row(output, database, *routine, index + 1, &syntax.variables[index]);
    }
  };
  visit_visible_routines(output.context, database, ProgramKind::kFunction, add_rows);
  visit_visible_routines(output.context, database, ProgramKind::kProcedure, add_rows);
}

void add_trigger_rows(const RowOutput& output, std::string_view database) {
  SessionContext& context = output.context;
  CatalogStore store = get_store(context);
  const std::optional<Database> found = store.find_database(database);
  if (!found || !has_any_privilege(context, database, kTriggerPrivilege)) {
    return;
  }
  const auto get_group = [](const ProgramDefinitionPtr& trigger) {
    return std::pair(trigger->event, trigger->timing);
  };
  // A dump asks for the triggers of each table, so this must not read the other tables.
  for (const std::string& name : store.list_trigger_tables(found->id)) {
    const bool is_selected = !output.is_table_selected || output.is_table_selected(name);
    const TablePtr table = is_selected ? store.find_table(*found, name) : nullptr;
    if (table == nullptr) {
      continue;
    }
    context.get_timer().check_interrupt();
    std::vector<ProgramDefinitionPtr> triggers = table->triggers;
    std::ranges::stable_sort(triggers, {}, get_group);
    for (auto entry = triggers.begin(); entry != triggers.end(); ++entry) {
      const ProgramDefinition& trigger = **entry;
      const auto order =
          1 + std::ranges::count(triggers.begin(), entry, get_group(*entry), get_group);
      output.consume(append_character_sets(
          {kCatalogName, database, trigger.name, get_keyword(kTriggerEventKeywords, trigger.event),
           kCatalogName, database, table->definition->name, order, Cell(), get_body(trigger), "ROW",
           get_keyword(kTriggerTimingKeywords, trigger.timing), Cell(), Cell(), "OLD", "NEW",
           get_local_time(context, trigger.creation_time), format_sql_mode(trigger.sql_mode),
           get_definer_name(context, trigger.definer)},
          trigger));
    }
  }
}

void add_event_rows(const RowOutput& output, std::string_view database) {
  constexpr auto kStatusNames =
      std::to_array<std::string_view>({"ENABLED", "DISABLED", "SLAVESIDE_DISABLED"});
  SessionContext& context = output.context;
  const std::optional<Database> found = get_store(context).find_database(database);
  if (!found || !has_any_privilege(context, database, kEventPrivilege)) {
    return;
  }
  ScheduleStore schedules(context.get_catalog_transaction(), found->id, txn::LockMode::kNone);
  const auto add_row = [&](const ProgramDefinitionPtr& event) {
    const EventSchedule& schedule = event->schedule;
    const bool recurs = schedule.is_recurring();
    const Cell start = get_event_time(schedule, schedule.start_time);
    const std::optional<EventTimer> timer = schedules.find_timer(event->name);
    output.consume(
        append_character_sets({kCatalogName,
                               database,
                               event->name,
                               get_definer_name(context, event->definer),
                               schedule.time_zone,
                               "SQL",
                               get_body(*event),
                               recurs ? "RECURRING" : "ONE TIME",
                               recurs ? Cell() : start,
                               recurs ? Cell(format_interval(schedule)) : Cell(),
                               recurs ? Cell(schedule.interval_unit) : Cell(),
                               format_sql_mode(event->sql_mode),
                               recurs ? start : Cell(),
                               get_event_time(schedule, schedule.end_time),
                               get_keyword(kStatusNames, schedule.status),
                               schedule.is_preserved ? "PRESERVE" : "NOT PRESERVE",
                               get_local_time(context, event->creation_time),
                               get_local_time(context, event->modification_time),
                               get_event_time(schedule, timer ? timer->last_execution_time
                                                              : schedule.last_execution_time),
                               event->comment,
                               1},
                              *event));
  };
  get_store(context).visit_programs(found->id, ProgramKind::kEvent, add_row);
}

ResultTable show_create_program(SessionContext& context, ProgramKind kind,
                                const QualifiedName& name) {
  const std::optional<Database> database = get_store(context).find_database(name.database);
  if (kind == ProgramKind::kTrigger) {
    return show_create_trigger(context, database, name);
  }
  const ProgramDefinitionPtr program =
      database ? get_store(context).find_program(database->id, kind, name.name) : nullptr;
  if (kind == ProgramKind::kEvent) {
    context.get_session_login().require_database_privilege(name.database, kEventPrivilege);
    if (!program) {
      throw_error(ErrorNumber::kNoSuchEvent, "Unknown event '{}'", name.name);
    }
    return make_definition_table(
        fmt::format("Event,sql_mode,time_zone,Create Event,{}", kCharacterSetTitles), 3, *program,
        append_character_sets(
            {program->name, format_sql_mode(program->sql_mode), program->schedule.time_zone,
             format_create_program(*program, get_definer_name(context, program->definer))},
            *program));
  }
  if (!program || !can_see_routine(context, name.database, *program)) {
    throw SqlError(ErrorNumber::kRoutineOrSavepointMissing,
                   describe_missing_program(kind, {}, name.name));
  }
  const Cell text =
      can_see_body(context, name.database, *program)
          ? Cell(format_create_program(*program, get_definer_name(context, program->definer)))
          : Cell();
  return make_definition_table(
      fmt::format("{0},sql_mode,Create {0},{1}",
                  kind == ProgramKind::kFunction ? "Function" : "Procedure", kCharacterSetTitles),
      2, *program,
      append_character_sets({program->name, format_sql_mode(program->sql_mode), text}, *program));
}

}  // namespace tenantdb::sql
