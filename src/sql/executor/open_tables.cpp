#include "sql/executor/open_tables.h"

#include <algorithm>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/lock_space.h"
#include "sql/executor/execution.h"
#include "sql/executor/program_host.h"
#include "sql/expression/factory.h"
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
TablePtr find_table_in_snapshot(const Table& table, txn::Transaction& transaction,
                                txn::ReadOptions options) {
  CatalogStore store(transaction, {.uses_statement_snapshot = options.uses_statement_snapshot});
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
class StatementLocks {
 public:
  // Returns whether the table is of such an engine.
  bool add_table(const Table& table, bool is_written, std::size_t use_count) {
    if (!is_shared_base_table(table) || table.definition->engine == TableEngine::kInnoDb)
      return false;
    spaces_.push_back(table.get_row_space());
    is_write_ |= is_written;
    use_count_ += use_count;
    return true;
  }

  bool is_needed() const { return is_write_ && use_count_ > 1; }

  // Row locks outlast a statement, so the holder may be waiting for this transaction. It then
  // cannot proceed before this statement, which runs without the lock.
  void acquire_locks(txn::Transaction& transaction) {
    std::ranges::sort(spaces_);
    for (const txn::Space space : spaces_) {
      Result<void> result = transaction.acquire_statement_lock(space, txn::LockWait::kWaitAsVictim);
      if (!result.has_error(ErrorCode::kDeadlock)) get_or_throw(std::move(result));
    }
  }

 private:
  absl::InlinedVector<txn::Space, 4> spaces_;
  bool is_write_ = false;
  std::size_t use_count_ = 0;
};

bool is_query(const Plan& plan) {
  const auto* select = std::get_if<SelectPlan>(&plan.body);
  return select != nullptr && !select->is_expression_list;
}

// Whether the statement only reads MyISAM and MEMORY tables, without row locks. MariaDB begins no
// transaction for that.
bool is_nontransactional_query(const Plan& plan, const TableList& tables) {
  const auto is_nontransactional = [](const Table* table) {
    const TableEngine engine = table->definition->engine;
    return is_view_entry(table) ||
           (is_shared_base_table(*table) &&
            (engine == TableEngine::kMyIsam || engine == TableEngine::kMemory));
  };
  const auto is_plain_read = [](const TableReference& reference) {
    return reference.lock == ReadLock::kNone;
  };
  return !tables.empty() && std::ranges::all_of(tables, is_nontransactional) && is_query(plan) &&
         plan.functions.empty() && std::ranges::all_of(plan.tables, is_plain_read);
}

}  // namespace

bool has_stored_function(const QualifiedName& name, const StatementContext& context,
                         TableResolver& resolver) {
  if (context.programs == nullptr || (name.database.empty() && context.database.empty()))
    return false;
  return context.programs->find_function_dependencies(
             resolver.get_cache(), resolver.resolve_database(name.database), name.name) != nullptr;
}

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
    tables.push_back(table);
  }
  for (const QualifiedName& name : plan.absent_functions) {
    if (has_stored_function(name, context, resolver)) return false;
  }
  return std::ranges::all_of(plan.functions, [&](const FunctionReference& function) {
    if (is_builtin_function(function.name) &&
        !has_stored_function({function.database, function.name}, context, resolver))
      return false;  // It no longer hides the built-in one.
    return function.signature ==
           context.programs->get_signature(resolver.get_cache(),
                                           resolver.resolve_database(function.database),
                                           function.name, function.scope);
  });
}

