#include "sql/planner/pushdown.h"

#include <algorithm>

#include "sql/planner/analyzer.h"
#include "sql/planner/predicates.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Each condition is copied into each operand of a set operation. Pushdown ends at this many nodes,
// and the remaining conditions filter only the derived table's result.
constexpr std::size_t kMaxPushdownNodeCount = 500'000;

// A comparison of one of a derived table's columns with constants.
struct ColumnCondition {
  std::string_view operator_name;
  std::size_t column = 0;
  ExpressionList arguments;  // The column comes first.
};

std::string_view get_operator_name(ExpressionKind kind) {
  switch (kind) {
    case ExpressionKind::kEqual:
      return "=";
    case ExpressionKind::kLess:
      return "<";
    case ExpressionKind::kLessOrEqual:
      return "<=";
    case ExpressionKind::kGreater:
      return ">";
    case ExpressionKind::kGreaterOrEqual:
      return ">=";
    case ExpressionKind::kBetween:
      return "between";
    case ExpressionKind::kIn:
      return "in";
    default:
      return {};
  }
}

std::optional<ColumnCondition> match_condition(const Expression& condition, const Source& source) {
  const std::string_view name = get_operator_name(condition.kind());
  if (name.empty()) return std::nullopt;
  const ExpressionList& arguments = condition.arguments();
  const std::optional<Slot> slot = get_slot(*arguments.front());
  // The constants of these types have been converted in a way that cannot be repeated.
  const ExpressionType& type = arguments.front()->type();
  if (!slot || !source.has_slot(*slot) || type.has_members() || type.id == TypeId::kYear ||
      !std::all_of(arguments.begin() + 1, arguments.end(), [](const ExpressionPtr& argument) {
        return argument->is_statement_constant();
      })) {
    return std::nullopt;
  }
  return ColumnCondition{name, *slot - source.first_slot, arguments};
}

bool is_group_key(const QueryBlock& block, Slot slot) {
  return block.rollup_slots.empty() && std::ranges::any_of(block.group_by, [&](const SortKey& key) {
           return get_slot(*key.expression) == slot;
         });
}

// Whether filtering the join's rows by `output` removes only whole rows of the block's result.
bool can_filter_before(const QueryBlock& block, const Expression& output) {
  const std::optional<Slot> slot = get_slot(output);
  if (!slot || block.limit || block.is_volatile ||
      find_dependencies(output, block.join).sources == 0) {
    return false;
  }
  const auto is_partition_key = [&](const WindowFunction& window) {
    return std::ranges::any_of(window.partition_by,
                               [&](const ExpressionPtr& key) { return get_slot(*key) == slot; });
  };
  return std::ranges::all_of(block.windows, is_partition_key) &&
         (!block.is_grouped || is_group_key(block, *slot));
}

void push_into_query(Query& query, const std::vector<ColumnCondition>& conditions,
                     const ExpressionFactory& factory, Plan& plan) {
  check_stack();
  if (query.kind == Query::Kind::kSetOperation) {
    push_into_query(*static_cast<SetOperation&>(query).left, conditions, factory, plan);
    push_into_query(*static_cast<SetOperation&>(query).right, conditions, factory, plan);
  }
  if (query.kind != Query::Kind::kBlock) return;
  auto& block = static_cast<QueryBlock&>(query);
  const std::size_t previous_count = block.join.nest.conditions.size();
  for (const ColumnCondition& condition : conditions) {
    plan.pushdown_node_count += condition.arguments.size();
    if (plan.pushdown_node_count > kMaxPushdownNodeCount) break;
    const ExpressionPtr& output = block.outputs[condition.column];
    if (!can_filter_before(block, *output) ||
        !have_same_definition(output->type(), condition.arguments.front()->type())) {
      continue;
    }
    ExpressionList arguments = condition.arguments;
    arguments.front() = output;
    add_conditions(block.join.nest,
                   factory.make_call(condition.operator_name, std::move(arguments)));
  }
  if (block.join.nest.conditions.size() != previous_count) analyze_block(block, factory, plan);
}

// The copy shares the block's slots, since only one of the two runs at a time.
std::shared_ptr<QueryBlock> copy_grouped_block(const QueryBlock& block, StateId state) {
  auto copy = std::make_shared<QueryBlock>();
  copy->columns = block.columns;
  copy->join = copy_join(block.join, state);
  copy->computed_before_grouping = block.computed_before_grouping;
  copy->is_grouped = true;
  copy->group_by = block.group_by;
  copy->aggregates = block.aggregates;
  copy->computed_before_having = block.computed_before_having;
  copy->having = block.having;
  copy->outputs = block.outputs;
  return copy;
}

void add_probe_query(Source& source, const ExpressionFactory& factory, Plan& plan) {
  if (source.probe_query || source.query->is_correlated() ||
      source.query->kind != Query::Kind::kBlock)
    return;
  const auto& block = static_cast<const QueryBlock&>(*source.query);
  if (!block.is_grouped || block.is_distinct || !block.computed_before_distinct.empty()) return;
  for (const HashKey& key : source.hash_keys) {
    const std::optional<Slot> slot = get_slot(*key.build);
    if (!slot || *slot - source.first_slot >= source.column_count || key.required_sources == 0)
      continue;
    const ExpressionPtr& output = block.outputs[*slot - source.first_slot];
    if (!can_filter_before(block, *output) ||
        !have_same_definition(output->type(), key.build->type()))
      continue;
    const auto copy = copy_grouped_block(block, plan.state_count++);
    add_conditions(copy->join.nest, factory.make_call("=", {output, key.probe}));
    analyze_block(*copy, factory, plan);
    source.probe_query = copy;
    source.probe_sources = key.required_sources;
    return;
  }
}

void push_nest_conditions(Join& join, JoinNest& nest, const ExpressionFactory& factory,
                          Plan& plan) {
  check_stack();
  for (const std::uint32_t index : nest.sources) {
    Source& source = join.sources[index];
    if (!source.query) continue;
    std::vector<ColumnCondition> conditions;
    for (JoinCondition& condition : nest.conditions) {
      if (condition.is_pushed_down) continue;
      if (auto match = match_condition(*condition.expression, source)) {
        condition.is_pushed_down = true;
        conditions.push_back(std::move(*match));
      }
    }
    push_into_query(*source.query, conditions, factory, plan);
    add_probe_query(source, factory, plan);
  }
  for (JoinNest& inner : nest.outer_joins) push_nest_conditions(join, inner, factory, plan);
}

}  // namespace

void push_down_having(QueryBlock& block) {
  if (!block.having) return;
  JoinNest having;
  add_conditions(having, block.having);
  std::vector<JoinCondition>& conditions = block.join.nest.conditions;
  for (const JoinCondition& conjunct : having.conditions) {
    const Expression& expression = *conjunct.expression;
    const auto is_on_group_key = [&](const Source& source) {
      const std::optional<ColumnCondition> match = match_condition(expression, source);
      return match && is_group_key(block, source.first_slot + match->column);
    };
    if (std::ranges::any_of(block.join.sources, is_on_group_key) &&
        std::ranges::count(conditions, conjunct.expression, &JoinCondition::expression) == 0) {
      conditions.push_back(conjunct);
    }
  }
}

void push_down_conditions(Join& join, const ExpressionFactory& factory, Plan& plan) {
  push_nest_conditions(join, join.nest, factory, plan);
}

}  // namespace tenantdb::sql
