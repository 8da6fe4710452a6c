#include "sql/inspect/account_repair.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/sync.h"
#include "base/task_group.h"
#include "sql/access/logins.h"
#include "sql/catalog/catalog_store.h"
#include "sql/inspect/catch_errors.h"
#include "sql/internal_session.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

// A copy's last step waits for open transactions, and the table's new readers wait behind it.
constexpr std::string_view kSettings = "SET lock_wait_timeout = 5";
constexpr Duration kCancellationCheckInterval = 200ms;

struct RepairPlan {
  SessionIdentity main_login;
  std::vector<TableRepair> tables;
};

RepairPlan plan_repair(txn::TransactionManager& transactions) {
  const auto transaction = transactions.begin({.is_single_statement = true});
  get_or_throw(transaction->begin_statement({}));
  RepairPlan plan;
  for (const Login& login : LoginStore(*transaction, txn::LockMode::kNone).list_logins()) {
    if (login.is_main) plan.main_login = {.login_name = login.name, .client_host = login.host};
  }
  CatalogStore store(*transaction, txn::LockMode::kNone);
  for (const Database& database : store.list_databases()) {
    store.visit_tables(database, [&](const TablePtr& table) {
      if (table->definition->has_generated_column())
        plan.tables.push_back({database.name, table->definition->name});
    });
  }
  return plan;
}

Result<void> repair_table(InternalSession& session, TableRepair& repair) {
  constexpr std::size_t kTypeColumn = 2;
  constexpr std::size_t kTextColumn = 3;
  const auto rows = session.execute(fmt::format(
      "REPAIR TABLE {}.{}", quote_identifier(repair.database), quote_identifier(repair.table)));
  if (rows.has_error(ErrorCode::kNotOwner)) return rows.error();
  if (!rows) {
    repair.state = TableRepair::State::kFailed;
    repair.message = rows.error().message;
    return {};
  }
  // The last row is the status, and each other one describes a defect.
  for (const InternalSession::Row& row : std::span(*rows).first(rows->size() - 1)) {
    repair.message += (repair.message.empty() ? "" : ". ") + row[kTextColumn];
    repair.state = std::max(repair.state, row[kTypeColumn] == "Info" ? TableRepair::State::kRepaired
                                                                     : TableRepair::State::kFailed);
  }
  return {};
}

}  // namespace

Result<std::vector<TableRepair>> repair_generated_columns(
    Runtime& runtime, const SqlOptions& options,
    const std::shared_ptr<txn::TransactionManager>& transactions,
    absl::FunctionRef<Result<void>()> check_cancelled) {
  TDB_ASSIGN(RepairPlan plan, catch_errors([&] { return plan_repair(*transactions); }));
  InternalSession session(runtime, options, transactions, plan.main_login);
  Semaphore completion(0);
  TaskGroup watcher(runtime);
  const absl::Cleanup stop_watcher = [&completion] { completion.release(); };
  watcher.spawn("repair", [&] {
    while (!completion.acquire_until(runtime.now() + kCancellationCheckInterval)) {
      if (!check_cancelled()) session.cancel();
    }
  });
  TDB_TRY(session.execute(kSettings));
  for (TableRepair& repair : plan.tables) {
    TDB_TRY(repair_table(session, repair));
    TDB_TRY(check_cancelled());
  }
  return std::move(plan.tables);
}

}  // namespace tenantdb::sql
