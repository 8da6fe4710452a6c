#include "sql/executor/read_locks.h"

#include <algorithm>

namespace tenantdb::sql {

bool emulates_table_lock(const Table& table, const ProgramAccess& programs) {
  return programs.is_serialized && table.definition->kind == TableKind::kBase &&
         table.definition->engine != TableEngine::kInnoDb && !table.is_temporary();
}

bool uses_statement_snapshot(const Table& table, const StatementContext& statement) {
  return statement.bypasses_snapshot && table.definition->kind == TableKind::kBase &&
         table.definition->engine != TableEngine::kInnoDb && !table.is_temporary();
}

txn::LockMode get_lock_mode(const TableReference& reference, const Table& table,
                            const StatementContext& statement, const ProgramAccess& programs) {
  using enum txn::LockMode;
  if (reference.lock == ReadLock::kExclusive) return kExclusive;
  // For other engines, MariaDB releases a table lock after the expression, so two callers that then
  // write never deadlock.
  const bool is_innodb = table.definition->engine == TableEngine::kInnoDb;
  const bool is_nested = statement.invoker != nullptr;
  // In a function or a trigger, such a read has the lock with which MariaDB has opened the table.
  const bool inherits_lock =
      is_nested && (reference.lock == ReadLock::kExpressionInput ||
                    (reference.lock == ReadLock::kNone && statement.is_serializable));
  if (inherits_lock || emulates_table_lock(table, programs)) [[unlikely]] {
    if (std::ranges::count(programs.written_spaces, table.get_row_space()) != 0) return kExclusive;
    return (is_innodb && !programs.is_in_query) || statement.locks_plain_reads ||
                   emulates_table_lock(table, programs)
               ? kShared
               : kNone;
  }
  if (reference.lock == ReadLock::kWriteInput) {
    return statement.isolation == txn::Isolation::kReadCommitted && is_innodb ? kNone : kShared;
  }
  const bool takes_row_locks =
      reference.lock == ReadLock::kExpressionInput ? is_innodb : reference.lock != ReadLock::kNone;
  return takes_row_locks || (statement.locks_plain_reads && (is_innodb || is_nested)) ? kShared
                                                                                      : kNone;
}

}  // namespace tenantdb::sql
