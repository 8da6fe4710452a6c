// The operations on an account's sessions and logins.

#include "mysql/owner/session_killer.h"
#include "mysql/owner/slow_query.h"
#include "server/admin/operations.h"
#include "sql/inspect/account_control.h"

namespace tenantdb::server {
namespace {

// How long killed sessions may take to end. A large commit that has begun runs to its end.
constexpr Duration kKillTimeout = 60s;

struct OwnedAccount {
  AccountId id{};
  std::shared_ptr<txn::TransactionManager> transactions;
};

// A replaced owner lacks the account's sessions, so the ownership is confirmed.
Result<OwnedAccount> open_account(const ServerParts& server, const Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  TDB_ASSIGN(auto transactions, copy.account->get_transactions());
  TDB_TRY(transactions->confirm_ownership());
  return OwnedAccount{copy.status.record.id, std::move(transactions)};
}

// Without `request`, it kills all connections.
OperationResult kill_connections(const ServerParts& server, const OwnedAccount& account,
                                 const std::optional<sql::KillRequest>& request = {}) {
  const auto has_timed_out = [&, deadline = server.runtime.now() + kKillTimeout] {
    return server.runtime.now() >= deadline;
  };
  mysql::SessionKiller killer(server.runtime, *server.sessions, account.id, *account.transactions,
                              has_timed_out);
  if (request) {
    TDB_TRY(killer.kill_connection(*request));
    return json::object{{"killed_count", 1}};
  }
  TDB_ASSIGN(const std::size_t killed_count, killer.kill_all_connections());
  return json::object{{"killed_count", killed_count}};
}

}  // namespace

OperationResult suspend_account(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const OwnedAccount account, open_account(server, request));
  TDB_TRY(sql::set_account_suspended(*account.transactions, true));
  return kill_connections(server, account);
}

OperationResult resume_account(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const OwnedAccount account, open_account(server, request));
  TDB_TRY(sql::set_account_suspended(*account.transactions, false));
  return json::object();
}

OperationResult list_sessions(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const OwnedAccount account, open_account(server, request));
  json::array sessions;
  for (const sql::ProcessInfo& process : server.sessions->list_processes(account.id)) {
    sessions.push_back({{"id", process.connection_id},
                        {"login", process.login_name},
                        {"host", process.client_host},
                        {"database", process.database},
                        {"state", process.statement.empty() ? "idle" : "running"},
                        {"elapsed_seconds", process.elapsed_seconds},
                        {"statement", mysql::redact_unambiguous_prefix(process.statement)}});
  }
  return json::object{{"sessions", std::move(sessions)}};
}

OperationResult kill_sessions(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const OwnedAccount account, open_account(server, request));
  const std::optional<std::uint64_t> id = find_number(request.get_parameters(), "id");
  if (!id) {
    return kill_connections(server, account);
  }
  return kill_connections(
      server, account, sql::KillRequest{*id, get_flag(request.get_parameters(), "is_query_only")});
}

OperationResult set_password(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const OwnedAccount account, open_account(server, request));
  TDB_TRY(sql::set_login_password(*account.transactions, get_text(parameters, "login"),
                                  sql::hash_password(get_text(parameters, "password")),
                                  server.runtime.get_wall_time()));
  return json::object();
}

}  // namespace tenantdb::server
