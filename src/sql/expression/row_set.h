#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "sql/types/arena.h"
#include "sql/types/collation.h"
#include "sql/types/value.h"

namespace tenantdb::sql {

// The right operand of (a, b) IN (...), searched in logarithmic time even if either side has NULLs.
class RowSet {
 public:
  using Row = const Value*;

  // `collations` has an element for each column, which is null unless it holds strings. All values
  // of one column must be in one comparison domain.
  RowSet(Arena& arena, std::vector<const Collation*> collations)
      : arena_(arena), collations_(std::move(collations)) {}

  // `row` must outlive the set. Requires: no search has run.
  void add_row(Row row) { rows_.push_back(row); }
  // Returns TRUE, FALSE or NULL, as IN does.
  Value test_membership(Row operand);

 private:
  using Columns = absl::InlinedVector<std::size_t, 4>;

  // The rows in lexicographic order of `columns`.
  struct Index {
    Columns columns;
    std::span<const Row> rows;
  };

  // Returns the index on `columns`, which it builds on first use. Beyond a limit of indexes, it
  // returns one on other columns.
  const Index& get_index(const Columns& columns);
  // Whether one of `rows`, which are ordered by `columns`, equals `operand` in all of those columns
  // in which neither is NULL. Without `accepts_nulls`, a NULL in `rows` equals nothing.
  bool has_match(std::span<const Row> rows, std::span<const std::size_t> columns, Row operand,
                 bool accepts_nulls) const;

  Arena& arena_;
  const std::vector<const Collation*> collations_;
  std::vector<Row> rows_;
  std::vector<Index> indexes_;
};

}  // namespace tenantdb::sql
