#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "sql/session.h"

namespace tenantdb::sql {

struct TableRepair {
  enum class State : std::uint8_t { kIntact, kRepaired, kFailed };

  std::string database;
  std::string table;
  State state = State::kIntact;
  std::string message;  // The defects, or the error that left the table unchanged.
};

// Runs REPAIR TABLE, as the main login, on each table that has a generated column or an index on an
// expression. It is safe to repeat, and ends with the first error of `check_cancelled`.
Result<std::vector<TableRepair>> repair_generated_columns(
    Runtime& runtime, const SqlOptions& options,
    const std::shared_ptr<txn::TransactionManager>& transactions,
    absl::FunctionRef<Result<void>()> check_cancelled);

}  // namespace tenantdb::sql
