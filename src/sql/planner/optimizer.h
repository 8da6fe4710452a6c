#pragma once

#include <optional>

#include "sql/planner/nodes.h"

namespace tenantdb::sql {

// The order of a join that has nothing to choose from, such as one lookup by a unique key.
std::optional<JoinOrder> find_fixed_order(const Join& join);

// Chooses the order of the sources and each one's access path, from the statement's parameter
// values and the tables' present contents.
JoinOrder optimize_join(const Join& join, PlanContext& context);

struct QueryEstimate {
  double row_count = 0;
  double cost = 0;
};

QueryEstimate estimate_query(const Query& query, PlanContext& context);

}  // namespace tenantdb::sql
