#pragma once

#include <string>

#include "txn/account.h"

// Adapts the logins of an undropped account to the names that are free. No function throws.
namespace tenantdb::sql {

// Commits nothing if the main login has `name`. Returns whether it has replaced another login of
// that name, which becomes definer-only.
Result<bool> rename_main_login(txn::TransactionManager& transactions, const std::string& name);
// Makes a login definer-only.
Result<void> deactivate_login(txn::TransactionManager& transactions, const std::string& name);

}  // namespace tenantdb::sql
