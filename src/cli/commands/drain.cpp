#include <algorithm>
#include <utility>

#include "cli/account_scan.h"
#include "cli/commands/commands.h"
#include "cluster/directory/placement.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kDrainPollInterval = 100ms;
// A poll makes the server list all its copies, which cannot leave faster than this.
constexpr Duration kPollDelayPerCopy = 100us;
constexpr Duration kSilenceTimeout = 60s;
constexpr Duration kStallWarningDelay = 10s;

struct ServerOptions {
  std::string name;
  bool cancels = false;
  bool is_forced = false;
};

Result<void> check_other_server_accepts(const ClusterClient& cluster, const std::string& name) {
  TDB_ASSIGN(const auto servers, cluster.list_servers());
  const WallTime now = cluster.get_runtime().get_wall_time();
  if (std::ranges::none_of(servers, [&](const cluster::ServerRecord& server) {
        // A wrong clock on either side makes the registration of a running server look old.
        return server.identity.name != name && cluster::has_capacity(server) &&
               (cluster::accepts_copies(server, now) ||
                cluster.make_client(server.identity.name, server.identity.admin_address)
                    .is_ready());
      })) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot drain server={}: no other server accepts accounts", name);
  }
  return {};
}

struct DrainProgress {
  std::uint64_t remaining_count = 0;
  std::string detail;
  std::string first_account;
};

Result<DrainProgress> read_drain_progress(AdminClient& client) {
  TDB_ASSIGN(const json::object response, client.call({"copies/list"}));
  DrainProgress progress;
  for (const json::value& element : response.at("copies").as_array()) {
    const json::object& copy = element.as_object();
    if (copy.at("role") == "retired" && !get_flag(copy, "supplies_history")) {
      continue;
    }
    if (++progress.remaining_count == 1) {
      progress.first_account = get_text(copy, "account");
    }
    if (progress.detail.empty() && copy.at("detail") != "") {
      progress.detail =
          fmt::format("; {}: {}", get_text(copy, "account"), get_text(copy, "detail"));
    }
  }
  // Such a log can be the only second copy of acknowledged commits.
  if (const json::value* count = response.if_contains("needed_witness_log_count");
      count != nullptr && *count != 0) {
    const auto log_count = count->to_number<std::uint64_t>();
    progress.remaining_count += log_count;
    progress.detail += fmt::format("; {} are witness logs that wait for a standby", log_count);
  }
  return progress;
}

// Only the owner knows why a standby has no replacement.
std::string read_owner_detail(const ClusterClient& cluster, const std::string& account) {
  if (const auto response = cluster.call_owner(account, {"copies/list"})) {
    for (const json::value& element : response->body.at("copies").as_array()) {
      if (const json::object& copy = element.as_object();
          get_text(copy, "account") == account && copy.at("detail") != "") {
        return fmt::format("; {}: {}", account, get_text(copy, "detail"));
      }
    }
  }
  return "";
}

