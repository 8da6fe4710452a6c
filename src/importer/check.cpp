#include "importer/check.h"

#include "importer/destination/trial.h"
#include "importer/source/outside_programs.h"
#include "importer/source/server_check.h"
#include "importer/source/session_defaults.h"
#include "sql/access/reserved_names.h"

namespace tenantdb::importer {
namespace {

// Concurrent DDL can remove an object between two queries of the catalog.
constexpr int kMaxReadAttempts = 3;

Result<void> check_login_names(AccountAdmin& admin, AccountCheck& check) {
  std::set<std::string> names = check.login_names;
  names.insert(check.scope.name);
  for (const std::string& name : names) {
    const Result<void> result = admin.check_login_name(check.scope.name, name);
    if (result.has_error(ErrorCode::kAlreadyExists)) {
      check.findings.blockers.push_back(result.error().message);
    } else {
      TDB_TRY(result);
    }
  }
  return {};
}

Result<AccountCheck> check_account(Connection& source, const GrantTables& grants,
                                   const OutsidePrograms& programs, const AccountScope& scope,
                                   const ImportOptions& options, DefinitionTrial& trial) {
  for (int attempt = 1;; ++attempt) {
    Result<SourceAccount> account = read_account(source, grants, scope, options.max_locked_bytes);
    if (account) {
      programs.check_account(grants, scope, account->logins, account->findings);
      if (sql::is_reserved_login_name(scope.name)) {
        account->findings.add_blocker("the account name {} is reserved; choose another",
                                      scope.name);
      } else {
        TDB_TRY(trial.try_definitions(scope.name, *account));
      }
      return AccountCheck{scope, account->logins.names, account->schema.tables.size(),
                          account->estimate_bytes(), account->findings};
    }
    if (account.has_error(ErrorCode::kUnavailable)) {
      return account.error();
    }
    if (attempt == kMaxReadAttempts) {
      return AccountCheck{.scope = scope, .findings = {.blockers = {account.error().message}}};
    }
  }
}

}  // namespace

Result<ServerCheck> check_source(Runtime& runtime, const ImportOptions& options,
                                 AccountAdmin* admin, ProgressListener& progress) {
  const bool is_whole_server = options.scope.databases.empty();
  TDB_ASSIGN(ConnectionPool source, open_pool(options.source, kSourceSettings,
                                              is_whole_server ? options.connection_count : 1));
  ServerCheck check;
  TDB_ASSIGN(check.findings, check_server(options.source, source.front()));
  TDB_ASSIGN(const GrantTables grants, GrantTables::read(source.front()));
  TDB_ASSIGN(const OutsidePrograms programs, OutsidePrograms::read(source.front()));
  const std::vector<AccountScope> scopes = is_whole_server
                                               ? grants.list_accounts(options.scope.skipped_logins)
                                               : std::vector{options.scope};
  TDB_ASSIGN(const auto trial, DefinitionTrial::open(runtime));
  const Result<std::string> defaults =
      read_session_defaults(source.front(), options.system_time_zone);
  if (defaults.has_error(ErrorCode::kUnavailable)) {
    return defaults.error();
  }
  if (const Result<void> tried = defaults ? trial->try_statement(*defaults) : defaults.error();
      !tried) {
    check.findings.add_blocker("the source's default variables: {}", tried.error().message);
  }
  check.accounts.resize(scopes.size());
  progress.begin_phase("checking", scopes.size());
  const auto check_scope = [&](std::size_t worker_index, std::size_t index) -> Result<void> {
    TDB_ASSIGN(check.accounts[index], check_account(source[worker_index], grants, programs,
                                                    scopes[index], options, *trial));
    progress.add_work(1);
    return admin != nullptr ? check_login_names(*admin, check.accounts[index]) : Result<void>();
  };
  TDB_TRY(run_on_workers(source.size(), scopes.size(), check_scope));
  return check;
}

}  // namespace tenantdb::importer
