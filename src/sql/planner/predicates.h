#pragma once

#include <optional>

#include "sql/planner/key_ranges.h"

namespace tenantdb::sql {

struct Dependencies {
  SourceSet sources = 0;
  bool has_outer_slots = false;
};

Dependencies find_dependencies(const Expression& expression, const Join& join);

// Whether such a node compares its operands, or tests one for NULL. LIKE does neither.
bool is_comparison(ExpressionKind kind);

// What `condition` implies about the columns of one source, if anything.
std::optional<Predicate> extract_predicate(const Expression& condition, const Join& join,
                                           std::size_t source_index);

// Whether `condition` cannot be true when all columns of `sources` are NULL.
bool is_null_rejecting(const Expression& condition, const Join& join, SourceSet sources);

// Whether every row that satisfies `predicate` has `column` restricted by an available leaf.
bool restricts_column(const Predicate& predicate, std::uint32_t column, Availability availability);

// The available equalities among the conjuncts of the source's predicate, for as many leading
// parts of the index as have one.
std::vector<const Predicate*> find_equalities(const Source& source, const IndexOption& index,
                                              Availability availability);

}  // namespace tenantdb::sql
