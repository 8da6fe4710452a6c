#include <algorithm>

#include "sql/planner/access_paths.h"
#include "sql/planner/analyzer.h"
#include "sql/planner/contradictions.h"
#include "sql/planner/implied_conditions.h"
#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

template <typename Element>
void move_elements(std::vector<Element>& from, std::vector<Element>& to) {
  std::ranges::move(from, std::back_inserter(to));
}

// The search that `condition` requires a row to match: MATCH(...) or MATCH(...) > 0.
const FulltextSearch* find_required_match(const Expression& condition) {
  if (condition.kind() == ExpressionKind::kMatch) {
    const FulltextSearch& search = static_cast<const MatchNode&>(condition).search();
    return search.unindexed_columns.empty() ? &search : nullptr;
  }
  if (condition.kind() != ExpressionKind::kGreater ||
      condition.arguments()[0]->kind() != ExpressionKind::kMatch) {
    return nullptr;
  }
  const std::optional<Value> bound = condition.arguments()[1]->inspect_constant();
  const bool is_zero = bound && bound->is_integral() && bound->as_integer() == 0;
  return is_zero ? find_required_match(*condition.arguments()[0]) : nullptr;
}

void disable_zero_date_tests(const Expression& condition) {
  check_stack();
  if (const auto* zero = dynamic_cast<const ZeroDateNode*>(&condition)) zero->set_null();
  for (const ExpressionPtr& argument : condition.arguments()) disable_zero_date_tests(*argument);
}

void disable_zero_date_tests(const Join& join, const JoinNest& nest) {
  check_stack();
  for (const JoinCondition& condition : nest.conditions)
    disable_zero_date_tests(*condition.expression);
  for (const JoinNest& inner : nest.outer_joins) disable_zero_date_tests(join, inner);
  for (const std::uint32_t index : nest.sources) {
    if (!join.sources[index].is_merged_by_mariadb) continue;
    const Join& merged = static_cast<const QueryBlock&>(*join.sources[index].query).join;
    disable_zero_date_tests(merged, merged.nest);
  }
}

class JoinAnalyzer {
 public:
  JoinAnalyzer(Join& join, const ExpressionFactory& factory) : join_(join), factory_(factory) {}

  void analyze(const SlotList& result_slots) {
    check_stack();
    used_slots_ = result_slots;
    for (Source& source : join_.sources) {
      source.predicate = {};
      source.hash_keys.clear();
      source.local_condition_count = 0;
    }
    collect_sources(join_.nest);
    simplify_outer_joins(join_.nest);
    for (const JoinNest& inner : join_.nest.outer_joins) disable_zero_date_tests(join_, inner);
    factor_disjunctions(join_, factory_);
    analyze_nest(join_.nest);
    sort_and_deduplicate(used_slots_);
    propagate_equalities(join_);
    join_.single_row_sources = find_single_row_sources(join_);
    single_row_sources_ = 0;
    for (const std::uint32_t index : join_.single_row_sources)
      single_row_sources_ |= make_source_set(index);

    const std::vector<SortKey> order = remove_constant_keys();
    join_.is_always_ordered = order.empty() || join_.sources.empty();
    join_.source_order = is_order_of_one_source(order) ? order : std::vector<SortKey>();
    for (Source& source : join_.sources) list_indexes(source, order);
    if (remove_unused_outer_joins(result_slots)) return analyze(result_slots);
    join_.may_have_contradiction = may_have_contradiction(join_);
    join_.fixed_order = find_fixed_order(join_);
  }

 private:
  static void collect_sources(JoinNest& nest) {
    check_stack();
    nest.all_sources = 0;
    for (const std::uint32_t source : nest.sources) nest.all_sources |= make_source_set(source);
    for (JoinNest& inner : nest.outer_joins) {
      collect_sources(inner);
      nest.all_sources |= inner.all_sources;
    }
  }

  void simplify_outer_joins(JoinNest& nest) const {
    check_stack();
    const auto is_inner_join = [&](const JoinNest& inner) {
      return std::ranges::any_of(nest.conditions, [&](const JoinCondition& condition) {
        return is_null_rejecting(*condition.expression, join_, inner.all_sources);
      });
    };
    for (auto found = std::ranges::find_if(nest.outer_joins, is_inner_join);
         found != nest.outer_joins.end();
         found = std::ranges::find_if(nest.outer_joins, is_inner_join)) {
      JoinNest inner = std::move(*found);
      nest.outer_joins.erase(found);
      move_elements(inner.sources, nest.sources);
      move_elements(inner.outer_joins, nest.outer_joins);
      move_elements(inner.conditions, nest.conditions);
    }
    std::ranges::sort(nest.sources);
    for (JoinNest& inner : nest.outer_joins) simplify_outer_joins(inner);
  }

