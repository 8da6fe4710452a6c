#include <algorithm>

#include "base/task_group.h"
#include "cli/commands/commands.h"
#include "cli/move_tracker.h"
#include "cli/rebalance_plan.h"
#include "cluster/placement.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kDrainPollInterval = 100ms;
constexpr Duration kSilenceTimeout = 60s;

struct ServerOptions {
  std::string name;
  bool cancels = false;
};

struct RebalanceOptions {
  bool is_dry_run = false;
  std::uint64_t max_move_count = 1000;
  std::uint64_t parallel_move_count = 8;
};

Result<void> check_other_server_accepts(const ClusterClient& cluster, const std::string& name) {
  TDB_ASSIGN(const auto servers, cluster.list_servers());
  const WallTime now = cluster.get_runtime().get_wall_time();
  if (std::ranges::none_of(servers, [&](const cluster::ServerRecord& server) {
        return server.identity.name != name && cluster::accepts_copies(server, now);
      })) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot drain server={}: no other server accepts accounts", name);
  }
  return {};
}

struct DrainProgress {
  std::uint64_t remaining_count = 0;
  std::string detail;
};

Result<DrainProgress> read_drain_progress(AdminClient& client) {
  TDB_ASSIGN(const json::object response, client.call({"copies/list"}));
  DrainProgress progress;
  for (const json::value& element : response.at("copies").as_array()) {
    const json::object& copy = element.as_object();
    if (copy.at("role") == "retired") {
      continue;
    }
    ++progress.remaining_count;
    if (progress.detail.empty() && copy.at("detail") != "") {
      progress.detail =
          fmt::format("; {}: {}", get_text(copy, "account"), get_text(copy, "detail"));
    }
  }
  return progress;
}

// The server drains by itself, so this only watches. Returns the most copies that it saw.
Result<std::uint64_t> wait_until_drained(const ClusterClient& cluster, const std::string& name) {
  Runtime& runtime = cluster.get_runtime();
  TDB_ASSIGN(AdminClient client, cluster.make_client(name));
  ProgressBar progress_bar;
  std::uint64_t total_count = 0;
  for (TimePoint report_time = runtime.now();; runtime.sleep_for(kDrainPollInterval)) {
    const Result<DrainProgress> progress = read_drain_progress(client);
    if (!progress) {
      if (!is_transient(progress.error()) || runtime.now() > report_time + kSilenceTimeout) {
        return make_error(progress.error().code, "the drain continues when the server returns: {}",
                          progress.error().message);
      }
      continue;
    }
    report_time = runtime.now();
    total_count = std::max(total_count, progress->remaining_count);
    if (progress->remaining_count == 0) {
      return total_count;
    }
    progress_bar.update(
        total_count - progress->remaining_count, total_count,
        fmt::format("{} copies remain{}", progress->remaining_count, progress->detail));
    if (const auto server = cluster.get_server(name); server && !server->draining) {
      return make_error(ErrorCode::kCancelled, "the drain of server={} was cancelled", name);
    }
  }
}

Result<void> run_drain(Context& context, const ServerOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  if (options.cancels) {
    TDB_TRY(cluster->call_server(options.name, {"server/drain", {{"draining", false}}}));
    print_result(context, {{"server", options.name}, {"state", "ready"}},
                 fmt::format("{} accepts accounts again.", options.name));
    return {};
  }
  const TimePoint start_time = cluster->get_runtime().now();
  TDB_TRY(check_other_server_accepts(*cluster, options.name));
  TDB_TRY(cluster->call_server(options.name, {"server/drain", {{"draining", true}}}));
  TDB_ASSIGN(const std::uint64_t copy_count, wait_until_drained(*cluster, options.name));
  const double duration_ms = to_milliseconds(cluster->get_runtime().now() - start_time);
  print_result(context,
               {{"server", options.name},
                {"state", "drained"},
                {"copy_count", copy_count},
                {"duration_ms", duration_ms}},
               fmt::format("{} is drained: {} copies left it in {}.", options.name, copy_count,
                           format_cell(duration_ms, CellFormat::kMilliseconds)));
  return {};
}