bool wait_for_new_definitions(const SqlError& error, const Plan& plan,
                              const StatementContext& context, TableResolver& resolver) {
  using enum ErrorNumber;
  // Any other error may depend on a definition.
  constexpr std::array kImmediateErrors{
      kSyntaxError,         kDatabaseAccessDenied, kTableAccessDenied,     kRoutineAccessDenied,
      kTableNotLocked,      kOutOfMemory,          kNestingTooDeep,        kQueryInterrupted,
      kConnectionKilled,    kStatementTimeout,     kLockWaitTimeout,       kDeadlock,
      kDuplicateTableAlias, kUnknownTableInClause, kUnknownSystemVariable, kUnknownCollation,
      kPrecisionTooBig,     kWrongValue,           kWrongParameterCount};
  if (std::ranges::count(kImmediateErrors, error.number()) != 0) return false;
  if (plan.lock_timeout_seconds) context.host.set_lock_timeout(*plan.lock_timeout_seconds);
  for (const TableReference& reference : plan.tables) {
    const Table* table = resolver.find_table(resolver.resolve_database(reference.database),
                                             reference.name, reference.scope);
    if (table != nullptr && (is_shared_base_table(*table) || is_view_entry(table)))
      context.host.wait_for_metadata_lock(get_lock_space(*table), reference.wait);
  }
  return !resolver.is_current();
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

struct TableLocker::ProgramUses {
  struct TableUse {
    const Table* table = nullptr;
    bool is_written = false;
    std::size_t use_count = 0;
  };

  absl::InlinedVector<TableUse, 4> tables;
  absl::InlinedVector<txn::Space, 4> routine_lock_spaces;
};

TableLocker::ProgramUses TableLocker::find_program_uses(const Plan& plan, const TableList& tables) {
  ProgramUses uses;
  const auto add_dependencies = [&](const std::shared_ptr<const ProgramDependencies>& found) {
    if (found == nullptr) return;
    for (const ProgramTable& used : found->tables) {
      if (const Table* table =
              resolver_.get_cache().find_table(used.name.database, used.name.name)) {
        uses.tables.push_back(
            {table, used.is_written && is_shared_base_table(*table), used.use_count});
      }
    }
    std::ranges::copy(found->routine_lock_spaces, std::back_inserter(uses.routine_lock_spaces));
  };
  for (const FunctionReference& function : plan.functions) {
    add_dependencies(context_.programs->find_function_dependencies(
        resolver_.get_cache(), resolver_.resolve_database(function.database), function.name));
  }
  for (std::size_t index = 0; index < tables.size(); ++index) {
    for (const ProgramDefinitionPtr& trigger : tables[index]->triggers) {
      if (context_.runs_triggers && (plan.tables[index].access & get_access(trigger->event)) != 0) {
        add_dependencies(context_.programs->get_trigger_dependencies(resolver_.get_cache(),
                                                                     *tables[index], trigger));
      }
    }
  }
  return uses;
}

bool TableLocker::lock_program_uses(const ProgramUses& uses) {
  using enum txn::SpaceLockMode;
  for (const ProgramUses::TableUse& use : uses.tables) {
    if (!lock_space(get_lock_space(*use.table), use.is_written ? kIntentionExclusive : kMetadata,
                    txn::LockWait::kWait))
      return false;
  }
  // A statement without any table must not start a transaction.
  return transaction_ == nullptr ||
         std::ranges::all_of(uses.routine_lock_spaces, [this](txn::Space space) {
           return lock_space(space, kMetadata, txn::LockWait::kWait);
         });
}

// Between two attempts, DDL may have changed a table's engine or a view's tables.
void TableLocker::choose_transaction(const Plan& plan, const TableList& tables) {
  if (is_nontransactional_query(plan, tables)) [[unlikely]] {
    is_outside_transaction_ |= context_.host.try_run_outside_transaction();
  } else if (std::exchange(is_outside_transaction_, false)) {
    context_.host.run_inside_transaction();
    transaction_ = nullptr;
  }
}

bool TableLocker::lock_tables(const Plan& plan, const TableList& tables) {
  if (plan.lock_timeout_seconds) context_.host.set_lock_timeout(*plan.lock_timeout_seconds);
  // The outermost statement takes the statement locks for all nested ones, in one order.
  StatementLocks statement_locks;
  ProgramUses uses;
  if (context_.invoker == nullptr) {
    choose_transaction(plan, tables);
    for (std::size_t index = 0; index < tables.size(); ++index) {
      statement_locks.add_table(*tables[index], (plan.tables[index].access & ~kAccessSelect) != 0,
                                1);
    }
    if (!plan.is_explain) uses = find_program_uses(plan, tables);
    program_access_ = {.is_in_query = is_query(plan)};
    bool uses_other_engine = false;
    for (const auto& [table, is_written, use_count] : uses.tables) {
      uses_other_engine |= statement_locks.add_table(*table, is_written, use_count);
      if (is_written) program_access_.written_spaces.push_back(table->get_row_space());
    }
    program_access_.is_serialized = uses_other_engine && statement_locks.is_needed();
  }
  const ProgramAccess& programs =
      context_.invoker != nullptr ? context_.invoker->get_program_access() : program_access_;
  bool needs_transaction_snapshot = false;
  bool needs_statement_snapshot = false;
  bool locks_rows = false;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const Table& table = *tables[index];
    const bool is_base_table = is_shared_base_table(table);
    if (!is_base_table && !is_view_entry(&table)) continue;
    const TableReference& reference = plan.tables[index];
    const txn::LockMode row_lock =
        is_base_table ? get_lock_mode(reference, table, context_, programs) : txn::LockMode::kNone;
    if (!lock_space(get_lock_space(table), get_space_lock_mode(row_lock), reference.wait))
      return false;
    (uses_statement_snapshot(table, context_) ? needs_statement_snapshot
                                              : needs_transaction_snapshot) |= is_base_table;
    locks_rows |= row_lock != txn::LockMode::kNone;
  }
  if (!lock_program_uses(uses) || !resolver_.is_current()) return false;
  if (statement_locks.is_needed()) statement_locks.acquire_locks(*transaction_);
  if (needs_transaction_snapshot && !locks_rows) get_or_throw(transaction_->prepare_snapshot());
  if (needs_statement_snapshot && !locks_rows)
    get_or_throw(transaction_->acquire_statement_snapshot());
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
                   TableResolver& resolver, txn::ReadOptions options) {
  if (table.is_temporary()) return;
  const Sequence catalog_version =
      get_or_throw(options.uses_statement_snapshot ? transaction.acquire_statement_snapshot()
                                                   : transaction.prepare_snapshot());
  // Its lock keeps the table as it is, so a newer snapshot is as good as a current one.
  if (catalog_version >= resolver.get_cache().version()) return;
  const TablePtr earlier = find_table_in_snapshot(table, transaction, options);
  if (earlier == nullptr ||
      (space.id != table.row_space && std::ranges::count(earlier->index_spaces, space.id) == 0)) {
    throw_error(ErrorNumber::kTableDefinitionChanged,
                "Table definition has changed, please retry transaction");
  }
}

}  // namespace tenantdb::sql
