#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "importer/connection.h"
#include "importer/findings.h"

namespace tenantdb::importer {

// The part of a shared server that becomes one account.
struct AccountScope {
  std::string name;
  std::vector<std::string> databases;
  std::vector<std::string> skipped_logins;
};

struct Login {
  std::string quoted_name;  // `name`@`host`
  bool is_locked = false;
  // The statements that create it at the destination, locked and with its grants.
  std::string definition;

  bool operator==(const Login&) const = default;
};

struct AccountLogins {
  // The names that only this account uses, and those of their logins that are not locked.
  std::set<std::string> names;
  std::vector<std::string> unlocked_logins;
  // Of a login that has the account's name, and so becomes the main login.
  std::optional<std::string> main_password_hash;
  bool main_requires_tls = false;
  std::vector<Login> other_logins;
  // The names that can use every database.
  std::set<std::string> administrator_names;
  // The other names that are not imported, may run DDL on the account, and must be locked.
  std::set<std::string> skipped_ddl_names;

  bool operator==(const AccountLogins&) const = default;
};

std::string quote_login(std::string_view name, std::string_view host);

// A server's databases, and the logins that can use each.
class GrantTables {
 public:
  // The quoted `fenced_logins`, which the import has locked, count as unlocked.
  static Result<GrantTables> read(Connection& source,
                                  std::span<const std::string> fenced_logins = {});

  // The system databases are left out.
  const std::vector<std::string>& get_databases() const { return databases_; }
  AccountLogins select_logins(const AccountScope& scope, Findings& findings) const;
  // Whether a login that is neither locked, an administrator nor one of `logins` may have EXECUTE
  // in `database`.
  bool has_outside_caller(const std::string& database, const AccountLogins& logins) const;
  // Divides the server's databases into the smallest groups that share no login. A group is named
  // after its first login, or else after its first database.
  std::vector<AccountScope> list_accounts(const std::vector<std::string>& skipped_logins) const;

 private:
  struct Grant {
    std::string host;
    std::string pattern;
    // One letter, Y or N, for each database privilege. Empty for a grant that cannot be imported.
    std::string flags;
    bool allows_ddl = false;
  };

  struct User {
    std::map<std::string, std::string> attributes_by_host;  // JSON
    std::vector<Grant> grants;
    bool is_administrator = false;  // It can read or write every database.
    bool has_global_ddl = false;    // Granted ON *.*, also through a role.

    bool can_use(const std::string& database) const;
    bool can_run_ddl(const std::string& database) const;
    bool is_locked() const;  // At every host.
  };

  static void add_user(const std::string& name, const User& user, bool is_main,
                       AccountLogins& logins, Findings& findings);

  void check_unfenced_access(const AccountScope& scope, AccountLogins& logins,
                             Findings& findings) const;

  std::vector<std::string> databases_;
  std::map<std::string, User> users_;
  User public_user_;  // It has the grants of PUBLIC and of anonymous users, which any login gets.
};

}  // namespace tenantdb::importer
