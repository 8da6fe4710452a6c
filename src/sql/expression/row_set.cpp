#include "sql/expression/row_set.h"

#include <algorithm>
#include <numeric>

#include "sql/preemption.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

// Enough for each combination of NULLs in an operand of four columns.
constexpr std::size_t kMaxIndexCount = 16;

}  // namespace

Value RowSet::test_membership(Row operand) {
  Columns known_columns;
  for (std::size_t column = 0; column < collations_.size(); ++column) {
    if (!operand[column].is_null()) known_columns.push_back(column);
  }
  const Index& index = get_index(known_columns);
  if (!has_match(index.rows, index.columns, operand, /*accepts_nulls=*/true)) {
    return Value::from_boolean(false);
  }
  const bool is_equal = known_columns.size() == collations_.size() &&
                        has_match(index.rows, index.columns, operand, /*accepts_nulls=*/false);
  return is_equal ? Value::from_boolean(true) : Value();
}

const RowSet::Index& RowSet::get_index(const Columns& columns) {
  const auto index = std::ranges::find(indexes_, columns, &Index::columns);
  if (index != indexes_.end()) return *index;
  if (indexes_.size() >= kMaxIndexCount && columns.size() < collations_.size()) {
    Columns all_columns(collations_.size());
    std::iota(all_columns.begin(), all_columns.end(), 0);
    return get_index(all_columns);
  }
  admit_input(rows_.size() * columns.size() * sizeof(Value));
  const std::span<Row> rows = arena_.create_array<Row>(rows_.size());
  std::ranges::copy(rows_, rows.begin());
  std::ranges::stable_sort(rows, [&](Row left, Row right) {
    for (const std::size_t column : columns) {
      const int order = compare_values(left[column], right[column], collations_[column]);
      if (order != 0) return order < 0;
    }
    return false;
  });
  return indexes_.emplace_back(Index{columns, rows});
}

bool RowSet::has_match(std::span<const Row> rows, std::span<const std::size_t> columns, Row operand,
                       bool accepts_nulls) const {
  // Rows that match in the first `depth` columns, and are identical in them.
  struct Range {
    std::span<const Row> rows;
    std::size_t depth;
  };
  absl::InlinedVector<Range, 8> pending = {{rows, 0}};
  while (!pending.empty()) {
    const Range range = pending.back();
    pending.pop_back();
    if (range.rows.empty()) continue;
    if (range.depth == columns.size()) return true;
    const std::size_t column = columns[range.depth];
    const auto find_rows = [&](Value value) -> Range {
      const auto compare = [&](Row row) {
        return compare_values(row[column], value, collations_[column]);
      };
      return {{std::ranges::lower_bound(range.rows, 0, {}, compare),
               std::ranges::upper_bound(range.rows, 0, {}, compare)},
              range.depth + 1};
    };
    if (operand[column].is_null()) {
      const Range first_group = find_rows(range.rows.front()[column]);
      pending.push_back({range.rows.subspan(first_group.rows.size()), range.depth});
      pending.push_back(first_group);
    } else {
      if (accepts_nulls) pending.push_back(find_rows(Value()));
      pending.push_back(find_rows(operand[column]));
    }
  }
  return false;
}

}  // namespace tenantdb::sql
