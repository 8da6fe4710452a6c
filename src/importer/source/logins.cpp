#include "importer/source/logins.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/pending/disjoint_sets.hpp>

#include "sql/access/patterns.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

namespace json = boost::json;
using sql::quote_identifier;

struct PrivilegeColumn {
  std::string_view column;
  std::string_view privilege;
};

constexpr PrivilegeColumn kPrivilegeColumns[] = {
    {"Select_priv", "SELECT"},
    {"Insert_priv", "INSERT"},
    {"Update_priv", "UPDATE"},
    {"Delete_priv", "DELETE"},
    {"Create_priv", "CREATE"},
    {"Drop_priv", "DROP"},
    {"Grant_priv", "GRANT OPTION"},
    {"References_priv", "REFERENCES"},
    {"Index_priv", "INDEX"},
    {"Alter_priv", "ALTER"},
    {"Create_tmp_table_priv", "CREATE TEMPORARY TABLES"},
    {"Lock_tables_priv", "LOCK TABLES"},
    {"Create_view_priv", "CREATE VIEW"},
    {"Show_view_priv", "SHOW VIEW"},
    {"Create_routine_priv", "CREATE ROUTINE"},
    {"Alter_routine_priv", "ALTER ROUTINE"},
    {"Execute_priv", "EXECUTE"},
    {"Event_priv", "EVENT"},
    {"Trigger_priv", "TRIGGER"},
};

constexpr std::string_view kResourceLimits[] = {"max_questions", "max_updates", "max_connections",
                                                "max_user_connections", "max_statement_time"};

// In `access` of mysql.global_priv: CREATE, DROP, INDEX, ALTER, EXECUTE, CREATE VIEW,
// CREATE ROUTINE, ALTER ROUTINE, EVENT and TRIGGER.
constexpr std::uint64_t kGlobalDdlMask = 1U << 4 | 1U << 5 | 1U << 12 | 1U << 13 | 1U << 18 |
                                         1U << 21 | 1U << 23 | 1U << 24 | 1U << 26 | 1U << 27;

// The value of ssl_type for REQUIRE SSL. Higher ones need a client certificate.
constexpr double kRequiresTls = 1;

// The JSON object that describes a login in mysql.global_priv.
class LoginAttributes {
 public:
  explicit LoginAttributes(const std::string& text) : members_(json::parse(text).as_object()) {}

  double get_number(std::string_view key, double absent_value = 0) const {
    const json::value* value = members_.if_contains(key);
    return value != nullptr && value->is_number() ? value->to_number<double>() : absent_value;
  }

  std::string get_text(std::string_view key) const {
    const json::value* value = members_.if_contains(key);
    return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
  }

  bool is_locked() const {
    const json::value* value = members_.if_contains("account_locked");
    return value != nullptr && *value == true;
  }

  // IDENTIFIED VIA a OR b. The method that the other members describe is an empty element.
  bool has_alternative_method() const {
    const json::value* value = members_.if_contains("auth_or");
    return value != nullptr && value->is_array() && value->get_array().size() > 1;
  }

  std::string get_password_hash() const { return get_text("authentication_string"); }
  bool requires_tls() const { return get_number("ssl_type") >= kRequiresTls; }
  // MAX_USER_CONNECTIONS -1 refuses every connection.
  bool is_disabled() const { return is_locked() || get_number("max_user_connections") < 0; }
  bool is_password_expired() const { return get_number("password_last_changed", 1) == 0; }

 private:
  json::object members_;
};

void check_attributes(const std::string& login, const LoginAttributes& attributes,
                      Findings& findings) {
  if (const std::string plugin = attributes.get_text("plugin");
      !plugin.empty() && plugin != "mysql_native_password") {
    findings.add_blocker(
        "login {} uses the plugin {}; give it a mysql_native_password, or name it in --skip-logins",
        login, plugin);
  } else if (attributes.has_alternative_method()) {
    findings.add_blocker(
        "login {} has several authentication methods; give it one mysql_native_password, or name "
        "it in --skip-logins",
        login);
  }
  if (attributes.get_number("ssl_type") > kRequiresTls) {
    findings.add_blocker("login {} requires a client certificate, which is not supported", login);
  }
  if (attributes.get_number("password_lifetime") > 0 && !attributes.is_password_expired()) {
    findings.add_warning("the password of login {} does not keep its expiry date", login);
  }
  if (attributes.get_number("access") != 0) {
    findings.add_warning("the global privileges of login {} are not imported", login);
  }
  if (std::ranges::any_of(kResourceLimits,
                          [&](auto key) { return attributes.get_number(key) != 0; })) {
    findings.add_warning("the resource limits of login {} are not imported; use `account limits`",
                         login);
  }
}

