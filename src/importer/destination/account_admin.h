#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tenantdb::importer {

// The operator's access to the destination account, which need not exist yet.
class AccountAdmin {
 public:
  virtual ~AccountAdmin() = default;

  virtual Result<void> create_account(const std::string& password) = 0;
  // Calls the admin API of the account's owner. Fails with kNotFound if there is no such account.
  virtual Result<boost::json::object> call_owner(std::string_view operation,
                                                 boost::json::object parameters) = 0;
  // The owner's HOST:PORT.
  virtual Result<std::string> get_sql_address() = 0;
  // Fails with kAlreadyExists if any account of `account_name` cannot have that login. Thread-safe.
  virtual Result<void> check_login_name(const std::string& account_name,
                                        const std::string& login_name) = 0;
};

}  // namespace tenantdb::importer
