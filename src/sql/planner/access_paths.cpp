#include "sql/planner/access_paths.h"

#include <algorithm>
#include <cmath>

#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

using Method = AccessPath::Method;

// Of more ranges than this, an evenly spaced sample is estimated.
constexpr std::size_t kMaxEstimatedRanges = 8;
constexpr std::size_t kMaxUnionDisjunctCount = 64;
// For fewer rows, no statistics are sampled to estimate a skip scan.
constexpr double kMinSkipScanRowCount = 1000;
constexpr double kUnknownRowCount = 100;
constexpr double kUnknownRangeSelectivity = 0.3;
constexpr double kUnknownFilterSelectivity = 0.5;
constexpr double kHashedEntryBytes = 200;
constexpr double kMatchSelectivity = 0.01;
constexpr double kBytesPerScanCost = 250;
// A scan is the last resort after FORCE INDEX, and for a locking read, whose locks would cover the
// whole table however small it is.
constexpr double kLastResortFactor = 1e3;

bool mentions_column(const Predicate& predicate, std::uint32_t column, Availability availability) {
  check_stack();
  if (predicate.is_leaf()) return predicate.column == column && availability.includes(predicate);
  return std::ranges::any_of(predicate.children, [&](const Predicate& child) {
    return mentions_column(child, column, availability);
  });
}

bool is_constant(const Predicate& predicate) {
  check_stack();
  return predicate.is_constant && std::ranges::all_of(predicate.children, is_constant);
}

// The number of values that the predicate allows in `column`, unless it allows a range.
std::optional<double> count_points(const Predicate& predicate, std::uint32_t column,
                                   Availability availability) {
  check_stack();
  if (predicate.is_leaf()) {
    if (predicate.is_equality() && restricts_column(predicate, column, availability)) return 1;
    return std::nullopt;
  }
  std::optional<double> result;
  for (const Predicate& child : predicate.children) {
    const std::optional<double> count = count_points(child, column, availability);
    if (predicate.kind == Predicate::Kind::kOr) {
      if (!count) return std::nullopt;
      result = result.value_or(0) + *count;
    } else if (count) {
      result = std::min(result.value_or(*count), *count);
    }
  }
  return result;
}

AccessPath make_path(const Source& source, const IndexOption& index, Availability availability) {
  AccessPath path{.index = &index,
                  .available_sources = availability.sources,
                  .reads_outer_row = availability.has_outer_row};
  if (index.searchable_part_count == 0 ||
      !restricts_column(source.predicate, index.parts.front().column_index, availability)) {
    return path;
  }
  path.equalities = find_equalities(source, index, availability);
  const std::size_t count = path.equalities.size();
  if (count != 0 && count == index.unique_part_count &&
      std::ranges::all_of(path.equalities, [](const Predicate* equality) {
        return equality->kind == Predicate::Kind::kEqual;
      })) {
    path.method = Method::kUniqueLookup;
  } else if (count == index.searchable_part_count ||
             !mentions_column(source.predicate, index.parts[count].column_index, availability)) {
    path.method = Method::kLookup;
  } else {
    path.method = Method::kRanges;
  }
  return path;
}

bool is_dependent(const Source& source, const AccessPath& path) {
  if (path.method == Method::kScan) return false;
  if (path.equalities.empty()) {
    return !restricts_column(source.predicate, path.index->parts.front().column_index, {});
  }
  return std::ranges::any_of(path.equalities,
                             [](const Predicate* equality) { return !equality->is_constant; });
}

void keep_cheaper(AccessPath& best, AccessPath candidate) {
  if (candidate.cost < best.cost) best = std::move(candidate);
}

}  // namespace

AccessPath make_access_path(const Source& source, const IndexOption& index, SourceSet available) {
  return make_path(source, index, {available, true});
}

