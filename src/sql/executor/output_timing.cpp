#include "sql/executor/output_timing.h"

#include <algorithm>

#include "sql/executor/block_runner.h"
#include "sql/executor/unevaluated_blocks.h"
#include "sql/expression/call.h"
#include "sql/planner/access_paths.h"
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

bool has_covering_index(const Source& source) {
  return std::ranges::any_of(source.indexes, [&](const IndexOption& index) {
    return std::ranges::all_of(source.used_slots, [&](Slot slot) {
      return std::ranges::count(index.parts, slot - source.first_slot, &KeyPart::column_index) != 0;
    });
  });
}

// Whether MariaDB scans `source` instead of looking up the rows that match `outer_sources`.
bool is_scanned_in_join(const Source& source, SourceSet outer_sources, Execution& execution) {
  // Up to this size, its cost model prefers a scan to an index that is not covering.
  constexpr std::uint64_t kMaxScannedRowCount = 6;
  const auto has_lookup = [&](const IndexOption& index) {
    return !make_access_path(source, index, outer_sources).equalities.empty();
  };
  return source.kind == Source::Kind::kTable &&
         (std::ranges::none_of(source.indexes, has_lookup) ||
          (!has_covering_index(source) &&
           execution.get_table_statistics(source).key_count <= kMaxScannedRowCount));
}

// A join buffer loses the order of the first table's rows.
bool uses_join_buffer(const Join& join, Execution& execution) {
  SourceSet outer_sources = 0;
  bool has_outer_loop = false;
  for (const JoinStep& step : execution.get_order(join).steps) {
    if (step.kind != JoinStep::Kind::kSource) continue;
    if (!has_constant_unique_key(*step.source) && std::exchange(has_outer_loop, true) &&
        is_scanned_in_join(*step.source, outer_sources, execution))
      return true;
    outer_sources |= make_source_set(static_cast<std::size_t>(step.source - join.sources.data()));
  }
  return false;
}

bool sorts_temporary_table(const QueryBlock& block, Execution& execution) {
  if (block.order_by.empty()) return false;
  if (uses_join_buffer(block.join, execution)) return true;
  const auto is_random = [](const SortKey& key) {
    return key.expression->volatility() == Volatility::kPerCall;
  };
  return needs_sort(block, execution.get_order(block.join)) &&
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

// Whether `has_slot` accepts every column of a unique NOT NULL key of the block's only table.
bool contains_unique_key(const QueryBlock& block, absl::FunctionRef<bool(Slot)> has_slot) {
  if (block.join.sources.size() != 1) return false;
  const Source& source = block.join.sources.front();
  const auto has_part = [&](const KeyPart& part) {
    return !source.definition->columns[part.column_index].type.is_nullable &&
           has_slot(source.first_slot + part.column_index);
  };
  return std::ranges::any_of(source.indexes, [&](const IndexOption& index) {
    return index.unique_part_count != 0 &&
           std::ranges::all_of(std::span(index.parts).first(index.unique_part_count), has_part);
  });
}

// MariaDB drops GROUP BY of a unique key, unless it has read the table's only row in advance.
bool keeps_grouping(const QueryBlock& block) {
  const auto is_group_key = [&](Slot slot) {
    return std::ranges::any_of(
        block.group_by, [&](const SortKey& key) { return get_slot(*key.expression) == slot; });
  };
  return block.is_grouped && (!block.aggregates.empty() || !block.rollup_slots.empty() ||
                              !contains_unique_key(block, is_group_key) ||
                              has_constant_unique_key(block.join.sources.front()));
}

// Whether MariaDB copies `output` to a temporary table, for HAVING, or at the start of a group.
bool is_buffered(const QueryBlock& block, const Expression& output, Execution& execution) {
  const SlotList slots = list_slots(output);
  const auto is_aggregate = [&](Slot slot) {
    return std::ranges::count(block.aggregates, slot, &AggregateSlot::slot) != 0;
  };
  if (std::ranges::any_of(slots, is_aggregate)) return false;
  if (slots.empty()) {
    return keeps_grouping(block) && !groups_in_temporary_table(block) &&
           dynamic_cast<const ProgramVariableNode*>(&output) == nullptr;
  }
  const auto is_output = [&](const Expression& node) { return &node == &output; };
  return keeps_grouping(block) || !block.windows.empty() ||
         sorts_temporary_table(block, execution) ||
         (block.having && contains_node(*block.having, is_output));
}

}  // namespace

void remove_redundant_distinct(QueryBlock& block) {
  if (!block.is_distinct || block.is_grouped || !block.windows.empty() || !block.order_by.empty())
    return;
  const auto is_output = [&](Slot slot) {
    return std::ranges::any_of(
        block.outputs, [&](const ExpressionPtr& output) { return get_slot(*output) == slot; });
  };
  if (!std::ranges::all_of(block.join.sources, has_constant_unique_key) &&
      !contains_unique_key(block, is_output))
    return;
  for (const ComputedSlot& computed : std::exchange(block.computed_before_distinct, {})) {
    std::ranges::replace_if(
        block.outputs,
        [&](const ExpressionPtr& output) { return get_slot(*output) == computed.slot; },
        computed.expression);
  }
  block.is_distinct = false;
}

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
