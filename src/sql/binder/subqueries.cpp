#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/expression/call.h"
#include "sql/planner/analyzer.h"

namespace tenantdb::sql {
namespace {

void check_column_count(const Query& query, std::size_t expected_count) {
  if (query.columns.size() != expected_count) {
    throw_error(ErrorNumber::kOperandColumnCount, "Operand should contain {} column(s)",
                expected_count);
  }
}

// Whether the block's rows are its join's rows, apart from order and duplicates.
bool is_plain_block(const QueryBlock& block) {
  return !block.is_grouped && !block.having && block.windows.empty() && !block.limit &&
         !block.is_volatile && block.computed_before_having.empty() &&
         block.computed_before_distinct.empty() && !block.join.sources.empty();
}

// Returns the item of a query without tables or clauses, or null. MariaDB substitutes it for the
// query.
ExpressionPtr find_substituted_item(const Query& query, const ast::Query& syntax) {
  const auto* select = syntax.try_as<ast::Select>();
  if (select == nullptr || query.kind != Query::Kind::kBlock || select->has_clauses() ||
      select->from != nullptr || select->where != nullptr || select->having != nullptr ||
      !select->group_by.empty())
    return nullptr;
  return static_cast<const QueryBlock&>(query).outputs.front();
}

bool is_constant_text_or_temporal(const Expression& item) {
  return item.is_statement_constant() && (item.type().is_string() || item.type().is_temporal()) &&
         !item.type().traits.is_extracted_json;
}

bool selects_constant_text(const Query& query, std::size_t column_index) {
  return query.kind == Query::Kind::kBlock && query.columns[column_index].type.is_string() &&
         static_cast<const QueryBlock&>(query).outputs[column_index]->is_typed_as_constant();
}

}  // namespace

QueryPtr SubqueryBinder::bind_nested_query(const ast::Query& syntax, Scope& scope) {
  const ScopedValue in_subquery(scope.is_in_subquery, true);
  const std::size_t outer_max_depth = std::exchange(state_.max_depth, state_.depth);
  const std::size_t first_block_index = plan_.blocks.size();
  QueryPtr query = binders_.queries.bind_query(syntax, &scope, "SUBQUERY");
  query->first_block_index = first_block_index;
  query->depth = state_.max_depth - state_.depth;
  state_.max_depth = std::max(state_.max_depth, outer_max_depth);
  return query;
}

ExpressionPtr SubqueryBinder::bind_subquery(const ast::Subquery& syntax, Scope& scope,
                                            bool is_null_false) {
  using Type = ast::Subquery::Type;
  if (syntax.type == Type::kAll && syntax.comparison == "<>") {
    return factory_.make_call(
        "not", {bind_subquery_comparison(Subquery::Kind::kAny, "=", *syntax.operand, *syntax.query,
                                         scope, false)});
  }
  if (syntax.type == Type::kAny || syntax.type == Type::kAll) {
    return bind_subquery_comparison(
        syntax.type == Type::kAny ? Subquery::Kind::kAny : Subquery::Kind::kAll, syntax.comparison,
        *syntax.operand, *syntax.query, scope, is_null_false);
  }

  Subquery subquery{.state = state_.allocate_state(),
                    .query = bind_nested_query(*syntax.query, scope)};
  if (syntax.type == Type::kExists) {
    if (ExpressionPtr membership = decorrelate_exists(subquery.query)) return membership;
    subquery.kind = Subquery::Kind::kExists;
    return make_subquery_node(std::move(subquery), make_boolean_type(false), {});
  }
  check_column_count(*subquery.query, 1);
  SelectBinder::use_exact_outputs(*subquery.query);
  ExpressionPtr item = find_substituted_item(*subquery.query, *syntax.query);
  if (item && is_constant_text_or_temporal(*item)) return item;  // It is coerced as a constant is.
  if (!item && subquery.query->kind == Query::Kind::kBlock) {
    ExpressionPtr& output = static_cast<QueryBlock&>(*subquery.query).outputs.front();
    output = keep_invalid_dates(factory_, output);
  }
  ExpressionType type = subquery.query->columns.front().type.with_nullable(true).with_full_width();
  type.traits.is_temporal_text &= item != nullptr;
  type.traits.prints_value_digits = type.id == TypeId::kBit;
  type.traits.is_variable_text = true;  // MariaDB converts the cached text without warnings too.
  return make_subquery_node(std::move(subquery), type, {});
}

ExpressionPtr SubqueryBinder::bind_subquery_comparison(Subquery::Kind kind,
                                                       std::string_view comparison,
                                                       const ast::Expression& operand,
                                                       const ast::Query& query, Scope& scope,
                                                       bool is_null_false) {
  const ExpressionList operands = binders_.expressions.bind_row(operand, scope);

  return make_subquery_comparison(
      {.kind = kind, .is_null_false = is_null_false, .query = bind_nested_query(query, scope)},
      comparison, operands);
}

// Rewrites EXISTS (... WHERE inner = outer AND rest) as outer IN (SELECT inner ... WHERE rest),
// which can be materialized and can drive the outer query. Several such equalities give a row
// comparison, unless the statement locks rows. Returns null for any other form.
ExpressionPtr SubqueryBinder::decorrelate_exists(const QueryPtr& query) {
  if (query->kind != Query::Kind::kBlock || query->outer_slots.empty()) return nullptr;
  const auto& original = static_cast<const QueryBlock&>(*query);
  if (!is_plain_block(original)) return nullptr;
  const auto is_outer_column = [&](const ExpressionPtr& side) {
    const std::optional<Slot> slot = get_slot(*side);
    return slot && std::ranges::binary_search(query->outer_slots, *slot);
  };
  auto block = std::make_shared<QueryBlock>();
  std::vector<JoinCondition> remaining;
  ExpressionList operands;
  for (const JoinCondition& condition : original.join.nest.conditions) {
    if (!condition.is_correlated) {
      remaining.push_back(condition);
      continue;
    }
    if (condition.expression->kind() != ExpressionKind::kEqual) return nullptr;
    ExpressionList sides = condition.expression->arguments();
    if (!is_outer_column(sides[0])) std::swap(sides[0], sides[1]);
    if (!is_outer_column(sides[0]) || !get_slot(*sides[1]) || is_outer_column(sides[1]))
      return nullptr;
    operands.push_back(sides[0]);
    block->outputs.push_back(sides[1]);
    block->columns.push_back({.type = sides[1]->type()});
  }
  const auto is_locked = [](const TableReference& table) { return table.lock != ReadLock::kNone; };
  if (operands.empty() || (operands.size() > 1 && std::ranges::any_of(plan_.tables, is_locked)))
    return nullptr;

  block->role = original.role;
  block->first_block_index = original.first_block_index;
  block->join = copy_join(original.join, state_.allocate_state());
  block->join.nest.conditions = std::move(remaining);
  analyze_block(*block, factory_, plan_);
  if (block->is_correlated()) return nullptr;
  *std::ranges::find(plan_.blocks, query) = block;
  return make_subquery_comparison(
      {.kind = Subquery::Kind::kAny, .is_null_false = true, .query = block}, "=", operands);
}

ExpressionPtr SubqueryBinder::make_subquery_comparison(Subquery subquery,
                                                       std::string_view comparison,
                                                       const ExpressionList& operands) {
  const Subquery::Kind kind = subquery.kind;
  subquery.state = state_.allocate_state();
  const bool is_membership = kind == Subquery::Kind::kAny && comparison == "=";
  if (operands.size() > 1 && !is_membership && kind != Subquery::Kind::kRow) {
    throw_error(ErrorNumber::kOperandColumnCount, "Operand should contain 1 column(s)");
  }
  check_column_count(*subquery.query, operands.size());

  subquery.first_result_slot = state_.allocate_slots(operands.size(), nullptr);
  ExpressionList left;
  ExpressionList right;
  bool is_nullable = kind == Subquery::Kind::kRow;
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const ExpressionType& result_type = subquery.query->columns[index].type;
    // As in "=", a constant's text is compared exactly with a decimal that is not constant.
    const bool is_decimal_text = operands[index]->type().id == TypeId::kDecimal &&
                                 !operands[index]->is_typed_as_constant() &&
                                 selects_constant_text(*subquery.query, index);
    // An exact comparison rounds a computed decimal, but not the slot that holds it here.
    const bool is_exact =
        is_decimal_text || (!result_type.is_floating() && !result_type.is_string());
    const ExpressionPtr value = keep_invalid_dates(
        factory_, is_exact ? factory_.make_result(operands[index]) : operands[index]);
    const bool is_cheap = get_slot(*value) || value->is_statement_constant();
    left.push_back(is_cheap ? value : state_.compute_into_slot(value, subquery.operands, nullptr));
    right.push_back(std::make_shared<SlotNode>(
        subquery.first_result_slot + static_cast<Slot>(index),
        kind == Subquery::Kind::kRow ? result_type.with_nullable(true) : result_type));
    if (is_decimal_text) {
      right.back() = factory_.make_conversion(
          right.back(), make_decimal_type(Decimal::kMaxPrecision, Decimal::kMaxScale));
    }
    is_nullable |= value->type().is_nullable || result_type.is_nullable;
    if (!is_membership) continue;
    auto [operand_key, result_key] = factory_.make_comparable(left.back(), right.back());
    subquery.operand_keys.push_back(std::move(operand_key));
    subquery.result_keys.push_back(std::move(result_key));
  }
  subquery.comparison = operands.size() == 1
                            ? factory_.make_call(comparison, {left.front(), right.front()})
                            : factory_.make_row_comparison(comparison, left, right);
  if (is_membership) subquery.unconverted_operands = left;
  is_nullable |= !is_membership && subquery.comparison->type().is_nullable;
  is_nullable &= !subquery.is_null_false;
  if (is_membership && !is_nullable) add_probe_join(subquery, left);
  return make_subquery_node(std::move(subquery), make_boolean_type(is_nullable), operands);
}

