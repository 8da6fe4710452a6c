#include "sql/inspect/import_record.h"

#include "sql/access/logins.h"
#include "sql/inspect/system_transaction.h"

namespace tenantdb::sql {
namespace {

constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
constexpr std::string_view kImportKey = "i";

void set_access(txn::Transaction& transaction, std::string_view login_name,
                const MainLoginAccess& access) {
  LoginStore store(transaction, txn::LockMode::kExclusive);
  std::vector<Login> logins = store.find_logins(login_name);
  for (Login& login : logins) {
    login.credentials.password_hash = parse_password_hash(access.password_hash);
    login.credentials.requires_tls = access.requires_tls;
  }
  store.put_logins(login_name, logins);
}

}  // namespace

Result<MainLoginAccess> read_main_login_access(txn::TransactionManager& transactions) {
  return catch_errors([&] {
    const auto catalog = CatalogCache::get_current(transactions);
    const Login* login = find_cached_definer(*catalog, kMainDefiner);
    if (login == nullptr) {
      get_or_throw(Result<void>(Error{ErrorCode::kCorruption, "the account has no main login"}));
    }
    return MainLoginAccess{format_password_hash(login->credentials.password_hash),
                           login->credentials.requires_tls};
  });
}

Result<std::string> read_import_record(const engine::Snapshot& snapshot) {
  std::string key;
  txn::append_engine_key(key, kSystemSpace, kImportKey);
  std::string buffer;
  TDB_ASSIGN(const engine::Snapshot::Lookup lookup, snapshot.get(key, buffer));
  return std::string(lookup.value.value_or(""));
}

Result<void> replace_import_record(txn::TransactionManager& transactions,
                                   std::string_view main_login_name, std::string_view expected,
                                   std::string_view record,
                                   const std::optional<MainLoginAccess>& access) {
  return run_system_transaction(transactions, "IMPORT ACCOUNT", [&](txn::Transaction& transaction) {
    std::string buffer;
    const auto stored = get_or_throw(
        transaction.get(kSystemSpace, kImportKey, buffer, {.lock = txn::LockMode::kExclusive}));
    if (stored.value_or("") != expected) {
      get_or_throw(Result<void>(Error{ErrorCode::kAborted, "the import record has changed"}));
    }
    get_or_throw(transaction.put(kSystemSpace, kImportKey, stored, record));
    if (access) {
      set_access(transaction, main_login_name, *access);
    }
  });
}

}  // namespace tenantdb::sql
