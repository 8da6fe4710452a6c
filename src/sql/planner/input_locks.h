#pragma once

#include "sql/planner/plan.h"

// How a statement that writes locks the other tables that it reads.
namespace tenantdb::sql {

// Whether it is an UPDATE without a join, whose subqueries do not read its table directly.
bool is_single_table_update(const Plan& plan);

// Replaces ReadLock::kWriteInput with kShared, except where InnoDB reads a snapshot under READ
// COMMITTED: in INSERT ... SELECT, and in the subqueries of a single-table UPDATE.
void resolve_input_locks(Plan& plan);

}  // namespace tenantdb::sql