SourceEstimator::SourceEstimator(const Source& source, PlanContext& context)
    : source_(source), context_(context) {
  if (source.kind == Source::Kind::kTable) {
    const txn::SpaceStatistics statistics = context.get_table_statistics(source);
    row_count_ = std::max(1.0, static_cast<double>(statistics.key_count));
    row_bytes_ = static_cast<double>(statistics.byte_count) / row_count_;
    estimate_constant_ranges();
    materialize_cheap_subqueries();
    consider_range_unions({}, constant_path_);
    consider_intersections();
    if (source.required_match != nullptr) {
      const double match_count = std::max(1.0, row_count_ * kMatchSelectivity);
      constant_path_ = {.method = Method::kFulltext,
                        .index = &source.indexes.front(),
                        .row_count = match_count,
                        .cost = match_count * kRowFetchCost};
    }
  } else {
    const QueryEstimate estimate =
        source.query ? estimate_query(*source.query, context) : QueryEstimate{kUnknownRowCount};
    row_count_ = std::max(1.0, estimate.row_count);
    setup_cost_ = estimate.cost;
    constant_path_ = {.row_count = row_count_, .cost = row_count_ * kEntryScanCost};
  }

  range_row_count_ = std::min(row_count_, constant_path_.row_count);
  for (const std::optional<RangeEstimate>& ranges : constant_ranges_) {
    if (ranges) range_row_count_ = std::min(range_row_count_, ranges->row_count);
  }
  const std::size_t estimated_condition_count =
      constant_path_.equalities.size() + (constant_path_.method >= Method::kRanges ? 1 : 0);
  const bool has_other_conditions = source.local_condition_count > estimated_condition_count;
  filtered_row_count_ =
      std::max(1.0, range_row_count_ * (has_other_conditions ? kUnknownFilterSelectivity : 1));
}

bool SourceEstimator::sample_filters() {
  constexpr std::uint32_t kSampledPrefixLength = 16;
  if (source_.kind != Source::Kind::kTable || source_.required_match != nullptr) return false;
  double selectivity = 1;
  bool has_sampled = false;
  for (const Slot slot : source_.used_slots) {
    const std::uint32_t column = slot - source_.first_slot;
    if (column >= source_.column_count || !mentions_column(source_.predicate, column, {})) continue;
    const Type& type = source_.definition->columns[column].type;
    // The ranges of an index may already account for any of its parts.
    const auto is_estimated = [&](const IndexOption& index) {
      return constant_ranges_[&index - source_.indexes.data()] &&
             std::ranges::count(index.parts, column, &KeyPart::column_index) != 0;
    };
    if (type.id == TypeId::kJson || std::ranges::any_of(source_.indexes, is_estimated)) continue;
    const bool is_text = type.is_string() && !type.has_members() && !type.is_uuid();
    const IndexOption option{
        .parts = {{.column_index = column, .prefix_length = is_text ? kSampledPrefixLength : 0}},
        .searchable_part_count = 1};
    const Arena::Mark mark = context_.arena->get_mark();
    IndexRangeList ranges;
    build_index_ranges(source_, option, source_.predicate, {}, context_, ranges);
    std::vector<txn::KeyRange> keys(ranges.size());
    std::ranges::transform(ranges, keys.begin(), &IndexRange::keys);
    selectivity *= context_.estimate_selectivity(source_, option.parts.front(), keys);
    context_.arena->rewind(mark);
    has_sampled = true;
  }
  if (has_sampled) filtered_row_count_ = std::max(1.0, range_row_count_ * selectivity);
  return has_sampled;
}

void SourceEstimator::estimate_constant_ranges() {
  constant_ranges_.clear();
  for (const IndexOption& index : source_.indexes) {
    constant_ranges_.push_back(estimate_ranges(index, source_.predicate));
  }
  constant_path_ = estimate_path(0, 0, true);
  for (std::size_t option = 1; option < source_.indexes.size(); ++option) {
    keep_cheaper(constant_path_, estimate_path(option, 0, true));
  }
}

