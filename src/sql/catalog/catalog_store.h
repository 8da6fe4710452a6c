#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "txn/transaction.h"

namespace tenantdb::sql {

// Reads and writes the catalog through a transaction, without a cache. Throws SqlError.
class CatalogStore {
 public:
  // With LockMode::kNone, reads see the transaction's snapshot. DDL passes kExclusive, and so reads
  // the newest entries and locks their names, present or absent.
  CatalogStore(txn::Transaction& transaction, txn::LockMode lock)
      : CatalogStore(transaction, txn::ReadOptions{.lock = lock}) {}
  CatalogStore(txn::Transaction& transaction, txn::ReadOptions read_options)
      : transaction_(transaction), read_options_(read_options) {}

  std::optional<Database> find_database(std::string_view name);
  std::vector<Database> list_databases();  // Ordered by name.
  // Creates or replaces the entry. A new id comes from Transaction::create_database.
  void put_database(const Database& database);
  // Also removes its tables' references to parents in other databases, but drops no data.
  void erase_database(const Database& database);

  // Takes only the lock on the name, of those that find_table() takes.
  void lock_table_name(const Database& database, std::string_view name);
  TablePtr find_table(const Database& database, std::string_view name);  // Null if absent.
  std::vector<TablePtr> list_tables(const Database& database);           // Ordered by name.
  std::vector<std::string> list_table_names(const Database& database);
  // Holds one definition at a time. `visit` must not write through the transaction.
  void visit_tables(
      const Database& database, absl::FunctionRef<void(const TablePtr&)> visit,
      absl::FunctionRef<bool(std::string_view)> is_name_selected = [](std::string_view) {
        return true;
      });
  // The retained versions of all tables, in stored form; nullopt if they exceed `max_bytes`.
  std::optional<std::vector<std::string>> list_table_versions(const Database& database,
                                                              std::size_t max_bytes);
  // The keys of the replaced and dropped versions, except for the last `retained_bytes` of them.
  std::vector<std::string> list_obsolete_versions(DatabaseId database, std::size_t retained_bytes);
  // Readers of the change log then find these versions in this commit's before images.
  void erase_versions(DatabaseId database, const std::vector<std::string>& keys);
  // The tables whose foreign keys name `parent_table`, which need not exist.
  std::vector<QualifiedName> list_child_tables(const Database& database,
                                               std::string_view parent_table);
  // Creates or replaces the entry of table.definition->name, retains it under table.version, which
  // the caller raises, and records the table's foreign keys with their parents.
  void put_table(const Table& table);
  // Keeps the retained versions and the spaces. To rename, erase and then put.
  void erase_table(const Table& table);
  // Replaces the list of spaces that DDL is filling for the table, and returns the previous one.
  std::vector<SpaceId> exchange_pending_spaces(const Table& table,
                                               const std::vector<SpaceId>& spaces);
  std::vector<SpaceId> list_pending_spaces(const Table& table);

  // These four are for procedures, functions and events. A trigger is part of its Table.
  ProgramDefinitionPtr find_program(DatabaseId database, ProgramKind kind,
                                    std::string_view name);  // Null if absent.
  std::vector<ProgramDefinitionPtr> list_programs(DatabaseId database, ProgramKind kind);
  // Holds one definition at a time.
  void visit_programs(DatabaseId database, ProgramKind kind,
                      absl::FunctionRef<void(const ProgramDefinitionPtr&)> visit);
  void put_program(DatabaseId database, const ProgramDefinition& program);
  void erase_program(DatabaseId database, ProgramKind kind, std::string_view name);
  // Records which table has each of these triggers, as put_table() does.
  void put_trigger_names(DatabaseId database, const Table& table);
  // Returns the name of the table that has the trigger.
  std::optional<std::string> find_trigger_table(DatabaseId database, std::string_view trigger);
  // Returns the names of the tables that have a trigger, without reading any table.
  std::set<std::string> list_trigger_tables(DatabaseId database);

 private:
  void write_entry(DatabaseId database, std::string_view key,
                   txn::Transaction::OptionalValue value);
  // Moves the entries under `source_prefix` + `key_prefix`, and replaces `source_prefix` in each
  // key.
  void move_entries(DatabaseId source, std::string_view source_prefix, DatabaseId target,
                    std::string_view target_prefix, std::string_view key_prefix);
  void write_references(const Table& table, bool is_present);
  TablePtr make_table(const Database& database, std::string_view bytes);

  txn::Transaction& transaction_;
  txn::ReadOptions read_options_;
};

}  // namespace tenantdb::sql
