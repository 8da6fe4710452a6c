#pragma once

#include <string_view>

#include "sql/inspect.h"

// An operator's changes to an account's system database. The contract of sql/inspect.h applies.
namespace tenantdb::sql {

// A suspended account admits no session. The first overload is cached.
Result<bool> is_account_suspended(txn::TransactionManager& transactions,
                                  std::string_view login_name = {});
Result<bool> is_account_suspended(const engine::Snapshot& snapshot);
Result<void> set_account_suspended(txn::TransactionManager& transactions, bool is_suspended);

// Gives all hosts of `login_name` an unexpired password. kNotFound if there is no such login.
// The fence is a suspension that only this function ends, and that exempts one login. Throws
// SqlError.
void set_export_fence(txn::Transaction& transaction, std::string_view exempt_login, bool is_fenced);
Result<void> set_login_password(txn::TransactionManager& transactions, std::string_view login_name,
                                const PasswordHash& password_hash, WallTime now);

}  // namespace tenantdb::sql
