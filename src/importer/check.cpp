#include "importer/check.h"

#include "importer/source/server_check.h"
#include "importer/source/session_defaults.h"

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

Result<AccountCheck> check_definitions(Connection& source, const GrantTables& grants,
                                       const AccountScope& scope, const ImportOptions& options,
                                       DefinitionTrial& trial) {
  for (int attempt = 1;; ++attempt) {
    Result<SourceAccount> account = read_account(source, grants, scope, options.max_locked_bytes);
    if (account) {
      TDB_TRY(trial.try_definitions(scope.name, *account));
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

Result<Findings> SourceChecker::check_server(Connection& source) {
  const std::lock_guard lock(mutex_);
  if (server_findings_) {
    return *server_findings_;
  }
  TDB_ASSIGN(Findings findings, importer::check_server(source));
  TDB_TRY(options_.allows_rollback ? check_export_destination(source) : Result<void>());
  TDB_ASSIGN(trial_, DefinitionTrial::open(runtime_));
  const Result<std::string> defaults = read_session_defaults(source, options_.system_time_zone);
  if (defaults.has_error(ErrorCode::kUnavailable)) {
    return defaults.error();
  }
  if (const Result<void> tried = defaults ? trial_->try_statement(*defaults) : defaults.error()) {
    defaults_statement_ = *defaults;
  } else {
    findings.add_blocker("the source's default variables: {}", tried.error().message);
  }
  return server_findings_.emplace(std::move(findings));
}

Result<AccountCheck> SourceChecker::check_account(Connection& source, const GrantTables& grants,
                                                  const AccountScope& scope, AccountAdmin* admin) {
  TDB_ASSIGN(AccountCheck check, check_definitions(source, grants, scope, options_, *trial_));
  if (options_.allows_rollback && grants.has_login(scope.name) &&
      !check.login_names.contains(scope.name)) {
    check.findings.add_blocker(
        "a rollback needs the name {} for the main login, but another login of the source has it; "
        "choose another account name",
        scope.name);
  }
  TDB_TRY(admin != nullptr ? check_login_names(*admin, check) : Result<void>());
  return check;
}

Result<ServerCheck> SourceChecker::check_source(AccountAdmin* admin, ProgressListener& progress) {
  const bool is_whole_server = options_.scope.databases.empty();
  TDB_ASSIGN(ConnectionPool source, open_pool(options_.source, kSourceSettings,
                                              is_whole_server ? options_.connection_count : 1));
  ServerCheck check;
  TDB_ASSIGN(check.findings, check_server(source.front()));
  TDB_ASSIGN(const GrantTables grants, GrantTables::read(source.front()));
  const std::vector<AccountScope> scopes =
      is_whole_server ? grants.list_accounts(options_.scope) : std::vector{options_.scope};
  check.accounts.resize(scopes.size());
  progress.begin_phase("checking", scopes.size());
  const auto check_scope = [&](std::size_t worker_index, std::size_t index) -> Result<void> {
    TDB_ASSIGN(check.accounts[index],
               check_account(source[worker_index], grants, scopes[index], admin));
    progress.add_work(1);
    return {};
  };
  TDB_TRY(run_on_workers(source.size(), scopes.size(), check_scope));
  return check;
}

}  // namespace tenantdb::importer