void SubqueryBinder::add_probe_join(Subquery& subquery, const ExpressionList& operands) {
  if (subquery.query->kind != Query::Kind::kBlock) return;
  const auto& block = static_cast<const QueryBlock&>(*subquery.query);
  if (!is_plain_block(block)) return;
  auto join = std::make_unique<Join>(copy_join(block.join, state_.allocate_state()));
  join->is_correlated = true;
  for (std::size_t index = 0; index < operands.size(); ++index) {
    add_conditions(join->nest, factory_.make_call("=", {operands[index], block.outputs[index]}));
  }
  analyze_join(*join, {}, factory_);
  subquery.probe_join = std::move(join);
}

ExpressionPtr SubqueryBinder::make_subquery_node(Subquery subquery, ExpressionType type,
                                                 const ExpressionList& operands) {
  bool is_volatile = subquery.query->is_volatile;
  std::size_t depth = subquery.query->depth;
  subquery.outer_slots = subquery.query->outer_slots;
  for (const ExpressionPtr& operand : operands) {
    depth = std::max(depth, operand->get_depth());
    visit_slots(*operand, [&](Slot slot) { subquery.outer_slots.push_back(slot); });
    is_volatile |= operand->volatility() == Volatility::kPerCall;
  }
  sort_and_deduplicate(subquery.outer_slots);
  for (const auto& block : std::span(plan_.blocks).subspan(subquery.query->first_block_index))
    block->subquery_state = subquery.state;
  return std::make_shared<SubqueryNode>(std::move(subquery), std::move(type),
                                        is_volatile ? Volatility::kPerCall : Volatility::kPerRow,
                                        depth);
}

}  // namespace tenantdb::sql
