#include "sql/expression/row_in.h"

#include <algorithm>
#include <map>

#include "sql/expression/comparison_domain.h"
#include "sql/expression/expression_states.h"
#include "sql/expression/row_set.h"

namespace tenantdb::sql {
namespace {

// A shorter list is a disjunction of row comparisons.
constexpr std::size_t kMinSortedRowCount = 8;

// Returns null unless `rows` are enough constants and each column has one comparison domain.
ExpressionPtr try_make_sorted_list(const ExpressionFactory& factory, const ExpressionList& left,
                                   std::span<const ExpressionList> rows) {
  if (rows.size() < kMinSortedRowCount) return nullptr;
  ExpressionList operands((rows.size() + 1) * left.size());
  std::vector<const Collation*> collations;
  for (std::size_t column = 0; column < left.size(); ++column) {
    // "=" removes the quotes of a JSON_EXTRACT result, and EqualityMatcher does not.
    if (left[column]->type().is_extracted_json) return nullptr;
    ExpressionList values = {left[column]};
    for (const ExpressionList& row : rows) {
      if (!row[column]->is_statement_constant() || row[column]->type().is_extracted_json)
        return nullptr;
      values.push_back(row[column]);
    }
    const EqualityMatcher matcher(factory, values, "in");
    if (matcher.get_common_domain() == nullptr) return nullptr;
    collations.push_back(matcher.get_common_domain()->collation);
    for (std::size_t index = 0; index < values.size(); ++index) {
      operands[index * left.size() + column] = std::move(values[index]);
    }
  }
  return std::make_shared<RowInExpression>(operands, std::move(collations));
}

}  // namespace

RowInExpression::RowInExpression(const ExpressionList& operands,
                                 std::vector<const Collation*> collations)
    : Expression(
          ExpressionKind::kRowIn,
          get_boolean_result().with_nullable(std::ranges::any_of(
              operands, [](const ExpressionPtr& operand) { return operand->type().is_nullable; })),
          operands),
      collations_(std::move(collations)) {}

Value RowInExpression::evaluate(EvaluationContext& context) const {
  const std::span<Value> operand = context.arena->create_array<Value>(get_column_count());
  for (std::size_t column = 0; column < operand.size(); ++column) {
    operand[column] = arguments()[column]->evaluate(context);
  }
  return get_rows(context).test_membership(operand.data());
}

RowSet& RowInExpression::get_rows(EvaluationContext& context) const {
  RowSet*& state = get_state<RowSet*>(*this, context);
  if (state != nullptr) return *state;
  Arena& arena = *context.statement_arena;
  const std::size_t column_count = get_column_count();
  auto* const rows = arena.create<RowSet>(arena, collations_);
  const std::span<Value> values = arena.create_array<Value>(arguments().size() - column_count);
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = arguments()[column_count + index]->evaluate(context).copy_to(arena);
    if (index % column_count == 0) rows->add_row(&values[index]);
  }
  return *(state = rows);
}

ExpressionPtr ExpressionFactory::make_row_in(const ExpressionList& left,
                                             std::span<const ExpressionList> rows) const {
  if (ExpressionPtr sorted_list = try_make_sorted_list(*this, left, rows)) return sorted_list;
  // A list that mixes numbers and strings needs several comparison domains, and so several lists.
  std::map<std::vector<ValueKind>, std::vector<ExpressionList>> rows_by_kinds;
  for (const ExpressionList& row : rows) {
    std::vector<ValueKind> kinds;
    for (const ExpressionPtr& value : row) kinds.push_back(value->type().get_value_kind());
    rows_by_kinds[kinds].push_back(row);
  }
  ExpressionList alternatives;
  for (const auto& [kinds, similar_rows] : rows_by_kinds) {
    if (ExpressionPtr sorted_list = try_make_sorted_list(*this, left, similar_rows)) {
      alternatives.push_back(std::move(sorted_list));
      continue;
    }
    for (const ExpressionList& row : similar_rows) {
      alternatives.push_back(make_row_comparison("=", left, row));
    }
  }
  return alternatives.size() == 1 ? alternatives.front() : make_call("or", std::move(alternatives));
}

}  // namespace tenantdb::sql
