#include <algorithm>

#include "mysql/owner/session_registry.h"
#include "server/admin/operations.h"
#include "server/units.h"
#include "sql/access/reserved_names.h"
#include "sql/inspect.h"
#include "sql/inspect/account_control.h"
#include "sql/inspect/account_repair.h"

namespace tenantdb::server {
namespace {

// A member that is absent leaves `limit` as it is, and null restores the default.
void update_limit(const json::object& parameters, std::string_view key,
                  std::optional<std::uint64_t>& limit) {
  if (const json::value* value = parameters.if_contains(key)) {
    limit = *value == "unlimited" ? UINT64_MAX : find_number(parameters, key);
  }
}

Duration convert_to_time_limit(std::uint64_t milliseconds) {
  constexpr std::uint64_t kMaxMilliseconds = Duration::max() / 2 / 1ms;  // A deadline must fit too.
  return milliseconds > kMaxMilliseconds ? Duration::max() : Duration(milliseconds * 1ms);
}

// Returns the resulting limits.
json::object update_limits(const json::object& parameters, sql::AccountLimits& limits) {
  std::optional<std::uint64_t> statement_time_ms;
  if (limits.max_statement_time) {
    statement_time_ms = limits.max_statement_time == Duration::max()
                            ? UINT64_MAX
                            : *limits.max_statement_time / 1ms;
  }
  json::object result;
  for (const auto& [key, limit] : {std::pair("connections", &limits.max_connections),
                                   {"statement_time_ms", &statement_time_ms},
                                   {"query_memory_bytes", &limits.max_query_memory_bytes},
                                   {"storage_bytes", &limits.max_storage_bytes},
                                   {"commits_per_second", &limits.max_commits_per_second}}) {
    update_limit(parameters, key, *limit);
    result[key] = *limit == UINT64_MAX ? json::value("unlimited") : encode_optional(*limit);
  }
  limits.max_statement_time =
      statement_time_ms ? std::optional(convert_to_time_limit(*statement_time_ms)) : std::nullopt;
  return result;
}

}  // namespace

Result<json::array> describe_databases(const txn::AccountContents& contents,
                                       const engine::Snapshot& snapshot) {
  TDB_ASSIGN(const auto names, sql::list_databases(snapshot));
  json::array databases;
  for (const sql::DatabaseName& database : names) {
    const auto status =
        std::ranges::lower_bound(contents.databases, database.id, {}, &txn::DatabaseStatus::id);
    if (status != contents.databases.end() && status->id == database.id) {
      databases.push_back({{"name", database.name},
                           {"id", to_number(database.id)},
                           {"position", to_number(status->position)},
                           {"checksum", status->checksum.to_string()},
                           {"oldest_position", to_number(status->oldest_position)},
                           {"data_bytes", status->data_bytes},
                           {"log_bytes", status->log_bytes}});
    }
  }
  return databases;
}

Result<void> check_new_account_name(const std::string& name, std::string_view former_name) {
  if (sql::is_reserved_login_name(name) &&
      name != former_name.substr(0, former_name.find(cluster::kDroppedNameSeparator))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name is reserved, because clients log in with it by default: name={}",
                      name);
  }
  return {};
}

OperationResult create_account(const ServerParts& server, Request& request) {
  const std::string name = get_text(request.get_parameters(), "account");
  TDB_TRY(check_new_account_name(name));
  const auto password_hash = sql::hash_password(get_text(request.get_parameters(), "password"));
  const auto initialize = [&](const std::shared_ptr<txn::Account>& account) -> Result<void> {
    TDB_ASSIGN(const auto transactions, account->get_transactions());
    return sql::initialize_account(*transactions, name, password_hash, server.account_defaults);
  };
  TDB_TRY(check_directory_initialized(server));
  TDB_TRY(server.node.create_account(name, initialize, server.runtime.now() + kOperationTimeout));
  return json::object();
}

OperationResult show_account(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  TDB_ASSIGN(const txn::AccountContents contents, copy.account->get_contents());
  TDB_ASSIGN(const engine::Snapshot snapshot, copy.account->get_snapshot());
  TDB_ASSIGN(json::array databases, describe_databases(contents, snapshot));
  const txn::AccountStatistics statistics = copy.account->get_statistics();
  TDB_ASSIGN(const bool is_suspended, sql::is_account_suspended(snapshot));
  TDB_ASSIGN(const bool is_importing, is_being_imported(snapshot));
  return json::object{{"state", is_suspended   ? "suspended"
                                : is_importing ? "importing"
                                               : "active"},
                      {"sequence", to_number(contents.head.sequence)},
                      {"data_bytes", statistics.data_bytes},
                      {"disk_bytes", statistics.engine_bytes + statistics.log_bytes},
                      {"databases", std::move(databases)}};
}

OperationResult update_account_limits(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, get_text(parameters, "account")));
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  if (parameters.size() == 1) {
    TDB_ASSIGN(sql::AccountLimits limits, sql::get_account_limits(*transactions));
    TDB_TRY(transactions->confirm_ownership());
    return update_limits(parameters, limits);
  }
  json::object result;
  TDB_TRY(sql::change_account_limits(*transactions, [&](sql::AccountLimits& limits) {
    result = update_limits(parameters, limits);
  }));
  return result;
}

OperationResult repair_account(const ServerParts& server, Request& request) {
  constexpr std::array kStateNames{"intact", "repaired", "failed"};
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  TDB_ASSIGN(const std::vector<sql::TableRepair> repairs,
             sql::repair_generated_columns(server.runtime, server.sql_options, transactions,
                                           [&request] { return request.check_connected(); }));
  json::array tables;
  for (const sql::TableRepair& repair : repairs) {
    tables.push_back({{"database", repair.database},
                      {"table", repair.table},
                      {"state", kStateNames[static_cast<std::size_t>(repair.state)]},
                      {"message", repair.message}});
  }
  return json::object{{"tables", std::move(tables)}};
}

OperationResult recover_account(const ServerParts& server, Request& request) {
  const std::string name = get_text(request.get_parameters(), "account");
  TDB_TRY(server.node.recover_account(name, server.runtime.now() + kOperationTimeout));
  const Result<void> claim = claim_logins(server, name, server.runtime.now() + kOperationTimeout);
  json::object result;
  if (claim.has_error(ErrorCode::kAlreadyExists)) {
    result["warning"] = claim.error().message;
  } else {
    TDB_TRY(claim);
  }
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, name));
  result["copy_id"] = to_number(copy.account->get_key().copy);
  result["has_witness_log"] = copy.status.has_witness_log;
  if (const auto contents = copy.account->get_contents(); contents.ok()) {
    result["last_commit_time"] = format_time(contents->time);
  }
  return result;
}

}  // namespace tenantdb::server
