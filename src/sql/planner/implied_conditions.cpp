#include "sql/planner/implied_conditions.h"

#include <algorithm>

#include "sql/planner/predicates.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxFactoredDisjunctCount = 64;
// Bounds the comparison of each conjunct with each other one.
constexpr std::size_t kMaxConjunctCount = 32;
// In a larger join, only constants propagate.
constexpr std::size_t kMaxTransitiveSourceCount = 8;

std::span<const ExpressionPtr> get_conjuncts(const ExpressionPtr& condition) {
  if (condition->kind() != ExpressionKind::kAnd) return {&condition, 1};
  return condition->arguments();
}

std::optional<std::pair<Slot, Slot>> get_equated_slots(const ExpressionPtr& condition) {
  if (condition->kind() != ExpressionKind::kEqual) return std::nullopt;
  const std::optional<Slot> left = get_slot(*condition->arguments()[0]);
  const std::optional<Slot> right = get_slot(*condition->arguments()[1]);
  if (!left || !right) return std::nullopt;
  return std::pair(std::min(*left, *right), std::max(*left, *right));
}

// Such a comparison converts nothing, so a second evaluation raises no further warning.
bool is_plain_comparison(const Expression& condition, const Source& source) {
  const auto is_own_column = [&](const ExpressionPtr& operand) {
    const std::optional<Slot> slot = get_slot(*operand);
    return slot && source.has_slot(*slot);
  };
  const auto is_plain = [&](const ExpressionPtr& operand) {
    return is_own_column(operand) || operand->kind() == ExpressionKind::kLiteral ||
           operand->kind() == ExpressionKind::kParameter;
  };
  return is_comparison(condition.kind()) && std::ranges::all_of(condition.arguments(), is_plain) &&
         std::ranges::any_of(condition.arguments(), is_own_column);
}

// Returns null unless each disjunct restricts `source`.
ExpressionPtr make_source_filter(const ExpressionList& disjuncts, const Source& source,
                                 const ExpressionFactory& factory) {
  ExpressionList filters;
  for (const ExpressionPtr& disjunct : disjuncts) {
    ExpressionList terms;
    std::ranges::copy_if(
        get_conjuncts(disjunct), std::back_inserter(terms),
        [&](const ExpressionPtr& conjunct) { return is_plain_comparison(*conjunct, source); });
    if (terms.empty()) return nullptr;
    filters.push_back(terms.size() == 1 ? terms.front() : factory.make_call("and", terms));
  }
  return factory.make_call("or", std::move(filters));
}

void factor_nest(const Join& join, JoinNest& nest, const ExpressionFactory& factory) {
  check_stack();
  ExpressionList implied;
  for (JoinCondition& condition : nest.conditions) {
    const Expression& expression = *condition.expression;
    const ExpressionList& disjuncts = expression.arguments();
    if (expression.kind() != ExpressionKind::kOr || std::exchange(condition.is_factored, true) ||
        expression.volatility() == Volatility::kPerCall ||
        disjuncts.size() > kMaxFactoredDisjunctCount ||
        get_conjuncts(disjuncts.front()).size() > kMaxConjunctCount ||
        std::popcount(find_dependencies(expression, join).sources) < 2) {
      continue;
    }
    for (const ExpressionPtr& conjunct : get_conjuncts(disjuncts.front())) {
      const auto slots = get_equated_slots(conjunct);
      if (slots && std::ranges::all_of(disjuncts, [&](const ExpressionPtr& disjunct) {
            return std::ranges::count(get_conjuncts(disjunct), slots, get_equated_slots) != 0;
          })) {
        implied.push_back(conjunct);
      }
    }
    for (const std::uint32_t source : nest.sources) {
      if (ExpressionPtr filter = make_source_filter(disjuncts, join.sources[source], factory))
        implied.push_back(std::move(filter));
    }
  }
  for (ExpressionPtr& expression : implied) nest.conditions.push_back({std::move(expression)});
  for (JoinNest& inner : nest.outer_joins) factor_nest(join, inner, factory);
}

// Whether a column of type `target` compares with `operand` as an equal one of type `origin` does.
bool compares_alike(const Type& target, const Type& origin, const Expression& operand) {
  if (target.is_integer() && origin.is_integer() && operand.type().is_integer()) return true;
  return have_same_definition(target, origin) ||
         (target.id == TypeId::kVarchar && origin.id == TypeId::kVarchar &&
          target.collation == origin.collation);
}

