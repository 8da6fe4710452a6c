#include "sql/executor/output_timing.h"

#include <algorithm>

#include "sql/executor/block_runner.h"
#include "sql/executor/unevaluated_blocks.h"
#include "sql/expression/call.h"
#include "sql/planner/nodes.h"

namespace tenantdb::sql {
namespace {

using Targets = std::span<const SelectPlan::Target>;
using NodePredicate = absl::FunctionRef<bool(const Expression&)>;

const Subquery* get_subquery(const Expression& node) {
  if (node.kind() != ExpressionKind::kSubquery) return nullptr;
  return &static_cast<const SubqueryNode&>(node).subquery();
}

// Null unless `node` is a subquery of one SELECT.
const QueryBlock* get_subquery_block(const Expression& node) {
  const Subquery* subquery = get_subquery(node);
  if (subquery == nullptr || subquery->query->kind != Query::Kind::kBlock) return nullptr;
  return static_cast<const QueryBlock*>(subquery->query.get());
}

// Also searches the outputs and conditions of subqueries.
bool contains_node(const Expression& root, NodePredicate matches) {
  check_stack();
  const auto search = [&](const ExpressionPtr& child) { return contains_node(*child, matches); };
  if (matches(root) || std::ranges::any_of(root.arguments(), search)) return true;
  const QueryBlock* block = get_subquery_block(root);
  return block != nullptr &&
         (std::ranges::any_of(block->outputs, search) ||
          std::ranges::any_of(block->join.nest.conditions, search, &JoinCondition::expression));
}

// Any user variable counts if one is a target.
bool is_target(const Expression& node, Targets targets) {
  std::optional<std::uint32_t> index;
  if (const auto* variable = dynamic_cast<const ProgramVariableNode*>(&node)) {
    index = variable->get_index();
  } else if (node.kind() != ExpressionKind::kUserVariable || !node.arguments().empty()) {
    return false;
  }
  return std::ranges::count(targets, index, &SelectPlan::Target::program_variable) != 0;
}

bool reads_target(const Expression& root, Targets targets) {
  return contains_node(root, [&](const Expression& node) { return is_target(node, targets); });
}

bool has_target_in_key(const Source& source, const Predicate& predicate, Targets targets) {
  const auto starts_with_column = [&](const IndexOption& index) {
    return index.searchable_part_count != 0 && index.parts.front().column_index == predicate.column;
  };
  if (predicate.is_equality() && predicate.operand != nullptr && predicate.is_constant &&
      std::ranges::any_of(source.indexes, starts_with_column) &&
      reads_target(*predicate.operand, targets))
    return true;
  check_stack();
  return std::ranges::any_of(predicate.children, [&](const Predicate& child) {
    return has_target_in_key(source, child, targets);
  });
}

// Whether MariaDB copies a target's value into `node` before it runs the query: as text that it has
// converted, in the sorted list of IN, or in the key of an index lookup.
bool caches_target(const Expression& node, Targets targets) {
  const auto is_constant = [](const ExpressionPtr& operand) {
    return list_slots(*operand).empty();
  };
  const auto has_target = [&](const ExpressionPtr& operand) {
    return reads_target(*operand, targets);
  };
  if (node.kind() == ExpressionKind::kIn) {
    const auto list = std::span(node.arguments()).subspan(1);
    return std::ranges::all_of(list, is_constant) && std::ranges::any_of(list, has_target);
  }
  if (node.kind() == ExpressionKind::kLike) {
    return contains_node(node, [&](const Expression& operand) {
      return is_target(operand, targets) && !operand.type().is_string();
    });
  }
  if (const QueryBlock* block = get_subquery_block(node)) {
    return std::ranges::any_of(block->join.sources, [&](const Source& source) {
      return has_target_in_key(source, source.predicate, targets);
    });
  }
  // The result of an operator or a built-in function needs no conversion.
  return std::ranges::any_of(get_unified_arguments(node), [&](const ExpressionPtr& operand) {
    const bool is_converted = is_target(*operand, targets) || get_subquery(*operand) != nullptr ||
                              dynamic_cast<const StoredFunctionNode*>(operand.get()) != nullptr;
    return is_converted && !operand->type().is_string() && is_constant(operand) &&
           has_target(operand);
  });
}

// MariaDB tests the conditions of a constant row in its optimizer, and skips the outputs of EXISTS.
bool hides_warnings(const Expression& node) {
  const QueryBlock* block = get_subquery_block(node);
  if (block == nullptr) return false;
  const auto is_computed = [](const ExpressionPtr& output) { return !output->arguments().empty(); };
  return (get_subquery(node)->kind == Subquery::Kind::kExists &&
          std::ranges::any_of(block->outputs, is_computed)) ||
         (block->join.nest.conditions.size() > 1 &&
          std::ranges::any_of(block->join.sources, has_constant_unique_key));
}

bool sorts_temporary_table(const QueryBlock& block, const JoinOrder& order) {
  const auto is_random = [](const SortKey& key) {
    return key.expression->volatility() == Volatility::kPerCall;
  };
  return needs_sort(block, order) &&
         !std::ranges::all_of(block.join.sources, has_constant_unique_key) &&
         (block.join.sources.size() > 1 || std::ranges::any_of(block.order_by, is_random));
}

// True only if neither an index nor a constant key can order the groups.
bool groups_in_temporary_table(const QueryBlock& block) {
  const auto may_order_groups = [](const Source& source) {
    return !source.predicate.children.empty() ||
           std::ranges::any_of(source.indexes, [](const IndexOption& index) {
             return index.ordered_direction.has_value();
           });
  };
  return !block.group_by.empty() && std::ranges::none_of(block.join.sources, may_order_groups);
}

// Whether MariaDB copies `output` to a temporary table, for HAVING, or at the start of a group.
bool is_buffered(const QueryBlock& block, const Expression& output, Execution& execution) {
  const SlotList slots = list_slots(output);
  const auto is_aggregate = [&](Slot slot) {
    return std::ranges::count(block.aggregates, slot, &AggregateSlot::slot) != 0;
  };
  if (std::ranges::any_of(slots, is_aggregate)) return false;
  if (slots.empty()) {
    return block.is_grouped && !groups_in_temporary_table(block) &&
           dynamic_cast<const ProgramVariableNode*>(&output) == nullptr;
  }
  const auto is_output = [&](const Expression& node) { return &node == &output; };
  return block.is_grouped || !block.windows.empty() ||
         sorts_temporary_table(block, execution.get_order(block.join)) ||
         (block.having && contains_node(*block.having, is_output));
}

}  // namespace

OutputTiming get_output_timing(const SelectPlan& select, std::size_t column, Execution& execution) {
  const Expression& output = *select.block->outputs[column];
  if (is_buffered(*select.block, output, execution))
    return {.precedes_assignments = true, .obeys_strict_mode = false};
  const Targets earlier_targets = std::span(select.ordered_targets).first(column);
  const auto caches_earlier_target = [&](const Expression& node) {
    return caches_target(node, earlier_targets);
  };
  return {.precedes_assignments =
              reads_target(output, earlier_targets) && contains_node(output, caches_earlier_target),
          .obeys_strict_mode = !contains_node(output, hides_warnings)};
}

}  // namespace tenantdb::sql
