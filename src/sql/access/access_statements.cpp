#include "sql/access/access_statements.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "sql/access/patterns.h"
#include "sql/access/reserved_names.h"
#include "sql/catalog/annotation.h"
#include "sql/parser/printer.h"
#include "sql/session/session_context.h"
#include "sql/session/storage_exemption.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxLoginNameBytes = 80;
constexpr std::size_t kMaxHostBytes = 60;
constexpr std::size_t kMaxPatternBytes = 256;
constexpr std::size_t kMaxLoginCount = 1000;
constexpr std::size_t kMaxGrantsPerLogin = 4096;

ast::UserName resolve_user(SessionContext& context, const ast::UserName& user) {
  if (!user.name.empty()) {
    return user;
  }
  const Login& login = context.get_session_login().get_login();
  return {login.name, login.host};
}

bool is_login(const Login& login, const ast::UserName& user) {
  return login.name == user.name && login.host == user.host;
}

std::string quote_user(std::string_view name, std::string_view host) {
  return quote_identifier(name) + '@' + quote_identifier(host);
}

std::string format_password_clause(const Login& login) {
  const PasswordHash& hash = login.credentials.password_hash;
  return hash ? fmt::format(" IDENTIFIED BY PASSWORD '{}'", format_password_hash(hash)) : "";
}

std::string format_authentication_clauses(const Login& login) {
  return format_password_clause(login) + (login.credentials.requires_tls ? " REQUIRE SSL" : "");
}

void validate_user(const ast::UserName& user) {
  if (user.name.size() > kMaxLoginNameBytes || user.host.size() > kMaxHostBytes) {
    throw_error(ErrorNumber::kStringTooLong,
                "The user name is longer than {} bytes, or the host name longer than {}",
                kMaxLoginNameBytes, kMaxHostBytes);
  }
  if (std::ranges::any_of(user.name, absl::ascii_iscntrl)) {
    throw_error(ErrorNumber::kUserOperationFailed, "A user name cannot contain control characters");
  }
  if (is_reserved_login_name(user.name)) {
    throw_error(ErrorNumber::kUserOperationFailed,
                "The user name '{}' is reserved, because clients use it by default", user.name);
  }
  if (!is_supported_host(user.host)) {
    throw_not_supported("host names in logins; use an IP address, a pattern or a netmask");
  }
}

bool has_password(const ast::UserSpecification& specification) {
  return specification.password || specification.password_hash;
}

PasswordHash get_password_hash(const ast::UserSpecification& specification) {
  return specification.password_hash ? parse_password_hash(*specification.password_hash)
                                     : hash_password(specification.password.value_or(""));
}

// One statement's changes to logins, which it commits together.
class LoginChange {
 public:
  LoginChange(SessionContext& context, std::string_view operation)
      : context_(context),
        operation_(operation),
        transaction_(context.begin_schema_change()),
        store_(transaction_, txn::LockMode::kExclusive) {}

  // The result is valid until a login is created or dropped.
  Login* find_login(const ast::UserName& user) {
    std::vector<Login>& logins = load_logins(user.name);
    const auto match = std::ranges::find(logins, user.host, &Login::host);
    return match != logins.end() ? &*match : nullptr;
  }

  Login& create_login(const ast::UserName& user) {
    context_.get_session_login().require_account_privilege(kCreateUserPrivilege);
    validate_user(user);
    std::vector<Login>& logins = load_logins(user.name);
    // A second host for the main login's name could lock it out.
    if (!logins.empty() && logins.front().is_main) {
      throw_failure(user);
    }
    if (store_.list_logins().size() + created_users_.size() >= kMaxLoginCount) {
      throw_failure(user, fmt::format(": an account can have {} logins", kMaxLoginCount));
    }
    created_users_.push_back(user);
    logins.push_back({.name = std::string(user.name),
                      .host = std::string(user.host),
                      .id = context_.get_runtime().generate_random()});
    return logins.back();
  }

  void drop_login(const ast::UserName& user) {
    std::erase_if(load_logins(user.name), [this, &user](const Login& login) {
      if (login.is_main) {
        throw_failure(user, ": the account's main login cannot be dropped");
      }
      return login.host == user.host;
    });
  }

