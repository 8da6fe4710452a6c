#include "sql/access/object_grants.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sql/ddl/names.h"
#include "sql/ddl/schema_change.h"
#include "sql/parser/printer.h"
#include "sql/planner/plan.h"

namespace tenantdb::sql {
namespace {

using Kind = ObjectGrant::Kind;

constexpr std::size_t kMaxGrantedNamesPerLogin = 4096;

ProgramKind get_program_kind(Kind kind) {
  return kind == Kind::kFunction ? ProgramKind::kFunction : ProgramKind::kProcedure;
}

Privileges get_all_privileges(Kind kind) {
  return kind == Kind::kTable ? kTablePrivileges : kRoutinePrivileges;
}

ObjectGrant::Column* find_column(ObjectGrant& grant, std::string_view name) {
  const auto column = std::ranges::find_if(grant.columns, [name](const ObjectGrant::Column& other) {
    return are_names_equal(other.name, name);
  });
  return column != grant.columns.end() ? &*column : nullptr;
}

ObjectGrant* find_grant(Login& login, const ObjectGrant& grant) {
  return const_cast<ObjectGrant*>(login.find_object_grant(grant.kind, grant.database, grant.name));
}

void add_column(ObjectGrant& grant, const ObjectGrant::Column& column) {
  if (ObjectGrant::Column* existing = find_column(grant, column.name)) {
    existing->privileges |= column.privileges;
  } else {
    grant.columns.push_back(column);
  }
}

[[noreturn]] void throw_column_denied(const Login& login, Privileges missing,
                                      std::string_view column, std::string_view table) {
  throw_error(ErrorNumber::kColumnAccessDenied,
              "{} command denied to user '{}'@'{}' for column '{}' in table '{}'",
              list_privilege_names(missing).front(), login.name, login.host, column, table);
}

void require_grant_option(SessionLogin& session, const ObjectGrant& grant) {
  const Login& login = session.get_login();
  const Privileges required = grant.privileges | kGrantPrivilege;
  if (grant.kind == Kind::kTable) {
    session.require_table_privileges(grant.database, grant.name, required);
  } else if ((required & ~login.get_routine_privileges(get_program_kind(grant.kind), grant.database,
                                                       grant.name)) != 0) {
    throw_error(ErrorNumber::kRoutineAccessDenied,
                "grant command denied to user '{}'@'{}' for routine '{}.{}'", login.name,
                login.host, grant.database, grant.name);
  }
  for (const ObjectGrant::Column& column : grant.columns) {
    const Privileges missing =
        column.privileges & ~login.get_column_privileges(grant.database, grant.name, column.name);
    if (missing != 0) throw_column_denied(login, missing, column.name, grant.name);
  }
}

void require_object(SessionContext& context, ObjectGrant& grant) {
  if (grant.kind != Kind::kTable) {
    const Database* database = context.get_catalog().find_database(grant.database);
    if (database == nullptr ||
        !CatalogStore(context.get_catalog_transaction(), txn::LockMode::kNone)
             .find_program(database->id, get_program_kind(grant.kind), grant.name)) {
      throw_error(ErrorNumber::kRoutineOrSavepointMissing,
                  "FUNCTION or PROCEDURE {} does not exist", grant.name);
    }
    return;
  }
  const Table* table = context.get_catalog().find_table(grant.database, grant.name);
  if (table == nullptr) {
    if (grant.columns.empty() && (grant.privileges & kCreatePrivilege) != 0) return;
    throw_no_such_table({grant.database, grant.name});
  }
  for (ObjectGrant::Column& column : grant.columns) {
    const std::optional<std::uint32_t> index = table->definition->find_column(column.name);
    if (!index)
      throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in '{}'", column.name,
                  grant.name);
    column.name = table->definition->columns[*index].name;
  }
}

[[noreturn]] void throw_no_such_grant(const Login& login, const ObjectGrant& grant) {
  const bool is_table = grant.kind == Kind::kTable;
  throw_error(is_table ? ErrorNumber::kNoSuchTableGrant : ErrorNumber::kNoSuchRoutineGrant,
              "There is no such grant defined for user '{}' on host '{}' on {} '{}'", login.name,
              login.host, is_table ? "table" : "routine", grant.name);
}

}  // namespace

ObjectGrant resolve_object_grant(SessionContext& context, const ast::Grant& statement) {
  using Level = ast::Grant::Level;
  ObjectGrant grant{statement.level == Level::kTable      ? Kind::kTable
                    : statement.level == Level::kFunction ? Kind::kFunction
                                                          : Kind::kProcedure,
                    std::string(context.resolve_database(statement.database)),
                    std::string(statement.object_name)};
  validate_name(grant.database, "database", ErrorNumber::kWrongDatabaseName);
  validate_name(grant.name, "table", ErrorNumber::kWrongTableName);
  grant.privileges = parse_privileges(statement.privileges, get_all_privileges(grant.kind));
  for (const auto& [privilege, columns] : statement.column_privileges) {
    for (const std::string_view name : columns) {
      context.get_timer().check_interrupt();
      add_column(grant, {std::string(name), parse_privileges({&privilege, 1}, kColumnPrivileges)});
    }
  }
  require_grant_option(context.get_session_login(), grant);
  if (!statement.is_revoke) require_object(context, grant);
  return grant;
}

