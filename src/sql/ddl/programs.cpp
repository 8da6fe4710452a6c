// Procedures and functions, and what all stored programs share.

#include "sql/ddl/programs.h"

#include "sql/catalog/lock_space.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/definers.h"
#include "sql/ddl/names.h"
#include "sql/ddl/program_checks.h"
#include "sql/ddl/schema_change.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

struct LockedRoutine {
  std::optional<Database> database;
  ProgramDefinitionPtr definition;
};

// Waits for the transactions whose statements can reach the routine, and keeps new ones waiting.
void exclude_callers(SchemaChange& change, const Database& database,
                     const ProgramDefinition& routine) {
  get_or_throw(change.get_transaction().lock_space(get_lock_space(database.id, routine),
                                                   txn::SpaceLockMode::kExclusive));
}

// Returns a null definition only with `if_exists`.
LockedRoutine lock_routine_to_change(SchemaChange& change, ProgramKind kind,
                                     const ast::TableName& syntax, bool if_exists) {
  SessionContext& context = change.get_context();
  const QualifiedName name = context.resolve_table(syntax);
  LockedRoutine routine{change.find_database(name.database)};
  if (routine.database) {
    routine.definition = change.get_store().find_program(routine.database->id, kind, name.name);
  }
  require_routine_privilege(context.get_catalog(), context.get_session_login().get_login(),
                            kAlterRoutinePrivilege, name.database, name.name,
                            routine.definition.get());
  if (!routine.definition) {
    context.report_failure(if_exists, ErrorNumber::kRoutineOrSavepointMissing,
                           describe_missing_program(kind, name.database, name.name));
  } else {
    exclude_callers(change, *routine.database, *routine.definition);
  }
  return routine;
}

void store_routine(SchemaChange& change, const Database& database,
                   const ProgramDefinition& routine) {
  change.get_store().put_program(database.id, routine);
  change.annotate(database.id);
  change.commit();
}

void create_routine(SessionContext& context, const ast::DefineProgram& statement) {
  const QualifiedName name = context.resolve_table(statement.name);
  context.get_session_login().require_database_privilege(name.database, kCreateRoutinePrivilege);
  SchemaChange change(context, statement);
  const Database database = change.get_database(name.database);
  ProgramDefinition routine;
  apply_program_clauses(context, statement, *database.collation, routine);
  if (routine.kind == ProgramKind::kFunction) {
    routine.return_type = make_declared_type(statement.return_type, *database.collation, name.name);
  }
  validate_program(routine, nullptr);
  if (const ProgramDefinitionPtr existing =
          change.get_store().find_program(database.id, routine.kind, name.name)) {
    if (!statement.or_replace) {
      return context.report_failure(
          statement.if_not_exists, ErrorNumber::kRoutineExists,
          fmt::format("{} {} already exists", get_keyword(kProgramKeywords, routine.kind),
                      name.name));
    }
    require_routine_privilege(context.get_catalog(), context.get_session_login().get_login(),
                              kAlterRoutinePrivilege, name.database, name.name, existing.get());
    exclude_callers(change, database, *existing);
  }
  store_routine(change, database, routine);
}

void alter_routine(SessionContext& context, const ast::DefineProgram& statement) {
  SchemaChange change(context, statement);
  const auto [database, existing] =
      lock_routine_to_change(change, statement.program_kind, statement.name, false);
  ProgramDefinition routine = *existing;
  apply_program_clauses(context, statement, *database->collation, routine);
  validate_program(routine, nullptr);
  store_routine(change, *database, routine);
}

void drop_routine(SessionContext& context, const ast::DropProgram& statement) {
  SchemaChange change(context, statement);
  const auto [database, routine] =
      lock_routine_to_change(change, *statement.program_kind, statement.name, statement.if_exists);
  if (routine) {
    change.get_store().erase_program(database->id, routine->kind, routine->name);
    change.annotate(database->id);
  }
  change.commit();
}

}  // namespace

void set_program_body(SessionContext& context, ProgramDefinition& program, std::string_view body) {
  program.body = body;
  program.sql_mode = context.get_sql_mode();
  program.client_charset = context.get_dialect().charset;
  program.connection_collation = &context.get_connection_collation();
}

void apply_program_clauses(SessionContext& context, const ast::DefineProgram& statement,
                           const Collation& database_collation, ProgramDefinition& program) {
  program.modification_time = context.get_start_time();
  if (!statement.is_alter) {
    validate_name(statement.name.name, "routine", ErrorNumber::kWrongRoutineName);
    program.kind = statement.program_kind;
    program.name = statement.name.name;
    program.parameters = statement.parameters;
    program.creation_time = program.modification_time;
  }
  // As in MariaDB, whoever alters an event becomes its definer.
  if (!statement.is_alter || program.kind == ProgramKind::kEvent) {
    const Definer definer = resolve_definer(context, statement.definer);
    program.definer = definer.name;
    program.allows_missing_definer = definer.is_missing && program.kind != ProgramKind::kEvent;
    if (definer.is_refused) {
      context.add_note(
          ErrorNumber::kPrivilegeRequired,
          fmt::format("Only the main login can name the definer '{}'@'{}'; the definer is '{}'",
                      statement.definer.name, statement.definer.host, definer.name));
    }
  }
  if (statement.body) {
    set_program_body(context, program, *statement.body);
    program.database_collation = &database_collation;
  }
  if (statement.comment) {
    program.comment = *statement.comment;
  }
  program.is_deterministic = statement.is_deterministic.value_or(program.is_deterministic);
  program.has_invoker_rights = statement.has_invoker_rights.value_or(program.has_invoker_rights);
  program.data_access = statement.data_access.value_or(program.data_access);
}

void define_program(SessionContext& context, const ast::DefineProgram& statement) {
  if (statement.or_replace && statement.if_not_exists) {
    throw_error(ErrorNumber::kWrongUsage, "Incorrect usage of OR REPLACE and IF NOT EXISTS");
  }
  if (statement.program_kind == ProgramKind::kTrigger) {
    create_trigger(context, statement);
  } else if (statement.program_kind == ProgramKind::kEvent) {
    define_event(context, statement);
  } else {
    statement.is_alter ? alter_routine(context, statement) : create_routine(context, statement);
  }
}

void drop_program(SessionContext& context, const ast::DropProgram& statement) {
  if (!statement.program_kind) {
    const QualifiedName name = context.resolve_table(statement.name);
    context.get_transactions().isolate_statement();
    context.report_failure(statement.if_exists, ErrorNumber::kUnknownSequence,
                           fmt::format("SEQUENCE {}.{} does not exist", name.database, name.name));
  } else if (statement.program_kind == ProgramKind::kTrigger) {
    drop_trigger(context, statement);
  } else if (statement.program_kind == ProgramKind::kEvent) {
    drop_event(context, statement);
  } else {
    drop_routine(context, statement);
  }
}

}  // namespace tenantdb::sql