// `column IN (subquery)` becomes a list of keys, if running the subquery costs less than the best
// path without it. The join then starts from the subquery's rows, as a semi-join would.
void SourceEstimator::materialize_cheap_subqueries() {
  for (const Predicate& leaf : source_.predicate.children) {
    if (leaf.kind != Predicate::Kind::kInSubquery) continue;
    const bool is_indexed = std::ranges::any_of(source_.indexes, [&](const IndexOption& index) {
      return index.searchable_part_count != 0 && index.parts.front().column_index == leaf.column;
    });
    if (!is_indexed) continue;
    const QueryEstimate estimate = estimate_query(*leaf.subquery->query, context_);
    const double probe_cost = constant_path_.row_count * kHashProbeCost;
    if (estimate.cost + estimate.row_count * kRowFetchCost < constant_path_.cost + probe_cost) {
      context_.materialize_subquery(*leaf.subquery);
      estimate_constant_ranges();
    }
  }
}

// For `a = 1 OR b = 2`, reads each disjunct through its own index.
void SourceEstimator::consider_range_unions(Availability availability,
                                            AccessPath& best_path) const {
  for (const Predicate& disjunction : source_.predicate.children) {
    if (disjunction.kind != Predicate::Kind::kOr ||
        disjunction.children.size() > kMaxUnionDisjunctCount ||
        (availability.has_outer_row && is_constant(disjunction)) ||
        std::ranges::any_of(source_.indexes, [&](const IndexOption& index) {
          return index.searchable_part_count != 0 &&
                 restricts_column(disjunction, index.parts.front().column_index, availability);
        })) {
      continue;
    }
    AccessPath path{.method = Method::kRangeUnion,
                    .index = &source_.indexes.front(),
                    .available_sources = availability.sources,
                    .reads_outer_row = availability.has_outer_row,
                    .row_count = 0};
    for (const Predicate& disjunct : disjunction.children) {
      const IndexOption* best_index = nullptr;
      RangeEstimate best;
      for (const IndexOption& index : source_.indexes) {
        const std::optional<RangeEstimate> ranges =
            estimate_disjunct(index, disjunct, availability);
        if (ranges && (best_index == nullptr || ranges->row_count < best.row_count)) {
          best_index = &index;
          best = *ranges;
        }
      }
      if (best_index == nullptr) break;
      path.union_indexes.emplace_back(best_index, &disjunct);
      path.row_count += best.row_count;
      path.cost += best.seek_cost + best.row_count * (kEntryScanCost + kSortCost + kRowFetchCost);
    }
    if (path.union_indexes.size() == disjunction.children.size()) {
      keep_cheaper(best_path, std::move(path));
    }
  }
}

std::optional<SourceEstimator::RangeEstimate> SourceEstimator::estimate_disjunct(
    const IndexOption& index, const Predicate& disjunct, Availability availability) const {
  if (index.searchable_part_count == 0 ||
      !restricts_column(disjunct, index.parts.front().column_index, availability)) {
    return std::nullopt;
  }
  const std::optional<RangeEstimate> ranges = estimate_ranges(index, disjunct);
  return ranges ? *ranges : estimate_dependent_ranges(index, disjunct, availability);
}

// For `a = 1 AND b = 2`, finds the rows in both indexes, assuming that the two are independent.
void SourceEstimator::consider_intersections() {
  if (context_.locks_rows(source_)) return;
  const double max_hashed_count =
      static_cast<double>(context_.get_memory_limit()) / 4 / kHashedEntryBytes;
  for (std::size_t first = 1; first < source_.indexes.size(); ++first) {
    for (std::size_t second = 1; second < source_.indexes.size(); ++second) {
      const std::optional<RangeEstimate>& scanned = constant_ranges_[first];
      const std::optional<RangeEstimate>& hashed = constant_ranges_[second];
      const IndexOption& index = source_.indexes[first];
      const IndexOption& other = source_.indexes[second];
      if (!scanned || !hashed || index.is_covering || hashed->row_count > max_hashed_count ||
          index.has_column[other.parts.front().column_index] || first == second) {
        continue;
      }
      const bool is_covered = is_covered_by_pair(index, other);
      const double match_count = scanned->row_count * hashed->row_count / row_count_;
      const double cost =
          scanned->seek_cost + scanned->row_count * (kEntryScanCost + kHashProbeCost) +
          hashed->seek_cost + hashed->row_count * (kEntryScanCost + kHashBuildCost) +
          (is_covered ? 0 : match_count * get_row_cost(index));
      if (cost >= constant_path_.cost) continue;
      constant_path_ = make_path(source_, index, {});
      constant_path_.intersected_index = &other;
      constant_path_.is_covered_by_intersection = is_covered;
      constant_path_.row_count = match_count;
      constant_path_.cost = cost;
    }
  }
}

