#include "sql/expression/row_in.h"

#include <algorithm>
#include <map>

#include "sql/expression/comparison_domain.h"
#include "sql/expression/expression_states.h"
#include "sql/stack_check.h"
#include "sql/types/comparison.h"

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
    if (left[column]->type().traits.is_extracted_json) return nullptr;
    ExpressionList values = {left[column]};
    for (const ExpressionList& row : rows) {
      if (!row[column]->is_statement_constant() || row[column]->type().traits.is_extracted_json)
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
  check_stack_for_tree(get_depth());
  const std::span<Value> operand = context.arena->create_array<Value>(get_column_count());
  for (std::size_t column = 0; column < operand.size(); ++column) {
    operand[column] = arguments()[column]->evaluate(context);
  }
  if (std::ranges::none_of(operand, &Value::is_null) &&
      std::ranges::binary_search(get_sorted_rows(0, context), Row{operand.data()},
                                 [this](Row left, Row right) { return is_less(left, right, 0); })) {
    return Value::from_boolean(true);
  }
  return type().is_nullable && has_partial_match(operand.data(), context)
             ? Value()
             : Value::from_boolean(false);
}

std::span<const RowInExpression::Row> RowInExpression::get_sorted_rows(
    std::size_t first_column, EvaluationContext& context) const {
  struct State {
    std::span<Value> values;
    std::span<std::span<Row>> orders;  // By first column.
  };
  Arena& arena = *context.statement_arena;
  const std::size_t column_count = get_column_count();
  State& state = get_state<State>(*this, context);
  if (state.values.empty()) {
    const std::span<Value> values = arena.create_array<Value>(arguments().size() - column_count);
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = arguments()[column_count + index]->evaluate(context).copy_to(arena);
    }
    state = {values, arena.create_array<std::span<Row>>(column_count)};
  }
  std::span<Row>& rows = state.orders[first_column];
  if (rows.empty()) {
    rows = arena.create_array<Row>(state.values.size() / column_count);
    for (std::size_t index = 0; index < rows.size(); ++index)
      rows[index] = &state.values[index * column_count];
    std::ranges::stable_sort(
        rows, [&](Row left, Row right) { return is_less(left, right, first_column); });
  }
  return rows;
}

bool RowInExpression::is_less(Row left, Row right, std::size_t first_column) const {
  for (std::size_t column = first_column; column < get_column_count(); ++column) {
    const int order = compare_values(left[column], right[column], collations_[column]);
    if (order != 0) return order < 0;
  }
  return false;
}

bool RowInExpression::has_partial_match(Row operand, EvaluationContext& context) const {
  // Only the rows that have the operand's value or NULL in the most selective column are tested.
  std::span<const Row> equal_rows = get_sorted_rows(0, context);
  std::span<const Row> null_rows;
  bool has_null = false;
  for (std::size_t column = 0; column < get_column_count(); ++column) {
    has_null |= operand[column].is_null();
    if (operand[column].is_null()) continue;
    const auto find_rows = [&](Value value) -> std::span<const Row> {
      const std::span<const Row> rows = get_sorted_rows(column, context);
      const auto compare = [&](Row row) {
        return compare_values(row[column], value, collations_[column]);
      };
      return {std::ranges::lower_bound(rows, 0, {}, compare),
              std::ranges::upper_bound(rows, 0, {}, compare)};
    };
    const std::span<const Row> equal = find_rows(operand[column]);
    const std::span<const Row> nulls = find_rows(Value());
    has_null |= !nulls.empty();
    if (equal.size() + nulls.size() < equal_rows.size() + null_rows.size()) {
      equal_rows = equal;
      null_rows = nulls;
    }
  }
  const auto matches = [&](Row row) {
    for (std::size_t column = 0; column < get_column_count(); ++column) {
      if (!row[column].is_null() && !operand[column].is_null() &&
          compare_values(row[column], operand[column], collations_[column]) != 0) {
        return false;
      }
    }
    return true;
  };
  return has_null &&
         (std::ranges::any_of(equal_rows, matches) || std::ranges::any_of(null_rows, matches));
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
      alternatives.push_back(make_row_comparison(rows.size() == 1 ? "=" : "in", left, row));
    }
  }
  return alternatives.size() == 1 ? alternatives.front() : make_call("or", std::move(alternatives));
}

}  // namespace tenantdb::sql
