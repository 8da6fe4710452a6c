#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "sql/catalog/annotation.h"
#include "sql/inspect/catch_errors.h"
#include "txn/transaction_manager.h"

namespace tenantdb::sql {

// Commits what `change` writes to the system database, with `annotation` as its statement. `change`
// may throw SqlError.
inline Result<void> run_system_transaction(txn::TransactionManager& transactions,
                                           std::string_view annotation,
                                           absl::FunctionRef<void(txn::Transaction&)> change,
                                           const txn::CommitLimits& limits = {}) {
  const std::unique_ptr<txn::Transaction> transaction =
      transactions.begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(catch_errors([&] { change(*transaction); }));
  TDB_TRY(
      transaction->set_annotation(kSystemDatabase, encode_annotation({std::string(annotation)})));
  return transaction->commit(limits);
}

}  // namespace tenantdb::sql
