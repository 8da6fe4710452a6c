#include "sql/inspect/account_control.h"

#include "sql/access/logins.h"
#include "sql/inspect/system_transaction.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
// Present, with an empty value, while the account is suspended.
constexpr std::string_view kSuspensionKey = "s";

bool has_suspension_key(txn::Transaction& transaction, txn::LockMode lock) {
  std::string buffer;
  return get_or_throw(transaction.get(kSystemSpace, kSuspensionKey, buffer, {.lock = lock}))
      .has_value();
}

}  // namespace

Result<bool> is_account_suspended(txn::TransactionManager& transactions) {
  const auto load_state = [](txn::Transaction& transaction) {
    return std::make_shared<const bool>(has_suspension_key(transaction, txn::LockMode::kNone));
  };
  return catch_errors([&] {
    return *CatalogCache::get_current(transactions)->find_entry<bool>(kSuspensionKey, load_state);
  });
}

Result<bool> is_account_suspended(const engine::Snapshot& snapshot) {
  std::string key;
  txn::append_engine_key(key, kSystemSpace, kSuspensionKey);
  std::string buffer;
  TDB_ASSIGN(const engine::Snapshot::Lookup lookup, snapshot.get(key, buffer));
  return lookup.value.has_value();
}

Result<void> set_account_suspended(txn::TransactionManager& transactions, bool is_suspended) {
  return run_system_transaction(
      transactions, is_suspended ? "SUSPEND ACCOUNT" : "RESUME ACCOUNT",
      [is_suspended](txn::Transaction& transaction) {
        if (has_suspension_key(transaction, txn::LockMode::kExclusive) != is_suspended) {
          get_or_throw(is_suspended
                           ? transaction.put(kSystemSpace, kSuspensionKey, std::nullopt, "")
                           : transaction.erase(kSystemSpace, kSuspensionKey, ""));
        }
      });
}

Result<void> set_login_password(txn::TransactionManager& transactions, std::string_view login_name,
                                const PasswordHash& password_hash, WallTime now) {
  return run_system_transaction(
      transactions, "ALTER USER " + quote_identifier(login_name),
      [&](txn::Transaction& transaction) {
        LoginStore store(transaction, txn::LockMode::kExclusive);
        std::vector<Login> logins = store.find_logins(login_name);
        if (logins.empty()) {
          get_or_throw(Result<void>(make_error(
              ErrorCode::kNotFound, "the account has no such login: name={}", login_name)));
        }
        for (Login& login : logins) {
          login.credentials.replace_password(password_hash, now);
        }
        store.put_logins(login_name, logins);
      });
}

}  // namespace tenantdb::sql
