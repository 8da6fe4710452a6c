#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>

#include "sql/planner/nodes.h"

namespace tenantdb::sql {

struct IndexRange {
  txn::KeyRange keys;
  bool is_unique_key = false;  // `keys.lower` is the only key that can be in the range.
};

using IndexRangeList = absl::InlinedVector<IndexRange, 2>;

// Which leaves of a predicate have operands that can be evaluated.
struct Availability {
  SourceSet sources = 0;
  bool has_outer_row = false;

  bool includes(const Predicate& leaf) const {
    return leaf.is_constant || (has_outer_row && is_subset(leaf.required_sources, sources));
  }
};

// As in MariaDB, a bad constant in an index condition, such as id = '', does not fail a write.
Value evaluate_operand(const Predicate& leaf, PlanContext& context);

// Evaluates the predicate's operands and replaces `ranges` with disjoint, ascending ranges of
// `index` that hold every row that satisfies it. Their bounds are allocated from `context.arena`.
void build_index_ranges(const Source& source, const IndexOption& index, const Predicate& predicate,
                        Availability availability, PlanContext& context, IndexRangeList& ranges);

// Replaces `key` with the key prefix that `equalities` give. False if no row can equal them.
bool build_lookup_key(const Source& source, const IndexOption& index,
                      std::span<const Predicate* const> equalities, PlanContext& context,
                      std::string& key);

}  // namespace tenantdb::sql
