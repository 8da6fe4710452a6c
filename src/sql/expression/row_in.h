#pragma once

#include <span>
#include <vector>

#include "sql/expression/expression.h"

namespace tenantdb::sql {

// (a, b) IN ((1, 2), (3, 4), ...), searched in logarithmic time. The arguments are the left row's
// columns, then those of each row of the list, which are statement constants. All values of one
// column have been converted to one comparison domain.
class RowInExpression final : public Expression {
 public:
  // `collations` has an element for each column, which is null unless it holds strings.
  RowInExpression(const ExpressionList& operands, std::vector<const Collation*> collations);

  Value evaluate(EvaluationContext& context) const override;
  std::size_t get_column_count() const { return collations_.size(); }

 private:
  using Row = const Value*;

  // The list in lexicographic order of the columns from `first_column` on, sorted on first use.
  std::span<const Row> get_sorted_rows(std::size_t first_column, EvaluationContext& context) const;
  bool is_less(Row left, Row right, std::size_t first_column) const;
  // Whether a row of the list equals `operand` in each column in which neither is NULL.
  bool has_partial_match(Row operand, EvaluationContext& context) const;

  std::vector<const Collation*> collations_;
};

}  // namespace tenantdb::sql
