#include <algorithm>

#include "base/task_group.h"
#include "cli/commands/commands.h"
#include "cli/move_tracker.h"
#include "cli/rebalance_plan.h"
#include "cluster/ownership.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kStandbyReturnTimeout = 5s;

struct RebalanceOptions {
  bool is_dry_run = false;
  std::uint64_t max_move_count = 1000;
  std::uint64_t parallel_move_count = 8;
};

// Servers that are down or draining take no part.
Result<std::vector<ServerInventory>> read_inventories(const ClusterClient& cluster) {
  TDB_ASSIGN(auto servers, cluster.list_servers());
  std::erase_if(servers, [](const cluster::ServerRecord& server) { return server.draining; });
  const auto responses = cluster.query_servers(servers, {"copies/list"});
  const auto peer_responses = cluster.query_servers(servers, {"server/peers"});
  std::vector<ServerInventory> inventories;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (!responses[index]) {
      print_diagnostic("tenantdb: warning: " + responses[index].error().message);
      continue;
    }
    ServerInventory inventory{servers[index].identity.name,
                              servers[index].load.available_disk_bytes};
    for (const json::value& element : responses[index]->at("copies").as_array()) {
      const json::object& copy = element.as_object();
      if (get_flag(copy, "serving") && !get_flag(copy, "is_moving")) {
        inventory.accounts.push_back(
            {get_text(copy, "account"), find_text(copy, "standby").value_or(""),
             get_number(copy, "disk_bytes"), get_number(copy, "commits_per_second")});
      }
    }
    if (peer_responses[index]) {
      for (const json::value& peer : peer_responses[index]->at("peers").as_array()) {
        inventory.peers.emplace_back(peer.as_string());
      }
    }
    inventories.push_back(std::move(inventory));
  }
  return inventories;
}

// Returns the account's record once it has no candidate, or at `deadline`.
Result<cluster::AccountRecord> wait_for_candidates(const ClusterClient& cluster,
                                                   const std::string& account, TimePoint deadline) {
  for (Runtime& runtime = cluster.get_runtime();; runtime.sleep_for(kPollInterval)) {
    // The call fails if no owner is left to make progress.
    std::string output;
    TDB_ASSIGN(OwnerResponse response,
               cluster.call_owner(
                   account, {.operation = "account/record", .on_output = append_output(output)}));
    if (response.record.candidates.empty() || runtime.now() >= deadline) {
      return std::move(response.record);
    }
  }
}

Result<json::object> move_owner(const ClusterClient& cluster, const std::string& account,
                                const std::string& destination) {
  TDB_ASSIGN(json::object move, run_move(cluster, account, destination, [](const auto&) {}));
  // The plan for the standbys must see the former one back in its role.
  std::ignore =
      wait_for_candidates(cluster, account, cluster.get_runtime().now() + kStandbyReturnTimeout);
  return move;
}

Result<json::object> move_standby(const ClusterClient& cluster, const std::string& account,
                                  const std::string& destination) {
  TDB_TRY(cluster.call_owner(account, {"standby/move", {{"destination", destination}}}));
  TDB_ASSIGN(const cluster::AccountRecord record,
             wait_for_candidates(cluster, account, kNoDeadline));
  if (cluster::get_role(record, destination) != cluster::CopyRole::kStandby) {
    return make_error(ErrorCode::kAborted, "the owner gave up the copy to server={}", destination);
  }
  return json::object{{"state", "completed"}, {"detail", ""}};
}

// Sets each row's "state" and "detail", and returns the number of moves that did not complete.
std::size_t execute_moves(const ClusterClient& cluster, json::array& rows,
                          std::size_t parallel_move_count, decltype(&move_owner) move_copy) {
  ProgressBar progress;
  Mutex mutex;
  std::size_t ended_count = 0;
  std::size_t failed_count = 0;
  run_in_parallel(cluster.get_runtime(), rows.size(), parallel_move_count, [&](std::size_t index) {
    json::object& row = rows[index].as_object();
    const Result<json::object> move =
        move_copy(cluster, get_text(row, "account"), get_text(row, "destination"));
    row["state"] = move ? get_text(*move, "state") : "failed";
    row["detail"] = move ? get_text(*move, "detail") : move.error().message;
    const std::lock_guard lock(mutex);
    failed_count += row.at("state") != "completed";
    ++ended_count;
    progress.update(ended_count, rows.size(),
                    fmt::format("{} of {} moves", ended_count, rows.size()));
  });
  return failed_count;
}

json::array describe_moves(const std::vector<PlannedMove>& moves, std::string_view role) {
  json::array rows;
  for (const PlannedMove& move : moves) {
    rows.push_back({{"account", move.account.name},
                    {"role", role},
                    {"source", move.source},
                    {"destination", move.destination},
                    {"disk_bytes", move.account.disk_bytes},
                    {"commits_per_second", move.account.commits_per_second},
                    {"state", "planned"}});
  }
  return rows;
}

Result<void> run_rebalance(Context& context, const RebalanceOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(auto inventories, read_inventories(*cluster));
  const std::vector<PlannedMove> moves = plan_rebalance(inventories, options.max_move_count);
  json::array rows = describe_moves(moves, "owner");
  std::size_t failed_count = 0;
  if (options.is_dry_run) {
    apply_moves(moves, inventories);
  } else {
    failed_count += execute_moves(*cluster, rows, options.parallel_move_count, move_owner);
    TDB_ASSIGN(inventories, read_inventories(*cluster));
  }
  json::array standby_rows = describe_moves(
      plan_standby_rebalance(inventories, options.max_move_count - moves.size()), "standby");
  if (!options.is_dry_run) {
    failed_count +=
        execute_moves(*cluster, standby_rows, options.parallel_move_count, move_standby);
  }
  if (context.prints_json) {
    print_json({{"moves", rows}, {"standby_moves", standby_rows}});
  } else {
    rows.insert(rows.end(), standby_rows.begin(), standby_rows.end());
    print_table({{"ACCOUNT", "account"},
                 {"COPY", "role"},
                 {"FROM", "source"},
                 {"TO", "destination"},
                 {"DISK", "disk_bytes", CellFormat::kByteCount},
                 {"COMMITS/S", "commits_per_second", CellFormat::kNumber},
                 {"STATE", "state"},
                 {"DETAIL", "detail"}},
                rows);
  }
  if (failed_count > 0) {
    return make_error(ErrorCode::kAborted, "{} of {} moves failed", failed_count,
                      moves.size() + standby_rows.size());
  }
  return {};
}

}  // namespace

void add_rebalance_command(Command root) {
  Command rebalance =
      root.add_subcommand("rebalance", "Even out accounts, disk use and load between servers");
  RebalanceOptions& options = rebalance.set_action(run_rebalance);
  rebalance.add_flag("--dry-run", options.is_dry_run, "Only print the plan");
  rebalance.add_parameter("--max-moves", options.max_move_count, "The most moves to plan");
  rebalance.add_parameter("--parallel", options.parallel_move_count, "The most moves at a time")
      .set_range(1, 256);
}

}  // namespace tenantdb::cli
