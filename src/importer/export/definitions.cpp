#include "importer/export/definitions.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "importer/export/logins.h"
#include "importer/source/session_defaults.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

using sql::quote_identifier;
using sql::quote_string;

Result<void> check_free_names(Connection& destination, const OwnedNames& owned,
                              ExportedAccount& account) {
  TDB_ASSIGN(const auto rows, destination.query_rows("SHOW DATABASES"));
  for (const std::string& name : account.databases) {
    if (name.starts_with(kExportStatePrefix) ||
        (!owned.databases.contains(name) && std::ranges::count(rows, Row{name}) > 0)) {
      account.findings.add_blocker("the destination already has a database {}",
                                   quote_identifier(name));
    }
  }
  for (const std::string& name : account.login_names) {
    TDB_ASSIGN(const bool is_used, is_login_name_used(destination, name));
    if (is_used && !owned.logins.contains(name)) {
      account.findings.add_blocker("the destination already has a login {}",
                                   quote_identifier(name));
    }
  }
  return {};
}

// Returns the name under which `destination` has tenantdb's time zone `name`.
Result<std::string> translate_time_zone(Connection& destination, const std::string& name) {
  if (name == "SYSTEM" || name == "UTC") {
    return "+00:00";
  }
  TDB_ASSIGN(const Row converted,
             destination.query_row(
                 fmt::format("SELECT CONVERT_TZ(NOW(), '+00:00', {})", quote_string(name))));
  if (!converted[0].empty()) {
    return name;
  }
  const Result<std::string> system_zone = identify_system_time_zone(destination);
  return system_zone && *system_zone == name ? "SYSTEM" : name;
}

// MariaDB has no defaults for one account.
Result<void> compare_defaults(Connection& source, Connection& destination, Findings& findings) {
  TDB_ASSIGN(const auto expected, read_default_variables(source, "SYSTEM"));
  const auto actual = read_default_variables(destination, "");
  if (!actual) {
    findings.add_warning("the destination's default variables are unknown: {}",
                         actual.error().message);
  }
  for (std::size_t index = 0; actual && index < expected.size(); ++index) {
    if (expected[index] != (*actual)[index]) {
      findings.add_warning("new sessions get {} instead of {}", (*actual)[index], expected[index]);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> list_account_databases(Connection& source) {
  TDB_ASSIGN(const auto rows, source.query_rows("SHOW DATABASES"));
  std::vector<std::string> names;
  for (const Row& row : rows) {
    if (row[0] != "information_schema") {
      names.push_back(row[0]);
    }
  }
  std::ranges::sort(names);
  return names;
}

Result<ExportedAccount> read_exported_account(Connection& source, Connection& destination,
                                              std::span<const sql::Login> logins,
                                              const OwnedNames& owned) {
  ExportedAccount account;
  TDB_ASSIGN(account.databases, list_account_databases(source));
  if (account.databases.empty()) {
    account.findings.add_blocker("it has no database");
    return account;
  }
  for (const sql::Login& login : logins) {
    account.login_names.insert(login.name);
    if (login.max_connections != 0 || login.max_statement_time != Duration()) {
      account.findings.add_warning("the resource limits of login {} are left out",
                                   quote_login(login.name, login.host));
    }
  }
  TDB_TRY(check_free_names(destination, owned, account));
  TDB_TRY(compare_defaults(source, destination, account.findings));
  TDB_ASSIGN(account.schema, read_schema(source, account.databases, account.findings));
  const sql::Login& main_login = *std::ranges::find(logins, true, &sql::Login::is_main);
  TDB_ASSIGN(account.objects, read_stored_objects(source, account.databases,
                                                  {account.login_names,
                                                   quote_login(main_login.name, main_login.host)},
                                                  account.findings));
  for (StoredObject& object : account.objects) {
    // A body is the customer's text, which MariaDB might divide into other statements than tenantdb
    // does. A prepared text is always one statement.
    object.definition = "EXECUTE IMMEDIATE 0x" + absl::BytesToHexString(object.definition);
    if (!object.time_zone.empty()) {
      TDB_ASSIGN(object.time_zone, translate_time_zone(destination, object.time_zone));
    }
  }
  return account;
}

}  // namespace tenantdb::importer
