#include <fmt/format.h>

#include <algorithm>

#include "base/task_group.h"
#include "cli/commands/commands.h"
#include "cli/server_group.h"
#include "cluster/directory/placement.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kDrainPollInterval = 100ms;
constexpr Duration kSilenceTimeout = 60s;

struct ServerOptions {
  std::string name;
  bool is_forced = false;
};

struct DrainOptions {
  std::vector<std::string> names;
  bool cancels = false;
};

// Fails unless the other servers can take the copies of the servers `names`.
Result<void> check_remaining_servers(const ClusterClient& cluster,
                                     const std::vector<std::string>& names) {
  TDB_ASSIGN(auto servers, cluster.list_servers());
  const WallTime now = cluster.get_runtime().get_wall_time();
  for (cluster::ServerRecord& server : servers) {
    server.draining |= std::ranges::count(names, server.identity.name) != 0;
  }
  if (std::ranges::none_of(servers, [&](const cluster::ServerRecord& server) {
        return cluster::accepts_copies(server, now);
      })) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot drain server={}: no other server accepts accounts",
                      fmt::join(names, ","));
  }
  for (const std::string& name : names) {
    TDB_ASSIGN(const auto records,
               cluster.get_registry().list_accounts_on_server(name, cluster.make_deadline()));
    for (const cluster::AccountRecord& record : records) {
      if (const Result<void> result = cluster::check_placement_rule(servers, record.required_labels,
                                                                    1 + record.standbys.size());
          !result) {
        return make_error(result.error().code, "cannot drain server={}: account={}: {}", name,
                          record.name, result.error().message);
      }
    }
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
    if (copy.at("role") == "retired" && !get_flag(copy, "supplies_history")) {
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
        fmt::format("{}: {} copies remain{}", name, progress->remaining_count, progress->detail));
    if (const auto server = cluster.get_server(name); server && !server->draining) {
      return make_error(ErrorCode::kCancelled, "the drain of server={} was cancelled", name);
    }
  }
}

Result<void> run_drain(Context& context, const DrainOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  const std::string names = fmt::format("{}", fmt::join(options.names, ", "));
  const bool is_single = options.names.size() == 1;
  json::object result = {{"server", options.names.front()},
                         {"servers", encode_texts(options.names)}};
  if (options.cancels) {
    TDB_TRY(call_each_server(*cluster, options.names, {"server/drain", {{"draining", false}}}));
    result["state"] = "ready";
    print_result(context, result,
                 fmt::format("{} {} accounts again.", names, is_single ? "accepts" : "accept"));
    return {};
  }
  const TimePoint start_time = cluster->get_runtime().now();
  TDB_TRY(check_remaining_servers(*cluster, options.names));
  TDB_TRY(withdraw_servers(*cluster, options.names, {"server/drain", {{"draining", true}}}));
  std::vector<Result<std::uint64_t>> copy_counts(options.names.size(), 0);
  run_in_parallel(cluster->get_runtime(), copy_counts.size(), copy_counts.size(),
                  [&](std::size_t index) {
                    copy_counts[index] = wait_until_drained(*cluster, options.names[index]);
                  });
  std::uint64_t copy_count = 0;
  for (const Result<std::uint64_t>& count : copy_counts) {
    TDB_TRY(count);
    copy_count += *count;
  }
  const double duration_ms = to_milliseconds(cluster->get_runtime().now() - start_time);
  result.insert({{"state", "drained"}, {"copy_count", copy_count}, {"duration_ms", duration_ms}});
  print_result(context, result,
               fmt::format("{} {} drained: {} copies left {} in {}.", names,
                           is_single ? "is" : "are", copy_count, is_single ? "it" : "them",
                           format_cell(duration_ms, CellFormat::kMilliseconds)));
  return {};
}

Result<void> run_remove(Context& context, const ServerOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  const Result<json::object> status = cluster->call_server(options.name, {"server/status"});
  if (status.has_error(ErrorCode::kNotFound)) {
    return status.error();
  }
  if (status) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server={} is running: drain it and stop it first", options.name);
  }
  TDB_TRY(cluster->get_registry().remove_server(options.name, cluster->make_deadline(),
                                                options.is_forced));
  const bool is_logged =
      cluster
          ->call_any_server(
              {"server/removed", {{"server", options.name}, {"forced", options.is_forced}}})
          .ok();
  print_result(context, {{"server", options.name}, {"state", "removed"}, {"logged", is_logged}},
               fmt::format("Removed {} from the directory.{}", options.name,
                           is_logged ? "" : " No server answered, so no log records this."));
  return {};
}

}  // namespace

void add_drain_commands(Command root) {
  Command drain = root.add_subcommand("drain", "Move every owner and standby off servers");
  DrainOptions& drain_options = drain.set_action(run_drain);
  drain.add_parameter("SERVER", drain_options.names, "The servers")
      .accept_several_values()
      .set_required();
  drain.add_flag("--cancel", drain_options.cancels, "Let the servers hold accounts again");

  Command remove = root.add_subcommand("remove-server", "Forget a drained and stopped server");
  ServerOptions& remove_options = remove.set_action(run_remove);
  remove.add_parameter("SERVER", remove_options.name, "The server").set_required();
  remove.add_flag(
      "--force", remove_options.is_forced,
      "Even if accounts still name it, so that another machine can start under its name");
}

}  // namespace tenantdb::cli
