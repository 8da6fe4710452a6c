#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "sql/access/logins.h"
#include "sql/session.h"
#include "sql/session/statement_frame.h"

namespace tenantdb::sql {

// A session's login, as the catalog of the running statement describes it, and the checks of its
// privileges. After the login has been dropped, each check throws error 1045.
class SessionLogin {
 public:
  // `frame` always points to the innermost statement.
  SessionLogin(const SessionIdentity& identity, StatementFrame* const& frame)
      : identity_(identity), frame_(frame) {}

  const Authentication& get_authentication() const { return authentication_; }
  void set_authentication(Authentication authentication) {
    authentication_ = std::move(authentication);
  }
  bool has_current_catalog() const { return catalog_ != nullptr && catalog_->is_current(); }
  // Requires: no statement is running.
  void load_catalog(txn::TransactionManager& transactions);

  // Results are valid until the statement ends.
  CatalogCache& get_catalog() const { return *catalog_; }
  const AccountLimits& get_limits() const { return *limits_; }
  const Login& get_login() const { return get_login(get_definer()); }
  // An empty `definer` stands for the session's own login. A missing one is error 1449.
  const Login& get_login(std::string_view definer) const;
  // Returns the definer of the running program if its privileges apply, and else an empty name.
  std::string_view get_definer() const {
    return frame_->program ? frame_->program->definer : std::string_view();
  }
  std::string get_user() const;
  std::string get_current_user() const;

  bool has_account_privilege(Privilege privilege);
  bool can_see_database(std::string_view database);
  bool can_see_tables(std::string_view database);
  void require_account_privilege(Privilege privilege);
  void require_database_privilege(std::string_view database, Privilege privilege);
  void require_table_privileges(std::string_view database, std::string_view name,
                                Privileges privileges) {
    require_table_privileges(get_definer(), database, name, privileges);
  }
  void require_table_privileges(std::string_view definer, std::string_view database,
                                std::string_view name, Privileges privileges);
  void require_definer_privileges(const ViewScope& scope, std::string_view database,
                                  Privileges privileges);
  void require_lock_privileges(const ViewScope& scope, std::string_view database);
  [[noreturn]] void throw_database_access_denied(std::string_view database);

 private:
  const SessionIdentity& identity_;
  StatementFrame* const& frame_;
  Authentication authentication_;
  // `login_` and `limits_` belong to `catalog_`.
  std::shared_ptr<CatalogCache> catalog_;
  const Login* login_ = nullptr;
  const AccountLimits* limits_ = nullptr;
};

}  // namespace tenantdb::sql
