#include "sql/planner/optimizer.h"

#include <algorithm>
#include <limits>

#include "sql/planner/access_paths.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

using Method = AccessPath::Method;

// Up to this many sources, each is tried as the first; the others always follow greedily.
constexpr std::size_t kMaxExhaustiveStartCount = 12;
// How often a correlated subquery is assumed to run.
constexpr double kAssumedRunCount = 100;
constexpr double kMaxHashFanout = 10;
// A cheaper join is not worth samples of its unindexed columns.
constexpr double kMinSamplingCost = 10'000;
constexpr double kRowsPerGroup = 4;
constexpr double kRecursiveRowCount = 100;
// Rows that qualify are often not spread evenly along an index, so a LIMIT saves less than its
// share of the rows.
constexpr double kLimitSkewFactor = 2;

// A prefix of a join order.
struct PartialOrder {
  std::vector<JoinStep> steps;
  SourceSet sources = 0;
  double row_count = 1;
  double loop_cost = 0;   // Shrinks with a LIMIT.
  double setup_cost = 0;  // Of hash tables and derived tables.

  double get_cost() const { return loop_cost + setup_cost; }
};

bool is_answered_by_key(const AccessPath& path, const Expression& condition) {
  if (path.method != Method::kUniqueLookup && path.method != Method::kLookup) return false;
  for (std::size_t part = 0; part < path.equalities.size(); ++part) {
    if (path.equalities[part]->condition == &condition)
      return path.index->parts[part].prefix_length == 0;
  }
  return false;
}

bool contains_subquery(const Expression& expression) {
  check_stack();
  return expression.kind() == ExpressionKind::kSubquery ||
         std::ranges::any_of(expression.arguments(), [](const ExpressionPtr& argument) {
           return contains_subquery(*argument);
         });
}

// A subquery must run after the row is locked, to see what the lock's previous holder committed.
bool may_precede_row_lock(const Expression& condition) {
  return condition.volatility() != Volatility::kPerCall && !contains_subquery(condition);
}

bool is_answered_by_entry(const JoinStep& step, const Expression& condition) {
  const IndexOption* index = step.path.index;
  if (index == nullptr || index->is_row_space || index->is_covering || !step.hash_keys.empty() ||
      !may_precede_row_lock(condition)) {
    return false;
  }
  bool needs_row = false;
  visit_slots(condition, [&](Slot slot) {
    const Slot column = slot - step.source->first_slot;
    needs_row |= step.source->has_slot(slot) &&
                 (column >= index->has_column.size() || !index->has_column[column]);
  });
  return !needs_row;
}

void add_filter(JoinStep& step, const JoinCondition& condition, SourceSet step_sources) {
  const bool is_build_filter =
      !step.hash_keys.empty() && condition.sources == step_sources && !condition.is_correlated;
  auto& filters = is_answered_by_key(step.path, *condition.expression) ? step.key_filters
                  : is_answered_by_entry(step, *condition.expression)  ? step.entry_filters
                  : is_build_filter                                    ? step.build_filters
                                                                       : step.filters;
  filters.push_back(condition.expression.get());
  // A hash join scans once for all outer rows, so no condition on those may reject a row.
  if (&filters == (step.hash_keys.empty() ? &step.filters : &step.build_filters) &&
      may_precede_row_lock(*condition.expression)) {
    step.unlocked_filters.push_back(condition.expression.get());
  }
}

// An uncorrelated subquery in a write may concern the row that the other conditions select.
bool follows_first_row_lock(const Join& join, const JoinCondition& condition) {
  return join.is_modified && join.sources.size() == 1 && condition.sources == 0 &&
         contains_subquery(*condition.expression) &&
         std::ranges::any_of(join.nest.conditions, &JoinCondition::sources);
}

// Gives each condition of `nest`, whose steps start at `first`, to the earliest step that has all
// of its sources. Returns the position after the nest's last step.
std::size_t assign_filters(const Join& join, const JoinNest& nest, std::vector<JoinStep>& steps,
                           std::size_t first, SourceSet available) {
  check_stack();
  std::vector<bool> is_assigned(nest.conditions.size());
  std::size_t position = first;
  while (true) {
    JoinStep& step = steps[position];
    const SourceSet self =
        step.source ? make_source_set(static_cast<std::size_t>(step.source - join.sources.data()))
                    : 0;
    available |= self;
    for (std::size_t index = 0; index < nest.conditions.size(); ++index) {
      const JoinCondition& condition = nest.conditions[index];
      if (is_assigned[index] || !is_subset(condition.sources, available)) continue;
      const bool is_deferred = follows_first_row_lock(join, condition);
      if (is_deferred && position == 0) continue;
      is_assigned[index] = true;
      if (is_deferred && !condition.is_correlated) {
        step.constant_filters.push_back(condition.expression.get());
      } else {
        add_filter(step, condition, self);
      }
    }
    if (is_subset(nest.all_sources, available)) return position + 1;

    if (steps[++position].kind == JoinStep::Kind::kBeginOuterJoin) {
      const std::size_t begin = position;
      const JoinNest& inner =
          *std::ranges::find(nest.outer_joins, steps[begin].nest_sources, &JoinNest::all_sources);
      position = assign_filters(join, inner, steps, begin, available);
      steps[begin].partner = position;
      steps[position].partner = begin;
      available |= inner.all_sources;
    }
  }
}