bool SourceEstimator::is_covered_by_pair(const IndexOption& first,
                                         const IndexOption& second) const {
  return std::ranges::all_of(source_.used_slots, [&](Slot slot) {
    const Slot column = slot - source_.first_slot;
    return column < source_.column_count && (first.has_column[column] || second.has_column[column]);
  });
}

std::optional<SourceEstimator::RangeEstimate> SourceEstimator::estimate_ranges(
    const IndexOption& index, const Predicate& predicate) const {
  if (index.searchable_part_count == 0 ||
      !restricts_column(predicate, index.parts.front().column_index, {})) {
    return std::nullopt;
  }
  const Arena::Mark mark = context_.arena->get_mark();
  IndexRangeList ranges;
  build_index_ranges(source_, index, predicate, {}, context_, ranges);
  const std::size_t stride = (ranges.size() + kMaxEstimatedRanges - 1) / kMaxEstimatedRanges;
  RangeEstimate estimate;
  for (std::size_t position = 0; position < ranges.size(); position += stride) {
    const IndexRange& range = ranges[position];
    const auto weight = static_cast<double>(std::min(stride, ranges.size() - position));
    const bool is_whole_index = range.keys.lower.empty() && range.keys.upper.empty();
    estimate.seek_cost += weight * (range.is_unique_key ? kRowFetchCost : kSeekCost);
    estimate.row_count +=
        weight * (range.is_unique_key ? 1
                  : is_whole_index    ? row_count_
                                      : context_.estimate_key_count(source_, index, range.keys));
  }
  context_.arena->rewind(mark);
  estimate.row_count = std::min(estimate.row_count, row_count_);
  return estimate;
}

SourceEstimator::RangeEstimate SourceEstimator::estimate_dependent_search(
    const AccessPath& path) const {
  const IndexOption& index = *path.index;
  if (!path.equalities.empty()) {
    return {context_.estimate_rows_per_key(source_, index, path.equalities.size()), kSeekCost};
  }
  return estimate_dependent_ranges(index, source_.predicate, {path.available_sources, true});
}

SourceEstimator::RangeEstimate SourceEstimator::estimate_dependent_ranges(
    const IndexOption& index, const Predicate& predicate, Availability availability) const {
  const std::optional<double> point_count =
      count_points(predicate, index.parts.front().column_index, availability);
  if (!point_count) return {row_count_ * kUnknownRangeSelectivity, kSeekCost};
  return {*point_count * context_.estimate_rows_per_key(source_, index, 1),
          *point_count * kSeekCost};
}

AccessPath SourceEstimator::estimate_path(std::size_t option, SourceSet available,
                                          bool is_constant) const {
  const IndexOption& index = source_.indexes[option];
  AccessPath path = make_path(source_, index, {available, !is_constant});
  RangeEstimate estimate = constant_ranges_[option].value_or(RangeEstimate{row_count_, kSeekCost});
  if (path.method == Method::kUniqueLookup) {
    estimate = {1, kRowFetchCost};
  } else if (is_dependent(source_, path)) {
    const RangeEstimate dependent = estimate_dependent_search(path);
    estimate = {std::min(estimate.row_count, dependent.row_count), dependent.seek_cost};
  }
  path.row_count = estimate.row_count;
  path.cost = estimate.seek_cost + estimate.row_count * get_row_cost(index);
  if (index.skip_scan && path.row_count > kMinSkipScanRowCount && !context_.locks_rows(source_)) {
    const double group_count = path.row_count / context_.estimate_rows_per_key(
                                                    source_, index, index.skip_scan->part_count);
    const double group_cost = 2 * (kSkipScanSampleInterval * kEntryScanCost + kSeekCost);
    path.cost = std::min(path.cost, estimate.seek_cost + group_count * group_cost);
  }
  const bool is_hinted_away = source_.hints.is_forced && !index.ordered_direction;
  if (path.method == Method::kScan && (is_hinted_away || context_.locks_rows(source_))) {
    path.cost *= kLastResortFactor;
  }
  return path;
}

