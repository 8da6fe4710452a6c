#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "sql/catalog/annotation.h"
#include "sql/catalog/catalog_store.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {

// The catalog as one DDL statement sees and changes it. Nothing is visible, in the catalog or in
// the session, before commit(). Methods throw SqlError.
//
// A table is locked in steps, each as late as possible: its name, against other DDL; against
// writers, while its rows are copied; and against readers, when its entry is replaced. The names of
// its foreign key parents and children are locked together with its own, in ascending order.
class SchemaChange {
 public:
  SchemaChange(SessionContext& context, const ast::Statement& statement);

  SessionContext& get_context() const { return context_; }
  std::string_view get_statement_text() const { return statement_.text; }
  // The first call commits the session's open transaction. Only CREATE and DROP TEMPORARY TABLE
  // make no call.
  txn::Transaction& get_transaction();
  txn::Transaction& get_transaction(const Table& table);
  CatalogStore get_store() { return {get_transaction(), txn::LockMode::kExclusive}; }

  // Both keep the database from being dropped.
  std::optional<Database> find_database(std::string_view name);
  Database get_database(std::string_view name);

  TablePtr find_temporary_table(const QualifiedName& name) const;
  // Returns null if there is no table or view.
  TablePtr lock_name(const QualifiedName& name);
  // As lock_name(), and excludes writers.
  TablePtr lock_table(const QualifiedName& name);
  // As lock_name(), for a table that the statement names, which LOCK TABLES must cover. `changes`
  // are the statement's clauses, which may add foreign keys.
  TablePtr lock_target(const QualifiedName& name, std::span<const ast::TableChange> changes = {});
  // Returns the temporary table of that name, or else checks `privileges` and locks the target.
  // With `if_exists`, a missing table gives a note and null.
  TablePtr get_target(const QualifiedName& name, Privileges privileges, bool if_exists = false,
                      std::span<const ast::TableChange> changes = {});

  // A table without a definition or spaces.
  Table make_table(const Database& database) const;
  // Gives the table new, empty spaces.
  void allocate_spaces(Table& table);
  // Also drops its pending spaces (space_builder.h). Keeps those that `successor` uses.
  void drop_spaces(const Table& table, const Table* successor = nullptr);
  // Whether drop_spaces() has already written this table's list of pending spaces.
  bool has_replaced(const Table& table) const {
    return replaced_tables_.contains(table.get_row_space());
  }
  // Both wait for those that use the table, and keep new ones waiting. Readers include writers.
  void exclude_writers(const Table& table);
  void exclude_readers(const Table& table);

  // Requires: the version has been raised, and a temporary table's predecessor has been erased.
  void put_table(Table table);
  void erase_table(const Table& table);
  // Makes the session's LOCK TABLES entries for `old_table` follow it, or end if it is null.
  void transfer_table_locks(const Table& old_table, const Table* new_table);

  // Records the statement's text in the database's change log.
  void annotate(DatabaseId database) { annotations_.try_emplace(database); }
  void annotate_drop(DatabaseId database, DroppedDatabase dropped) {
    annotations_[database].dropped_database = std::move(dropped);
  }
  // `result` is the statement's, which the commit stores.
  void commit(const ExecutionResult& result = {});

 private:
  void schedule_pruning(const Table& new_version);
  void wait_for_lock_tables(const QualifiedName& name);
  void lock_linked_names(const QualifiedName& name, std::set<QualifiedName> names);

  SessionContext& context_;
  const ast::Statement& statement_;
  // Whether the statement reads no rows, and so excludes readers only briefly.
  const bool is_brief_;
  const bool is_replacement_;  // See txn::Transaction::begin_replacement().
  txn::Transaction* transaction_ = nullptr;
  std::map<DatabaseId, CommitAnnotation> annotations_;
  std::vector<TablePtr> temporary_tables_;
  std::vector<TableLock> table_locks_;
  std::set<txn::Space> replaced_tables_;
  std::vector<txn::Space> dropped_table_locks_;
  std::set<DatabaseId> pruned_databases_;
  bool changes_session_ = false;
};

// Locks the name as a schema change does. Null if there is no such table.
TablePtr find_locked_table(txn::Transaction& transaction, const QualifiedName& name);

[[noreturn]] void throw_no_such_table(const QualifiedName& name);
[[noreturn]] void throw_repeated_table(const QualifiedName& name);
void require_base_table(const Table& table);
QualifiedName get_qualified_name(const Table& table);
std::size_t count_spaces(const TableDefinition& definition);
std::set<SpaceId> list_spaces(const Table& table);
// Requires: spaces.size() == count_spaces(*table.definition).
void assign_spaces(Table& table, std::vector<SpaceId> spaces);

}  // namespace tenantdb::sql
