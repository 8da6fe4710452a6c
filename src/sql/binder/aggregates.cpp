#include <algorithm>
#include <array>

#include "sql/binder/binders.h"
#include "sql/preemption.h"

// Aggregates and window functions.
namespace tenantdb::sql {
namespace {

using WindowKind = WindowFunction::Kind;

struct WindowSignature {
  std::string_view name;
  WindowKind kind;
  std::size_t min_argument_count;
  std::size_t max_argument_count;
};

constexpr std::array<WindowSignature, 11> kWindowSignatures = {{
    {"row_number", WindowKind::kRowNumber, 0, 0},
    {"rank", WindowKind::kRank, 0, 0},
    {"dense_rank", WindowKind::kDenseRank, 0, 0},
    {"percent_rank", WindowKind::kPercentRank, 0, 0},
    {"cume_dist", WindowKind::kCumulativeDistribution, 0, 0},
    {"ntile", WindowKind::kTile, 1, 1},
    {"lag", WindowKind::kLag, 1, 3},
    {"lead", WindowKind::kLead, 1, 3},
    {"first_value", WindowKind::kFirstValue, 1, 1},
    {"last_value", WindowKind::kLastValue, 1, 1},
    {"nth_value", WindowKind::kNthValue, 2, 2},
}};

constexpr std::uint8_t kRankFractionScale = 10;
constexpr std::uint32_t kRankFractionLength = 17;

// As a double, MariaDB's AVG has full precision, unless it comes from the temporary table of a
// GROUP BY.
int count_guard_digits(const ast::Call& call, const Scope& scope) {
  constexpr int kGuardDigitCount = 27;
  return call.window != nullptr || scope.syntax == nullptr || scope.syntax->group_by.empty()
             ? kGuardDigitCount
             : 0;
}

// Likewise, only a temporary table rounds the SUM, MIN or MAX of a quotient.
bool is_unrounded_aggregate(const ast::Call& call, const Scope& scope) {
  const auto has_window = [](const SelectItem& item) {
    return item.syntax != nullptr && contains_node(*item.syntax, is_window_call);
  };
  // ROLLUP sorts the rows of a single table without one.
  const bool is_sorted = scope.syntax != nullptr && scope.syntax->has_rollup &&
                         !scope.syntax->is_distinct && scope.block->join.sources.size() == 1;
  const bool has_one_group =
      scope.syntax != nullptr && (scope.syntax->group_by.empty() || scope.syntax->from == nullptr);
  return (call.name == "sum" || call.name == "min" || call.name == "max") &&
         call.window == nullptr && (has_one_group || is_sorted) &&
         std::ranges::none_of(scope.items, has_window);
}

// `scope` is that of the query whose rows are aggregated.
AggregatePtr make_scoped_aggregate(const ExpressionFactory& factory, AggregateCall bound,
                                   const ast::Call& call, const Scope& scope) {
  bound.guard_digit_count = count_guard_digits(call, scope);
  bound.rounds_result = !is_unrounded_aggregate(call, scope);
  return make_aggregate(factory, std::move(bound));
}

ExpressionPtr make_result_node(const ast::Call& call, const Scope& scope, Slot slot,
                               ExpressionType type) {
  type.traits.is_temporal_text = false;
  if (!is_unrounded_aggregate(call, scope)) type.traits.extended_scale = 0;
  const ExpressionPtr node = std::make_shared<SlotNode>(slot, type);
  if (type.id == TypeId::kDecimal && is_unrounded_aggregate(call, scope))
    return make_quotient_node(node);
  return call.name == "avg" ? make_quotient_node(node, count_guard_digits(call, scope)) : node;
}

[[noreturn]] void throw_invalid_aggregate() {
  throw_error(ErrorNumber::kInvalidGroupFunctionUse, "Invalid use of group function");
}

bool allows_aggregates(const Scope& scope) {
  return scope.block != nullptr && scope.syntax != nullptr && scope.is_after_grouping();
}

}  // namespace

AggregateCall AggregateBinder::bind_aggregate_call(const ast::Call& call, Scope& scope) {
  AggregateCall bound{.name = call.name,
                      .arguments = binders_.expressions.bind_list(call.arguments, scope),
                      .is_distinct = call.is_distinct};
  for (std::size_t index = 0; index < bound.arguments.size(); ++index) {
    const auto* name = call.arguments[index]->try_as<ast::Column>();
    if (name == nullptr || bound.arguments[index]->type().id != TypeId::kBit) continue;
    const NamedColumn* column = binders_.names.resolve_in_scope(*name, scope).column;
    if (column != nullptr && column->is_merged) bound.merged_bit_indexes.push_back(index);
  }
  for (const ast::OrderItem& item : call.order_by) {
    ExpressionPtr key;
    if (const auto index = binders_.selects.find_position(*item.expression, bound.arguments.size(),
                                                          Clause::kOrderBy)) {
      key = bound.arguments[*index];
    } else {
      key = binders_.expressions.bind(*item.expression, scope);
    }
    bound.order_by.push_back({std::move(key), item.is_descending});
  }
  const auto get_row_count = [&](const ast::Expression& syntax) {
    const ScopedValue pins_literals(state_.pins_literals, true);
    const std::optional<Value> count = binders_.expressions.bind(syntax, scope)->inspect_constant();
    if (count && count->is_null()) return std::uint64_t{0};  // A parameter, while preparing.
    if (!count || !count->is_integral() || count->as_wide_integer() < 0) {
      throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to LIMIT: {}", syntax.text);
    }
    return count->as_unsigned();
  };
  if (call.limit.offset != nullptr) bound.offset = get_row_count(*call.limit.offset);
  if (call.limit.row_count != nullptr) bound.row_limit = get_row_count(*call.limit.row_count);
  if (call.separator) {
    admit_input(call.separator->size());
    bound.separator = *call.separator;
    bound.has_binary_separator = call.has_binary_separator;
  }
  return bound;
}

ExpressionPtr AggregateBinder::bind_aggregate(const ast::Call& call, Scope& scope) {
  if (scope.is_in_aggregate) throw_invalid_aggregate();
  AggregateCall bound;
  {
    const ScopedValue in_aggregate(scope.is_in_aggregate, true);
    bound = bind_aggregate_call(call, scope);
  }
  ExpressionList inputs = bound.arguments;
  for (const AggregateOrder& order : bound.order_by) inputs.push_back(order.key);

  // An aggregate belongs to the innermost query whose columns it reads.
  std::vector<const QueryBlock*> owners;
  bool reads_recursive_table = false;
  for (const ExpressionPtr& argument : inputs) {
    visit_slots(*argument, [&](Slot slot) {
      owners.push_back(state_.slot_owners[slot]);
      reads_recursive_table |= std::ranges::binary_search(state_.iteration_slots, slot);
    });
  }
  Scope* owner = &scope;
  while (owner != nullptr && std::ranges::count(owners, owner->block) == 0) owner = owner->parent;
  if (owner == nullptr || !allows_aggregates(*owner)) owner = &scope;
  if (!allows_aggregates(*owner) || (reads_recursive_table && owner != &scope))
    throw_invalid_aggregate();

  if (owner->current_item != nullptr) owner->current_item->has_aggregate = true;
  const AggregatePtr aggregate = make_scoped_aggregate(factory_, std::move(bound), call, *owner);
  const Slot slot = state_.allocate_slots(1, owner->block);
  owner->block->is_grouped = true;
  owner->block->aggregates.push_back({aggregate, slot});
  ExpressionType type = aggregate->type();
  type.traits.prints_value_digits = type.id == TypeId::kBit && owner->has_implicit_grouping;
  if (owner->has_implicit_grouping && type.id == TypeId::kTinyInt) {
    type = type.with_full_width();
    type.traits.column_width = static_cast<std::uint8_t>(aggregate->type().length);
  }
  const ExpressionPtr result = make_result_node(call, *owner, slot, type);
  return call.name == "avg" || is_unrounded_aggregate(call, *owner) ? result
                                                                    : factory_.make_result(result);
}

ExpressionPtr AggregateBinder::bind_window_call(const ast::Call& call, Scope& scope) {
  if (!allows_aggregates(scope) || scope.clause == Clause::kHaving || scope.is_in_window) {
    throw_error(ErrorNumber::kWindowFunctionMisplaced,
                "Window function is allowed only in SELECT list and ORDER BY clause");
  }
  WindowFunction function;
  const ScopedValue in_window(scope.is_in_window, true);
  const ExpressionType type = bind_window_arguments(call, scope, function);
  bind_window(*call.window, scope, function);
  if (scope.current_item != nullptr) scope.current_item->has_window = true;
  function.slot = state_.allocate_slots(1, scope.block);
  const Slot slot = scope.block->windows.emplace_back(std::move(function)).slot;
  const ExpressionPtr result = make_result_node(call, scope, slot, type.with_full_width());
  return call.name == "avg" ? result : factory_.make_result(result);
}

ExpressionType AggregateBinder::bind_window_arguments(const ast::Call& call, Scope& scope,
                                                      WindowFunction& function) {
  if (is_aggregate_name(call.name)) {
    if (call.is_distinct || call.name == "group_concat") {
      throw_not_supported("GROUP_CONCAT or DISTINCT as a window function");
    }
    function.aggregate =
        make_scoped_aggregate(factory_, bind_aggregate_call(call, scope), call, scope);
    return function.aggregate->type();
  }
  const auto signature = std::ranges::find(kWindowSignatures, call.name, &WindowSignature::name);
  if (signature == kWindowSignatures.end()) {
    throw_not_supported(fmt::format("window function {}", call.name));
  }
  if (call.arguments.size() < signature->min_argument_count ||
      call.arguments.size() > signature->max_argument_count) {
    throw_error(ErrorNumber::kWrongParameterCount,
                "Incorrect parameter count in the call to native function '{}'", call.name);
  }
  function.kind = signature->kind;
  function.arguments = binders_.expressions.bind_list(call.arguments, scope);
  if (function.kind == WindowKind::kPercentRank ||
      function.kind == WindowKind::kCumulativeDistribution) {
    ExpressionType type = make_floating_type();
    type.scale = kRankFractionScale;
    type.length = kRankFractionLength;
    return type;
  }
  if (function.kind < WindowKind::kLag) return make_integer_type(TypeId::kBigInt);

  ExpressionList& arguments = function.arguments;
  if (arguments.size() == 3) {
    const ExpressionType type =
        unify_types(std::array{arguments[0]->type(), arguments[2]->type()}, call.name);
    arguments[0] = factory_.make_conversion(arguments[0], type);
    arguments[2] = factory_.make_conversion(arguments[2], type);
    return type.with_nullable(true);
  }
  return arguments[0]->type().with_nullable(true);
}

// As in ORDER BY, a name alone means a select item rather than a column of FROM.
ExpressionPtr AggregateBinder::bind_window_key(const ast::Expression& key, Scope& scope) {
  SelectItem* item = key.kind == ast::ExpressionKind::kColumn
                         ? binders_.selects.find_key_item(key, scope)
                         : nullptr;
  if (item == nullptr || item == scope.current_item ||
      (item->syntax != nullptr && contains_node(*item->syntax, is_window_call))) {
    return factory_.make_result(binders_.expressions.bind(key, scope));
  }
  binders_.selects.bind_item(*item, scope);
  return binders_.names.use_item(*item, scope);
}

void AggregateBinder::bind_window(const ast::Window& window, Scope& scope,
                                  WindowFunction& function) {
  const auto depth = state_.descend(1);
  if (!window.base_name.empty()) {
    const auto base =
        std::ranges::find_if(scope.syntax->windows, [&](const ast::NamedWindow& named) {
          return named.window != &window && are_names_equal(named.name, window.base_name);
        });
    if (base == scope.syntax->windows.end()) {
      throw_error(ErrorNumber::kUnknownWindow, "Window specification with name '{}' is not defined",
                  window.base_name);
    }
    bind_window(*base->window, scope, function);
  }
  for (const ast::Expression* key : window.partition_by) {
    // Like GROUP BY, PARTITION BY prefers a column of FROM.
    const auto* name = key->try_as<ast::Column>();
    const bool is_column = name != nullptr && binders_.names.names_one_column(*name, scope);
    function.partition_by.push_back(
        is_column ? factory_.make_result(binders_.expressions.bind(*key, scope))
                  : bind_window_key(*key, scope));
  }
  for (const ast::OrderItem& item : window.order_by) {
    function.order_by.push_back({bind_window_key(*item.expression, scope), item.is_descending});
  }
  if (window.frame_unit == ast::Window::FrameUnit::kNone) return;

  function.is_range_frame = window.frame_unit == ast::Window::FrameUnit::kRange;
  const auto bind_bound = [&](const ast::FrameBound& bound) -> WindowFunction::Bound {
    if (bound.distance == nullptr) return {bound.type};
    if (function.is_range_frame && (function.order_by.size() != 1 ||
                                    !function.order_by.front().expression->type().is_numeric())) {
      throw_not_supported("a RANGE frame with a distance, unless it is ordered by one number");
    }
    Scope empty_scope;
    return {bound.type, binders_.expressions.bind(*bound.distance, empty_scope)};
  };
  function.frame_start = bind_bound(window.frame_start);
  function.frame_end = bind_bound(window.frame_end);
}

}  // namespace tenantdb::sql
