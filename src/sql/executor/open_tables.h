#pragma once

#include <absl/container/inlined_vector.h>

#include "sql/executor/table_resolver.h"
#include "sql/planner/plan.h"

namespace tenantdb::sql {

// One entry for each of Plan::tables.
using TableList = absl::InlinedVector<const Table*, 8>;

// Looks up the plan's tables and checks the session's access to them. Returns false if one is
// missing or has another definition than the plan was bound to.
bool resolve_tables(const Plan& plan, const StatementContext& context, TableResolver& resolver,
                    TableList& tables);

// Locks the tables against DDL, and takes the snapshot if no row is locked. Returns false if the
// catalog has changed meanwhile; the caller must then refresh the resolver and start again.
bool lock_tables(const Plan& plan, const TableList& tables, const StatementContext& context,
                 TableResolver& resolver);

// Call before reading `space` of `table` without locks. Takes the snapshot unless there is one, and
// throws error 1412 if the space was created after it, and so would look empty.
void open_snapshot(const Table& table, txn::Space space, txn::Transaction& transaction,
                   TableResolver& resolver);

// Locks a table that no plan names, and refreshes `resolver`. Null if there is no such base table.
const Table* lock_base_table(std::string_view database, std::string_view name,
                             txn::SpaceLockMode mode, txn::Transaction& transaction,
                             TableResolver& resolver);

}  // namespace tenantdb::sql
