#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/planner/analyzer.h"
#include "sql/planner/nodes.h"
#include "sql/planner/pushdown.h"
#include "sql/planner/skip_scans.h"
#include "sql/preemption.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// The slots that some expressions read.
struct SlotUse {
  SlotList slots;
  bool is_volatile = false;

  void add(const ExpressionPtr& expression) {
    if (!expression) return;
    visit_slots(*expression, [&](Slot slot) { slots.push_back(slot); });
    is_volatile |= expression->volatility() == Volatility::kPerCall;
  }
  void add(const SortKey& key) { add(key.expression); }
  void add(const ComputedSlot& computed) { add(computed.expression); }
  void add(const JoinCondition& condition) { add(condition.expression); }
  void add(const AggregateSlot& aggregate) { add(aggregate.aggregate->arguments()); }
  void add(const WindowFunction& window) {
    if (window.aggregate) add(window.aggregate->arguments());
    add(window.arguments);
    add(window.partition_by);
    add(window.order_by);
  }
  void add(const JoinNest& nest) {
    add(nest.conditions);
    add(nest.outer_joins);
  }
  template <typename Element>
  void add(const std::vector<Element>& elements) {
    for (const Element& element : elements) add(element);
  }
};

// The slots that the block has assigned by some point of its pipeline.
class AssignedSlots {
 public:
  explicit AssignedSlots(const Join& join) : join_(join) {}

  void add(Slot slot) { slots_.insert(slot); }
  template <typename Element>
  void add_each(const std::vector<Element>& elements) {
    for (const Element& element : elements) add(element.slot);
  }

  bool contains(Slot slot) const {
    return slots_.contains(slot) || std::ranges::any_of(join_.sources, [&](const Source& source) {
             return source.has_slot(slot);
           });
  }

  SlotList filter(SlotList slots, bool keeps_assigned = true) const {
    sort_and_deduplicate(slots);
    std::erase_if(slots, [&](Slot slot) { return contains(slot) != keeps_assigned; });
    return slots;
  }

 private:
  const Join& join_;
  absl::flat_hash_set<Slot> slots_;
};

bool has_same_value(const SortKey& left, const SortKey& right) {
  const std::optional<Slot> slot = get_slot(*left.expression);
  return left.expression == right.expression || (slot && slot == get_slot(*right.expression));
}

bool is_column_extremum(const AggregateSlot& entry) {
  const Aggregate& aggregate = *entry.aggregate;
  // MIN and MAX compare ENUM and SET values as text, unlike an index.
  return entry.is_extremum() && get_slot(*aggregate.arguments().front()) &&
         !aggregate.arguments().front()->type().has_members();
}

void add_extremum_joins(QueryBlock& block, const SlotList& result_slots,
                        const ExpressionFactory& factory, StateId& state_count) {
  constexpr std::size_t kMaxExtremumCount = 4;
  // A column beside the aggregates takes its value from the first row, which this would change.
  if (!block.group_by.empty() || !block.group_slots.empty() || block.is_volatile ||
      block.join.sources.size() != 1 || block.aggregates.size() > kMaxExtremumCount ||
      !std::ranges::all_of(block.aggregates, is_column_extremum)) {
    return;
  }
  for (const AggregateSlot& entry : block.aggregates) {
    const Aggregate& aggregate = *entry.aggregate;
    Join& join = block.extremum_joins.emplace_back(copy_join(block.join, state_count++));
    join.desired_order = {
        {aggregate.arguments().front(), aggregate.kind() == AggregateKind::kMaximum}};
    join.row_limit = {factory.make_literal(Value::from_integer(1))};
    analyze_join(join, result_slots, factory);
  }
}

// Whether the block has no aggregates, groups by one table's primary key and is ordered by that
// table's columns. Any row of a group then stands for it.
bool can_sort_before_grouping(const QueryBlock& block) {
  if (!block.aggregates.empty() || block.order_by.empty()) return false;
  return std::ranges::any_of(block.join.sources, [&](const Source& source) {
    const auto is_group_key = [&](const KeyPart& part) {
      return std::ranges::any_of(block.group_by, [&](const SortKey& key) {
        return get_slot(*key.expression) == source.first_slot + part.column_index;
      });
    };
    const auto is_own_column = [&](const SortKey& key) {
      const std::optional<Slot> slot = get_slot(*key.expression);
      return slot && source.has_slot(*slot);
    };
    return source.kind == Source::Kind::kTable && source.definition->has_primary_key() &&
           std::ranges::all_of(source.definition->indexes.front().parts, is_group_key) &&
           std::ranges::all_of(block.order_by, is_own_column);
  });
}

