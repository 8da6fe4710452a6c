#pragma once

#include "sql/planner/nodes.h"

// Conditions that no row can satisfy, such as id = 1 AND id = 2. As in MariaDB, their join reads no
// table, and so takes neither a lock nor the transaction's snapshot.
namespace tenantdb::sql {

// Whether has_contradiction() can be true for any operand values. Requires: `join` is analyzed.
bool may_have_contradiction(const Join& join);

bool has_contradiction(const Join& join, PlanContext& context);

}  // namespace tenantdb::sql
