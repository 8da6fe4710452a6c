#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "cli/commands/commands.h"
#include "cluster/ownership.h"

namespace tenantdb::cli {
namespace {

constexpr std::size_t kMaxPrintedAccounts = 20;

// By account name.
using DegradedAccounts = std::map<std::string, json::object>;

struct StatusOptions {
  bool checks_accounts = false;
};

json::object describe_server(const cluster::ServerRecord& server,
                             const Result<json::object>& response) {
  const cluster::ServerIdentity& identity = server.identity;
  json::object row = {{"name", identity.name},
                      {"pid", identity.pid},
                      {"sql_address", identity.sql_address},
                      {"data_directory", identity.data_directory},
                      {"zone", identity.zone},
                      {"rpc_address", identity.peer_address},
                      {"admin_address", identity.admin_address},
                      {"draining", server.draining}};
  if (!response) {
    row["state"] = response.has_error(ErrorCode::kTimeout) ? "unresponsive" : "down";
    row["error"] = response.error().message;
    return row;
  }
  row.insert(response->begin(), response->end());
  row.erase("kind");
  row.erase("unexplained_copies");
  row.erase("degraded_accounts");
  if (server.draining && row.at("state") == "ready") {
    row["state"] = "draining";
  }
  return row;
}

// By rising severity. An account does not serve from "not_serving" on.
constexpr std::array<std::string_view, 7> kProblems = {
    "missing_history", "too_few_copies", "no_standby", "damaged",
    "not_serving",     "needs_recovery", "undecided"};

std::ptrdiff_t get_severity(std::string_view problem) {
  return std::ranges::find(kProblems, problem) - kProblems.begin();
}

// Several servers may report on one account. The most severe problem stays, or else the last.
void add_problem(json::object account, DegradedAccounts& accounts) {
  json::object& entry = accounts[get_text(account, "name")];
  if (entry.empty() ||
      get_severity(get_text(account, "problem")) >= get_severity(get_text(entry, "problem"))) {
    entry = std::move(account);
  }
}

// A server that does not report its accounts cannot serve or protect them either.
Result<void> add_accounts_of_silent_server(const ClusterClient& cluster, const std::string& server,
                                           DegradedAccounts& accounts) {
  TDB_ASSIGN(const auto records,
             cluster.get_registry().list_accounts_on_server(server, cluster.make_deadline()));
  for (const cluster::AccountRecord& record : records) {
    const bool is_owner = record.owner.server == server;
    if (is_owner || (cluster::get_role(record, server) == cluster::CopyRole::kStandby &&
                     !accounts.contains(record.name))) {
      add_problem({{"name", record.name},
                   {"server", record.owner.server},
                   {"problem", is_owner                     ? "not_serving"
                               : record.standbys.size() > 1 ? "too_few_copies"
                                                            : "no_standby"},
                   {"detail", fmt::format("server={} is not ready{}", server,
                                          cluster::describe_predecessor(record))}},
                  accounts);
    }
  }
  return {};
}

void print_status_tables(const json::array& servers, json::array degraded_accounts) {
  print_table({{"NAME", "name"},
               {"STATE", "state"},
               {"SQL ADDRESS", "sql_address"},
               {"PID", "pid", CellFormat::kNumber},
               {"OWNER", "owner_count", CellFormat::kNumber},
               {"STANDBY", "standby_count", CellFormat::kNumber},
               {"MOVES", "move_count", CellFormat::kNumber},
               {"CONNECTIONS", "connection_count", CellFormat::kNumber},
               {"COMMITS/S", "commits_per_second", CellFormat::kNumber},
               {"FREE DISK", "usable_disk_bytes", CellFormat::kByteCount}},
              servers);
  for (const json::value& server : servers) {
    if (const json::object& row = server.as_object(); row.contains("disk_problem")) {
      print_line(fmt::format("{} gives up its accounts: {}", get_text(row, "name"),
                             get_text(row, "disk_problem")));
    }
  }
  const std::size_t count = degraded_accounts.size();
  if (count == 0) {
    return;
  }
  print_line("");
  print_line(fmt::format("Accounts that do not serve or lack a copy: {}{}", count,
                         count > kMaxPrintedAccounts ? " (--json lists all)" : ""));
  degraded_accounts.resize(std::min(count, kMaxPrintedAccounts));
  for (json::value& account : degraded_accounts) {
    if (json::object& row = account.as_object(); get_flag(row, "commits_alone")) {
      row["witness"] = "none: commits alone";
    } else if (const json::value* gap = row.if_contains("archive_gap");
               gap != nullptr && gap->is_number() && *gap != 0) {
      row["witness"] = fmt::format("{}; the archive lacks {} earlier commits",
                                   get_text(row, "witness"), get_number(row, "archive_gap"));
    }
  }
  print_table({{"ACCOUNT", "name"},
               {"SERVER", "server"},
               {"PROBLEM", "problem"},
               {"WITNESS", "witness"},
               {"DETAIL", "detail"}},
              degraded_accounts);
}

void print_unexplained_copies(json::array copies) {
  const std::size_t count = copies.size();
  if (count == 0) {
    return;
  }
  print_line("");
  print_line(fmt::format("Copies that are set aside: {}{}", count,
                         count > kMaxPrintedAccounts ? " (--json lists all)" : ""));
  copies.resize(std::min(count, kMaxPrintedAccounts));
  print_table({{"ACCOUNT", "name"}, {"SERVER", "server"}, {"REASON", "reason"}}, copies);
}

Result<void> run_status(Context& context, const StatusOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const auto servers, cluster->list_servers());
  auto responses = cluster->query_servers(servers, {"server/status"});
  json::array rows;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    rows.push_back(describe_server(servers[index], responses[index]));
  }
  DegradedAccounts accounts;
  // A failover can remove a silent server from the records before they are read. Only later answers
  // of the other servers then show the missing copy.
  for (std::vector<cluster::ServerRecord> asked = servers;;) {
    std::vector<cluster::ServerRecord> ready;
    for (std::size_t index = 0; index < asked.size(); ++index) {
      if (responses[index] && responses[index]->contains("degraded_accounts")) {
        ready.push_back(asked[index]);
      } else {
        TDB_TRY(add_accounts_of_silent_server(*cluster, asked[index].identity.name, accounts));
      }
    }
    if (ready.size() == asked.size()) {
      break;
    }
    asked = std::move(ready);
    responses = cluster->query_servers(asked, {"server/status"});
  }
  json::array unexplained_copies;
  for (const Result<json::object>& response : responses) {
    for (const json::value& copy : response->at("unexplained_copies").as_array()) {
      unexplained_copies.push_back(copy);
      if (get_flag(copy.as_object(), "is_undecided")) {
        add_problem({{"name", copy.at("name")},
                     {"server", nullptr},
                     {"problem", "undecided"},
                     {"detail", copy.at("reason")}},
                    accounts);
      }
    }
    for (const json::value& account : response->at("degraded_accounts").as_array()) {
      if (servers.size() > 1 || account.at("problem") != "no_standby") {
        add_problem(account.as_object(), accounts);
      }
    }
  }
  TDB_ASSIGN(const auto names,
             cluster->get_registry().list_used_server_names(cluster->make_deadline()));
  for (const std::string& name : names) {
    const auto has_name = [&](const auto& server) { return server.identity.name == name; };
    if (std::ranges::none_of(servers, has_name)) {
      TDB_TRY(add_accounts_of_silent_server(*cluster, name, accounts));
    }
  }
  json::array degraded_accounts;
  for (auto& entry : accounts) {
    degraded_accounts.push_back(std::move(entry.second));
  }
  const std::vector<std::string> etcd_members = cluster->list_unavailable_etcd_members();
  if (context.prints_json) {
    print_json(
        {{"servers", rows},
         {"degraded_accounts", degraded_accounts},
         {"unexplained_copies", unexplained_copies},
         {"unavailable_etcd_members", json::array(etcd_members.begin(), etcd_members.end())}});
  } else {
    print_status_tables(rows, degraded_accounts);
    print_unexplained_copies(std::move(unexplained_copies));
    if (!etcd_members.empty()) {
      print_line("");
      print_line(fmt::format("Unavailable etcd members: {}", fmt::join(etcd_members, ", ")));
    }
  }
  const auto failed_count =
      std::ranges::count_if(degraded_accounts, [](const json::value& account) {
        return get_severity(get_text(account.as_object(), "problem")) >=
               get_severity("not_serving");
      });
  if (options.checks_accounts && !degraded_accounts.empty()) {
    return make_error(
        ErrorCode::kUnavailable,
        "accounts do not serve or lack a copy: degraded_count={} not_serving_count={}",
        degraded_accounts.size(), failed_count);
  }
  if (options.checks_accounts && !etcd_members.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "etcd members are unavailable, so do not stop another: endpoints={}",
                      fmt::join(etcd_members, ","));
  }
  return {};
}

}  // namespace

void add_status_commands(Command root) {
  Command status =
      root.add_subcommand("status", "Show every server, and the accounts that lack a copy");
  status.add_flag("--check", status.set_action(run_status).checks_accounts,
                  "Exit with status 1 if an account does not serve or lacks a copy, or an etcd "
                  "member is unavailable");
}

}  // namespace tenantdb::cli
