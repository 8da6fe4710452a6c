#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/inspect.h"

// The record that an import keeps in the account's system database. The contract of sql/inspect.h
// applies.
namespace tenantdb::sql {

struct MainLoginAccess {
  std::string password_hash;  // In text form.
  bool requires_tls = false;
};

Result<MainLoginAccess> read_main_login_access(txn::TransactionManager& transactions);

// Empty if the account has none.
Result<std::string> read_import_record(const engine::Snapshot& snapshot);
// Fails with kAborted unless the stored record is `expected`.
Result<void> replace_import_record(txn::TransactionManager& transactions,
                                   std::string_view main_login_name, std::string_view expected,
                                   std::string_view record,
                                   const std::optional<MainLoginAccess>& access);

}  // namespace tenantdb::sql
