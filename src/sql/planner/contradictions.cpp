#include "sql/planner/contradictions.h"

#include <algorithm>

#include "sql/planner/key_ranges.h"
#include "sql/planner/predicates.h"
#include "sql/stack_check.h"
#include "sql/types/comparison.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

using Kind = Predicate::Kind;

// Bounds the comparison of each equality with each other conjunct.
constexpr std::size_t kMaxConjunctCount = 64;

bool has_constant_operand(const Predicate& leaf) {
  return leaf.operand == nullptr || leaf.operand->is_statement_constant();
}

// Whether a row with the non-null `value` in `column` can satisfy `predicate`.
bool admits_value(const Predicate& predicate, std::uint32_t column, Value value, const Type& type,
                  PlanContext& context) {
  check_stack();
  const auto admits = [&](const Predicate& child) {
    return admits_value(child, column, value, type, context);
  };
  if (predicate.kind == Kind::kAnd) return std::ranges::all_of(predicate.children, admits);
  if (predicate.kind == Kind::kOr) return std::ranges::any_of(predicate.children, admits);
  if (predicate.column != column || predicate.kind >= Kind::kIsNotNull ||
      !has_constant_operand(predicate))
    return true;
  const Value operand = evaluate_operand(predicate, context);
  if (operand.is_null()) return false;
  const int order = compare_values(value, operand, type.collation);
  if (order == 0) return predicate.kind != Kind::kLess && predicate.kind != Kind::kGreater;
  return order < 0 ? predicate.kind == Kind::kLess || predicate.kind == Kind::kLessOrEqual
                   : predicate.kind == Kind::kGreater || predicate.kind == Kind::kGreaterOrEqual;
}

// Whether `conjunct` equates a column with a constant, and another one restricts that column too.
bool is_repeated_equality(const Source& source, const Predicate& conjunct) {
  const std::vector<Predicate>& conjuncts = source.predicate.children;
  return conjunct.kind == Kind::kEqual && has_constant_operand(conjunct) &&
         conjuncts.size() <= kMaxConjunctCount &&
         std::ranges::any_of(conjuncts, [&](const Predicate& other) {
           return &other != &conjunct && restricts_column(other, conjunct.column, {});
         });
}

bool is_contradicted_equality(const Source& source, const Predicate& conjunct,
                              PlanContext& context) {
  if (!is_repeated_equality(source, conjunct)) return false;
  const Value operand = evaluate_operand(conjunct, context);
  if (operand.is_null()) return false;
  const Type& type = source.definition->columns[conjunct.column].type;
  const KeyProbe probe = make_key_probe(operand, type, *context.arena);
  return probe.order == 0 &&
         !admits_value(source.predicate, conjunct.column, probe.value, type, context);
}

bool is_impossible_null_test(const Source& source, const Predicate& conjunct) {
  return conjunct.kind == Kind::kNullSafeEqual && conjunct.operand == nullptr &&
         !source.definition->columns[conjunct.column].type.is_nullable;
}

// The constant conditions of an IN subquery, each of which can make it empty.
ExpressionList list_subquery_constants(const Predicate& conjunct) {
  if (conjunct.kind != Kind::kInSubquery || conjunct.subquery->query->kind != Query::Kind::kBlock)
    return {};
  const auto& block = static_cast<const QueryBlock&>(*conjunct.subquery->query);
  ExpressionList constants;
  for (const JoinCondition& condition : block.join.nest.conditions) {
    if (!block.is_grouped && !block.join.sources.empty() &&
        condition.expression->is_statement_constant())
      constants.push_back(condition.expression);
  }
  return constants;
}

// Whether `test` holds for a conjunct of any table that is not on the inner side of an outer join.
bool has_conjunct(const Join& join, absl::FunctionRef<bool(const Source&, const Predicate&)> test) {
  return std::ranges::any_of(join.nest.sources, [&](std::uint32_t index) {
    const Source& source = join.sources[index];
    return source.kind == Source::Kind::kTable &&
           std::ranges::any_of(source.predicate.children,
                               [&](const Predicate& conjunct) { return test(source, conjunct); });
  });
}

}  // namespace

bool may_have_contradiction(const Join& join) {
  return has_conjunct(join, [](const Source& source, const Predicate& conjunct) {
    return is_impossible_null_test(source, conjunct) || is_repeated_equality(source, conjunct) ||
           !list_subquery_constants(conjunct).empty();
  });
}

bool has_contradiction(const Join& join, PlanContext& context) {
  const auto is_true = [&](const ExpressionPtr& condition) { return condition->is_true(context); };
  return has_conjunct(join, [&](const Source& source, const Predicate& conjunct) {
    return is_impossible_null_test(source, conjunct) ||
           is_contradicted_equality(source, conjunct, context) ||
           !std::ranges::all_of(list_subquery_constants(conjunct), is_true);
  });
}

}  // namespace tenantdb::sql
