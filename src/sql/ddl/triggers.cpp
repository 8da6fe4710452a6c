// CREATE and DROP TRIGGER. A trigger is part of its table's catalog entry, so both statements wait
// for the transactions that have written to the table.

#include <algorithm>

#include "sql/ddl/program_checks.h"
#include "sql/ddl/programs.h"
#include "sql/ddl/schema_change.h"

namespace tenantdb::sql {
namespace {

// Each change of a table rewrites all of its triggers.
constexpr std::size_t kMaxTriggerCount = 256;
constexpr std::size_t kMaxTriggerBytes = std::size_t{4} << 20;

void erase_trigger(Table& table, std::string_view name) {
  std::erase_if(table.triggers,
                [name](const ProgramDefinitionPtr& trigger) { return trigger->name == name; });
}

void insert_trigger(Table& table, const ast::DefineProgram& statement, ProgramDefinition trigger) {
  std::size_t byte_count = trigger.body.size();
  for (const ProgramDefinitionPtr& other : table.triggers) {
    byte_count += other->body.size();
  }
  if (table.triggers.size() == kMaxTriggerCount || byte_count > kMaxTriggerBytes) {
    throw_error(ErrorNumber::kUserLimitReached,
                "A table can have {} triggers with {} bytes of text", kMaxTriggerCount,
                kMaxTriggerBytes);
  }
  auto position = table.triggers.end();
  if (!statement.adjacent_trigger.empty()) {
    position = std::ranges::find_if(table.triggers, [&](const ProgramDefinitionPtr& other) {
      return are_names_equal(other->name, statement.adjacent_trigger) &&
             other->timing == trigger.timing && other->event == trigger.event;
    });
    if (position == table.triggers.end()) {
      throw_error(ErrorNumber::kAdjacentTriggerMissing,
                  "Referenced trigger '{}' for the given action time and event type does not exist",
                  statement.adjacent_trigger);
    }
    position += statement.precedes ? 0 : 1;
  }
  table.triggers.insert(position, std::make_shared<const ProgramDefinition>(std::move(trigger)));
}

// The rows stay as they are, so the table keeps its version.
void store_triggers(SchemaChange& change, const Table& table) {
  change.exclude_writers(table);
  change.get_store().put_table(table);
  change.annotate(table.database);
  change.commit();
}

}  // namespace

void create_trigger(SessionContext& context, const ast::DefineProgram& statement) {
  const QualifiedName name = context.resolve_table(statement.name);
  if (!statement.table.database.empty() && statement.table.database != name.database) {
    throw_error(ErrorNumber::kTriggerInWrongDatabase, "Trigger in wrong schema");
  }
  SchemaChange change(context, statement);
  Table table =
      *change.get_target({name.database, std::string(statement.table.name)}, kTriggerPrivilege);
  if (table.is_temporary()) {
    throw_error(ErrorNumber::kTriggerOnTemporaryTable, "Trigger's '{}' is view or temporary table",
                statement.table.name);
  }
  require_base_table(table);
  ProgramDefinition trigger{.timing = statement.timing, .event = statement.event};
  apply_program_clauses(context, statement, *change.get_database(name.database).collation, trigger);
  validate_program(trigger, table.definition.get());
  if (const auto owner = change.get_store().find_trigger_table(table.database, name.name)) {
    if (!statement.or_replace || *owner != statement.table.name) {
      return context.report_failure(
          statement.if_not_exists, ErrorNumber::kTriggerExists,
          fmt::format("Trigger '{}.{}' already exists", name.database, name.name));
    }
    erase_trigger(table, name.name);
  }
  insert_trigger(table, statement, std::move(trigger));
  store_triggers(change, table);
}

void drop_trigger(SessionContext& context, const ast::DropProgram& statement) {
  const QualifiedName name = context.resolve_table(statement.name);
  SchemaChange change(context, statement);
  const std::optional<Database> database = change.find_database(name.database);
  const auto owner =
      database ? change.get_store().find_trigger_table(database->id, name.name) : std::nullopt;
  if (!owner) {
    return context.report_failure(statement.if_exists, ErrorNumber::kNoSuchTrigger,
                                  "Trigger does not exist");
  }
  context.get_session_login().require_table_privileges(name.database, *owner, kTriggerPrivilege);
  Table table = *change.lock_target({name.database, *owner});
  erase_trigger(table, name.name);
  store_triggers(change, table);
}

}  // namespace tenantdb::sql
