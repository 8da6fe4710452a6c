// The functions of sql/inspect.h that run a transaction.

#include "sql/access/logins.h"
#include "sql/ddl/space_builder.h"
#include "sql/inspect.h"
#include "sql/inspect/catch_errors.h"
#include "sql/inspect/system_transaction.h"
#include "sql/parser/printer.h"
#include "sql/session/account_defaults.h"

namespace tenantdb::sql {

Result<void> check_account_defaults(const NewAccountDefaults& defaults) {
  const Result<void> result = catch_errors([&] { make_initial_defaults(defaults); });
  return result ? result
                : make_error(ErrorCode::kInvalidArgument, "account_defaults: {}",
                             result.error().message);
}

Result<void> initialize_account(txn::TransactionManager& transactions, std::string_view login_name,
                                const PasswordHash& password_hash,
                                const NewAccountDefaults& defaults) {
  const Login main_login{.name = std::string(login_name),
                         .credentials = {password_hash},
                         .is_main = true,
                         .account_privileges = kAccountPrivileges | kGrantPrivilege};
  return run_system_transaction(transactions, "CREATE USER " + quote_identifier(login_name),
                                [&](txn::Transaction& transaction) {
                                  LoginStore store(transaction, txn::LockMode::kExclusive);
                                  store.put_logins(main_login.name, {main_login});
                                  store.replace_session_key();
                                  store_defaults(transaction, make_initial_defaults(defaults));
                                });
}

Result<std::string> get_session_key(txn::TransactionManager& transactions) {
  return catch_errors(
      [&] { return get_cached_session_key(*CatalogCache::get_current(transactions)); });
}

Result<AccountLimits> get_account_limits(txn::TransactionManager& transactions) {
  return catch_errors([&] { return get_cached_limits(*CatalogCache::get_current(transactions)); });
}

Result<void> change_account_limits(txn::TransactionManager& transactions,
                                   absl::FunctionRef<void(AccountLimits&)> change) {
  return run_system_transaction(transactions, "SET ACCOUNT LIMITS",
                                [change](txn::Transaction& transaction) {
                                  LoginStore store(transaction, txn::LockMode::kExclusive);
                                  AccountLimits limits = store.get_limits();
                                  change(limits);
                                  store.put_limits(limits);
                                });
}

Result<void> drop_pending_spaces(txn::TransactionManager& transactions, const PendingTable& table) {
  const auto transaction = transactions.begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({.lock_timeout = {}}));
  TDB_TRY(catch_errors([&] {
    if (const TablePtr found = find_locked_table(*transaction, {table.database_name, table.name})) {
      replace_pending_spaces(*transaction, *found, {});
    }
  }));
  return transaction->commit();
}

}  // namespace tenantdb::sql
