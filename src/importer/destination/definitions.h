#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>

#include "importer/source/account.h"

// Creates an account's definitions, at the destination or in a trial. Each function expects and
// leaves a session with kDestinationSettings, and its error names the object.
namespace tenantdb::importer {

using StatementRunner = absl::FunctionRef<Result<void>(std::string_view text)>;

// Also corrects the collation of a database that exists.
Result<void> create_database(StatementRunner run, const Database& database);
Result<void> create_table(StatementRunner run, const Table& table);
Result<void> create_login(StatementRunner run, const Login& login);
// Creates views after the objects that they use. Returns the failures.
std::vector<Error> create_stored_objects(StatementRunner run, const SourceAccount& account);

}  // namespace tenantdb::importer