Result<void> run_remove(Context& context, const ServerOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  // A gateway may have taken over the address.
  const Result<json::object> status = cluster->call_server(options.name, {"server/status"});
  if (status.has_error(ErrorCode::kNotFound)) {
    return status.error();
  }
  if (status && status->at("kind") == "server" && get_text(*status, "name") == options.name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server={} is running: drain it and stop it first", options.name);
  }
  TDB_TRY(cluster->get_registry().remove_server(options.name, cluster->make_deadline()));
  print_result(context, {{"server", options.name}, {"state", "removed"}},
               fmt::format("Removed {} from the directory.", options.name));
  return {};
}

// Servers that are down or draining take no part.
Result<std::vector<ServerInventory>> read_inventories(const ClusterClient& cluster) {
  TDB_ASSIGN(auto servers, cluster.list_servers());
  std::erase_if(servers, [](const cluster::ServerRecord& server) { return server.draining; });
  const auto responses = cluster.call_servers(servers, {"copies/list"});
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
    inventories.push_back(std::move(inventory));
  }
  return inventories;
}

// Sets each row's "state" and "detail", and returns the number of moves that did not complete.
std::size_t execute_moves(const ClusterClient& cluster, json::array& rows,
                          std::size_t parallel_move_count) {
  ProgressBar progress;
  Mutex mutex;
  std::size_t ended_count = 0;
  std::size_t failed_count = 0;
  run_in_parallel(cluster.get_runtime(), rows.size(), parallel_move_count, [&](std::size_t index) {
    json::object& row = rows[index].as_object();
    const Result<json::object> move = run_move(cluster, get_text(row, "account"),
                                               get_text(row, "destination"), [](const auto&) {});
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

Result<void> run_rebalance(Context& context, const RebalanceOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(auto inventories, read_inventories(*cluster));
  json::array rows;
  for (const PlannedMove& move : plan_rebalance(std::move(inventories), options.max_move_count)) {
    rows.push_back({{"account", move.account.name},
                    {"source", move.source},
                    {"destination", move.destination},
                    {"disk_bytes", move.account.disk_bytes},
                    {"commits_per_second", move.account.commits_per_second},
                    {"state", "planned"}});
  }
  const std::size_t failed_count =
      options.is_dry_run ? 0 : execute_moves(*cluster, rows, options.parallel_move_count);
  print_rows(context, "moves",
             {{"ACCOUNT", "account"},
              {"FROM", "source"},
              {"TO", "destination"},
              {"DISK", "disk_bytes", CellFormat::kByteCount},
              {"COMMITS/S", "commits_per_second", CellFormat::kNumber},
              {"STATE", "state"},
              {"DETAIL", "detail"}},
             rows);
  if (failed_count > 0) {
    return make_error(ErrorCode::kAborted, "{} of {} moves failed", failed_count, rows.size());
  }
  return {};
}

}  // namespace

void add_fleet_commands(Command root) {
  Command drain = root.add_subcommand("drain", "Move every owner and standby off a server");
  ServerOptions& drain_options = drain.set_action(run_drain);
  drain.add_parameter("SERVER", drain_options.name, "The server").set_required();
  drain.add_flag("--cancel", drain_options.cancels, "Let the server hold accounts again");

  Command remove = root.add_subcommand("remove-server", "Forget a drained and stopped server");
  remove.add_parameter("SERVER", remove.set_action(run_remove).name, "The server").set_required();

  Command rebalance =
      root.add_subcommand("rebalance", "Even out accounts, disk use and load between servers");
  RebalanceOptions& options = rebalance.set_action(run_rebalance);
  rebalance.add_flag("--dry-run", options.is_dry_run, "Only print the plan");
  rebalance.add_parameter("--max-moves", options.max_move_count, "The most moves to plan");
  rebalance.add_parameter("--parallel", options.parallel_move_count, "The most moves at a time")
      .set_range(1, 256);
}

}  // namespace tenantdb::cli