  void set_password(Login& login, const ast::UserSpecification& specification) {
    if (!is_login(context_.get_session_login().get_login(), {login.name, login.host})) {
      context_.get_session_login().require_account_privilege(kCreateUserPrivilege);
      if (login.is_main) {
        throw_failure({login.name, login.host}, ": only the main login can change its password");
      }
    }
    const PasswordHash hash = get_password_hash(specification);
    // The output of SHOW GRANTS repeats the hash, and importing it must not renew the password.
    if (specification.password_hash && hash == login.credentials.password_hash) {
      return;
    }
    login.credentials.password_hash = hash;
    login.credentials.is_password_expired = false;
    login.credentials.password_change_time = context_.get_runtime().get_wall_time();
  }

  void set_options(Login& login, const ast::LoginOptions& options) {
    if (options == ast::LoginOptions()) {
      return;
    }
    context_.get_session_login().require_account_privilege(kCreateUserPrivilege);
    if (login.is_main &&
        (!context_.get_session_login().get_login().is_main || options.is_locked == true ||
         options.expires_password || options.password_lifetime_days > 0)) {
      throw_failure({login.name, login.host}, ": the account's main login cannot be locked out");
    }
    Credentials& credentials = login.credentials;
    credentials.requires_tls = options.requires_tls.value_or(credentials.requires_tls);
    credentials.is_locked = options.is_locked.value_or(credentials.is_locked);
    credentials.is_password_expired |= options.expires_password;
    if (options.password_lifetime_days) {
      credentials.password_lifetime = std::chrono::days(*options.password_lifetime_days);
      if (credentials.password_change_time == WallTime()) {
        credentials.password_change_time = context_.get_runtime().get_wall_time();
      }
    }
  }

  // Fails, or with `is_tolerated` only leaves a note.
  void report_failure(const ast::UserName& user, bool is_tolerated) {
    context_.report_failure(is_tolerated, ErrorNumber::kUserOperationFailed,
                            describe_failure(user));
  }

  [[noreturn]] void throw_failure(const ast::UserName& user, std::string_view reason = {}) const {
    throw_error(ErrorNumber::kUserOperationFailed, "{}{}", describe_failure(user), reason);
  }

  // Names are claimed last, so that an invalid statement claims none.
  void commit(bool adds_grants = false) {
    const StorageExemption exemption(context_.get_transactions(),
                                     created_users_.empty() && !adds_grants);
    try {
      claim_names();
      write_logins();
    } catch (const StorageError& error) {
      // After these errors the statement runs again on the new owner, or may have committed.
      const ErrorCode code = error.cause().code;
      if (code != ErrorCode::kNotOwner && code != ErrorCode::kOutcomeUnknown) {
        release_claimed_names();
      }
      throw;
    } catch (const SqlError&) {
      release_claimed_names();
      throw;
    }
  }

  std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    for (const auto& [name, logins] : logins_by_name_) {
      names.push_back(name);
    }
    return names;
  }

 private:
  void claim_names() {
    for (const ast::UserName& user : created_users_) {
      Result<void> claim = context_.get_host().claim_login_name(user.name);
      if (claim.has_error(ErrorCode::kAlreadyExists)) {
        throw_failure(user,
                      ": the name is another account's login, or starts with another account's "
                      "name and an underscore");
      }
      get_or_throw(std::move(claim));
    }
  }

  void release_claimed_names() {
    if (!created_users_.empty()) {
      context_.get_transactions().discard_transaction();
      release_unused_login_names(context_, list_names());
    }
  }

  // The change log gets the operation and the names, but no password.
  void write_logins() {
    std::string annotation(operation_);
    for (const auto& [name, logins] : logins_by_name_) {
      store_.put_logins(name, logins);
      annotation += ' ' + quote_identifier(name);
    }
    get_or_throw(
        transaction_.set_annotation(kSystemDatabase, encode_annotation({std::move(annotation)})));
    context_.get_transactions().commit();
  }

  std::vector<Login>& load_logins(std::string_view name) {
    const auto [entry, is_new] = logins_by_name_.try_emplace(std::string(name));
    if (is_new) {
      entry->second = store_.find_logins(name);
    }
    return entry->second;
  }

  std::string describe_failure(const ast::UserName& user) const {
    return fmt::format("Operation {} failed for '{}'@'{}'", operation_, user.name, user.host);
  }

  SessionContext& context_;
  std::string_view operation_;
  txn::Transaction& transaction_;
  LoginStore store_;
  std::vector<ast::UserName> created_users_;
  std::map<std::string, std::vector<Login>> logins_by_name_;
};