std::string format_create_user(const std::string& login, const LoginAttributes& attributes) {
  std::string text =
      fmt::format("CREATE OR REPLACE USER {} IDENTIFIED BY PASSWORD {}{} ACCOUNT LOCK", login,
                  sql::quote_string(attributes.get_password_hash()),
                  attributes.requires_tls() ? " REQUIRE SSL" : "");
  if (const double day_count = attributes.get_number("password_lifetime"); day_count > 0) {
    text += fmt::format(" PASSWORD EXPIRE INTERVAL {} DAY", day_count);
  }
  return attributes.is_password_expired() ? text + " PASSWORD EXPIRE" : text;
}

std::string format_privileges(std::string_view flags) {
  std::string text = "USAGE";
  for (std::size_t index = 0; index < flags.size(); ++index) {
    if (flags[index] == 'Y') {
      text.append(", ").append(kPrivilegeColumns[index].privilege);
    }
  }
  return text;
}

void set_main_login(const std::string& login, const LoginAttributes& attributes,
                    AccountLogins& logins, Findings& findings) {
  const std::string hash = attributes.get_password_hash();
  if (hash.empty() || attributes.is_disabled() || attributes.is_password_expired() ||
      logins.main_password_hash.value_or(hash) != hash) {
    findings.add_blocker(
        "login {} cannot become the main login: it is locked, or its password is empty, expired or "
        "differs between hosts; choose another account name",
        login);
  }
  findings.add_warning("login {} becomes the main login, with every privilege and from any host",
                       login);
  logins.main_password_hash = hash;
  logins.main_requires_tls |= attributes.requires_tls();
}

bool is_system_database(std::string_view name) {
  return name == "mysql" || name == "sys" || name == "information_schema" ||
         name == "performance_schema";
}

}  // namespace

std::string quote_login(std::string_view name, std::string_view host) {
  return quote_identifier(name) + '@' + quote_identifier(host);
}

bool GrantTables::User::can_use(const std::string& database) const {
  return std::ranges::any_of(
      grants, [&](const Grant& grant) { return sql::matches_pattern(database, grant.pattern); });
}

bool GrantTables::User::can_run_ddl(const std::string& database) const {
  return has_global_ddl || std::ranges::any_of(grants, [&](const Grant& grant) {
           return grant.allows_ddl && sql::matches_pattern(database, grant.pattern);
         });
}

bool GrantTables::User::is_locked() const {
  return std::ranges::all_of(attributes_by_host, [](const auto& entry) {
    return LoginAttributes(entry.second).is_locked();
  });
}

bool GrantTables::has_outside_caller(const std::string& database,
                                     const AccountLogins& logins) const {
  return public_user_.can_run_ddl(database) || std::ranges::any_of(users_, [&](const auto& entry) {
           const auto& [name, user] = entry;
           return !user.is_administrator && !logins.names.contains(name) &&
                  user.can_run_ddl(database) && !user.is_locked();
         });
}

