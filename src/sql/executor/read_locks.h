#pragma once

#include <absl/container/inlined_vector.h>

#include "sql/executor/statement_context.h"
#include "sql/planner/plan.h"

// Decides which row locks a read takes.
namespace tenantdb::sql {

// What the outermost statement has found about its functions and triggers. MariaDB opens their
// tables together with that statement's, so it determines the locks of their reads.
struct ProgramAccess {
  absl::InlinedVector<txn::Space, 2> written_spaces;  // The row spaces that they may change.
  bool is_in_query = false;                           // The outermost statement is a SELECT.
  // They use a table of another engine than InnoDB, and the statement runs under statement locks.
  bool is_serialized = false;
};

// Whether reads of `table` lock rows and gaps in place of MariaDB's lock on the whole table.
bool emulates_table_lock(const Table& table, const ProgramAccess& programs);
bool uses_statement_snapshot(const Table& table, const StatementContext& statement);
txn::LockMode get_lock_mode(const TableReference& reference, const Table& table,
                            const StatementContext& statement, const ProgramAccess& programs);

}  // namespace tenantdb::sql