// A pattern in a grant is covered only by a grant on the same pattern, or on the account, unless
// it has no wildcard.
void require_grant_option(SessionContext& context, const ast::Grant& statement,
                          std::string_view pattern, Privileges privileges) {
  const Login& login = context.get_session_login().get_login();
  Privileges held = login.account_privileges;
  if (statement.level == ast::Grant::Level::kDatabase) {
    if (pattern.find_first_of("%_\\") == std::string_view::npos) {
      held = login.get_privileges(pattern);
    } else if (const auto grant = login.database_privileges.find(pattern);
               grant != login.database_privileges.end()) {
      held |= grant->second;
    }
  }
  if (((privileges | kGrantPrivilege) & ~held) != 0) {
    context.get_session_login().throw_database_access_denied(pattern.empty() ? "*" : pattern);
  }
}

void revoke_privileges(Login& login, const ast::Grant& statement, std::string_view pattern,
                       Privileges privileges) {
  if (statement.level == ast::Grant::Level::kEverywhere) {
    login.account_privileges = 0;
    login.database_privileges.clear();
  } else if (statement.level == ast::Grant::Level::kAccount) {
    login.account_privileges &= ~privileges;
  } else if (const auto grant = login.database_privileges.find(pattern);
             grant == login.database_privileges.end()) {
    throw_error(ErrorNumber::kNoSuchGrant,
                "There is no such grant defined for user '{}' on host '{}'", login.name,
                login.host);
  } else if ((grant->second &= ~privileges) == 0) {
    login.database_privileges.erase(grant);
  }
}

void grant_privileges(Login& login, const ast::Grant& statement, std::string_view pattern,
                      Privileges privileges) {
  if (statement.level == ast::Grant::Level::kAccount) {
    login.account_privileges |= privileges;
  } else if (privileges != 0) {
    login.database_privileges[std::string(pattern)] |= privileges;
  }
  if (login.database_privileges.size() > kMaxGrantsPerLogin || pattern.size() > kMaxPatternBytes) {
    throw_error(ErrorNumber::kUserLimitReached,
                "A login can have {} grants, on patterns of up to {} bytes", kMaxGrantsPerLogin,
                kMaxPatternBytes);
  }
}

}  // namespace

// The names' keys stay locked meanwhile, so that a concurrent CREATE USER cannot lose its claim.
void release_unused_login_names(SessionContext& context, std::span<const std::string> names) {
  TransactionControl& transactions = context.get_transactions();
  transactions.avoid_implicit_begin();
  try {
    LoginStore store(context.get_transactions().get_main_transaction(), txn::LockMode::kExclusive);
    for (const std::string& name : names) {
      if (store.find_logins(name).empty()) {
        get_or_throw(context.get_host().release_login_name(name));
      }
    }
    transactions.commit();
  } catch (const SqlError& error) {
    // The next owner completes the statement.
    get_or_throw(transactions.get_manager().confirm_serving());
    transactions.discard_transaction();
    context.add_note(error.number(),
                     "A login name stays reserved until DROP USER IF EXISTS: " + error.message());
  }
}

void create_users(SessionContext& context, const ast::CreateUser& statement) {
  context.get_session_login().require_account_privilege(kCreateUserPrivilege);
  LoginChange change(context, "CREATE USER");
  for (const ast::UserSpecification& specification : statement.users) {
    const ast::UserName user = resolve_user(context, specification.user);
    if (statement.or_replace) {
      change.drop_login(user);
    }
    if (change.find_login(user) != nullptr) {
      change.report_failure(user, statement.if_not_exists);
    } else {
      Login& login = change.create_login(user);
      change.set_password(login, specification);
      change.set_options(login, statement.options);
    }
  }
  change.commit();
}

void alter_users(SessionContext& context, const ast::AlterUser& statement) {
  LoginChange change(context, "ALTER USER");
  for (const ast::UserSpecification& specification : statement.users) {
    const ast::UserName user = resolve_user(context, specification.user);
    if (!is_login(context.get_session_login().get_login(), user)) {
      context.get_session_login().require_account_privilege(kCreateUserPrivilege);
    }
    Login* const login = change.find_login(user);
    if (login == nullptr) {
      change.report_failure(user, statement.if_exists);
      continue;
    }
    if (has_password(specification)) {
      change.set_password(*login, specification);
    }
    change.set_options(*login, statement.options);
  }
  change.commit();
}

