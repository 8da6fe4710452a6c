#pragma once

#include <absl/container/inlined_vector.h>

#include "sql/executor/read_locks.h"
#include "sql/executor/table_resolver.h"
#include "sql/planner/plan.h"

namespace tenantdb::sql {

// `name.database` is as in TableReference.
bool has_stored_function(const QualifiedName& name, const StatementContext& context,
                         TableResolver& resolver);

// One entry for each of Plan::tables.
using TableList = absl::InlinedVector<const Table*, 8>;

// Looks up the plan's tables and functions, and checks the session's access to them. Returns false
// if one is missing or has another definition than the plan was bound to.
bool resolve_tables(const Plan& plan, const StatementContext& context, TableResolver& resolver,
                    TableList& tables);

// Call it if binding `plan` has failed with `error`, which may rest on a definition that another
// session has locked. Waits for such locks, and returns whether the catalog has changed.
bool wait_for_new_definitions(const SqlError& error, const Plan& plan,
                              const StatementContext& context, TableResolver& resolver);

// Locks one statement's tables against DDL.
class TableLocker {
 public:
  // An outermost statement fills `program_access`.
  TableLocker(const StatementContext& context, TableResolver& resolver,
              ProgramAccess& program_access)
      : context_(context), resolver_(resolver), program_access_(program_access) {}

  // Also takes the snapshot if no row is locked. Returns false if the catalog may have changed
  // meanwhile; the caller must then refresh the resolver and start again.
  bool lock_tables(const Plan& plan, const TableList& tables);

 private:
  struct ProgramUses;

  void choose_transaction(const Plan& plan, const TableList& tables);
  ProgramUses find_program_uses(const Plan& plan, const TableList& tables);
  // As in MariaDB, a statement locks the tables and routines that its functions and triggers can
  // reach before it starts, so that it can still give way to a schema change.
  bool lock_program_uses(const ProgramUses& uses);
  // Returns false if it has released the locks to resolve a deadlock.
  bool lock_space(txn::Space space, txn::SpaceLockMode mode, txn::LockWait wait);

  const StatementContext& context_;
  TableResolver& resolver_;
  ProgramAccess& program_access_;
  txn::Transaction* transaction_ = nullptr;
  bool has_earlier_locks_ = false;
  bool is_outside_transaction_ = false;
};

// Call before reading `space` of `table` without locks. Takes the snapshot unless there is one, and
// throws error 1412 if the space was created after it, and so would look empty.
void open_snapshot(const Table& table, txn::Space space, txn::Transaction& transaction,
                   TableResolver& resolver, txn::ReadOptions options = {});

// Locks a table that no plan names, and refreshes `resolver`. Null if there is no such base table.
const Table* lock_base_table(std::string_view database, std::string_view name,
                             txn::SpaceLockMode mode, txn::Transaction& transaction,
                             TableResolver& resolver);

}  // namespace tenantdb::sql
