#include "sql/binder/bind_state.h"

#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Views and common table expressions are expanded at each use, so a short statement can ask for a
// plan of exponential size. Its own text allows a further node per byte.
constexpr std::size_t kMaxExpandedNodeCount = 200'000;
constexpr std::size_t kMaxNodeCount = 2'000'000;
// Bounds the recursion through expressions, queries and views together.
constexpr std::size_t kMaxDepth = 600;
constexpr std::size_t kNodesPerYield = 128;

}  // namespace

BindState::BindState(const BindInput& bind_input, Plan& empty_plan)
    : input(bind_input), plan(empty_plan), factory(input.context.typing) {
  plan.marker_count = input.parameters.size() - (input.literals ? input.literals->size() : 0);
  plan.is_cacheable = input.literals.has_value();
  plan.parameters.resize(input.parameters.size());
  for (std::size_t index = 0; index < input.parameters.size(); ++index) {
    plan.parameters[index].value.assign(input.parameters[index]);
  }
}

void BindState::finish_plan() {
  for (std::size_t index = 0; index < plan.parameters.size(); ++index) {
    ParameterRule& rule = plan.parameters[index];
    const bool is_literal = index >= plan.marker_count;
    rule.kind = input.parameters[index].kind();
    rule.hint = input.parameters[index].get_hint();
    rule.collation_id = input.parameters[index].get_collation_id();
    rule.scale = get_parameter_scale(input.parameters[index]);
    rule.is_pinned |= is_literal && !rule.is_bound;
    if (rule.is_pinned && is_literal) {
      rule.literal_text = (*input.literals)[index - plan.marker_count].text;
    }
    if (!rule.is_pinned || is_literal) rule.value = OwnedValue();
  }
}

Slot BindState::allocate_slots(std::size_t count, const QueryBlock* owner) {
  count_nodes(count);
  slot_owners.resize(slot_owners.size() + count, owner);
  return std::exchange(plan.slot_count, static_cast<Slot>(slot_owners.size()));
}

ExpressionPtr BindState::compute_into_slot(ExpressionPtr expression,
                                           std::vector<ComputedSlot>& list,
                                           const QueryBlock* owner) {
  const Slot slot = allocate_slots(1, owner);
  auto node = std::make_shared<SlotNode>(slot, expression->type());
  list.push_back({std::move(expression), slot});
  return node;
}

void BindState::count_nodes(std::size_t count) {
  const std::size_t previous_count = std::exchange(plan.node_count, plan.node_count + count);
  const std::size_t limit = std::min(kMaxExpandedNodeCount + input.text.size(), kMaxNodeCount);
  if (plan.node_count > limit) {
    throw_error(ErrorNumber::kOutOfMemory, "The statement expands to more than {} expressions",
                limit);
  }
  if (previous_count / kNodesPerYield != plan.node_count / kNodesPerYield)
    input.context.session.check_interrupt();
}

ScopedValue<std::size_t> BindState::descend(std::size_t weight) {
  poller.poll_tick();
  check_stack();
  if (depth + weight > kMaxDepth) {
    throw_error(ErrorNumber::kNestingTooDeep, "The statement and its views nest too deeply");
  }
  count_nodes(1);
  return {depth, depth + weight};
}

}  // namespace tenantdb::sql