// The server drains by itself, so this only watches. Returns the most copies that it saw.
Result<std::uint64_t> wait_until_drained(const ClusterClient& cluster, const std::string& name) {
  Runtime& runtime = cluster.get_runtime();
  TDB_ASSIGN(AdminClient client, cluster.make_client(name));
  ProgressBar progress_bar;
  std::uint64_t total_count = 0;
  std::uint64_t previous_count = 0;
  TimePoint warning_time = kNoDeadline;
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
    if (std::exchange(previous_count, progress->remaining_count) != progress->remaining_count) {
      warning_time = report_time + kStallWarningDelay;
    } else if (report_time >= warning_time) {
      warning_time = kNoDeadline;
      progress_bar.clear();
      print_diagnostic(
          fmt::format("tenantdb: warning: no copy has left the server for {:.0f} s; {} remain{}",
                      to_seconds(kStallWarningDelay), progress->remaining_count,
                      progress->detail.empty() ? read_owner_detail(cluster, progress->first_account)
                                               : progress->detail));
    }
    progress_bar.update(
        total_count - progress->remaining_count, total_count,
        fmt::format("{} copies remain{}", progress->remaining_count, progress->detail));
    if (const auto server = cluster.get_server(name); server && !server->draining) {
      return make_error(ErrorCode::kCancelled, "the drain of server={} was cancelled", name);
    }
    runtime.sleep_for(kPollDelayPerCopy * static_cast<std::int64_t>(progress->remaining_count));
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

// Returns whether a running server has logged the removal.
bool log_removal(const ClusterClient& cluster, const ServerOptions& options) {
  auto servers = cluster.list_servers();
  if (!servers) {
    return false;
  }
  std::ranges::sort(*servers, std::greater(), &cluster::ServerRecord::update_time);
  return std::ranges::any_of(*servers, [&](const cluster::ServerRecord& server) {
    return cluster.make_client(server.identity.name, server.identity.admin_address)
        .call({"server/removed", {{"server", options.name}, {"forced", options.is_forced}}})
        .ok();
  });
}

Result<void> check_server_stopped(const ClusterClient& cluster, const std::string& name) {
  const Result<json::object> status = cluster.call_server(name, {"server/status"});
  if (status.has_error(ErrorCode::kNotFound)) {
    return status.error();
  }
  if (status) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server={} is running: drain it and stop it first", name);
  }
  return {};
}

// A log or a predecessor that a record names can be the only second copy of acknowledged commits.
Result<void> check_no_needed_commits(const ClusterClient& cluster, const std::string& name) {
  const auto has_witness_log = [&](const cluster::AccountRecord& record) {
    return std::ranges::count(list_log_servers(record), name) != 0;
  };
  // The removal of the owner's last peer is the operator's decision for a single copy.
  TDB_ASSIGN(const auto servers, cluster.list_servers());
  const auto has_needed_commits = [&](const cluster::AccountRecord& record) {
    return has_witness_log(record) ||
           (servers.size() > 2 && record.standbys.empty() && record.predecessor &&
            record.predecessor->location.server == name);
  };
  TDB_ASSIGN(const auto records, list_matching_accounts(cluster, has_needed_commits));
  if (!records.empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the server still holds {}; start and drain it, wait until the account has a "
        "standby, or use --force if it is lost: server={} account={} account_count={}",
        has_witness_log(records.front()) ? "a witness log" : "the only other full copy", name,
        records.front().name, records.size());
  }
  return {};
}

Result<void> run_remove(Context& context, const ServerOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_TRY(check_server_stopped(*cluster, options.name));
  if (!options.is_forced) {
    TDB_TRY(check_no_needed_commits(*cluster, options.name));
    // The server may have started during the scan of all records.
    TDB_TRY(check_server_stopped(*cluster, options.name));
  }
  TDB_TRY(cluster->get_registry().remove_server(options.name, cluster->make_deadline(),
                                                options.is_forced));
  const bool is_logged = log_removal(*cluster, options);
  print_result(context, {{"server", options.name}, {"state", "removed"}, {"logged", is_logged}},
               fmt::format("Removed {} from the directory.{}", options.name,
                           is_logged ? "" : " No server answered, so no log records this."));
  return {};
}

}  // namespace

void add_drain_commands(Command root) {
  Command drain = root.add_subcommand("drain", "Move every owner and standby off a server");
  ServerOptions& drain_options = drain.set_action(run_drain);
  drain.add_parameter("SERVER", drain_options.name, "The server").set_required();
  drain.add_flag("--cancel", drain_options.cancels, "Let the server hold accounts again");

  Command remove = root.add_subcommand("remove-server", "Forget a drained and stopped server");
  ServerOptions& remove_options = remove.set_action(run_remove);
  remove.add_parameter("SERVER", remove_options.name, "The server").set_required();
  remove.add_flag(
      "--force", remove_options.is_forced,
      "Even if accounts still name it, so that another machine can start under its name");
}

}  // namespace tenantdb::cli
