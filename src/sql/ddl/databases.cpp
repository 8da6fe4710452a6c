#include "sql/catalog/stored_form.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/names.h"
#include "sql/ddl/statements.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

void require_no_table_locks(const SessionContext& context) {
  if (!context.get_settings().table_locks.empty()) {
    throw_error(ErrorNumber::kLockOrActiveTransaction,
                "Can't execute the given command because you have active locked tables");
  }
}

// Returns the number of its tables.
std::uint64_t remove_database(SchemaChange& change, const Database& database) {
  change.get_context().get_session_login().require_database_privilege(database.name,
                                                                      kDropPrivilege);
  const std::vector<std::string> names = change.get_store().list_table_names(database);
  for (const std::string& name : names) {
    const TablePtr table = change.get_store().find_table(database, name);
    change.exclude_readers(*table);
    require_unreferenced(change, *table, [&database](const QualifiedName& child) {
      return child.database == database.name;
    });
  }
  change.annotate_drop(database.id, {database.name, change.get_store().list_table_versions(
                                                        database, kMaxDroppedDefinitionBytes)});
  change.get_store().erase_database(database);
  get_or_throw(change.get_transaction().drop_database(database.id));
  change.annotate(kSystemDatabase);
  return names.size();
}

void store_database(SchemaChange& change, const Database& database) {
  change.get_store().put_database(database);
  change.annotate(kSystemDatabase);
  change.annotate(database.id);
  change.commit({.affected_rows = 1});
}

}  // namespace

std::uint64_t create_database(SessionContext& context, const ast::CreateDatabase& statement) {
  validate_name(statement.name, "database", ErrorNumber::kWrongDatabaseName);
  context.get_session_login().require_database_privilege(statement.name, kCreatePrivilege);
  require_no_table_locks(context);
  const Collation& server_collation = *context.get_variables().server_collation;
  const Collation& collation =
      resolve_character_set_clause(statement.defaults, server_collation, server_collation);
  SchemaChange change(context, statement);
  if (const std::optional<Database> existing = change.get_store().find_database(statement.name)) {
    if (!statement.or_replace) {
      context.report_failure(
          statement.if_not_exists, ErrorNumber::kDatabaseExists,
          fmt::format("Can't create database '{}'; database exists", statement.name));
      return 0;
    }
    remove_database(change, *existing);
  }
  store_database(change, {std::string(statement.name),
                          get_or_throw(change.get_transaction().create_database()), &collation});
  return 1;
}

void alter_database(SessionContext& context, const ast::AlterDatabase& statement) {
  const std::string_view name = context.resolve_database(statement.name);
  context.get_session_login().require_database_privilege(name, kAlterPrivilege);
  SchemaChange change(context, statement);
  std::optional<Database> database = change.get_store().find_database(name);
  if (!database) {
    throw_error(ErrorNumber::kUnknownDatabase, "Unknown database '{}'", name);
  }
  database->collation = &resolve_character_set_clause(statement.defaults, *database->collation,
                                                      *context.get_variables().server_collation);
  store_database(change, *database);
}

std::uint64_t drop_database(SessionContext& context, const ast::DropDatabase& statement) {
  context.get_session_login().require_database_privilege(statement.name, kDropPrivilege);
  require_no_table_locks(context);
  SchemaChange change(context, statement);
  const std::optional<Database> database = change.get_store().find_database(statement.name);
  if (!database) {
    context.report_failure(
        statement.if_exists, ErrorNumber::kCannotDropMissingDatabase,
        fmt::format("Can't drop database '{}'; database doesn't exist", statement.name));
    return 0;
  }
  const std::uint64_t table_count = remove_database(change, *database);
  const bool is_default_database = context.get_settings().database == statement.name;
  context.get_commit_description().drops_default_database = is_default_database;
  change.commit({.affected_rows = table_count});
  if (is_default_database) {
    context.set_database("");
  }
  return table_count;
}

}  // namespace tenantdb::sql
