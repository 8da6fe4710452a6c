#pragma once

#include <span>

#include "importer/source/logins.h"
#include "sql/access/logins.h"

namespace tenantdb::importer {

// What an account's logins may reach at a MariaDB server, which has other customers' databases too.
struct GrantScope {
  std::span<const std::string> databases;
  // Any other pattern, and each privilege on the whole account, becomes grants on `databases`.
  const std::set<std::string>& trusted_patterns;
};

// Each definition creates the login if it is missing, locks it, and sets its password and grants.
// Requires: the login has no grants at the server.
std::vector<Login> translate_logins(std::span<const sql::Login> logins, const GrantScope& scope);

// Adds a copy of the main login for each further host that its name has at `server`.
Result<void> add_main_login_hosts(Connection& server, std::vector<sql::Login>& logins);
Result<void> revoke_database_grants(Connection& server, const std::string& login_name);
// Whether a login, a role or a grant has that name.
Result<bool> is_login_name_used(Connection& server, const std::string& login_name);
// Quoted.
Result<std::vector<std::string>> list_server_logins(Connection& server,
                                                    const std::set<std::string>& login_names);
std::string quote_login(std::string_view name, std::string_view host);

}  // namespace tenantdb::importer
