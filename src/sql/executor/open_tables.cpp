#include "sql/executor/open_tables.h"

#include <algorithm>

#include "sql/catalog/catalog_store.h"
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

// A space that was created after the snapshot would look empty in it.
void check_table_in_snapshot(const Table& table, txn::Transaction& transaction) {
  const TablePtr earlier =
      CatalogStore(transaction, txn::LockMode::kNone)
          .find_table({table.database_name, table.database}, table.definition->name);
  const auto existed = [&](SpaceId space) {
    return std::ranges::count(earlier->index_spaces, space) != 0;
  };
  if (!earlier || earlier->row_space != table.row_space ||
      !std::ranges::all_of(table.index_spaces, existed)) {
    throw_error(ErrorNumber::kTableDefinitionChanged,
                "Table definition has changed, please retry transaction");
  }
}

}  // namespace

bool resolve_tables(const Plan& plan, const StatementContext& context, TableResolver& resolver,
                    TableList& tables) {
  tables.clear();
  for (const TableReference& reference : plan.tables) {
    const std::string_view database = resolver.resolve_database(reference.database);
    context.host.check_table_access(database, reference.name, reference.alias, reference.access,
                                    reference.scope);
    const Table* table = resolver.find_table(database, reference.name, reference.scope);
    if (table == nullptr || table->definition != reference.definition) return false;
    tables.push_back(table);
  }
  return std::ranges::all_of(plan.functions, [&](const FunctionReference& function) {
    return function.signature ==
           context.programs->get_signature(resolver.get_cache(),
                                           resolver.resolve_database(function.database),
                                           function.name, function.scope);
  });
}

bool lock_tables(const Plan& plan, const TableList& tables, const StatementContext& context,
                 TableResolver& resolver) {
  const auto reads_snapshot = [&](std::size_t index) {
    return is_shared_base_table(*tables[index]) &&
           get_lock_mode(plan.tables[index], context) == txn::LockMode::kNone;
  };
  if (plan.lock_timeout_seconds) context.host.set_lock_timeout(*plan.lock_timeout_seconds);
  txn::Transaction* transaction = nullptr;
  bool needs_snapshot = false;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    if (!is_shared_base_table(*tables[index])) continue;
    if (transaction == nullptr) transaction = &context.host.get_transaction();
    const TableReference& reference = plan.tables[index];
    const bool may_wait = reference.wait != txn::LockWait::kNoWait;
    get_or_throw(transaction->lock_space(tables[index]->get_row_space(),
                                         get_space_lock_mode(get_lock_mode(reference, context)),
                                         may_wait ? txn::LockWait::kWait : txn::LockWait::kNoWait));
    needs_snapshot |= reads_snapshot(index);
  }
  // A program has confirmed the ownership when it started.
  const bool finds_functions = !plan.functions.empty() && !context.is_in_program;
  if (transaction == nullptr && (finds_functions || std::ranges::any_of(tables, is_view_entry))) {
    context.host.confirm_ownership();
  }
  if (!resolver.is_current()) return false;
  // The locks keep these tables as they are, so a newer snapshot is as good as a current one.
  if (needs_snapshot &&
      get_or_throw(transaction->acquire_snapshot()) < resolver.get_cache().version()) {
    for (std::size_t index = 0; index < tables.size(); ++index) {
      if (reads_snapshot(index)) check_table_in_snapshot(*tables[index], *transaction);
    }
  }
  return true;
}

}  // namespace tenantdb::sql
