#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "engine/snapshot.h"
#include "txn/transaction_manager.h"

// Login names are unique within a namespace. An account's namespace never changes, and the default
// one has the empty name. The contract of sql/inspect.h applies.
namespace tenantdb::sql {

// A control character, so no login's name has it.
inline constexpr char kNamespaceSeparator = '\x1f';

// The name under which the directory has a login.
std::string make_directory_name(std::string_view login_namespace, std::string_view login_name);
std::string_view get_login_name(std::string_view directory_name);

// Cached.
Result<std::string> get_login_namespace(txn::TransactionManager& transactions);
Result<std::string> read_login_namespace(const engine::Snapshot& snapshot);
// For a new account. Throws SqlError.
void store_login_namespace(txn::Transaction& transaction, std::string_view name);

// Of all logins. The main login is also in the default namespace, where its account claims it.
Result<std::vector<std::string>> list_directory_names(const engine::Snapshot& snapshot);

}  // namespace tenantdb::sql