bool has_same_operand(const Predicate& left, const Predicate& right) {
  const std::optional<Slot> slot = get_slot(*left.operand);
  return left.operand == right.operand || (slot && slot == get_slot(*right.operand));
}

// Returns an equality that the source's predicate lacks, if one follows from another source's.
std::optional<Predicate> find_implied_equality(const Join& join, std::size_t source_index) {
  const Source& source = join.sources[source_index];
  const std::vector<Predicate>& leaves = source.predicate.children;
  if (source.kind != Source::Kind::kTable || leaves.size() >= kMaxConjunctCount)
    return std::nullopt;
  for (const Predicate& link : leaves) {
    if (link.kind != Predicate::Kind::kEqual || link.required_sources == 0) continue;
    const std::optional<Slot> slot = get_slot(*link.operand);
    if (!slot) continue;
    const Source& origin = join.sources[std::countr_zero(link.required_sources)];
    if (origin.predicate.children.size() > kMaxConjunctCount) continue;
    for (const Predicate& leaf : origin.predicate.children) {
      const auto is_known = [&](const Predicate& own) {
        return own.kind == Predicate::Kind::kEqual && own.column == link.column &&
               has_same_operand(own, leaf);
      };
      if (leaf.kind != Predicate::Kind::kEqual || leaf.column != *slot - origin.first_slot ||
          (leaf.required_sources & make_source_set(source_index)) != 0 ||
          (leaf.required_sources != 0 && join.sources.size() > kMaxTransitiveSourceCount) ||
          (leaf.operand->kind() != ExpressionKind::kColumn &&
           leaf.operand->kind() != ExpressionKind::kLiteral &&
           leaf.operand->kind() != ExpressionKind::kParameter) ||
          !compares_alike(source.definition->columns[link.column].type, link.operand->type(),
                          *leaf.operand) ||
          std::ranges::any_of(leaves, is_known)) {
        continue;
      }
      Predicate implied = leaf;
      implied.column = link.column;
      implied.condition = nullptr;
      return implied;
    }
  }
  return std::nullopt;
}

bool has_unique_key(const Source& source, SourceSet available) {
  const auto is_given = [&](const KeyPart& part) {
    return std::ranges::any_of(source.predicate.children, [&](const Predicate& leaf) {
      return leaf.kind == Predicate::Kind::kEqual && leaf.column == part.column_index &&
             is_subset(leaf.required_sources, available);
    });
  };
  return source.kind == Source::Kind::kTable &&
         std::ranges::any_of(source.definition->indexes, [&](const IndexDefinition& index) {
           return index.is_unique() && std::ranges::all_of(index.parts, is_given);
         });
}

}  // namespace

void factor_disjunctions(Join& join, const ExpressionFactory& factory) {
  if (join.sources.size() > 1 && !join.is_modified) factor_nest(join, join.nest, factory);
}

void propagate_equalities(Join& join) {
  for (bool has_changed = join.sources.size() > 1; std::exchange(has_changed, false);) {
    for (std::size_t index = 0; index < join.sources.size(); ++index) {
      while (std::optional<Predicate> leaf = find_implied_equality(join, index)) {
        // find_equalities() prefers the last dependent one, whose condition needs no filter.
        std::vector<Predicate>& leaves = join.sources[index].predicate.children;
        leaves.insert(leaf->is_constant ? leaves.end() : leaves.begin(), std::move(*leaf));
        has_changed = true;
      }
    }
  }
}

std::vector<std::uint32_t> find_single_row_sources(const Join& join) {
  std::vector<std::uint32_t> indexes;
  SourceSet sources = 0;
  for (bool has_changed = join.sources.size() > 1; std::exchange(has_changed, false);) {
    for (const std::uint32_t index : join.nest.sources) {
      if (is_subset(make_source_set(index), sources) ||
          !has_unique_key(join.sources[index], sources)) {
        continue;
      }
      indexes.push_back(index);
      sources |= make_source_set(index);
      has_changed = true;
    }
  }
  return indexes;
}

}  // namespace tenantdb::sql
