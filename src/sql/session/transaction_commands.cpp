// Transactions, savepoints, LOCK TABLES and KILL.

#include <algorithm>
#include <tuple>

#include "sql/catalog/lock_space.h"
#include "sql/ddl/schema_change.h"
#include "sql/ddl/views.h"
#include "sql/session/commands.h"
#include "sql/show/information_schema.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// A move copies all names in one step.
constexpr std::size_t kMaxSavepointNameBytes = 256;

TablePtr get_current_table(SessionContext& context, const QualifiedName& name) {
  const std::shared_ptr<CatalogCache> catalog =
      CatalogCache::get_current(context.get_transactions().get_manager());
  const Table* table = catalog->find_table(name.database, name.name);
  if (table == nullptr) {
    throw_no_such_table(name);
  }
  return {catalog, table};
}

// Sorted by name, so that two LOCK TABLES statements cannot deadlock.
std::vector<TableLock> plan_table_locks(SessionContext& context, const ast::LockTables& statement) {
  std::vector<TableLock> locks;
  for (const ast::LockTables::Item& item : statement.items) {
    const TableLock lock{context.resolve_table(item.name),
                         std::string(item.alias.empty() ? item.name.name : item.alias),
                         item.is_write};
    if (context.find_temporary_table(lock.table.database, lock.table.name) != nullptr) {
      continue;
    }
    context.get_session_login().require_database_privilege(lock.table.database,
                                                           kLockTablesPrivilege);
    context.get_session_login().require_table_privileges(lock.table.database, lock.table.name,
                                                         kSelectPrivilege);
    if (lock.is_write) {
      context.get_transactions().require_writable();
    }
    locks.push_back(lock);
    const TablePtr table = get_current_table(context, lock.table);
    if (table->definition->kind == TableKind::kView) {
      context.get_frame().checks_lock_privileges = true;
      for (QualifiedName& name : list_view_tables(context, lock.table)) {
        locks.push_back({std::move(name), "", item.is_write});
      }
    }
  }
  std::erase_if(locks,
                [](const TableLock& lock) { return is_information_schema(lock.table.database); });
  std::ranges::sort(locks, [](const TableLock& left, const TableLock& right) {
    return std::tie(left.table.database, left.table.name, right.is_write) <
           std::tie(right.table.database, right.table.name, left.is_write);
  });
  return locks;
}

// DDL may replace the table's space while the lock is awaited.
void acquire_table_lock(SessionContext& context, const TableLock& lock) {
  txn::Transaction& transaction = context.get_transactions().get_session_transaction();
  std::optional<txn::Space> locked_space;
  for (TablePtr table = get_current_table(context, lock.table);
       get_lock_space(*table) != locked_space; table = get_current_table(context, lock.table)) {
    locked_space = get_lock_space(*table);
    get_or_throw(transaction.lock_space(*locked_space, lock.is_write
                                                           ? txn::SpaceLockMode::kExclusive
                                                           : txn::SpaceLockMode::kShared));
  }
}

// After a deadlock it releases all locks, and starts again with the one that it could not get.
void acquire_table_locks(SessionContext& context, std::vector<TableLock> locks) {
  constexpr int kMaxDeadlockCount = 100;  // A cycle through a named lock persists.
  int deadlock_count = 0;
  for (auto lock = locks.begin(); lock != locks.end();) {
    try {
      acquire_table_lock(context, *lock);
      ++lock;
      continue;
    } catch (const StorageError& error) {
      if (error.cause().code != ErrorCode::kDeadlock || ++deadlock_count == kMaxDeadlockCount) {
        throw;
      }
    }
    get_or_throw(context.get_transactions().get_session_transaction().unlock_spaces());
    std::rotate(locks.begin(), lock, lock + 1);
    lock = locks.begin();
  }
}

void release_table_locks(SessionContext& context) {
  TransactionControl& transactions = context.get_transactions();
  get_or_throw(transactions.get_session_transaction().unlock_spaces());
  transactions.finish_statement();
  context.change_settings().table_locks.clear();
}

}  // namespace