double SourceEstimator::get_row_cost(const IndexOption& index) const {
  const double byte_cost = row_bytes_ / kBytesPerScanCost;
  if (index.is_row_space) return kRowScanCost + byte_cost;
  const bool is_index_only = index.is_covering && !context_.locks_rows(source_);
  // Of two covering indexes, the one with fewer parts has shorter entries.
  const double entry_cost = kEntryScanCost + 0.01 * static_cast<double>(index.parts.size());
  return entry_cost + (is_index_only ? 0 : kRowFetchCost + byte_cost);
}

AccessPath SourceEstimator::choose_path(SourceSet available) const {
  AccessPath best = constant_path_;
  for (std::size_t option = 0; option < source_.indexes.size(); ++option) {
    const IndexOption& index = source_.indexes[option];
    if (index.searchable_part_count != 0 &&
        restricts_column(source_.predicate, index.parts.front().column_index, {available, true})) {
      keep_cheaper(best, estimate_path(option, available, false));
    }
  }
  if (source_.kind == Source::Kind::kTable && source_.required_match == nullptr &&
      !context_.locks_rows(source_)) {
    consider_range_unions({available, true}, best);
  }
  return best;
}

std::optional<AccessPath> SourceEstimator::choose_ordered_path(SourceSet available) const {
  // With a LIMIT, a path stops after the same number of result rows whichever index it uses, so
  // the cost of reading all of them ranks the paths in either case.
  std::optional<AccessPath> best;
  for (std::size_t option = 0; option < source_.indexes.size(); ++option) {
    const std::optional<txn::Direction> direction = source_.indexes[option].ordered_direction;
    if (!direction) continue;
    AccessPath path = estimate_path(option, available, false);
    path.direction = *direction;
    if (!best || path.cost < best->cost) best = std::move(path);
  }
  return best;
}

double SourceEstimator::estimate_output(const AccessPath& path) const {
  const bool is_filtered_by_others =
      path.index != nullptr && path.method <= Method::kRanges && is_dependent(source_, path);
  if (!is_filtered_by_others) return std::min(std::max(path.row_count, 1.0), filtered_row_count_);
  return std::max(path.row_count, 1.0) * filtered_row_count_ / row_count_;
}

bool SourceEstimator::fits_in_memory() const {
  if (source_.kind != Source::Kind::kTable) return true;
  constexpr double kEntryOverheadBytes = 64;
  constexpr double kDecimalBytes = 40;
  double max_value_bytes = 0;
  for (const Slot slot : source_.used_slots) {
    const Slot column = slot - source_.first_slot;
    const Type* type =
        column < source_.column_count ? &source_.definition->columns[column].type : nullptr;
    if (type != nullptr && (type->id == TypeId::kChar || type->id == TypeId::kVarchar)) {
      max_value_bytes +=
          static_cast<double>(type->length) * get_max_character_bytes(type->get_charset());
    } else if (type != nullptr && type->id == TypeId::kDecimal) {
      max_value_bytes += kDecimalBytes;
    } else if (type == nullptr ||
               !(type->is_integer() || type->is_floating() || type->is_temporal())) {
      max_value_bytes += row_bytes_;
    }
  }
  const auto slot_bytes = static_cast<double>(source_.used_slots.size() * sizeof(Value));
  const double entry_bytes =
      std::min(row_bytes_, max_value_bytes) + slot_bytes + kEntryOverheadBytes;
  return constant_path_.row_count * entry_bytes <
         static_cast<double>(context_.get_memory_limit()) / 4;
}

}  // namespace tenantdb::sql
