#include "server/history/original_passwords.h"

#include <absl/strings/escaping.h>

#include "sql/inspect/restore_origin.h"

namespace tenantdb::server {
namespace {

constexpr std::pair<const char*, bool sql::Credentials::*> kRestrictionFlags[] = {
    {"requires_tls", &sql::Credentials::requires_tls},
    {"is_locked", &sql::Credentials::is_locked},
    {"is_expired", &sql::Credentials::is_password_expired}};

// The main login has no `name`.
json::object encode_password(const std::string& name, const std::string& host,
                             const sql::Credentials& credentials) {
  const sql::PasswordHash& hash = credentials.password_hash;
  json::object password{
      {"name", name},
      {"host", host},
      {"hash", hash ? absl::Base64Escape(std::string(hash->begin(), hash->end())) : ""},
      {"time", credentials.password_change_time.time_since_epoch().count()}};
  for (const auto& [key, member] : kRestrictionFlags) {
    if (credentials.*member) {
      password[key] = true;
    }
  }
  if (credentials.password_lifetime.count() != 0) {
    password["lifetime_days"] = credentials.password_lifetime.count();
  }
  return password;
}

// A password must not admit a client that the original would have refused with it.
void add_restrictions(const json::object& password, sql::Credentials& credentials) {
  for (const auto& [key, member] : kRestrictionFlags) {
    credentials.*member |= get_flag(password, key);
  }
  if (const auto day_count = find_number(password, "lifetime_days")) {
    credentials.password_lifetime = std::chrono::days(*day_count);
  }
}

}  // namespace

OperationResult list_login_passwords(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  TDB_ASSIGN(const engine::Snapshot snapshot, copy.account->get_snapshot());
  sql::CredentialChanges logins;
  TDB_TRY(logins.add_snapshot(snapshot));
  json::array passwords;
  if (logins.main_login) {
    passwords.push_back(encode_password("", "", *logins.main_login));
  }
  for (const auto& [login, credentials] : logins.by_name_and_host) {
    passwords.push_back(encode_password(login.first, login.second, credentials));
  }
  TDB_ASSIGN(const sql::stored::RestoreOrigin origin, sql::read_restore_origin(snapshot));
  json::array ancestors;
  for (const auto& ancestor : origin.ancestors()) {
    ancestors.emplace_back(ancestor.account_id());
  }
  return json::object{{"passwords", std::move(passwords)}, {"ancestors", std::move(ancestors)}};
}

Result<void> apply_later_passwords(const json::value& passwords, sql::LatestCredentials& latest) {
  const Error malformed{ErrorCode::kInvalidArgument, "original_passwords is malformed"};
  if (!passwords.is_array()) {
    return malformed;
  }
  for (const json::value& value : passwords.get_array()) {
    const json::object* password = value.if_object();
    std::string bytes;
    if (password == nullptr || !absl::Base64Unescape(get_text(*password, "hash"), &bytes)) {
      return malformed;
    }
    sql::PasswordHash hash;
    if (!bytes.empty()) {
      if (bytes.size() != hash.emplace().size()) {
        return malformed;
      }
      std::ranges::copy(bytes, hash->begin());
    }
    const std::string name = get_text(*password, "name");
    const auto entry = latest.by_name_and_host.find({name, get_text(*password, "host")});
    if (!name.empty() && entry == latest.by_name_and_host.end()) {
      continue;
    }
    sql::Credentials& credentials = name.empty() ? latest.main_login : entry->second;
    if (const WallTime time{WallTime::duration(get_number(*password, "time"))};
        time > credentials.password_change_time) {
      credentials.replace_password(hash, time);
      add_restrictions(*password, credentials);
    }
  }
  return {};
}

}  // namespace tenantdb::server