  // An outer join to one row of a table changes nothing unless something else reads that table.
  bool remove_unused_outer_joins(const SlotList& result_slots) {
    std::vector<JoinNest>& nests = join_.nest.outer_joins;
    SourceSet used_sources = 0;
    for (const JoinCondition& condition : join_.nest.conditions) used_sources |= condition.sources;
    for (const JoinNest& inner : nests) used_sources |= inner.required_sources;
    return std::erase_if(nests, [&](const JoinNest& inner) {
             if ((inner.all_sources & used_sources) != 0 || inner.sources.size() != 1 ||
                 !inner.outer_joins.empty() || std::ranges::any_of(inner.conditions, is_volatile)) {
               return false;
             }
             const Source& source = join_.sources[inner.sources.front()];
             return std::ranges::none_of(result_slots,
                                         [&](Slot slot) { return source.has_slot(slot); }) &&
                    std::ranges::any_of(source.indexes, [&](const IndexOption& index) {
                      return make_access_path(source, index, inner.required_sources).method ==
                             AccessPath::Method::kUniqueLookup;
                    });
           }) != 0;
  }

  static bool is_volatile(const JoinCondition& condition) {
    return condition.expression->volatility() == Volatility::kPerCall;
  }

  void analyze_nest(JoinNest& nest) {
    check_stack();
    nest.required_sources = 0;
    for (JoinCondition& condition : nest.conditions) {
      const Expression& expression = *condition.expression;
      visit_slots(expression, [&](Slot slot) { used_slots_.push_back(slot); });
      const Dependencies dependencies = find_dependencies(expression, join_);
      condition.sources = dependencies.sources | (is_volatile(condition) ? nest.all_sources : 0);
      condition.is_correlated = dependencies.has_outer_slots || is_volatile(condition);
      nest.required_sources |= condition.sources;
      for (const std::uint32_t source : nest.sources) {
        if ((dependencies.sources & make_source_set(source)) != 0)
          apply_condition(condition, source);
      }
    }
    for (JoinNest& inner : nest.outer_joins) {
      analyze_nest(inner);
      nest.required_sources |= inner.required_sources;
    }
    nest.required_sources &= ~nest.all_sources;
  }

  void apply_condition(const JoinCondition& condition, std::size_t source_index) {
    Source& source = join_.sources[source_index];
    const Expression& expression = *condition.expression;
    if (condition.sources == make_source_set(source_index)) ++source.local_condition_count;
    if (std::optional<Predicate> predicate = extract_predicate(expression, join_, source_index)) {
      if (predicate->kind == Predicate::Kind::kAnd) {
        move_elements(predicate->children, source.predicate.children);
      } else {
        const bool is_exact = expression.kind() == ExpressionKind::kEqual;
        predicate->condition = is_exact ? &expression : nullptr;
        source.predicate.children.push_back(std::move(*predicate));
      }
    }
    const FulltextSearch* search = find_required_match(expression);
    if (search != nullptr && search->row_key_slot == source.get_row_key_slot()) {
      source.required_match = search;
    }
    if (expression.kind() == ExpressionKind::kEqual &&
        expression.volatility() != Volatility::kPerCall) {
      add_hash_key(source_index, expression.arguments()[0], expression.arguments()[1]);
      add_hash_key(source_index, expression.arguments()[1], expression.arguments()[0]);
    }
  }

  void add_hash_key(std::size_t source_index, const ExpressionPtr& build,
                    const ExpressionPtr& probe) {
    const SourceSet self = make_source_set(source_index);
    const Dependencies build_side = find_dependencies(*build, join_);
    const Dependencies probe_side = find_dependencies(*probe, join_);
    const bool is_constant = probe_side.sources == 0 && !probe_side.has_outer_slots;
    if (build_side.sources != self || build_side.has_outer_slots ||
        (probe_side.sources & self) != 0 || is_constant) {
      return;
    }
    auto [build_key, probe_key] = factory_.make_comparable(build, probe);
    join_.sources[source_index].hash_keys.push_back(
        {std::move(build_key), std::move(probe_key), probe_side.sources});
  }

  // Whether all rows of one run of the join have equal values in the column.
  bool is_constant_column(const Source& source, std::uint32_t column) const {
    return is_subset(make_source_set(&source - join_.sources.data()), single_row_sources_) ||
           std::ranges::any_of(source.predicate.children, [&](const Predicate& leaf) {
             return leaf.is_equality() && leaf.column == column &&
                    is_subset(leaf.required_sources, single_row_sources_);
           });
  }

  bool is_order_of_one_source(const std::vector<SortKey>& order) const {
    return std::ranges::any_of(join_.nest.sources, [&](std::uint32_t index) {
      return std::ranges::all_of(order, [&](const SortKey& key) {
        const std::optional<Slot> slot = get_slot(*key.expression);
        return slot && join_.sources[index].has_slot(*slot);
      });
    });
  }

  std::vector<SortKey> remove_constant_keys() const {
    std::vector<SortKey> order = join_.desired_order;
    std::erase_if(order, [&](const SortKey& key) {
      const std::optional<Slot> slot = get_slot(*key.expression);
      return key.expression->is_statement_constant() ||
             (slot && std::ranges::any_of(join_.nest.sources, [&](std::uint32_t index) {
                const Source& source = join_.sources[index];
                return source.has_slot(*slot) &&
                       is_constant_column(source, *slot - source.first_slot);
              }));
    });
    return order;
  }