JoinOrder finish_order(const Join& join, std::vector<JoinStep> steps, bool has_desired_order) {
  steps.insert(steps.begin(), JoinStep{});
  assign_filters(join, join.nest, steps, 0, 0);
  return {.steps = std::move(steps), .has_desired_order = has_desired_order};
}

class JoinOptimizer {
 public:
  JoinOptimizer(const Join& join, PlanContext& context)
      : join_(join), context_(context), run_count_(join.is_correlated ? kAssumedRunCount : 1) {
    estimators_.reserve(join.sources.size());
    for (const Source& source : join.sources) estimators_.emplace_back(source, context);
    if (!join.row_limit.empty()) row_limit_ = 0;
    for (const ExpressionPtr& count : join.row_limit) {
      row_limit_ += static_cast<double>(evaluate_row_count(*count, context));
    }
  }

  JoinOrder optimize() {
    consider_orders();
    if (best_cost_ > kMinSamplingCost && join_.sources.size() > 1 &&
        !context_.has_locking_reads() &&
        std::ranges::count_if(estimators_, &SourceEstimator::sample_filters) != 0) {
      has_best_ = false;
      consider_orders();
    }
    JoinOrder order = finish_order(join_, std::move(best_.steps), is_best_ordered_);
    order.row_count = best_.row_count;
    order.cost = best_cost_;
    return order;
  }

 private:
  void consider_orders() {
    const bool tries_each_start = !join_.is_straight && join_.nest.sources.size() > 1 &&
                                  join_.sources.size() <= kMaxExhaustiveStartCount;
    if (!tries_each_start) consider({}, false);
    PartialOrder single_rows;
    if (!join_.is_straight && !join_.is_always_ordered) {
      for (const std::uint32_t source : join_.single_row_sources)
        single_rows = extend_with_source(single_rows, source);
    }
    for (const std::uint32_t source : join_.nest.sources) {
      if (tries_each_start) consider(extend_with_source({}, source), false);
      consider_ordered_path({}, source);
      if (!is_subset(make_source_set(source), single_rows.sources)) {
        if (single_rows.sources != 0) consider_ordered_path(single_rows, source);
        consider_sorted_source(single_rows, source);
      }
      if (join_.is_straight) break;
    }
  }

  void consider_ordered_path(const PartialOrder& prefix, std::uint32_t source) {
    std::optional<AccessPath> path = estimators_[source].choose_ordered_path(prefix.sources);
    if (!path) return;
    PartialOrder order = extend_with_path(prefix, source, std::move(*path));
    if (join_.is_correlated || prefix.sources != 0) {
      // An equality with an earlier row restricts the rows even if this index cannot answer it.
      order.row_count = std::min(order.row_count, extend_with_source(prefix, source).row_count);
    }
    consider(std::move(order), true);
  }

  // Sorts one source's rows, so that a LIMIT spares the other sources most of their lookups.
  void consider_sorted_source(const PartialOrder& prefix, std::uint32_t source) {
    const std::vector<SortKey>& keys = join_.source_order;
    if (keys.empty() || join_.row_limit.empty() || context_.has_locking_reads() ||
        !join_.sources[source].has_slot(*get_slot(*keys.front().expression)) ||
        is_subset(join_.nest.all_sources, prefix.sources | make_source_set(source))) {
      return;
    }
    PartialOrder order =
        extend_with_path(prefix, source, estimators_[source].choose_path(prefix.sources));
    order.steps.back().sorts_rows = true;
    order.setup_cost += std::exchange(order.loop_cost, 0) + order.row_count * kSortCost;
    consider(std::move(order), true);
  }

  void consider(PartialOrder order, bool is_ordered) {
    complete_nest(join_.nest, order);
    is_ordered |= join_.is_always_ordered;
    double cost = order.get_cost() + order.row_count * kSortCost;
    if (is_ordered) {
      const double fraction = std::min(1.0, kLimitSkewFactor * row_limit_ / order.row_count);
      cost = order.setup_cost + order.loop_cost * fraction;
    }
    if (has_best_ && cost >= best_cost_) return;
    has_best_ = true;
    best_ = std::move(order);
    best_cost_ = cost;
    is_best_ordered_ = is_ordered;
  }

