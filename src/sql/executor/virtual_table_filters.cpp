#include "sql/executor/virtual_table_filters.h"

#include <algorithm>

#include "sql/planner/predicates.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Whether `condition` only compares text, so that a further evaluation raises no warning.
bool compares_text(const Expression& condition) {
  check_stack();
  const ExpressionKind kind = condition.kind();
  const auto is_text = [](const ExpressionPtr& operand) {
    return operand->type().is_string() && (get_slot(*operand) || operand->is_statement_constant());
  };
  if (kind == ExpressionKind::kAnd || kind == ExpressionKind::kOr || kind == ExpressionKind::kNot) {
    return std::ranges::all_of(condition.arguments(), [](const ExpressionPtr& operand) {
      return compares_text(*operand);
    });
  }
  return (is_comparison(kind) || kind == ExpressionKind::kLike) &&
         std::ranges::all_of(condition.arguments(), is_text);
}

}  // namespace

std::vector<VirtualTableFilter> list_virtual_table_filters(const JoinStep& step,
                                                           Execution& execution) {
  const Source& source = *step.source;
  std::vector<VirtualTableFilter> filters;
  for (const Predicate& leaf : source.predicate.children) {
    if (leaf.kind != Predicate::Kind::kEqual || !leaf.is_constant) continue;
    const Value value = leaf.operand->evaluate(execution);
    if (value.kind() != ValueKind::kString) continue;
    filters.push_back(
        {leaf.column, convert_charset(value.as_string(), leaf.operand->type().get_charset(),
                                      Charset::kUtf8mb4, *execution.arena)
                          .text});
  }
  for (const Expression* condition : step.hash_keys.empty() ? step.filters : step.build_filters) {
    const SlotList slots = list_slots(*condition);
    if (slots.size() != 1 || !source.has_slot(slots.front()) || !compares_text(*condition))
      continue;
    const auto admits = [&execution, condition, slot = slots.front()](std::string_view text) {
      const RowScope scope(execution);
      execution.slots[slot] = Value::from_string(text);
      return condition->is_true(execution);
    };
    filters.push_back({.column_index = slots.front() - source.first_slot, .admits = admits});
  }
  return filters;
}

}  // namespace tenantdb::sql