Result<GrantTables> GrantTables::read(Connection& source,
                                      std::span<const std::string> fenced_logins) {
  GrantTables tables;
  TDB_ASSIGN(const auto databases, source.query_rows("SHOW DATABASES"));
  for (const Row& row : databases) {
    if (!is_system_database(row[0])) {
      tables.databases_.push_back(row[0]);
    }
  }
  // The low four bits of `access` are SELECT, INSERT, UPDATE and DELETE. The attributes get the
  // effective password lifetime, and the time 0 for a password that has outlived it.
  TDB_ASSIGN(const auto logins, source.query_rows(R"(
      WITH lifetimes AS (
        SELECT User, Host, Priv,
               IFNULL(NULLIF(CAST(JSON_VALUE(Priv, '$.password_lifetime') AS SIGNED), -1),
                      @@global.default_password_lifetime) AS days,
               CAST(JSON_VALUE(Priv, '$.password_last_changed') AS SIGNED) AS change_time
        FROM mysql.global_priv WHERE User <> '' AND Host <> ''),
      logins AS (
        SELECT User, Host, JSON_SET(Priv, '$.password_lifetime', days, '$.password_last_changed',
          IF(days > 0 AND UNIX_TIMESTAMP() >= change_time + days * 86400, 0, change_time)) AS Priv
        FROM lifetimes)
      SELECT User, Host, Priv, CAST(JSON_VALUE(Priv, '$.access') AS UNSIGNED) & 15 > 0,
             JSON_REMOVE(Priv, '$.account_locked')
      FROM logins)"));
  for (const Row& row : logins) {
    User& user = tables.users_[row[0]];
    const bool is_fenced = std::ranges::count(fenced_logins, quote_login(row[0], row[1])) > 0;
    user.attributes_by_host[row[1]] = is_fenced ? row[4] : row[2];
    user.is_administrator |= row[3] == "1";
  }
  std::string flags = "''";
  for (const PrivilegeColumn& entry : kPrivilegeColumns) {
    flags.append(", ").append(entry.column);
  }
  // A role is a user without a host. The databases of table and routine grants are not patterns.
  // A row without a database stands for global DDL privileges other than an administrator's.
  TDB_ASSIGN(const auto grants, source.query_rows(fmt::format(
                                    R"(WITH RECURSIVE direct AS (
           SELECT User, Host, Db, CONCAT({}) AS flags,
             'Y' IN (Create_priv, Drop_priv, Alter_priv, Trigger_priv, Index_priv, Event_priv,
               Create_view_priv, Create_routine_priv, Alter_routine_priv, Execute_priv)
               AS allows_ddl FROM mysql.db WHERE Db <> ''
           UNION ALL SELECT User, Host, '', '', TRUE FROM mysql.global_priv
             WHERE CAST(JSON_VALUE(Priv, '$.access') AS UNSIGNED) & {} > 0
               AND CAST(JSON_VALUE(Priv, '$.access') AS UNSIGNED) & 15 = 0
           UNION ALL SELECT User, Host, REPLACE(Db, '_', '\\_'), '',
             Table_priv REGEXP 'Create|Drop|Alter|Trigger|Index' FROM mysql.tables_priv
           UNION ALL SELECT User, Host, REPLACE(Db, '_', '\\_'), '', TRUE FROM mysql.procs_priv
           UNION ALL SELECT User, Host, '%', '', FALSE FROM mysql.global_priv
             WHERE (User = '' OR (User = 'PUBLIC' AND Host = ''))
               AND CAST(JSON_VALUE(Priv, '$.access') AS UNSIGNED) & 15 > 0),
         roles AS (
           SELECT User, Host, Role FROM mysql.roles_mapping
           UNION SELECT roles.User, roles.Host, nested.Role FROM roles
             JOIN mysql.roles_mapping nested ON nested.User = roles.Role AND nested.Host = '')
         SELECT * FROM direct WHERE Host <> '' OR User IN ('', 'PUBLIC')
         UNION ALL SELECT roles.User, roles.Host, Db, '', allows_ddl FROM roles
           JOIN direct ON direct.User = roles.Role AND direct.Host = '')",
                                    flags, kGlobalDdlMask)));
  for (const Row& row : grants) {
    const bool is_public = row[0].empty() || (row[0] == "PUBLIC" && row[1].empty());
    const auto entry = tables.users_.find(row[0]);
    if (!is_public && entry == tables.users_.end()) {
      continue;
    }
    User& user = is_public ? tables.public_user_ : entry->second;
    if (row[2].empty()) {
      user.has_global_ddl = true;
    } else {
      user.grants.push_back({row[1], row[2], row[3], row[4] == "1"});
    }
  }
  return tables;
}

void GrantTables::add_user(const std::string& name, const User& user, bool is_main,
                           AccountLogins& logins, Findings& findings) {
  if (!is_main && std::ranges::count(user.grants, "", &Grant::flags) > 0) {
    findings.add_blocker(
        "login {} has a role, or privileges on tables, columns or routines; grant them on "
        "databases, or name it in --skip-logins",
        quote_identifier(name));
  }
  for (const Grant& grant : user.grants) {
    if (!is_main && !user.attributes_by_host.contains(grant.host)) {
      findings.add_blocker(
          "the grant on {} names {}@{}, which is no login; grant it to that user's logins, and "
          "delete its row from mysql.db",
          quote_identifier(grant.pattern), quote_identifier(name), quote_identifier(grant.host));
    }
  }
  for (const auto& [host, text] : user.attributes_by_host) {
    const LoginAttributes attributes(text);
    const std::string login = quote_login(name, host);
    check_attributes(login, attributes, findings);
    if (!user.is_administrator) {
      logins.names.insert(name);
      if (!attributes.is_locked()) {
        logins.unlocked_logins.push_back(login);
      }
    }
    if (is_main) {
      set_main_login(login, attributes, logins, findings);
      continue;
    }
    std::string definition = format_create_user(login, attributes);
    for (const Grant& grant : user.grants) {
      if (grant.host == host) {
        definition += fmt::format("; GRANT {} ON {}.* TO {}", format_privileges(grant.flags),
                                  quote_identifier(grant.pattern), login);
      }
    }
    logins.other_logins.push_back({login, attributes.is_disabled(), std::move(definition)});
  }
}

