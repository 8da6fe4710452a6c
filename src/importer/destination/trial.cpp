#include "importer/destination/trial.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "base/task_group.h"
#include "importer/destination/definitions.h"
#include "importer/destination/program_check.h"
#include "importer/row_text.h"
#include "importer/source/events.h"
#include "sql/inspect.h"
#include "sql/internal_session.h"

namespace tenantdb::importer {
namespace {

Result<void> execute_statements(sql::InternalSession& session, std::string_view text) {
  TDB_TRY(session.execute(text));
  return {};
}

void create_definitions(sql::InternalSession& session, SourceAccount& account) {
  const auto run = [&session](std::string_view text) { return execute_statements(session, text); };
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
  for (const Error& error : create_stored_objects(run, account)) {
    record_failure(error);
  }
  if (account.findings.blockers.empty()) {
    check_program_bodies(account);
  }
  // The import does this after the switch, where it must not fail. The trial has no scheduler.
  for (const StoredObject& event : account.objects) {
    if (event.is_enabled_event && account.findings.blockers.empty()) {
      record_failure(run(format_event_change(event.destination_definer, event, "ENABLE")));
    }
  }
}

Result<void> run_in_new_account(Runtime& runtime, txn::Store& store, AccountId account_id,
                                const std::string& account_name,
                                absl::FunctionRef<void(sql::InternalSession&)> run) {
  TDB_ASSIGN(const auto copy, store.create_copy({account_id, CopyId{1}}, {}));
  TDB_TRY(copy->become_owner({.epoch = Epoch{1}}));
  TDB_ASSIGN(const auto transactions, copy->get_transactions());
  TDB_TRY(sql::initialize_account(*transactions, account_name, {}));
  TaskGroup(runtime).spawn("trial", [&] {
    sql::InternalSession session(runtime, {}, transactions,
                                 {.login_name = account_name, .client_host = "localhost"});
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
  return run_in_new_account(
      runtime_, *store_, AccountId{++account_count_}, account_name,
      [&](sql::InternalSession& session) { create_definitions(session, account); });
}

Result<void> DefinitionTrial::try_statement(std::string_view text) {
  Result<void> result;
  TDB_TRY(run_in_new_account(
      runtime_, *store_, AccountId{++account_count_}, "trial",
      [&](sql::InternalSession& session) { result = execute_statements(session, text); }));
  return result;
}

}  // namespace tenantdb::importer
