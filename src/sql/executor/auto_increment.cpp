#include "sql/executor/auto_increment.h"

#include <algorithm>

#include "sql/executor/group_numbering.h"
#include "sql/storage_error.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint64_t kMaxBatchShift = 16;
constexpr std::uint64_t kMaxBatchSize = 65'535;
// A statement records each reservation for its replay, so after this many rows they grow.
constexpr std::uint64_t kMaxGaplessRowCount = 16'384;

}  // namespace

AutoIncrement::AutoIncrement(RowEditor& editor, std::uint32_t column, std::uint64_t row_count,
                             Execution& execution)
    : editor_(editor),
      execution_(execution),
      column_index_(column),
      column_(editor.writer().table().definition->columns[column]),
      increment_(std::max<std::uint64_t>(execution.statement().auto_increment_increment, 1)),
      offset_(execution.statement().auto_increment_offset % increment_),
      row_count_(row_count) {}

unsigned __int128 AutoIncrement::get_successor(unsigned __int128 value) const {
  if (increment_ == 1) return value + 1;
  return value + increment_ - (value + increment_ - offset_) % increment_;
}

std::uint64_t AutoIncrement::get_maximum() const {
  return static_cast<std::uint64_t>(
      column_.type.is_integer() ? get_integer_range(column_.type).maximum : kMaxSigned);
}

void AutoIncrement::skip_row_value() {
  const Value value = editor_.row()[column_index_];
  const __int128 number =
      value.is_null() ? 0 : to_integer(value, ExpressionType(column_.type), execution_);
  if (number > 0) next_ = std::max(next_, get_successor(static_cast<unsigned __int128>(number)));
}

bool AutoIncrement::needs_value(bool is_omitted) const {
  const Value value = editor_.row()[column_index_];
  // A trigger may have assigned an omitted column.
  return value.is_null() || (to_integer(value, ExpressionType(column_.type), execution_) == 0 &&
                             (is_omitted || !execution_.sql_mode.has(SqlMode::kNoAutoValueOnZero)));
}

void AutoIncrement::assign_value(std::uint64_t number) {
  editor_.row()[column_index_] = column_.type.is_integer()
                                     ? make_integer_value(number, column_.type.is_unsigned)
                                     : Value::from_double(static_cast<double>(number));
  editor_.propagate_generated_id();
}

std::optional<TableWriter::Conflict> AutoIncrement::find_early_conflict(bool is_omitted) {
  TableWriter& writer = editor_.writer();
  if (!needs_value(is_omitted) || writer.table().definition->find_numbering_index()) {
    return std::nullopt;
  }
  // The counter is locked before the keys, because a wait for it while holding them could deadlock.
  const txn::Space space = writer.table().get_row_space();
  get_or_throw(locks_counter_
                   ? writer.transaction().acquire_statement_lock(space, txn::LockWait::kWait)
                   : writer.transaction().share_statement_lock(space));
  const auto conflict = writer.find_conflict_without(column_index_, editor_.row());
  if (conflict) {
    const std::uint64_t counter = get_or_throw(writer.transaction().get_counter(space));
    assign_value(std::min<unsigned __int128>(get_successor(counter), get_maximum()));
  }
  return conflict;
}

std::optional<std::uint64_t> AutoIncrement::fill_row(bool is_omitted) {
  ++row_number_;
  if (!needs_value(is_omitted)) return std::nullopt;
  if (const auto index = editor_.writer().table().definition->find_numbering_index()) {
    next_ = get_successor(lock_group_maximum(editor_, *index, execution_));
  } else if (next_ > reserved_end_) {
    reserve_values();
  }
  if (next_ >= kMaxUnsigned) {
    throw_error(ErrorNumber::kAutoIncrementReadFailed,
                "Failed to read auto-increment value from storage engine");
  }
  if (next_ > get_maximum()) {
    throw_error(ErrorNumber::kAutoIncrementOutOfRange,
                "Out of range value for column '{}' at row {}", column_.name, row_number_);
  }
  const auto generated = static_cast<std::uint64_t>(next_);
  assign_value(generated);
  return generated;
}

void AutoIncrement::reserve_values() {
  if (reservation_count_ == 0) first_reserving_row_ = row_number_;
  const std::uint64_t value_count =
      avoids_gaps_      ? 1 + row_number_ / kMaxGaplessRowCount
      : row_count_ != 0 ? row_count_ - (row_number_ - first_reserving_row_)
                        : std::min(std::uint64_t{1} << std::min(reservation_count_, kMaxBatchShift),
                                   kMaxBatchSize);
  ++reservation_count_;
  TableWriter& writer = editor_.writer();
  // A statement that reserves in several steps keeps its values consecutive.
  if (locks_counter_) {
    get_or_throw(writer.transaction().acquire_statement_lock(writer.table().get_row_space(),
                                                             txn::LockWait::kWait));
  }
  const auto issue_values = [&](std::uint64_t count) -> unsigned __int128 {
    return get_or_throw(writer.transaction().issue_counter_values(writer.table().get_row_space(),
                                                                  count, get_maximum()));
  };
  const auto start_range = [&](unsigned __int128 previous) {
    next_ = get_successor(previous);
    reserved_end_ = next_ + static_cast<unsigned __int128>(value_count - 1) * increment_;
  };
  const bool is_innodb = writer.table().definition->engine == TableEngine::kInnoDb;
  // The other engines store the last value. Reaching it exactly takes two reservations, which are
  // abandoned if another statement has reserved between them.
  if (increment_ > 1 && !is_innodb) {
    const unsigned __int128 previous = issue_values(1);
    start_range(previous);
    const auto missing_count = static_cast<std::uint64_t>(reserved_end_ - previous - 1);
    if (missing_count == 0 || issue_values(missing_count) == previous + 1) return;
  }
  start_range(issue_values(value_count * increment_));
  // InnoDB stores the next value of this sequence, so a smaller increment continues from there.
  if (increment_ > 1 && is_innodb) {
    const auto counter = std::min<unsigned __int128>(reserved_end_ + increment_ - 1, get_maximum());
    get_or_throw(writer.transaction().raise_counter(writer.table().get_row_space(),
                                                    static_cast<std::uint64_t>(counter)));
  }
}

}  // namespace tenantdb::sql
