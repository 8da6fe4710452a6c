#include "sql/inspect/account_control.h"

#include "sql/access/logins.h"
#include "sql/inspect/system_transaction.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
// Present while the account is suspended. Its value is the name of the exempt login, or empty.
constexpr std::string_view kSuspensionKey = "s";

std::optional<std::string> read_suspension(txn::Transaction& transaction, txn::LockMode lock) {
  std::string buffer;
  return std::optional<std::string>(
      get_or_throw(transaction.get(kSystemSpace, kSuspensionKey, buffer, {.lock = lock})));
}

void replace_suspension(txn::Transaction& transaction, const std::optional<std::string>& before,
                        txn::Transaction::OptionalValue after) {
  if (before != after) {
    get_or_throw(transaction.write(kSystemSpace, kSuspensionKey, before, after));
  }
}

}  // namespace

Result<bool> is_account_suspended(txn::TransactionManager& transactions,
                                  std::string_view login_name) {
  using Suspension = std::optional<std::string>;
  const auto load_state = [](txn::Transaction& transaction) {
    return std::make_shared<const Suspension>(read_suspension(transaction, txn::LockMode::kNone));
  };
  return catch_errors([&] {
    const auto catalog = CatalogCache::get_current(transactions);
    const Suspension& suspension = *catalog->find_entry<Suspension>(kSuspensionKey, load_state);
    return suspension && (login_name.empty() || *suspension != login_name);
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
        const auto before = read_suspension(transaction, txn::LockMode::kExclusive);
        if (!is_suspended && !before.value_or("").empty()) {
          get_or_throw(Result<void>(Error{ErrorCode::kFailedPrecondition,
                                          "an export has suspended the account, and another server "
                                          "may take its writes; repeat that command"}));
        }
        if (!before || !is_suspended) {
          replace_suspension(transaction, before,
                             is_suspended ? txn::Transaction::OptionalValue("") : std::nullopt);
        }
      });
}

void set_export_fence(txn::Transaction& transaction, std::string_view exempt_login,
                      bool is_fenced) {
  const auto before = read_suspension(transaction, txn::LockMode::kExclusive);
  if (before != "") {
    replace_suspension(transaction, before, is_fenced ? std::optional(exempt_login) : std::nullopt);
  } else if (is_fenced) {
    get_or_throw(Result<void>(
        Error{ErrorCode::kFailedPrecondition, "the account is suspended; run `account resume`"}));
  }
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