void add_object_grant(Login& login, const ObjectGrant& grant) {
  if (ObjectGrant* existing = find_grant(login, grant)) {
    existing->privileges |= grant.privileges;
    for (const ObjectGrant::Column& column : grant.columns) add_column(*existing, column);
  } else if (grant.privileges != 0 || !grant.columns.empty()) {
    login.object_grants.push_back(grant);
  }
  std::size_t name_count = 0;
  for (const ObjectGrant& other : login.object_grants) name_count += 1 + other.columns.size();
  if (name_count > kMaxGrantedNamesPerLogin) {
    throw_error(ErrorNumber::kUserLimitReached,
                "A login can have grants on {} tables, columns and routines",
                kMaxGrantedNamesPerLogin);
  }
}

// As in MariaDB, a privilege that is revoked on the table is revoked on its columns too.
void remove_object_grant(Login& login, const ObjectGrant& grant) {
  ObjectGrant* const existing = find_grant(login, grant);
  if (existing == nullptr) throw_no_such_grant(login, grant);
  for (const ObjectGrant::Column& column : grant.columns) {
    ObjectGrant::Column* const granted = find_column(*existing, column.name);
    if (granted == nullptr) throw_no_such_grant(login, grant);
    granted->privileges &= ~column.privileges;
  }
  existing->privileges &= ~grant.privileges;
  for (ObjectGrant::Column& column : existing->columns) column.privileges &= ~grant.privileges;
  std::erase_if(existing->columns,
                [](const ObjectGrant::Column& column) { return column.privileges == 0; });
  std::erase_if(login.object_grants, [](const ObjectGrant& other) {
    return other.privileges == 0 && other.columns.empty();
  });
}

void remove_routine_grants(txn::Transaction& transaction, ProgramKind kind,
                           const QualifiedName& name) {
  const auto is_on_routine = [&](const ObjectGrant& grant) {
    return grant.is_for(ObjectGrant::get_routine_kind(kind), name.database, name.name);
  };
  std::set<std::string> login_names;
  for (const Login& login : LoginStore(transaction, txn::LockMode::kShared).list_logins()) {
    if (std::ranges::any_of(login.object_grants, is_on_routine)) login_names.insert(login.name);
  }
  LoginStore store(transaction, txn::LockMode::kExclusive);
  for (const std::string& login_name : login_names) {
    std::vector<Login> logins = store.find_logins(login_name);
    for (Login& login : logins) std::erase_if(login.object_grants, is_on_routine);
    store.put_logins(login_name, logins);
  }
}

std::string format_object_grant(const ObjectGrant& grant) {
  const Privileges all = get_all_privileges(grant.kind);
  std::vector<std::string> items;
  for (const std::string_view name :
       list_privilege_names((grant.privileges | grant.get_column_privileges()) & all)) {
    const Privileges privilege = parse_privileges({&name, 1}, all);
    std::set<std::string> columns;
    for (const ObjectGrant::Column& column : grant.columns) {
      if ((column.privileges & privilege) != 0) columns.insert(quote_identifier(column.name));
    }
    if ((grant.privileges & privilege) != 0) items.emplace_back(name);
    if (!columns.empty()) items.push_back(fmt::format("{} ({})", name, fmt::join(columns, ", ")));
  }
  if (items.empty() || (grant.kind == Kind::kTable && (grant.privileges & all) == all))
    items = {format_privileges(grant.privileges, all)};
  constexpr std::array kKeywords{"", "PROCEDURE ", "FUNCTION "};
  return fmt::format("{} ON {}{}.{}", fmt::join(items, ", "),
                     kKeywords[static_cast<std::size_t>(grant.kind)],
                     quote_identifier(grant.database), quote_identifier(grant.name));
}

void require_column_privileges(const Login& login, std::string_view database,
                               const TableReference& table) {
  const Privileges missing = table.access & ~login.get_table_privileges(database, table.name);
  if (missing == 0 || table.definition->kind == TableKind::kVirtual) return;
  Privileges named_accesses = 0;
  for (const std::uint8_t access : table.column_accesses) named_accesses |= access;
  // A write that names no column, such as an INSERT without a list, concerns all of them.
  const Privileges implied_accesses = missing & ~named_accesses & ~kSelectPrivilege;
  const std::vector<ColumnDefinition>& columns = table.definition->columns;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const Privileges required =
        (index < table.column_accesses.size() ? table.column_accesses[index] & missing : 0) |
        (columns[index].is_invisible ? 0 : implied_accesses);
    const Privileges denied =
        required == 0
            ? 0
            : required & ~login.get_column_privileges(database, table.name, columns[index].name);
    if (denied != 0) throw_column_denied(login, denied, columns[index].name, table.name);
  }
}

}  // namespace tenantdb::sql
