#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "changelog/record.h"
#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

// An in-place restore's annotation is this and the sequence.
inline constexpr std::string_view kRestoreStatementPrefix = "RESTORE TO SEQUENCE ";

// The highest counter that a range of commits gives each table and its successors: the tables that
// it is renamed or copied to, later tables with its first or last name, and those that a restore
// may have brought back under an earlier name.
class CounterHistory {
 public:
  Result<void> add_record(const changelog::Record& record);
  // Call it after all of a commit's records.
  void finish_commit();
  // The row spaces of `table`, which precedes the commits, and of its successors.
  std::set<txn::Space> list_row_spaces(const Table& table) const;
  // Returns 0 if the commits do not raise the counter.
  std::uint64_t get_counter(txn::Space space) const;
  // The counter's reservation after the commits, or the last one if its table has been removed.
  // Returns nullopt if the commits do not write it.
  std::optional<std::uint64_t> find_reservation(txn::Space space) const;

 private:
  // Has the first identifier of the database's name, since a restore may create it again.
  using TableName = std::pair<DatabaseId, std::string>;
  // One use of a name by a space.
  struct Binding {
    txn::Space space;
    TableDefinitionPtr definition;
    std::size_t next_index = 0;  // Of the name's next binding, or 0 if there is none.
  };

  void add_catalog_write(DatabaseId database, const changelog::Mutation& mutation);
  void add_reservation_write(const changelog::Mutation& mutation);
  TableName get_name(const Table& table) const;
  void link_to_dropped_tables(const Table& restored, std::size_t index);
  std::size_t add_binding(const Table& table);

  std::map<txn::Space, std::uint64_t> counters_;
  std::map<txn::Space, std::uint64_t> reservations_;
  // Row spaces of removed tables. A catalog space stands for its whole database.
  std::set<txn::Space> removed_spaces_;
  std::map<std::string, DatabaseId> first_database_ids_;
  std::map<DatabaseId, std::string> database_names_;
  // The catalog images of the current commit.
  std::vector<Table> old_tables_;
  std::vector<Table> new_tables_;
  bool is_restore_ = false;             // Of the current commit.
  std::vector<Table> dropped_tables_;   // Removed without a successor.
  std::set<TableName> replaced_names_;  // Of all catalog images that a commit has replaced.
  std::vector<Binding> bindings_;
  // Indexes of `bindings_`.
  std::vector<std::size_t> unknown_name_restorations_;
  std::map<DatabaseId, std::size_t> database_drops_;  // The first binding after each drop.
  std::map<TableName, std::size_t> first_bindings_;
  std::map<TableName, std::size_t> last_bindings_;
  std::map<txn::Space, std::vector<std::size_t>> successors_;
};

}  // namespace tenantdb::sql
