#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/executor/table_writer.h"

namespace tenantdb::sql {

class ForeignKeyEnforcer;
class MovedRows;

// The cause of a table's row changes. The default is the statement itself.
struct Cascade {
  const ForeignKeyDefinition* foreign_key = nullptr;  // The changed rows satisfy it.
  std::size_t depth = 0;
  MovedRows* moved_rows = nullptr;             // If set, is told of each changed row key.
  const ForeignKeyEnforcer* parent = nullptr;  // That of the table whose change cascades.
};

// Enforces the foreign keys from and to one table, row by row as InnoDB does. Call enforce()
// after the row has been written. It throws error 1451 or 1452, and the caller must then undo the
// row's writes.
class ForeignKeyEnforcer {
 public:
  ForeignKeyEnforcer(const Table& table, Execution& execution, const Cascade& cascade = {});
  ForeignKeyEnforcer(const ForeignKeyEnforcer&) = delete;
  ForeignKeyEnforcer& operator=(const ForeignKeyEnforcer&) = delete;
  ~ForeignKeyEnforcer();

  static bool is_needed(const Table& table, const StatementContext& statement) {
    return statement.checks_foreign_keys &&
           (!table.definition->foreign_keys.empty() || !table.child_tables.empty());
  }

  // Call before `index` is written. Locks the parent rows of the foreign keys that use it, so that
  // a transaction which holds one of them never waits for this row's entry.
  void lock_parents(std::uint32_t index, std::span<const Value> old_row,
                    std::span<const Value> new_row);
  // `old_row` is empty for an insert, and `new_row` for a delete.
  void enforce(std::span<const Value> old_row, std::span<const Value> new_row,
               std::string_view new_row_key);

  // Checks one row against a constraint that is being added.
  void check_parent(const ForeignKeyDefinition& foreign_key, const Table& parent,
                    std::span<const Value> row);

 private:
  struct Link;

  const Table* open_table(std::string_view database, std::string_view name);
  bool needs_parent_check(const ForeignKeyDefinition& foreign_key, std::span<const Value> old_row,
                          std::span<const Value> new_row) const;
  Link& get_parent_link(const ForeignKeyDefinition& foreign_key, const Table* known_parent);
  void check_parent(Link& link, std::span<const Value> row);
  std::vector<const Table*> open_child_tables();
  void open_child_links();
  // Whether the current change, or one that has cascaded into it, updates a row of `table`.
  bool is_updating_table(const Table& table) const;
  void enforce_on_children(Link& link, std::span<const Value> old_row,
                           std::span<const Value> new_row);
  void change_child(Link& link, std::string_view row_key, ReferentialAction action,
                    std::span<const Value> new_row);

  const Table& table_;
  Execution& execution_;
  const Cascade cascade_;
  // The change whose children are being visited.
  bool is_update_ = false;
  std::span<const Value> old_row_;
  const Link* current_link_ = nullptr;
  std::vector<std::unique_ptr<Link>> parent_links_;
  std::optional<std::vector<std::unique_ptr<Link>>> child_links_;
};

}  // namespace tenantdb::sql
