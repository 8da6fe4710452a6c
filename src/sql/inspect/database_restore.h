#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/runtime.h"
#include "sql/inspect/counter_history.h"
#include "txn/account.h"

namespace tenantdb::sql {

// An account's databases as of an earlier commit.
struct RestoreSource {
  Sequence sequence{};
  engine::Snapshot snapshot;
  // The spaces whose contents `snapshot` lacks. A catalog space stands for its whole database.
  std::set<txn::Space> missing_spaces;
  // The counter of a space of `snapshot`.
  std::function<std::uint64_t(txn::Space)> get_counter;
  CounterHistory later_counters;
};

struct DatabaseRestoreOptions {
  std::optional<std::string> database_name;  // By default all databases.
  // Both need `database_name`. The first restores only this table or view, with its triggers. The
  // second creates a database of this name, and leaves the original alone.
  std::optional<std::string> table_name;
  std::optional<std::string> clone_name;
  std::uint64_t default_storage_limit = txn::CommitLimits::kUnlimited;  // It applies to a clone.
  std::function<Result<void>()> check_not_cancelled;
};

// Makes the databases of `account` equal to those of `source` in one commit, and returns a sequence
// as of which they had their former state. It changes no login or limit, and lowers no counter. It
// erases keys instead of dropping spaces, so the commit's before images suffice to undo it.
// It locks the live tables for a time that follows the size of the difference. The caller pins the
// history. An error other than kOutcomeUnknown means that nothing has changed.
Result<Sequence> restore_databases(Runtime& runtime, txn::Account& account,
                                   const RestoreSource& source,
                                   const DatabaseRestoreOptions& options);

}  // namespace tenantdb::sql
