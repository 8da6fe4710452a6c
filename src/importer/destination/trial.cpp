#include "importer/destination/trial.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "base/task_group.h"
#include "importer/destination/definitions.h"
#include "importer/row_text.h"
#include "sql/inspect.h"
#include "sql/session.h"

namespace tenantdb::importer {
namespace {

class TrialSession final : private sql::SessionHost, private sql::ResultSink {
 public:
  TrialSession(Runtime& runtime, std::shared_ptr<txn::TransactionManager> transactions,
               const std::string& login_name)
      : session_(sql::Session::create({runtime, options_, *this, std::move(transactions)},
                                      {.login_name = login_name, .client_host = "localhost"})) {}

  Result<void> execute(std::string_view text) {
    while (!text.empty()) {
      const sql::Reply& reply = session_->execute(text, true, *this);
      if (reply.outcome != sql::Outcome::kSucceeded) {
        return make_error(ErrorCode::kFailedPrecondition, "error {}: {}", reply.error_code,
                          reply.message);
      }
      text = reply.remaining_text;
    }
    return {};
  }

 private:
  Result<void> claim_login_name(std::string_view /*name*/) override { return {}; }
  Result<void> release_login_name(std::string_view /*name*/) override { return {}; }
  std::vector<sql::ProcessInfo> list_processes() override { return {}; }
  Result<void> kill_connection(const sql::KillRequest& /*request*/,
                               absl::FunctionRef<bool()> /*is_interrupted*/) override {
    return Error{ErrorCode::kNotFound, "a trial has no connections"};
  }
  void send_columns(std::span<const sql::ResultColumn> /*columns*/,
                    const sql::ResultFormat& /*format*/) override {}
  void send_row(std::span<const sql::Value> /*row*/) override {}

  const sql::SqlOptions options_;
  const std::unique_ptr<sql::Session> session_;
};

void create_definitions(TrialSession& session, SourceAccount& account) {
  const auto run = [&session](std::string_view text) { return session.execute(text); };
  const auto record_failure = [&account](const Result<void>& result) {
    if (!result) {
      account.findings.blockers.push_back(result.error().message);
    }
  };
  record_failure(run(kDestinationSettings));
  for (const Login& login : account.logins.other_logins) {
    record_failure(create_login(run, login));
  }
  for (const Database& database : account.schema.databases) {
    record_failure(create_database(run, database));
  }
  for (const auto& [name, table] : account.schema.tables) {
    record_failure(create_table(run, table));
  }
  for (const Error& error : create_stored_objects(run, account.objects)) {
    record_failure(error);
  }
}

Result<void> run_in_new_account(Runtime& runtime, txn::Store& store, AccountId account_id,
                                const std::string& account_name,
                                absl::FunctionRef<void(TrialSession&)> run) {
  TDB_ASSIGN(const auto copy, store.create_copy({account_id, CopyId{1}}, {}));
  TDB_TRY(copy->become_owner({.epoch = Epoch{1}}));
  TDB_ASSIGN(const auto transactions, copy->get_transactions());
  TDB_TRY(sql::initialize_account(*transactions, account_name, {}));
  TaskGroup(runtime).spawn("trial", [&] {
    TrialSession session(runtime, transactions, account_name);
    run(session);
  });
  return store.delete_copy(copy->get_key());
}

}  // namespace

Result<std::unique_ptr<DefinitionTrial>> DefinitionTrial::open(Runtime& runtime) {
  // Each definition is a commit, whose sync costs nothing in memory.
  std::string directory = "/dev/shm/tenantdb-import-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return make_error(ErrorCode::kIoError, "cannot create directory={}: {}", directory,
                      std::strerror(errno));
  }
  spdlog::set_level(spdlog::level::err);  // The store's events would mislead an operator.
  auto trial = std::make_unique<DefinitionTrial>(runtime, directory);
  TDB_ASSIGN(trial->store_,
             txn::Store::open(
                 runtime, get_posix_file_system(),
                 {.directory = directory, .wal_segment_bytes = 1 << 20, .min_free_bytes = 0}));
  return trial;
}

DefinitionTrial::~DefinitionTrial() {
  store_.reset();
  std::error_code ignored;
  std::filesystem::remove_all(directory_, ignored);
}

Result<void> DefinitionTrial::try_definitions(const std::string& account_name,
                                              SourceAccount& account) {
  return run_in_new_account(runtime_, *store_, AccountId{++account_count_}, account_name,
                            [&](TrialSession& session) { create_definitions(session, account); });
}

Result<void> DefinitionTrial::try_statement(std::string_view text) {
  Result<void> result;
  TDB_TRY(run_in_new_account(runtime_, *store_, AccountId{++account_count_}, "trial",
                             [&](TrialSession& session) { result = session.execute(text); }));
  return result;
}

}  // namespace tenantdb::importer