  std::optional<txn::Direction> find_ordered_direction(const Source& source,
                                                       const IndexOption& index,
                                                       const std::vector<SortKey>& order) const {
    std::optional<bool> is_reversed;
    std::size_t matched_count = 0;
    bool has_all_parts = source.definition->has_primary_key();
    for (const KeyPart& part : index.parts) {
      if (matched_count == order.size()) break;
      if (is_constant_column(source, part.column_index)) continue;
      const SortKey& key = order[matched_count];
      const bool needs_reversal = key.is_descending != part.is_descending;
      if (get_slot(*key.expression) != source.first_slot + part.column_index ||
          part.prefix_length != 0 || is_reversed.value_or(needs_reversal) != needs_reversal) {
        has_all_parts = false;
        break;
      }
      is_reversed = needs_reversal;
      ++matched_count;
    }
    // No two rows of a single table agree in all parts, so further keys cannot change the order.
    const bool is_total = has_all_parts && join_.sources.size() == 1;
    if (order.empty() || (matched_count < order.size() && !is_total)) return std::nullopt;
    return is_reversed.value_or(false) ? txn::Direction::kReverse : txn::Direction::kForward;
  }

  void list_indexes(Source& source, const std::vector<SortKey>& order) const {
    source.used_slots.clear();
    std::ranges::copy_if(used_slots_, std::back_inserter(source.used_slots),
                         [&](Slot slot) { return source.has_slot(slot); });
    if (source.kind != Source::Kind::kTable) return;

    std::vector<bool> columns(source.column_count);
    for (const Slot slot : source.used_slots) {
      if (slot < source.get_row_key_slot()) columns[slot - source.first_slot] = true;
    }
    source.uses_row_key = std::ranges::count(source.used_slots, source.get_row_key_slot()) != 0;
    source.uses_stored_row =
        std::ranges::count(source.used_slots, source.get_stored_row_slot()) != 0;
    const TableDefinition& definition = *source.definition;
    source.row_decoder = RowDecoder::for_rows(definition, columns);

    source.indexes.clear();
    if (!definition.has_primary_key()) source.indexes.push_back({.is_row_space = true});
    for (std::uint32_t index = 0; index < definition.indexes.size(); ++index) {
      const IndexKind kind = definition.indexes[index].kind;
      const bool is_allowed = source.hints.allows_search[index] || source.hints.allows_order[index];
      if (kind == IndexKind::kFulltext || (kind != IndexKind::kPrimary && !is_allowed)) continue;
      IndexOption& option = source.indexes.emplace_back(make_option(source, index, columns));
      if (source.hints.allows_order[index]) {
        option.ordered_direction = find_ordered_direction(source, option, order);
      }
    }
  }

  static IndexOption make_option(const Source& source, std::uint32_t index_position,
                                 const std::vector<bool>& columns) {
    const TableDefinition& definition = *source.definition;
    const IndexDefinition& index = definition.indexes[index_position];
    IndexOption option{.index = index_position,
                       .is_row_space = index.kind == IndexKind::kPrimary,
                       .parts = index.parts,
                       .unique_part_count = index.is_unique() ? index.parts.size() : 0};
    if (!option.is_row_space && definition.has_primary_key()) {
      const std::vector<KeyPart>& primary_parts = definition.indexes.front().parts;
      option.parts.insert(option.parts.end(), primary_parts.begin(), primary_parts.end());
    }
    if (source.hints.allows_search[index_position]) {
      // The key of a unique index includes the primary key only if it has a NULL.
      option.searchable_part_count = index.is_unique() ? index.parts.size() : option.parts.size();
    }
    if (!option.is_row_space) {
      option.has_column = find_covered_columns(definition, index);
      option.is_covering =
          !source.uses_stored_row && std::equal(columns.begin(), columns.end(),
                                                option.has_column.begin(), std::less_equal<bool>());
      option.decoder = RowDecoder::for_index(definition, index, columns);
    }
    return option;
  }

  Join& join_;
  const ExpressionFactory& factory_;
  SlotList used_slots_;
  SourceSet single_row_sources_ = 0;
};

}  // namespace

void analyze_join(Join& join, const SlotList& result_slots, const ExpressionFactory& factory) {
  JoinAnalyzer(join, factory).analyze(result_slots);
}

Join copy_join(const Join& join, StateId state) {
  return {.state = state,
          .sources = join.sources,
          .nest = join.nest,
          .is_straight = join.is_straight,
          .is_correlated = join.is_correlated};
}

void add_conditions(JoinNest& nest, const ExpressionPtr& condition) {
  check_stack();
  if (condition->kind() != ExpressionKind::kAnd) {
    nest.conditions.push_back({condition});
    return;
  }
  for (const ExpressionPtr& conjunct : condition->arguments()) add_conditions(nest, conjunct);
}

}  // namespace tenantdb::sql
