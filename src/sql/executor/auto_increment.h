#pragma once

#include <cstdint>
#include <optional>

#include "sql/executor/row_editor.h"

namespace tenantdb::sql {

// Generates one statement's auto-increment values. It reserves them from the table's counter in the
// same batches as InnoDB, so that a multi-row INSERT gets consecutive values and leaves the same
// gaps. The other engines consume a value only for a row that is stored.
class AutoIncrement {
 public:
  // `row_count` is the number of rows that the statement inserts, or 0 if that is unknown.
  AutoIncrement(RowEditor& editor, std::uint32_t column, std::uint64_t row_count,
                Execution& execution);

  // Fills the editor's row if it has NULL there, or a zero that the mode or `is_omitted` says to
  // replace. Returns the generated value.
  std::optional<std::uint64_t> fill_row(bool is_omitted);

  // For the other engines: reserves one value at a time. With `keeps_values_consecutive`, other
  // statements get no value until this one ends.
  void avoid_gaps(bool keeps_values_consecutive) {
    avoids_gaps_ = true;
    locks_counter_ |= keeps_values_consecutive;
  }
  // Returns a conflict that the row has whatever value fill_row() would generate. The row then gets
  // the next value, which is not consumed.
  std::optional<TableWriter::Conflict> find_early_conflict(bool is_omitted);

  // Keeps later values above the one in the editor's row. Call it once the row is stored; the next
  // row reuses the value of one that was not.
  void skip_row_value();

 private:
  // The first value above `value` that the session's increment and offset allow.
  unsigned __int128 get_successor(unsigned __int128 value) const;
  std::uint64_t get_maximum() const;
  bool needs_value(bool is_omitted) const;
  void assign_value(std::uint64_t number);
  void reserve_values();

  RowEditor& editor_;
  Execution& execution_;
  const std::uint32_t column_index_;
  const ColumnDefinition& column_;
  const std::uint64_t increment_;
  const std::uint64_t offset_;
  const std::uint64_t row_count_;
  bool locks_counter_ = row_count_ == 0;
  bool avoids_gaps_ = false;
  std::uint64_t row_number_ = 0;
  std::uint64_t first_reserving_row_ = 0;
  std::uint64_t reservation_count_ = 0;
  unsigned __int128 next_ = 1;
  unsigned __int128 reserved_end_ = 0;  // Inclusive.
};

}  // namespace tenantdb::sql
