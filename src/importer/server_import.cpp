#include "importer/server_import.h"

#include <algorithm>
#include <atomic>

#include "importer/signal_shield.h"

namespace tenantdb::importer {
namespace {

// An account gets one connection to each side for this much data.
constexpr std::uint64_t kBytesPerConnection = 16 << 20;

std::atomic<bool> is_interrupted = false;

// Passes on only the retries, with the account's name.
class AccountProgress final : public ProgressListener {
 public:
  AccountProgress(ProgressListener& parent, std::string_view account_name)
      : parent_(parent), account_name_(account_name) {}

  void begin_phase(std::string_view /*name*/, std::uint64_t /*total_work*/) override {}
  void add_work(std::uint64_t /*amount*/) override {}
  void report_retry(std::string_view reason) override {
    parent_.report_retry(fmt::format("{}: {}", account_name_, reason));
  }

 private:
  ProgressListener& parent_;
  const std::string_view account_name_;
};

Result<std::uint64_t> estimate_bytes(Connection& source, std::span<const std::string> databases) {
  TDB_ASSIGN(
      const auto rows,
      query_each_database(source,
                          "SELECT IFNULL(SUM(data_length), 0) FROM information_schema.tables "
                          "WHERE table_schema = {0}",
                          databases));
  std::uint64_t byte_count = 0;
  for (const Row& row : rows) {
    byte_count += std::stoull(row[0]);
  }
  return byte_count;
}

Result<bool> is_imported_elsewhere(Connection& source, const AccountScope& scope,
                                   AccountAdmin& admin) {
  TDB_ASSIGN(const auto objects, list_stored_objects(source, scope.databases));
  if (std::ranges::none_of(objects, &StoredObject::is_fence_trigger)) {
    return false;
  }
  ImportTarget target(admin, scope.name, {});
  TDB_TRY(target.load_record());
  return target.get_record().databases == scope.databases
             ? false
             : are_databases_sealed(source, scope.databases);
}

Result<void> import_account(SourceChecker& checker, ImportOptions options, AccountAdmin& admin,
                            ProgressListener& progress, AccountOutcome& outcome) {
  options.scope = outcome.scope;
  options.handles_signals = false;
  TDB_ASSIGN(Connection source, Connection::open(options.source, kSourceSettings));
  TDB_ASSIGN(const bool is_skipped, is_imported_elsewhere(source, options.scope, admin));
  if (is_skipped) {
    outcome.state = AccountOutcome::State::kSkipped;
    return {};
  }
  TDB_ASSIGN(const std::uint64_t byte_count, estimate_bytes(source, options.scope.databases));
  options.connection_count =
      std::min(options.connection_count, byte_count / kBytesPerConnection + 1);
  TDB_ASSIGN(outcome.report, run_import(checker, options, admin, progress));
  outcome.server = admin.get_server_name();
  // Each unfinished seal occupies one of the source's connections.
  TDB_TRY(wait_for_sealing(source, options.scope.databases));
  outcome.state = AccountOutcome::State::kFinished;
  return {};
}

Result<std::vector<AccountScope>> list_scopes(SourceChecker& checker,
                                              const ImportOptions& options) {
  TDB_ASSIGN(Connection source, Connection::open(options.source, kSourceSettings));
  TDB_ASSIGN(const Findings findings, checker.check_server(source));
  TDB_TRY(findings.require_no_blockers());
  TDB_ASSIGN(const GrantTables grants, GrantTables::read(source));
  return grants.list_accounts(options.scope);
}

}  // namespace

Result<std::vector<AccountOutcome>> import_server(SourceChecker& checker,
                                                  const ImportOptions& options,
                                                  std::size_t job_count, AdminFactory make_admin,
                                                  ProgressListener& progress) {
  TDB_ASSIGN(const std::vector<AccountScope> scopes, list_scopes(checker, options));
  std::vector<AccountOutcome> outcomes(scopes.size());
  const SignalShield shield([](int /*number*/) { is_interrupted = true; });
  progress.begin_phase("importing", scopes.size());
  const auto import_scope = [&](std::size_t /*worker_index*/, std::size_t index) {
    AccountOutcome& outcome = outcomes[index] = {scopes[index]};
    std::ranges::sort(outcome.scope.databases);
    if (is_interrupted) {
      return Result<void>();
    }
    const std::unique_ptr<AccountAdmin> admin = make_admin(outcome.scope.name);
    AccountProgress account_progress(progress, outcome.scope.name);
    const auto run_attempt = [&] {
      return import_account(checker, options, *admin, account_progress, outcome);
    };
    if (const Result<void> result =
            retry_attempts(run_attempt, /*round_count=*/0, options.retry_timeout, account_progress);
        !result) {
      outcome.state = AccountOutcome::State::kFailed;
      outcome.message = result.error().message;
      // A side that stays unreachable would cost each further account the whole timeout.
      is_interrupted = is_interrupted || result.has_error(ErrorCode::kUnavailable);
    }
    progress.add_work(1);
    return Result<void>();
  };
  TDB_TRY(run_on_workers(job_count, scopes.size(), import_scope));
  return outcomes;
}

}  // namespace tenantdb::importer
