#include "sql/inspect/undropped_logins.h"

#include "sql/access/logins.h"
#include "sql/inspect/system_transaction.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {

Result<bool> rename_main_login(txn::TransactionManager& transactions, const std::string& name) {
  std::vector<Login> replaced_logins;
  bool has_name = false;
  const auto rename_login = [&](txn::Transaction& transaction) {
    LoginStore store(transaction, txn::LockMode::kExclusive);
    replaced_logins = store.find_logins(name);
    has_name = !replaced_logins.empty() && replaced_logins.front().is_main;
    if (has_name) {
      throw_storage_error(Error{ErrorCode::kNotFound});  // Rolls the annotation back.
    }
    for (Login& login : store.list_logins()) {
      if (login.is_main) {
        store.put_logins(login.name, {});
        login.name = name;
        store.put_logins(name, {login});
      }
    }
    LoginStore(transaction, txn::LockMode::kExclusive, kDefinerOnlyKeyPrefix)
        .put_logins(name, replaced_logins);
    store.replace_session_key();
  };
  const Result<void> result = run_system_transaction(
      transactions, "UNDROP ACCOUNT AS " + quote_identifier(name), rename_login);
  if (has_name) {
    return false;
  }
  TDB_TRY(result);
  return !replaced_logins.empty();
}

Result<void> deactivate_login(txn::TransactionManager& transactions, const std::string& name) {
  return run_system_transaction(
      transactions, "DROP USER " + quote_identifier(name), [&](txn::Transaction& transaction) {
        const std::vector<Login> logins =
            LoginStore(transaction, txn::LockMode::kExclusive).find_logins(name);
        if (!logins.empty()) {
          LoginStore(transaction, txn::LockMode::kExclusive).put_logins(name, {});
          LoginStore(transaction, txn::LockMode::kExclusive, kDefinerOnlyKeyPrefix)
              .put_logins(name, logins);
        }
      });
}

}  // namespace tenantdb::sql