void begin_transaction(SessionContext& context, const ast::Begin& statement) {
  TransactionControl& transactions = context.get_transactions();
  transactions.commit_open_transaction();
  unlock_tables(context);
  const TransactionControl::Overrides characteristics = transactions.get_overrides();
  transactions.begin(statement.is_read_only);
  if (!statement.has_consistent_snapshot) {
    return;
  }
  try {
    get_or_throw(transactions.get_main_transaction().acquire_snapshot());
    transactions.note_explicit_snapshot();
    transactions.finish_statement();
  } catch (const SqlError&) {
    // Otherwise a second attempt would commit this transaction, and so end SET TRANSACTION.
    transactions.discard_transaction();
    transactions.get_overrides() = characteristics;
    throw;
  }
}

void end_transaction(SessionContext& context, const ast::EndTransaction& statement) {
  TransactionControl& transactions = context.get_transactions();
  const TransactionControl::Overrides characteristics = transactions.get_overrides();
  if (statement.is_commit) {
    transactions.commit();
  } else {
    transactions.roll_back();
  }
  if (statement.is_chained) {
    transactions.get_overrides() = characteristics;
    unlock_tables(context);
    transactions.begin(std::nullopt);
  }
}

void run_savepoint(SessionContext& context, const ast::Savepoint& statement) {
  using Operation = ast::Savepoint::Operation;
  TransactionControl& transactions = context.get_transactions();
  if (statement.name.size() > kMaxSavepointNameBytes) {
    throw_error(ErrorNumber::kIdentifierTooLong, "A savepoint's name can have {} bytes",
                kMaxSavepointNameBytes);
  }
  const std::string name = fold_name(statement.name);
  if (statement.operation == Operation::kCreate) {
    transactions.set_savepoint(name, !context.get_settings().temporary_tables.empty());
    context.get_inputs().get_undo_record().created_savepoint = name;
  } else if (statement.operation == Operation::kRollBack
                 ? !transactions.roll_back_to_savepoint(name)
                 : !transactions.release_savepoint(name)) {
    throw_error(ErrorNumber::kRoutineOrSavepointMissing, "SAVEPOINT {} does not exist",
                statement.name);
  } else if (statement.operation == Operation::kRollBack) {
    context.get_inputs().get_undo_record().restored_savepoint = name;
  }
}

void lock_tables(SessionContext& context, const ast::LockTables& statement) {
  context.get_transactions().isolate_statement();
  unlock_tables(context);
  std::vector<TableLock> locks = plan_table_locks(context, statement);
  context.get_transactions().finish_statement();
  context.get_timer().set_lock_timeout(
      statement.timeout_seconds.value_or(context.get_variables().table_lock_timeout_seconds));
  try {
    acquire_table_locks(context, locks);
    context.get_transactions().finish_statement();
  } catch (const SqlError&) {
    release_table_locks(context);
    throw;
  }
  context.change_settings().table_locks = std::move(locks);
}

void unlock_tables(SessionContext& context) {
  if (!context.get_settings().table_locks.empty()) {
    context.get_transactions().commit_open_transaction();
    release_table_locks(context);
  } else if (context.get_progress().recovery.has_commit()) {
    // The locks were lost after this statement's commit, but the transaction still counts as open.
    context.get_transactions().commit_open_transaction();
  }
}

void kill_connection(SessionContext& context, const ast::Kill& statement,
                     std::span<const Value> parameters) {
  const TypedValue operand = context.evaluate(*statement.connection_id, parameters);
  const auto id = static_cast<std::uint64_t>(
      operand.value.is_null()
          ? 0
          : to_integer(operand.value, operand.type, context.make_conversion_context()));
  context.get_transactions().note_external_effect();
  KillRequest request{.connection_id = id,
                      .is_query_only = statement.is_query_only,
                      .step_number = context.get_step_number()};
  if (!context.get_session_login().has_account_privilege(kConnectionAdminPrivilege)) {
    request.login_name = context.get_session_login().get_login().name;
  }
  Result<void> result = context.get_host().kill_connection(
      request, [&] { return context.get_timer().is_interrupted(); });
  if (result.has_error(ErrorCode::kPermissionDenied)) {
    throw_error(ErrorNumber::kKillDenied, "You are not owner of thread {}", id);
  }
  if (result.has_error(ErrorCode::kNotFound)) {
    throw_error(ErrorNumber::kUnknownThread, "Unknown thread id: {}", id);
  }
  get_or_throw(std::move(result));
  context.get_timer().check_interrupt();
}

}  // namespace tenantdb::sql