  // Appends the remaining members of the nest.
  void complete_nest(const JoinNest& nest, PartialOrder& order) const {
    check_stack();
    while (!is_subset(nest.all_sources, order.sources)) {
      PartialOrder next =
          choose_extension(nest, {.sources = order.sources, .row_count = order.row_count});
      std::ranges::move(next.steps, std::back_inserter(order.steps));
      order.sources = next.sources;
      order.row_count = next.row_count;
      order.loop_cost += next.loop_cost;
      order.setup_cost += next.setup_cost;
    }
  }

  // Takes the source that is cheapest to add. An outer join cannot reduce the number of rows, so it
  // waits for all of those, unless the written order must be kept.
  PartialOrder choose_extension(const JoinNest& nest, const PartialOrder& prefix) const {
    const auto outer_join = std::ranges::find_if(nest.outer_joins, [&](const JoinNest& inner) {
      return !is_subset(inner.all_sources, prefix.sources) &&
             is_subset(inner.required_sources, prefix.sources);
    });
    // Each row that an extension yields costs at least one lookup in what follows.
    const auto get_rank = [](const PartialOrder& order) {
      return order.get_cost() + order.row_count * kSeekCost;
    };
    std::optional<PartialOrder> best;
    for (const std::uint32_t source : nest.sources) {
      if (is_subset(make_source_set(source), prefix.sources)) continue;
      if (join_.is_straight && (best || (outer_join != nest.outer_joins.end() &&
                                         outer_join->all_sources < make_source_set(source)))) {
        break;
      }
      context_.poll();
      PartialOrder candidate = extend_with_source(prefix, source);
      if (!best || get_rank(candidate) < get_rank(*best)) best = std::move(candidate);
    }
    return best ? std::move(*best) : extend_with_outer_join(prefix, *outer_join);
  }

  PartialOrder extend_with_outer_join(PartialOrder order, const JoinNest& inner) const {
    const double outer_row_count = order.row_count;
    order.steps.push_back(
        {.kind = JoinStep::Kind::kBeginOuterJoin, .nest_sources = inner.all_sources});
    complete_nest(inner, order);
    order.steps.push_back({.kind = JoinStep::Kind::kEndOuterJoin});
    order.row_count = std::max(order.row_count, outer_row_count);
    return order;
  }

  PartialOrder extend_with_path(PartialOrder order, std::uint32_t source, AccessPath path) const {
    const SourceEstimator& estimator = estimators_[source];
    order.sources |= make_source_set(source);
    order.setup_cost += estimator.get_setup_cost() / run_count_;
    order.loop_cost += order.row_count * path.cost;
    order.row_count = std::max(1.0, order.row_count * estimator.estimate_output(path));
    order.steps.push_back({.kind = JoinStep::Kind::kSource,
                           .source = &join_.sources[source],
                           .path = std::move(path)});
    return order;
  }

  PartialOrder extend_with_source(const PartialOrder& prefix, std::uint32_t source) const {
    const SourceEstimator& estimator = estimators_[source];
    PartialOrder order = extend_with_path(prefix, source, estimator.choose_path(prefix.sources));

    std::vector<const HashKey*> keys;
    for (const HashKey& key : join_.sources[source].hash_keys) {
      if (is_subset(key.required_sources, prefix.sources)) keys.push_back(&key);
    }
    if (keys.empty()) return order;

    // An equality restricts the rows whether or not an index answers it.
    const double build_row_count = estimator.get_filtered_row_count();
    JoinStep& step = order.steps.back();
    if (step.path.equalities.empty() || step.path.available_sources == 0) {
      const double fanout = std::clamp(build_row_count / prefix.row_count, 1.0, kMaxHashFanout);
      order.row_count = std::min(order.row_count, prefix.row_count * fanout);
    }
    const double build_count = join_.sources[source].is_correlated() ? 1 : 1 / run_count_;
    const double build_cost =
        (estimator.get_constant_path().cost + build_row_count * kHashBuildCost) * build_count;
    const double probe_cost = (prefix.row_count + order.row_count) * kHashProbeCost;
    // A LIMIT may end the loop early, but not the build.
    const bool may_stop_early = row_limit_ < prefix.row_count && !step.path.equalities.empty();
    const bool is_indexed_subquery = join_.is_correlated && !step.path.equalities.empty();
    if ((build_cost + probe_cost < order.loop_cost || step.source->probe_query) &&
        estimator.fits_in_memory() && !may_stop_early && !is_indexed_subquery) {
      step.path = estimator.get_constant_path();
      step.hash_keys = std::move(keys);
      order.setup_cost += build_cost;
      order.loop_cost = probe_cost;
      consider_probe_query(prefix, estimator.get_setup_cost(), order);
    }
    return order;
  }