// Only a locked login is kept from reading stale rows, and from DDL, which fires no trigger.
void GrantTables::check_unfenced_access(const AccountScope& scope, AccountLogins& logins,
                                        Findings& findings) const {
  for (const std::string& database : scope.databases) {
    if (public_user_.can_use(database) || public_user_.has_global_ddl) {
      findings.add_blocker(
          "PUBLIC or the anonymous user has privileges on database {}; grant them to the "
          "account's logins instead",
          quote_identifier(database));
    }
    for (const auto& entry : users_) {
      const auto& [name, user] = entry;
      const auto can_use = [&entry](const auto& other) { return entry.second.can_use(other); };
      if (user.is_administrator || !user.can_run_ddl(database) ||
          (std::ranges::count(scope.skipped_logins, name) == 0 &&
           std::ranges::any_of(scope.databases, can_use))) {
        continue;
      }
      logins.skipped_ddl_names.insert(name);
      if (!user.is_locked()) {
        findings.add_blocker(
            "the seal cannot stop TRUNCATE or DDL of the skipped login {}; lock it, or revoke its "
            "CREATE, DROP, ALTER, TRIGGER, INDEX, EVENT, CREATE VIEW, CREATE ROUTINE, "
            "ALTER ROUTINE and EXECUTE on database {} and on *.*",
            quote_identifier(name), quote_identifier(database));
      }
    }
  }
}

AccountLogins GrantTables::select_logins(const AccountScope& scope, Findings& findings) const {
  AccountLogins logins;
  check_unfenced_access(scope, logins, findings);
  for (const auto& entry : users_) {
    const auto& [name, user] = entry;
    const auto can_use = [&entry](const auto& database) { return entry.second.can_use(database); };
    const bool is_main = name == scope.name;
    if (user.is_administrator) {
      logins.administrator_names.insert(name);
    }
    if (std::ranges::count(scope.skipped_logins, name) > 0 ||
        !(std::ranges::any_of(scope.databases, can_use) || (is_main && user.is_administrator))) {
      continue;
    }
    if (user.is_administrator && !is_main) {
      findings.add_warning("login {} has privileges on all databases, and is not imported",
                           quote_identifier(name));
      continue;
    }
    const auto other = std::ranges::find_if(databases_, [&](const std::string& database) {
      return can_use(database) && std::ranges::count(scope.databases, database) == 0;
    });
    if (other != databases_.end() && !user.is_administrator) {
      findings.add_blocker(
          "login {} also has privileges on database {}; add that to --databases, or name the login "
          "in --skip-logins",
          quote_identifier(name), quote_identifier(*other));
    }
    add_user(name, user, is_main, logins, findings);
  }
  return logins;
}

std::vector<AccountScope> GrantTables::list_accounts(
    const std::vector<std::string>& skipped_logins) const {
  boost::disjoint_sets_with_storage<> groups(databases_.size());
  std::map<std::string, std::size_t> first_database_by_user;
  for (const auto& [name, user] : users_) {
    if (user.is_administrator || std::ranges::count(skipped_logins, name) > 0) {
      continue;
    }
    for (std::size_t index = 0; index < databases_.size(); ++index) {
      if (user.can_use(databases_[index])) {
        groups.union_set(first_database_by_user.emplace(name, index).first->second, index);
      }
    }
  }
  std::map<std::size_t, AccountScope> accounts_by_group;
  for (const auto& [name, index] : first_database_by_user) {
    accounts_by_group.emplace(groups.find_set(index), AccountScope{name, {}, skipped_logins});
  }
  for (std::size_t index = 0; index < databases_.size(); ++index) {
    const AccountScope unused_database{databases_[index], {}, skipped_logins};
    accounts_by_group.emplace(groups.find_set(index), unused_database)
        .first->second.databases.push_back(databases_[index]);
  }
  std::vector<AccountScope> accounts;
  for (auto& entry : accounts_by_group) {
    accounts.push_back(std::move(entry.second));
  }
  std::ranges::sort(accounts, {}, &AccountScope::name);
  return accounts;
}

}  // namespace tenantdb::importer
