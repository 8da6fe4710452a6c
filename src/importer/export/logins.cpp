#include "importer/export/logins.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

using sql::quote_identifier;
using sql::quote_string;

constexpr sql::Privileges kGrantablePrivileges = sql::kDatabasePrivileges | sql::kGrantPrivilege;

std::string format_grant(const std::string& login, std::string_view pattern,
                         sql::Privileges privileges) {
  return fmt::format("; GRANT {} ON {}.* TO {}{}",
                     sql::format_privileges(privileges, sql::kDatabasePrivileges),
                     quote_identifier(pattern), login,
                     (privileges & sql::kGrantPrivilege) != 0 ? " WITH GRANT OPTION" : "");
}

std::string format_grants(const sql::Login& login, const std::string& quoted_name,
                          const GrantScope& scope) {
  sql::Login granted;
  for (const auto& [pattern, privileges] : login.database_privileges) {
    if (scope.trusted_patterns.contains(pattern)) {
      granted.database_privileges.emplace(pattern, privileges);
    }
  }
  for (const std::string& database : scope.databases) {
    const sql::Privileges privileges = login.get_privileges(database) & kGrantablePrivileges;
    if (privileges != granted.get_privileges(database)) {
      const std::string pattern =
          absl::StrReplaceAll(database, {{"\\", "\\\\"}, {"_", "\\_"}, {"%", "\\%"}});
      granted.database_privileges[pattern] = privileges;
    }
  }
  std::string statements;
  for (const auto& [pattern, privileges] : granted.database_privileges) {
    statements += format_grant(quoted_name, pattern, privileges);
  }
  return statements;
}

std::string format_credentials(const std::string& quoted_name,
                               const sql::Credentials& credentials) {
  std::string statements = fmt::format(
      "CREATE USER IF NOT EXISTS {0} ACCOUNT LOCK; "
      "ALTER USER {0} IDENTIFIED BY PASSWORD {1} REQUIRE {2} ACCOUNT LOCK",
      quoted_name, quote_string(sql::format_password_hash(credentials.password_hash)),
      credentials.requires_tls ? "SSL" : "NONE");
  if (credentials.password_lifetime.count() != 0) {
    statements += fmt::format("; ALTER USER {} PASSWORD EXPIRE INTERVAL {} DAY", quoted_name,
                              credentials.password_lifetime.count());
  }
  if (credentials.is_password_expired) {
    statements += fmt::format("; ALTER USER {} PASSWORD EXPIRE", quoted_name);
  }
  return statements;
}

Result<std::vector<Row>> list_hosts(Connection& server, const std::string& login_name) {
  return server.query_rows("SELECT Host FROM mysql.global_priv WHERE User = " +
                           quote_string(login_name));
}

}  // namespace

std::string quote_login(std::string_view name, std::string_view host) {
  return quote_identifier(name) + '@' + quote_identifier(host);
}

std::vector<Login> translate_logins(std::span<const sql::Login> logins, const GrantScope& scope) {
  std::vector<Login> translated;
  for (const sql::Login& login : logins) {
    const std::string name = quote_login(login.name, login.host);
    translated.push_back(
        {name, login.credentials.is_locked,
         format_credentials(name, login.credentials) + format_grants(login, name, scope)});
  }
  return translated;
}

Result<void> add_main_login_hosts(Connection& server, std::vector<sql::Login>& logins) {
  sql::Login login = *std::ranges::find(logins, true, &sql::Login::is_main);
  TDB_ASSIGN(const auto rows, list_hosts(server, login.name));
  for (const Row& row : rows) {
    login.host = row[0];
    if (std::ranges::count(logins, login.get_qualified_name(), &sql::Login::get_qualified_name) ==
        0) {
      logins.push_back(login);
    }
  }
  return {};
}

Result<void> revoke_database_grants(Connection& server, const std::string& login_name) {
  TDB_ASSIGN(const auto rows, server.query_rows("SELECT Host, Db FROM mysql.db WHERE User = " +
                                                quote_string(login_name)));
  for (const Row& row : rows) {
    // Unlike ALL PRIVILEGES, a list can include GRANT OPTION.
    TDB_TRY(
        server.execute(fmt::format("REVOKE {}, DELETE HISTORY ON {}.* FROM {}",
                                   fmt::join(sql::list_privilege_names(kGrantablePrivileges), ", "),
                                   quote_identifier(row[1]), quote_login(login_name, row[0]))));
  }
  return {};
}

Result<bool> is_login_name_used(Connection& server, const std::string& login_name) {
  TDB_ASSIGN(const auto rows,
             server.query_rows(fmt::format("SELECT 1 FROM mysql.global_priv WHERE User = {0} UNION "
                                           "SELECT 1 FROM mysql.db WHERE User = {0} UNION "
                                           "SELECT 1 FROM mysql.tables_priv WHERE User = {0}",
                                           quote_string(login_name))));
  return !rows.empty();
}

Result<std::vector<std::string>> list_server_logins(Connection& server,
                                                    const std::set<std::string>& login_names) {
  std::vector<std::string> logins;
  for (const std::string& name : login_names) {
    TDB_ASSIGN(const auto rows, list_hosts(server, name));
    for (const Row& row : rows) {
      logins.push_back(quote_login(name, row[0]));
    }
  }
  return logins;
}

}  // namespace tenantdb::importer