void choose_desired_order(QueryBlock& block) {
  using OrderUse = QueryBlock::OrderUse;
  Join& join = block.join;
  if (!block.windows.empty() || !block.rollup_slots.empty()) return;
  if (!block.is_grouped) {
    join.desired_order = block.order_by;
  } else if (can_sort_before_grouping(block)) {
    block.order_use = OrderUse::kSortBeforeGrouping;
    join.desired_order = block.order_by;
  } else if (!block.group_by.empty()) {
    const bool is_prefix = block.order_by.size() <= block.group_by.size() &&
                           std::equal(block.order_by.begin(), block.order_by.end(),
                                      block.group_by.begin(), has_same_value);
    // ORDER BY overrides the direction of the groups.
    if (is_prefix) std::ranges::copy(block.order_by, block.group_by.begin());
    join.desired_order = block.group_by;
    block.order_use = is_prefix ? OrderUse::kGroupingAndSort : OrderUse::kGrouping;
    if (!is_prefix) return;
  } else {
    return;
  }
  if (block.limit && !block.calculates_found_rows) {
    join.row_limit = {block.limit};
    if (block.offset) join.row_limit.push_back(block.offset);
    join.is_row_limit_exact = !block.is_grouped && !block.is_distinct && !block.having;
  }
}

bool counts_table_rows(const QueryBlock& block) {
  const auto is_never_null = [](const ExpressionPtr& argument) {
    return !argument->type().is_nullable && (argument->kind() == ExpressionKind::kColumn ||
                                             argument->kind() == ExpressionKind::kLiteral ||
                                             argument->kind() == ExpressionKind::kParameter);
  };
  const auto counts_rows = [&](const AggregateSlot& entry) {
    const Aggregate& aggregate = *entry.aggregate;
    return aggregate.kind() == AggregateKind::kCount && !aggregate.is_distinct() &&
           std::ranges::all_of(aggregate.arguments(), is_never_null);
  };
  const Join& join = block.join;
  return block.is_grouped && block.group_by.empty() && block.group_slots.empty() &&
         block.computed_before_grouping.empty() && join.sources.size() == 1 &&
         join.sources.front().kind == Source::Kind::kTable && join.nest.conditions.empty() &&
         std::ranges::all_of(block.aggregates, counts_rows);
}

SourceSet find_distinct_sources(const QueryBlock& block, const SlotList& result_slots) {
  const bool removes_duplicates =
      block.is_grouped ? std::ranges::all_of(block.aggregates, &AggregateSlot::ignores_duplicates)
                       : block.is_distinct && block.windows.empty();
  if (!removes_duplicates || block.is_volatile) return ~SourceSet{0};
  SourceSet sources = 0;
  for (std::size_t index = 0; index < block.join.sources.size(); ++index) {
    const Source& source = block.join.sources[index];
    if (std::ranges::any_of(result_slots, [&](Slot slot) { return source.has_slot(slot); })) {
      sources |= make_source_set(index);
    }
  }
  return sources;
}

}  // namespace

void analyze_block(QueryBlock& block, const ExpressionFactory& factory, Plan& plan) {
  check_stack();
  pass_preemption_point();
  // Walks the pipeline backwards, to find what is still needed after each buffering operator.
  SlotUse use;
  use.add(block.outputs);
  const SlotList used_after_sort = use.slots;
  use.add(block.order_by);
  const SlotList used_after_distinct = use.slots;
  use.add(block.computed_before_distinct);
  use.add(block.windows);
  const SlotList used_after_having = use.slots;
  use.add(block.having);
  use.add(block.computed_before_having);

  AssignedSlots assigned(block.join);
  assigned.add_each(block.computed_before_grouping);
  block.group_slots = assigned.filter(use.slots);
  use.add(block.aggregates);
  if (!block.group_by.empty()) block.grouping_input_slots = assigned.filter(use.slots);
  for (const Slot slot : block.rollup_slots) assigned.add(slot);
  assigned.add_each(block.aggregates);
  assigned.add_each(block.computed_before_having);
  block.window_slots = assigned.filter(used_after_having);
  assigned.add_each(block.windows);
  assigned.add_each(block.computed_before_distinct);
  block.sort_slots = assigned.filter(used_after_sort);
  if (block.is_distinct) block.distinct_input_slots = assigned.filter(used_after_distinct);

  use.add(block.computed_before_grouping);
  use.add(block.group_by);
  const SlotList result_slots = use.slots;

  if (!use.is_volatile) push_down_having(block);
  use.add(block.join.nest);
  for (const Source& source : block.join.sources) {
    use.slots.insert(use.slots.end(), source.outer_slots.begin(), source.outer_slots.end());
  }
  block.outer_slots = assigned.filter(use.slots, false);
  block.is_volatile = use.is_volatile;
  block.join.is_correlated = !block.outer_slots.empty();

  block.counts_table_rows = counts_table_rows(block);
  block.join.distinct_sources = find_distinct_sources(block, result_slots);
  choose_desired_order(block);
  analyze_join(block.join, result_slots, factory);
  add_skip_scans(block);
  push_down_conditions(block.join, factory, plan);
  add_extremum_joins(block, result_slots, factory, plan.state_count);
}

}  // namespace tenantdb::sql
