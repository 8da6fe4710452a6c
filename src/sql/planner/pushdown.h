#pragma once

#include "sql/expression/factory.h"
#include "sql/planner/join.h"
#include "sql/planner/plan.h"

namespace tenantdb::sql {

// Copies comparisons of a derived table's columns with constants into the derived table's query,
// where they can reach an index, and analyzes that query again.
void push_down_conditions(Join& join, const ExpressionFactory& factory, Plan& plan);

// Adds the conjuncts of HAVING that compare a group key with constants to the join's conditions.
void push_down_having(QueryBlock& block);

}  // namespace tenantdb::sql
