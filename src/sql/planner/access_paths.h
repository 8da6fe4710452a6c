#pragma once

#include <optional>
#include <vector>

#include "sql/planner/key_ranges.h"

namespace tenantdb::sql {

// Costs, in units of about 100 ns.
inline constexpr double kSeekCost = 15;
inline constexpr double kRowFetchCost = 8;
inline constexpr double kRowScanCost = 1.5;
inline constexpr double kEntryScanCost = 1;
inline constexpr double kSortCost = 2;
inline constexpr double kHashBuildCost = 3;
inline constexpr double kHashProbeCost = 1;

// A skip scan seeks only after this many equal entries, so that distinct ones cost no more than a
// scan.
inline constexpr std::size_t kSkipScanSampleInterval = 32;

// How `index` can be searched, without estimates. The method is kScan if it cannot.
AccessPath make_access_path(const Source& source, const IndexOption& index, SourceSet available);

// Estimates the ways to read one source, during one optimization.
class SourceEstimator {
 public:
  SourceEstimator(const Source& source, PlanContext& context);

  // Replaces the guess for conditions on unindexed columns by samples. False if there are none.
  bool sample_filters();

  // The cheapest path once the `available` sources have been read.
  AccessPath choose_path(SourceSet available) const;
  // The cheapest path that yields the join's desired order if it is read first, or after the single
  // rows of `available`.
  std::optional<AccessPath> choose_ordered_path(SourceSet available) const;
  // The cheapest path that depends on no other row, to fill a hash table.
  const AccessPath& get_constant_path() const { return constant_path_; }

  // The rows that pass the source's own conditions.
  double get_filtered_row_count() const { return filtered_row_count_; }
  // The rows that pass them, of those that `path` yields.
  double estimate_output(const AccessPath& path) const;
  double get_setup_cost() const { return setup_cost_; }
  bool fits_in_memory() const;

 private:
  struct RangeEstimate {
    double row_count = 0;
    double seek_cost = 0;
  };

  void estimate_constant_ranges();
  void materialize_cheap_subqueries();
  void consider_range_unions(Availability availability, AccessPath& best_path) const;
  std::optional<RangeEstimate> estimate_disjunct(const IndexOption& index,
                                                 const Predicate& disjunct,
                                                 Availability availability) const;
  void consider_intersections();
  bool is_covered_by_pair(const IndexOption& first, const IndexOption& second) const;
  std::optional<RangeEstimate> estimate_ranges(const IndexOption& index,
                                               const Predicate& predicate) const;
  AccessPath estimate_path(std::size_t option, SourceSet available, bool is_constant) const;
  RangeEstimate estimate_dependent_search(const AccessPath& path) const;
  RangeEstimate estimate_dependent_ranges(const IndexOption& index, const Predicate& predicate,
                                          Availability availability) const;
  double get_row_cost(const IndexOption& index) const;

  const Source& source_;
  PlanContext& context_;
  double row_count_ = 1;
  double row_bytes_ = 0;
  double setup_cost_ = 0;
  double range_row_count_ = 1;  // Of the most selective index.
  double filtered_row_count_ = 1;
  // Per IndexOption: what its constant predicates select, if they restrict it.
  std::vector<std::optional<RangeEstimate>> constant_ranges_;
  AccessPath constant_path_;
};

}  // namespace tenantdb::sql
