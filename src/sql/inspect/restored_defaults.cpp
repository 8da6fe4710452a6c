#include "sql/inspect/restored_defaults.h"

#include "sql/inspect/system_transaction.h"
#include "sql/session/account_defaults.h"

namespace tenantdb::sql {

Result<bool> remove_refused_defaults(txn::Account& account) {
  TDB_ASSIGN(const auto transactions, account.get_transactions());
  TDB_ASSIGN(const SystemVariables changes, catch_errors([&] {
               return reset_announced_variables(
                   get_cached_defaults(*CatalogCache::get_current(*transactions)));
             }));
  if (changes.assignments.empty()) return false;
  TDB_TRY(run_system_transaction(
      *transactions, "REMOVE REFUSED DEFAULTS",
      [&](txn::Transaction& transaction) { store_defaults(transaction, changes); }));
  return true;
}

}  // namespace tenantdb::sql
