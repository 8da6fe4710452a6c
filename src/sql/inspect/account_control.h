#pragma once

#include <string_view>

#include "sql/inspect.h"

// An operator's changes to an account's system database. The contract of sql/inspect.h applies.
namespace tenantdb::sql {

// A suspended account admits no session. The first overload is cached.
Result<bool> is_account_suspended(txn::TransactionManager& transactions);
Result<bool> is_account_suspended(const engine::Snapshot& snapshot);
Result<void> set_account_suspended(txn::TransactionManager& transactions, bool is_suspended);

// Gives all hosts of `login_name` an unexpired password. kNotFound if there is no such login.
Result<void> set_login_password(txn::TransactionManager& transactions, std::string_view login_name,
                                const PasswordHash& password_hash, WallTime now);

}  // namespace tenantdb::sql
