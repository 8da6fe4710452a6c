#pragma once

#include "sql/expression/factory.h"
#include "sql/planner/plan.h"
#include "sql/planner/query.h"

// The part of planning that depends only on the statement and on table definitions, and that a
// cached plan therefore contains.
namespace tenantdb::sql {

// Turns outer joins into inner joins where the conditions allow it, and lists each source's
// predicates, indexes and hash keys. `result_slots` are read by the consumer of the join's rows.
void analyze_join(Join& join, const SlotList& result_slots, const ExpressionFactory& factory);

// Sets the block's slot lists, chooses the order that it asks of its join, and analyzes
// the join. Requires: every other member is final.
void analyze_block(QueryBlock& block, const ExpressionFactory& factory, Plan& plan);

// Copies the sources and conditions. The copy must be analyzed.
Join copy_join(const Join& join, StateId state);

// Adds the conjuncts of `condition` to the nest.
void add_conditions(JoinNest& nest, const ExpressionPtr& condition);

}  // namespace tenantdb::sql