  // `order` ends with the hashed step of a derived table whose whole query costs `query_cost`.
  void consider_probe_query(const PartialOrder& prefix, double query_cost,
                            PartialOrder& order) const {
    JoinStep& step = order.steps.back();
    const Source& source = *step.source;
    if (!source.probe_query || !is_subset(source.probe_sources, prefix.sources)) return;
    const double probe_cost = estimate_query(*source.probe_query, context_).cost + kSeekCost;
    // Beyond this, a wrong estimate of the prefix has cost half as much as the hash table will.
    const double max_probe_count = query_cost / 2 / probe_cost;
    if (std::min(prefix.row_count, row_limit_) > max_probe_count) return;
    step.max_probe_count = static_cast<std::uint64_t>(std::min(max_probe_count, 1e18));
    order.setup_cost = prefix.setup_cost;
    order.loop_cost = prefix.row_count * probe_cost;
  }

  const Join& join_;
  PlanContext& context_;
  const double run_count_;
  double row_limit_ = std::numeric_limits<double>::infinity();
  std::vector<SourceEstimator> estimators_;

  bool has_best_ = false;
  PartialOrder best_;
  double best_cost_ = 0;
  bool is_best_ordered_ = false;
};

// The only sensible path of a single table, if there is one.
std::optional<AccessPath> find_fixed_path(const Join& join) {
  const Source& source = join.sources.front();
  if (source.required_match != nullptr) return std::nullopt;
  std::vector<AccessPath> searches;
  for (const IndexOption& index : source.indexes) {
    AccessPath path = make_access_path(source, index, 0);
    if (path.method == Method::kUniqueLookup) return path;
    if (path.method != Method::kScan) searches.push_back(std::move(path));
  }
  const bool has_subquery = std::ranges::count(source.predicate.children,
                                               Predicate::Kind::kInSubquery, &Predicate::kind) != 0;
  if (searches.size() != 1 || has_subquery) return std::nullopt;

  AccessPath& path = searches.front();
  const bool beats_scan = path.index->is_row_space || path.index->is_covering;
  const bool has_ordered_rival = !path.index->ordered_direction &&
                                 std::ranges::any_of(source.indexes, [](const IndexOption& index) {
                                   return index.ordered_direction.has_value();
                                 });
  if (!beats_scan || has_ordered_rival) return std::nullopt;
  path.direction = path.index->ordered_direction.value_or(txn::Direction::kForward);
  return std::move(path);
}

}  // namespace

std::optional<JoinOrder> find_fixed_order(const Join& join) {
  if (join.sources.empty()) return finish_order(join, {}, true);
  if (join.sources.size() > 1 || join.sources.front().kind != Source::Kind::kTable) {
    return std::nullopt;
  }
  std::optional<AccessPath> path = find_fixed_path(join);
  if (!path) return std::nullopt;
  const bool is_ordered = join.is_always_ordered || path->method == Method::kUniqueLookup ||
                          path->index->ordered_direction.has_value();
  return finish_order(
      join, {{.kind = JoinStep::Kind::kSource, .source = &join.sources.front(), .path = *path}},
      is_ordered);
}

JoinOrder optimize_join(const Join& join, PlanContext& context) {
  return JoinOptimizer(join, context).optimize();
}

QueryEstimate estimate_query(const Query& query, PlanContext& context) {
  check_stack();
  if (query.kind == Query::Kind::kSetOperation) {
    const auto& operation = static_cast<const SetOperation&>(query);
    const QueryEstimate left = estimate_query(*operation.left, context);
    const QueryEstimate right = estimate_query(*operation.right, context);
    return {left.row_count + right.row_count, left.cost + right.cost};
  }
  if (query.kind == Query::Kind::kValues) {
    return {static_cast<double>(static_cast<const ValuesQuery&>(query).rows.size())};
  }
  if (query.kind == Query::Kind::kRecursive) {
    return {kRecursiveRowCount, kRecursiveRowCount * kSeekCost};
  }
  const auto& block = static_cast<const QueryBlock&>(query);
  const JoinOrder& order = context.get_estimated_order(block.join);
  double row_count = order.row_count;
  if (block.is_grouped) row_count = block.group_by.empty() ? 1 : row_count / kRowsPerGroup;
  if (block.limit) {
    row_count = std::min(row_count, static_cast<double>(evaluate_row_count(*block.limit, context)));
  }
  return {row_count, order.cost};
}

}  // namespace tenantdb::sql
