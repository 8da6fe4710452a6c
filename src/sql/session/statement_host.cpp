#include "sql/session/statement_host.h"

#include <algorithm>

#include "sql/session/session_context.h"
#include "sql/show/information_schema.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint8_t kWriteAccess = kAccessInsert | kAccessUpdate | kAccessDelete;

static_assert(+kAccessSelect == +kSelectPrivilege && +kAccessInsert == +kInsertPrivilege &&
              +kAccessUpdate == +kUpdatePrivilege && +kAccessDelete == +kDeletePrivilege);

// `access` has kAccessSelect for a table within a view, and lacks it for the view itself.
void require_explain_privileges(SessionLogin& login, std::string_view database,
                                std::string_view name, std::uint8_t access) {
  if (is_information_schema(database)) {
    return;
  }
  try {
    login.require_table_privileges(
        database, name, (access & kAccessSelect) != 0 ? kSelectPrivilege : kShowViewPrivilege);
  } catch (const StorageError&) {
    throw;
  } catch (const SqlError&) {
    throw_error(ErrorNumber::kViewNoExplain,
                "ANALYZE/EXPLAIN/SHOW can not be issued; lacking privileges for underlying table");
  }
}

}  // namespace

void throw_table_lock_error(std::string_view name, bool is_locked_for_reading) {
  if (is_locked_for_reading) {
    throw_error(ErrorNumber::kTableLockedForRead,
                "Table '{}' was locked with a READ lock and can't be updated", name);
  }
  throw_error(ErrorNumber::kTableNotLocked, "Table '{}' was not locked with LOCK TABLES", name);
}

txn::Transaction& SessionStatementHost::get_transaction() {
  return context_.get_transactions().get_main_transaction();
}

txn::Transaction& SessionStatementHost::get_temporary_transaction() {
  return context_.get_transactions().get_temporary_transaction();
}

void SessionStatementHost::set_lock_timeout(std::uint64_t seconds) {
  context_.get_timer().set_lock_timeout(seconds);
}

void SessionStatementHost::wait_for_metadata_lock(txn::Space space, txn::LockWait wait) {
  context_.get_transactions().wait_for_metadata_lock(space, wait);
}

bool SessionStatementHost::try_run_outside_transaction() {
  return context_.get_transactions().try_run_outside_transaction();
}

void SessionStatementHost::run_inside_transaction() {
  context_.get_transactions().run_inside_transaction();
}

double SessionStatementHost::record_estimate(double estimate) {
  return context_.get_inputs().record_estimate(estimate);
}

std::string_view SessionStatementHost::get_local_file() const {
  return context_.get_frame().local_file.value_or("");
}

TypedValue SessionStatementHost::get_user_variable(std::string_view name) {
  return context_.get_settings_store().get_user_variable(name);
}

void SessionStatementHost::set_user_variable(std::string_view name, Value value,
                                             const ExpressionType& type) {
  context_.get_settings_store().set_user_variable(name, value, type,
                                                  context_.make_conversion_context());
}

TypedValue SessionStatementHost::get_system_variable(std::string_view name,
                                                     ast::VariableScope scope, Arena& arena) {
  const VariableDefinition& definition = get_variable_definition(name);
  return to_typed_value(definition, read_variable(context_, definition, scope), arena);
}

const Collation& SessionStatementHost::get_database_collation() {
  if (context_.get_variables().database_collation != nullptr) {
    return *context_.get_variables().database_collation;
  }
  const std::string_view name = context_.get_default_database();
  const Database* database = name.empty() ? nullptr : context_.get_catalog().find_database(name);
  return database != nullptr ? *database->collation : *context_.get_variables().server_collation;
}

const Table* SessionStatementHost::find_session_table(std::string_view database,
                                                      std::string_view name) {
  if (name == kStatementTableName) [[unlikely]] {
    return context_.get_frame().table.table;
  }
  if (is_information_schema(database)) [[unlikely]] {
    return &get_information_table(name);
  }
  return context_.get_settings().temporary_tables.empty()
             ? nullptr
             : context_.find_temporary_table(database, name).get();
}

void SessionStatementHost::check_table_lock(std::string_view database, std::string_view name,
                                            std::string_view alias, std::uint8_t access) const {
  alias = alias.empty() ? name : alias;
  bool is_locked = false;
  for (const TableLock& lock : context_.get_settings().table_locks) {
    if (lock.table.database == database && lock.table.name == name &&
        (lock.alias.empty() || lock.alias == alias)) {
      if (lock.is_write || (access & kWriteAccess) == 0) {
        return;
      }
      is_locked = true;
    }
  }
  throw_table_lock_error(alias, is_locked);
}

void SessionStatementHost::check_table_access(std::string_view database, std::string_view name,
                                              std::string_view alias, std::uint8_t access,
                                              const ViewScope& scope) {
  if (name == kStatementTableName) [[unlikely]] {
    return;
  }
  if ((access & kAccessExplain) != 0) [[unlikely]] {
    return require_explain_privileges(context_.get_session_login(), database, name, access);
  }
  context_.get_frame().has_used_table = true;
  const bool is_temporary = !context_.get_settings().temporary_tables.empty() &&
                            !scope.is_in_view &&
                            context_.find_temporary_table(database, name) != nullptr;
  if (context_.get_frame().table_observer) [[unlikely]] {
    context_.get_frame().table_observer(database, name, is_temporary);
  }
  const bool is_write = (access & kWriteAccess) != 0;
  if (is_write) {
    context_.require_effects_allowed();
  }
  if (is_temporary) {
    if (is_write) {
      context_.get_transactions().note_session_change();
    }
    return;
  }
  const bool is_for_update = (access & kAccessForUpdate) != 0 && !is_information_schema(database);
  access &= ~kAccessForUpdate;
  if (scope.definer.empty() || is_information_schema(database)) {
    context_.get_session_login().require_table_privileges(database, name, access);
  } else {
    context_.get_session_login().require_definer_privileges(scope, database, access);
  }
  if (context_.get_frame().checks_lock_privileges && !is_information_schema(database))
      [[unlikely]] {
    context_.get_session_login().require_lock_privileges(scope, database);
  }
  if (is_write || is_for_update) {
    context_.get_transactions().require_writable();
  }
  if (is_write) {
    context_.get_transactions().note_base_table_write();
  }
  // MariaDB's LOCK TABLES also locks the tables of triggers and functions. Here they take row
  // locks.
  if (!context_.get_settings().table_locks.empty() && !is_information_schema(database) &&
      !context_.get_transactions().is_nested()) [[unlikely]] {
    check_table_lock(database, name, alias, access);
  }
}

void SessionStatementHost::scan_virtual_table(
    const Table& table, std::span<const VirtualTableFilter> filters,
    absl::FunctionRef<void(std::span<const Value>)> consume) {
  std::vector<Value> values;
  const auto consume_row = [&](std::span<const Cell> row) {
    read_cells(row, table.definition->columns, values);
    consume(values);
  };
  if (&table == context_.get_frame().table.table) {
    std::ranges::for_each(context_.get_frame().table.rows, consume_row);
  } else {
    scan_information_table(context_, table, filters, consume_row);
  }
}

}  // namespace tenantdb::sql
