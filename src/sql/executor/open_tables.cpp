#include "sql/executor/open_tables.h"

#include <algorithm>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/lock_space.h"
#include "sql/executor/execution.h"
#include "sql/executor/program_host.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

bool is_shared_base_table(const Table& table) {
  return table.definition->kind == TableKind::kBase && !table.is_temporary();
}

bool is_view_entry(const Table* table) {
  return table->definition->kind == TableKind::kView;
}

txn::SpaceLockMode get_space_lock_mode(txn::LockMode row_lock) {
  return row_lock == txn::LockMode::kExclusive ? txn::SpaceLockMode::kIntentionExclusive
         : row_lock == txn::LockMode::kShared  ? txn::SpaceLockMode::kIntentionShared
                                               : txn::SpaceLockMode::kMetadata;
}

TableAccess get_access(TriggerEvent event) {
  return event == TriggerEvent::kInsert   ? kAccessInsert
         : event == TriggerEvent::kUpdate ? kAccessUpdate
                                          : kAccessDelete;
}

// The table as the snapshot has it, under any name, or null.
TablePtr find_table_in_snapshot(const Table& table, txn::Transaction& transaction) {
  CatalogStore store(transaction, txn::LockMode::kNone);
  const Database database{table.database_name, table.database};
  const auto has_same_rows = [&](const TablePtr& other) {
    return other != nullptr && other->row_space == table.row_space;
  };
  if (TablePtr named = store.find_table(database, table.definition->name); has_same_rows(named)) {
    return named;
  }
  TablePtr renamed;
  store.visit_tables(database, [&](const TablePtr& other) {
    if (has_same_rows(other)) renamed = other;
  });
  return renamed;
}

// MariaDB locks whole tables of the other engines, so statements that compute a write to one from
// rows of such tables run one at a time.
void serialize_statement(const Plan& plan, const TableList& tables, txn::Transaction& transaction) {
  absl::InlinedVector<txn::Space, 4> spaces;
  bool is_write = false;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const Table& table = *tables[index];
    if (!is_shared_base_table(table) || table.definition->engine == TableEngine::kInnoDb) continue;
    spaces.push_back(table.get_row_space());
    is_write |= (plan.tables[index].access & ~kAccessSelect) != 0;
  }
  if (!is_write || spaces.size() < 2) return;
  std::ranges::sort(spaces);
  for (const txn::Space space : spaces) get_or_throw(transaction.acquire_statement_lock(space));
}

}  // namespace

bool resolve_tables(const Plan& plan, const StatementContext& context, TableResolver& resolver,
                    TableList& tables) {
  tables.clear();
  for (const TableReference& reference : plan.tables) {
    const std::string_view database = resolver.resolve_database(reference.database);
    context.host.check_table_access(
        database, reference.name, reference.alias,
        reference.access | (reference.lock == ReadLock::kExclusive ? kAccessForUpdate : 0),
        reference.scope);
    const Table* table = resolver.find_table(database, reference.name, reference.scope);
    if (table == nullptr || table->definition != reference.definition) return false;
    if (table->definition->has_unverified_values && !table->is_temporary()) [[unlikely]]
      context.host.migrate_table(*table);
    tables.push_back(table);
  }
  return std::ranges::all_of(plan.functions, [&](const FunctionReference& function) {
    return function.signature ==
           context.programs->get_signature(resolver.get_cache(),
                                           resolver.resolve_database(function.database),
                                           function.name, function.scope);
  });
}

// As in MariaDB, a transaction that has done nothing yet gives way to DDL instead of failing.
bool TableLocker::lock_space(txn::Space space, txn::SpaceLockMode mode, txn::LockWait wait) {
  if (transaction_ == nullptr) {
    transaction_ = &context_.host.get_transaction();
    has_earlier_locks_ = transaction_->holds_locks();
  }
  const bool can_release_locks =
      wait != txn::LockWait::kNoWait && !has_earlier_locks_ && transaction_->holds_locks();
  Result<void> result = transaction_->lock_space(
      space, mode, can_release_locks ? txn::LockWait::kWaitAsVictim : wait);
  if (has_earlier_locks_ || !result.has_error(ErrorCode::kDeadlock)) [[likely]] {
    get_or_throw(std::move(result));
    return true;
  }
  get_or_throw(transaction_->unlock_spaces());
  get_or_throw(transaction_->lock_space(space, mode, wait));
  return false;
}

