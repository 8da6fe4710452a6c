#pragma once

#include "sql/expression/factory.h"
#include "sql/planner/join.h"

// What a join's conditions imply besides themselves. The original conditions are still evaluated.
namespace tenantdb::sql {

// Adds the conditions that all disjuncts of an OR over several sources imply: their common
// equalities of columns, and for each source the disjunction of its own comparisons.
void factor_disjunctions(Join& join, const ExpressionFactory& factory);

// Given a.x = b.y, adds the equalities of b.y to the predicate of a.x.
// Requires: the sources have their predicates.
void propagate_equalities(Join& join);

// The inner-joined tables of which one run of the join yields at most one row. Each follows the
// tables that its key depends on. Requires: the sources have their predicates.
std::vector<std::uint32_t> find_single_row_sources(const Join& join);

}  // namespace tenantdb::sql
