// The operations with which a control panel manages an account's databases and logins.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "mysql/server.h"
#include "server/admin/operations.h"
#include "sql/inspect.h"

namespace tenantdb::server {
namespace {

std::string quote_identifier(const std::string& name) {
  return '`' + absl::StrReplaceAll(name, {{"`", "``"}}) + '`';
}

// GRANT reads a database's name as a pattern.
std::string quote_exact_database(const std::string& name) {
  return quote_identifier(absl::StrReplaceAll(name, {{"\\", "\\\\"}, {"_", "\\_"}, {"%", "\\%"}}));
}

// Unlike a quoted password, it is read alike in every sql_mode.
std::string format_password_hash(const std::string& password) {
  const auto hash = sql::hash_password(password).value();
  return '*' + absl::AsciiStrToUpper(absl::BytesToHexString(
                   {reinterpret_cast<const char*>(hash.data()), hash.size()}));
}

// A request runs several statements, so a name that one of them would refuse must fail before all.
Result<void> validate_database_name(const std::string& name) {
  constexpr std::ptrdiff_t kMaxCharacterCount = 64;
  constexpr std::array<std::string_view, 4> kSystemNames = {"information_schema", "mysql",
                                                            "performance_schema", "sys"};
  const auto is_character_start = [](char byte) { return (byte & 0xC0) != 0x80; };
  if (name.empty() || name.ends_with(' ') || name.find('\0') != std::string::npos ||
      std::ranges::count_if(name, is_character_start) > kMaxCharacterCount ||
      std::ranges::count(kSystemNames, absl::AsciiStrToLower(name)) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "invalid or reserved database name: name={}",
                      name);
  }
  return {};
}

// The main login has every privilege.
OperationResult run_as_main_login(const ServerParts& server, const LocalCopy& copy,
                                  const std::vector<std::string>& statements) {
  TDB_TRY(server.mysql_server->run_operator_statements(copy.status.record.id,
                                                       copy.status.record.name, statements));
  return json::object();
}

}  // namespace

OperationResult put_database(const ServerParts& server, Request& request) {
  const std::string name = get_text(request.get_parameters(), "database");
  TDB_TRY(validate_database_name(name));
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  return run_as_main_login(server, copy,
                           {"CREATE DATABASE IF NOT EXISTS " + quote_identifier(name)});
}

OperationResult put_login(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  const std::string password = get_text(parameters, "password");
  if (password.empty()) {
    return Error{ErrorCode::kInvalidArgument, "the password is empty"};
  }
  const auto databases = find_texts(parameters, "databases").value_or(std::vector<std::string>());
  for (const std::string& database : databases) {
    TDB_TRY(validate_database_name(database));
  }
  const std::string name = get_text(parameters, "login");
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, get_text(parameters, "account")));
  TDB_ASSIGN(const engine::Snapshot snapshot, copy.account->get_snapshot());
  TDB_ASSIGN(std::vector<std::string> hosts, sql::list_login_hosts(snapshot, name));
  if (hosts.empty()) {
    hosts.emplace_back("%");
  }
  std::vector<std::string> statements;
  for (const std::string& host : hosts) {
    const std::string login = quote_identifier(name) + '@' + quote_identifier(host);
    const std::string credentials =
        fmt::format("{} IDENTIFIED BY PASSWORD '{}'", login, format_password_hash(password));
    statements.push_back("CREATE USER IF NOT EXISTS " + credentials);
    statements.push_back("ALTER USER " + credentials);
    for (const std::string& database : databases) {
      statements.push_back(
          fmt::format("GRANT ALL PRIVILEGES ON {}.* TO {}", quote_exact_database(database), login));
    }
  }
  return run_as_main_login(server, copy, statements);
}

OperationResult list_account_logins(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  TDB_ASSIGN(const engine::Snapshot snapshot, copy.account->get_snapshot());
  TDB_ASSIGN(const std::vector<std::string> names, sql::list_login_names(snapshot));
  json::array logins;
  for (const std::string& name : names) {
    logins.push_back(json::object{{"name", name}});
  }
  return json::object{{"logins", std::move(logins)}};
}

}  // namespace tenantdb::server
