#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// A row as it is stored, read with an exclusive lock.
struct StoredRow {
  std::string_view key;
  std::string_view bytes;
  std::span<const Value> values;
};

// Writes rows of one table and maintains its indexes. It checks unique keys before it writes, so a
// conflict leaves nothing to undo. It does not check other constraints.
class TableWriter {
 public:
  struct Conflict {
    std::uint32_t index = 0;
    std::string_view row_key;  // Of the existing row; valid until the writer's next write.
  };

  TableWriter(const Table& table, Execution& execution);

  // Declares that the caller will not change a row with which a write conflicts.
  void share_duplicate_locks() { shares_duplicate_locks_ = !table_.is_temporary(); }
  // Declares that the statement is rolled back unless each insert_row() writes its row.
  void require_inserts() { are_inserts_required_ = true; }
  // Of several rows that conflict, makes insert_row() report the one that MariaDB's upsert updates.
  void check_long_keys_first() { checks_long_keys_first_ = true; }

  // Both call `prepare_index` with each index, before they lock any key of it.
  using IndexVisitor = absl::FunctionRef<void(std::uint32_t)>;
  std::optional<Conflict> insert_row(std::span<const Value> row, IndexVisitor prepare_index);
  std::optional<Conflict> update_row(const StoredRow& old_row, std::span<const Value> row,
                                     IndexVisitor prepare_index);
  // Locks the row's unique keys that do not contain `column`, up to the first one that is taken.
  std::optional<Conflict> find_conflict_without(std::uint32_t column, std::span<const Value> row);
  void delete_row(const StoredRow& row);
  // Adds an existing row's entries to one secondary index.
  std::optional<Conflict> add_to_index(std::uint32_t index, std::string_view row_key,
                                       std::span<const Value> row);

  // Locks and decodes a row, whose memory is from the row arena. Nullopt if it does not exist.
  std::optional<StoredRow> read_row(std::string_view row_key, const RowDecoder& decoder);

  static bool has_changed(const IndexDefinition& index, std::span<const Value> old_row,
                          std::span<const Value> row);
  // Returns the values of the index in `row`, for a message.
  std::string format_key(std::uint32_t index_position, std::span<const Value> row) const;
  SqlError make_duplicate_error(const Conflict& conflict, std::span<const Value> row) const;
  // The key of the latest written row.
  std::string_view get_row_key() const { return row_key_; }
  const Table& table() const { return table_; }
  txn::Transaction& transaction() { return transaction_; }

 private:
  void write_row(std::string_view row_key, txn::Transaction::OptionalValue before,
                 txn::Transaction::OptionalValue after);
  bool is_row_key_taken();
  txn::Transaction::OptionalValue lock_unique_key(txn::Space space, std::string_view key);
  std::optional<Conflict> find_index_conflict(std::uint32_t index, std::span<const Value> row,
                                              std::string_view own_row_key);
  // Also tries the later indexes: InnoDB reports the conflict of the one that it writes first.
  Conflict find_first_written_conflict(Conflict conflict, std::span<const Value> row);
  void put_entries(std::uint32_t index, std::string_view row_key, std::span<const Value> row);
  void erase_entries(std::uint32_t index, const StoredRow& row);

  const Table& table_;
  const TableDefinition& definition_;
  Execution& execution_;
  txn::Transaction& transaction_;
  const std::uint32_t first_secondary_index_;
  std::string& row_key_;
  std::string& row_bytes_;
  std::string& entry_key_;
  std::string& entry_value_;
  std::string& read_buffer_;
  bool shares_duplicate_locks_ = false;
  bool checks_long_keys_first_ = false;
  bool are_inserts_required_ = false;
};

}  // namespace tenantdb::sql
