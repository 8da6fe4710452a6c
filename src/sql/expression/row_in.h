#pragma once

#include <span>
#include <vector>

#include "sql/expression/expression.h"

namespace tenantdb::sql {

class RowSet;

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
  // Evaluates the list on first use.
  RowSet& get_rows(EvaluationContext& context) const;

  std::vector<const Collation*> collations_;
};

}  // namespace tenantdb::sql
