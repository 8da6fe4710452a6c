#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "importer/destination/account_admin.h"
#include "importer/destination/trial.h"
#include "importer/options.h"
#include "importer/progress.h"

namespace tenantdb::importer {

struct AccountCheck {
  AccountScope scope;
  std::set<std::string> login_names;
  std::size_t table_count = 0;
  std::uint64_t estimated_bytes = 0;
  Findings findings;
};

struct ServerCheck {
  Findings findings;  // These apply to every account.
  std::vector<AccountCheck> accounts;
};

// Finds what would block imports from one server, and changes nothing. Without `admin`, a function
// does not check whether login names are free. Thread-safe.
class SourceChecker {
 public:
  SourceChecker(Runtime& runtime, const ImportOptions& options)
      : runtime_(runtime), options_(options) {}

  // Without databases in the options, it checks every account of the source.
  Result<ServerCheck> check_source(AccountAdmin* admin, ProgressListener& progress);
  // Keeps its first result.
  Result<Findings> check_server(Connection& source);

  // These require a successful check_server().
  Result<AccountCheck> check_account(Connection& source, const GrantTables& grants,
                                     const AccountScope& scope, AccountAdmin* admin);
  // See read_session_defaults().
  const std::string& get_defaults_statement() const { return defaults_statement_; }

 private:
  Runtime& runtime_;
  const ImportOptions& options_;
  std::mutex mutex_;  // Held by check_server(), which sets the members below once.
  std::optional<Findings> server_findings_;
  std::unique_ptr<DefinitionTrial> trial_;
  std::string defaults_statement_;
};

}  // namespace tenantdb::importer
