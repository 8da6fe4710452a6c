#include "sql/session/session_login.h"

#include "sql/show/information_schema.h"

namespace tenantdb::sql {

void SessionLogin::load_catalog(txn::TransactionManager& transactions) {
  std::shared_ptr<CatalogCache> catalog = CatalogCache::get_current(transactions);
  const std::string& name = identity_.login_name;
  const Login* login =
      authentication_.login
          ? find_cached_login(*catalog, name, identity_.client_host, *authentication_.login)
          : find_cached_login(*catalog, name, identity_.client_host);
  limits_ = &get_cached_limits(*catalog);
  login_ = login;
  catalog_ = std::move(catalog);
}

std::string SessionLogin::get_user() const {
  return identity_.login_name + '@' + identity_.client_host;
}

std::string SessionLogin::get_current_user() const {
  return login_ != nullptr || !get_definer().empty() ? get_login().get_qualified_name()
                                                     : get_user();
}

const Login& SessionLogin::get_login(std::string_view definer) const {
  if (!definer.empty()) [[unlikely]] {
    const Login* login = find_cached_definer(*catalog_, definer);
    if (login == nullptr) {
      throw_unknown_definer(definer);
    }
    return *login;
  }
  if (login_ == nullptr) [[unlikely]] {
    throw_error(ErrorNumber::kAccessDenied, "Access denied for user '{}'@'{}': it has been dropped",
                identity_.login_name, identity_.client_host);
  }
  return *login_;
}

bool SessionLogin::has_account_privilege(Privilege privilege) {
  return (get_login().account_privileges & privilege) != 0;
}

bool SessionLogin::can_see_database(std::string_view database) {
  return (get_login().get_privileges(database) & kDatabasePrivileges) != 0 ||
         is_information_schema(database);
}

bool SessionLogin::can_see_tables(std::string_view database) {
  constexpr Privileges kTablePrivileges =
      kDatabasePrivileges & ~(kTemporaryTablesPrivilege | kLockTablesPrivilege | kExecutePrivilege |
                              kCreateRoutinePrivilege | kAlterRoutinePrivilege | kEventPrivilege);
  return (get_login().get_privileges(database) & kTablePrivileges) != 0 ||
         is_information_schema(database);
}

void SessionLogin::require_account_privilege(Privilege privilege) {
  if (!has_account_privilege(privilege)) {
    throw_error(ErrorNumber::kPrivilegeRequired,
                "Access denied; you need (at least one of) the {} privilege(s) for this operation",
                list_privilege_names(privilege).front());
  }
}

void SessionLogin::require_database_privilege(std::string_view database, Privilege privilege) {
  if ((get_login().get_privileges(database) & privilege) == 0 || is_information_schema(database)) {
    throw_database_access_denied(database);
  }
}

void SessionLogin::require_table_privileges(std::string_view definer, std::string_view database,
                                            std::string_view name, Privileges privileges) {
  if (is_information_schema(database)) [[unlikely]] {
    if ((privileges & ~kSelectPrivilege) != 0) {
      throw_database_access_denied(database);
    }
    return;
  }
  const Login& login = get_login(definer);
  const Privileges missing = privileges & ~login.get_privileges(database);
  if (missing != 0) [[unlikely]] {
    throw_error(ErrorNumber::kTableAccessDenied,
                "{} command denied to user '{}'@'{}' for table `{}`.`{}`",
                format_privileges(missing, kAccountPrivileges), login.name,
                definer.empty() ? identity_.client_host : login.host, database, name);
  }
}

void SessionLogin::require_definer_privileges(const ViewScope& scope, std::string_view database,
                                              Privileges privileges) {
  const std::string_view definer = scope.definer;
  const Login* login = find_cached_definer(*catalog_, definer);
  if (login == nullptr) {
    if (scope.allows_missing_definer && (privileges & ~get_login().get_privileges(database)) == 0) {
      return;
    }
    throw_unknown_definer(definer);
  }
  if ((privileges & ~login->get_privileges(database)) != 0) {
    throw_error(ErrorNumber::kViewInvalid,
                "The view's definer '{}' lacks the rights to use its tables", definer);
  }
}

// As in MariaDB, either the session's login or the view's definer needs them.
void SessionLogin::require_lock_privileges(const ViewScope& scope, std::string_view database) {
  const auto may_lock = [database](const Login* login) {
    constexpr Privileges kRequired = kSelectPrivilege | kLockTablesPrivilege;
    return login != nullptr && (kRequired & ~login->get_privileges(database)) == 0;
  };
  if (!may_lock(&get_login()) &&
      (scope.definer.empty() || !may_lock(find_cached_definer(*catalog_, scope.definer)))) {
    throw_error(ErrorNumber::kViewInvalid,
                "The view's definer and invoker lack the rights to lock its tables");
  }
}

void SessionLogin::throw_database_access_denied(std::string_view database) {
  throw_error(ErrorNumber::kDatabaseAccessDenied,
              "Access denied for user '{}'@'{}' to database '{}'", get_login().name,
              get_login().host, database);
}

}  // namespace tenantdb::sql