void drop_users(SessionContext& context, const ast::DropUser& statement) {
  context.get_session_login().require_account_privilege(kCreateUserPrivilege);
  LoginChange change(context, "DROP USER");
  for (const ast::UserName& name : statement.users) {
    const ast::UserName user = resolve_user(context, name);
    if (change.find_login(user) == nullptr) {
      change.report_failure(user, statement.if_exists);
    } else {
      change.drop_login(user);
    }
  }
  context.get_commit_description().dropped_login_names = change.list_names();
  change.commit();
  release_unused_login_names(context, change.list_names());
}

void change_grants(SessionContext& context, const ast::Grant& statement) {
  const bool is_for_database = statement.level == ast::Grant::Level::kDatabase;
  const std::string_view pattern =
      is_for_database ? context.resolve_database(statement.database) : "";
  const Privileges privileges = parse_privileges(
      statement.privileges, is_for_database ? kDatabasePrivileges : kAccountPrivileges);
  require_grant_option(context, statement, pattern, privileges);
  LoginChange change(context, statement.is_revoke ? "REVOKE" : "GRANT");
  for (const ast::UserSpecification& specification : statement.users) {
    const ast::UserName user = resolve_user(context, specification.user);
    Login* login = change.find_login(user);
    if (login == nullptr && (statement.is_revoke || !has_password(specification))) {
      throw_error(statement.is_revoke ? ErrorNumber::kNoSuchGrant : ErrorNumber::kUnknownUser,
                  "Can't find any matching row in the user table for '{}'@'{}'", user.name,
                  user.host);
    }
    login = login != nullptr ? login : &change.create_login(user);
    if (has_password(specification)) {
      change.set_password(*login, specification);
    }
    change.set_options(*login, statement.options);
    if (!statement.is_revoke) {
      grant_privileges(*login, statement, pattern, privileges);
    } else if (login->is_main) {
      change.throw_failure(user, ": the account's main login keeps every privilege");
    } else {
      revoke_privileges(*login, statement, pattern, privileges);
    }
  }
  change.commit(/*adds_grants=*/!statement.is_revoke);
}

std::vector<Login> list_visible_logins(SessionContext& context) {
  if (!context.get_session_login().has_account_privilege(kCreateUserPrivilege)) {
    return {context.get_session_login().get_login()};
  }
  return LoginStore(context.get_catalog_transaction(), txn::LockMode::kNone).list_logins();
}

Login get_visible_login(SessionContext& context, const ast::UserName& user) {
  if (is_login(context.get_session_login().get_login(), resolve_user(context, user))) {
    return context.get_session_login().get_login();
  }
  context.get_session_login().require_account_privilege(kCreateUserPrivilege);
  for (Login& login :
       LoginStore(context.get_catalog_transaction(), txn::LockMode::kNone).find_logins(user.name)) {
    if (is_login(login, user)) {
      return std::move(login);
    }
  }
  throw_error(ErrorNumber::kNoSuchGrant,
              "There is no such grant defined for user '{}' on host '{}'", user.name, user.host);
}

std::string format_create_user(const Login& login) {
  const Credentials& credentials = login.credentials;
  std::string text =
      "CREATE USER " + quote_user(login.name, login.host) + format_authentication_clauses(login);
  if (credentials.is_locked) {
    text += " ACCOUNT LOCK";
  }
  if (credentials.is_password_expired) {
    text += " PASSWORD EXPIRE";
  }
  if (credentials.password_lifetime.count() != 0) {
    text += fmt::format(" PASSWORD EXPIRE INTERVAL {} DAY", credentials.password_lifetime.count());
  }
  return text;
}

std::vector<std::string> format_grants(const Login& login) {
  std::vector<std::string> lines;
  const auto add_line = [&](Privileges privileges, Privileges all, std::string_view database,
                            std::string_view authentication) {
    lines.push_back(fmt::format("GRANT {} ON {}.* TO {}{}{}", format_privileges(privileges, all),
                                database, quote_user(login.name, login.host), authentication,
                                (privileges & kGrantPrivilege) != 0 ? " WITH GRANT OPTION" : ""));
  };
  add_line(login.account_privileges, kAccountPrivileges, "*", format_authentication_clauses(login));
  for (const auto& [pattern, privileges] : login.database_privileges) {
    add_line(privileges, kDatabasePrivileges, quote_identifier(pattern), "");
  }
  return lines;
}

}  // namespace tenantdb::sql