bool TableLocker::lock_program_tables(const Plan& plan, const TableList& tables) {
  bool has_locks = true;
  const auto lock_table = [&](const ProgramTable& used) {
    const Table* table =
        has_locks ? resolver_.get_cache().find_table(used.name.database, used.name.name) : nullptr;
    if (table != nullptr) {
      const bool is_written = used.is_written && is_shared_base_table(*table);
      has_locks = lock_space(
          get_lock_space(*table),
          is_written ? txn::SpaceLockMode::kIntentionExclusive : txn::SpaceLockMode::kMetadata,
          txn::LockWait::kWait);
    }
  };
  for (const FunctionReference& function : plan.functions) {
    context_.programs->visit_function_tables(resolver_.get_cache(),
                                             resolver_.resolve_database(function.database),
                                             function.name, lock_table);
  }
  for (std::size_t index = 0; index < tables.size(); ++index) {
    for (const ProgramDefinitionPtr& trigger : tables[index]->triggers) {
      if (context_.runs_triggers && (plan.tables[index].access & get_access(trigger->event)) != 0) {
        context_.programs->visit_trigger_tables(resolver_.get_cache(), *tables[index], trigger,
                                                lock_table);
      }
    }
  }
  return has_locks;
}

bool TableLocker::lock_tables(const Plan& plan, const TableList& tables) {
  if (plan.lock_timeout_seconds) context_.host.set_lock_timeout(*plan.lock_timeout_seconds);
  bool has_base_table = false;
  bool locks_rows = false;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const bool is_base_table = is_shared_base_table(*tables[index]);
    if (!is_base_table && !is_view_entry(tables[index])) continue;
    const TableReference& reference = plan.tables[index];
    const txn::LockMode row_lock =
        is_base_table ? get_lock_mode(reference, context_) : txn::LockMode::kNone;
    if (!lock_space(get_lock_space(*tables[index]), get_space_lock_mode(row_lock), reference.wait))
      return false;
    has_base_table |= is_base_table;
    locks_rows |= row_lock != txn::LockMode::kNone;
  }
  if (context_.invoker == nullptr && !plan.is_explain && !lock_program_tables(plan, tables))
    return false;
  if (!resolver_.is_current()) return false;
  if (locks_rows) {
    serialize_statement(plan, tables, *transaction_);
  } else if (has_base_table) {
    get_or_throw(transaction_->prepare_snapshot());
  }
  return true;
}

const Table* lock_base_table(std::string_view database, std::string_view name,
                             txn::SpaceLockMode mode, txn::Transaction& transaction,
                             TableResolver& resolver) {
  while (true) {
    const Table* table = resolver.get_cache().find_table(database, name);
    if (table != nullptr && table->definition->kind != TableKind::kBase) table = nullptr;
    if (table != nullptr) get_or_throw(transaction.lock_space(table->get_row_space(), mode));
    if (resolver.is_current()) return table;
    resolver.refresh();
  }
}

void open_snapshot(const Table& table, txn::Space space, txn::Transaction& transaction,
                   TableResolver& resolver) {
  if (table.is_temporary()) return;
  // Its lock keeps the table as it is, so a newer snapshot is as good as a current one.
  if (get_or_throw(transaction.prepare_snapshot()) >= resolver.get_cache().version()) return;
  const TablePtr earlier = find_table_in_snapshot(table, transaction);
  if (earlier == nullptr ||
      (space.id != table.row_space && std::ranges::count(earlier->index_spaces, space.id) == 0)) {
    throw_error(ErrorNumber::kTableDefinitionChanged,
                "Table definition has changed, please retry transaction");
  }
}

}  // namespace tenantdb::sql
