#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/access/privileges.h"
#include "sql/catalog/catalog_cache.h"
#include "sql/inspect.h"
#include "sql/login_identity.h"

// An account's logins, grants and limits. Every function throws SqlError.
namespace tenantdb::sql {

// In the system database's catalog space: the login's name follows.
inline constexpr std::string_view kLoginKeyPrefix = "u";

// A restored login whose name another account holds. It only lends its rights to its views.
inline constexpr std::string_view kDefinerOnlyKeyPrefix = "w";

// Stands for the main login as a view's definer, because a restored account has another name.
inline constexpr std::string_view kMainDefiner = "@";

// By a LIKE pattern for the database's name.
using DatabaseGrants = std::map<std::string, Privileges, std::less<>>;

struct Login {
  std::string name;
  std::string host = "%";  // Satisfies is_supported_host().
  Credentials credentials;
  bool is_main = false;
  Privileges account_privileges = 0;
  DatabaseGrants database_privileges;
  std::uint64_t id = 0;  // See LoginIdentity.
  // The grants of the same name's other hosts that match the client, the most specific host first.
  // They apply to databases that `database_privileges` does not match. Only cached logins have
  // them.
  std::vector<const DatabaseGrants*> fallback_grants;

  // Of the matching database grants, only the most specific one applies.
  Privileges get_privileges(std::string_view database) const;
  std::string get_qualified_name() const { return name + '@' + host; }
};

// Reads and writes logins through a transaction. `lock` is as for CatalogStore.
class LoginStore {
 public:
  LoginStore(txn::Transaction& transaction, txn::LockMode lock,
             std::string_view key_prefix = kLoginKeyPrefix)
      : transaction_(transaction), read_options_{.lock = lock}, key_prefix_(key_prefix) {}

  std::vector<Login> find_logins(std::string_view name);
  std::vector<Login> list_logins();
  // Replaces all logins of that name, definer-only ones too.
  void put_logins(std::string_view name, const std::vector<Login>& logins);

  AccountLimits get_limits();
  void put_limits(const AccountLimits& limits);

  std::string get_session_key();
  void replace_session_key();

 private:
  txn::Transaction& transaction_;
  txn::ReadOptions read_options_;
  std::string_view key_prefix_;
};

// Appends the logins of `name` that the stored value `bytes` holds.
void decode_logins(std::string_view name, std::string_view bytes, std::vector<Login>& logins);

// Returns the login of that name whose host matches `client_host` most specifically, or null.
// These results live as long as `catalog`.
const Login* find_cached_login(CatalogCache& catalog, std::string_view name,
                               std::string_view client_host);
// Returns null if that login has been dropped.
const Login* find_cached_login(CatalogCache& catalog, std::string_view name,
                               std::string_view client_host, const LoginIdentity& identity);
// `definer` is a qualified name or kMainDefiner.
const Login* find_cached_definer(CatalogCache& catalog, std::string_view definer);
[[noreturn]] void throw_unknown_definer(std::string_view definer);
const AccountLimits& get_cached_limits(CatalogCache& catalog);
const std::string& get_cached_session_key(CatalogCache& catalog);

// The text form is '*' and 40 hexadecimal digits, or empty for an empty password.
PasswordHash parse_password_hash(std::string_view text);
std::string format_password_hash(const PasswordHash& hash);

// Reads any released format version of the stored limits.
AccountLimits decode_limits(std::string_view bytes);

}  // namespace tenantdb::sql
