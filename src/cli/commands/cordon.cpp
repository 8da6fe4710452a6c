#include <algorithm>

#include "base/task_group.h"
#include "cli/commands/commands.h"
#include "cli/move_tracker.h"
#include "cli/server_group.h"
#include "cluster/directory/placement.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kStartTimeout = 60s;
// For a wait during which the number of remaining copies does not fall.
constexpr Duration kStallTimeout = 120s;
constexpr std::size_t kParallelMoveCount = 16;

struct CordonOptions {
  std::vector<std::string> names;
  std::string duration = "30m";
};

// Fails if an account on the servers `names` has no complete copy on a server that may own it.
Result<void> check_other_copies(const ClusterClient& cluster,
                                const std::vector<std::string>& names) {
  TDB_ASSIGN(auto servers, cluster.list_servers());
  std::erase_if(servers, [&](const cluster::ServerRecord& server) {
    return server.draining || cluster::is_cordoned(server, cluster.get_runtime().get_wall_time()) ||
           std::ranges::count(names, server.identity.name) != 0;
  });
  for (const std::string& name : names) {
    TDB_ASSIGN(const auto records,
               cluster.get_registry().list_accounts_on_server(name, cluster.make_deadline()));
    for (const cluster::AccountRecord& record : records) {
      const std::vector<cluster::CopyLocation> members = cluster::list_full_members(record);
      const auto has_member = [&](const std::string& server) {
        return std::ranges::count(members, server, &cluster::CopyLocation::server) != 0;
      };
      const auto can_own = [&](const cluster::ServerRecord& server) {
        return has_member(server.identity.name) &&
               cluster::has_labels(server.identity.labels, record.required_labels);
      };
      if (!record.drop && has_member(name) && std::ranges::none_of(servers, can_own)) {
        return make_error(
            ErrorCode::kFailedPrecondition,
            "cannot cordon server={}: account={} has no complete copy on a server that "
            "stays in service; wait until `status --check` succeeds, cordon fewer "
            "servers, or use `drain`",
            name, record.name);
      }
    }
  }
  return {};
}

// Waits until `server` has no copy for which `is_pending` holds.
Result<void> wait_for_copies(const ClusterClient& cluster, const std::string& server,
                             std::string_view task, bool (*is_pending)(const json::object&)) {
  Runtime& runtime = cluster.get_runtime();
  TDB_ASSIGN(AdminClient client, cluster.make_client(server));
  ProgressBar progress_bar;
  std::size_t total_count = 0;
  std::size_t min_count = SIZE_MAX;
  for (TimePoint deadline;; runtime.sleep_for(kPollInterval)) {
    TDB_ASSIGN(json::object response, client.call({"copies/list"}));
    std::vector<const json::object*> copies;
    for (const json::value& copy : response.at("copies").as_array()) {
      if (is_pending(copy.as_object())) {
        copies.push_back(&copy.as_object());
      }
    }
    if (copies.empty()) {
      return {};
    }
    if (copies.size() < min_count) {
      min_count = copies.size();
      deadline = runtime.now() + kStallTimeout;
    } else if (runtime.now() >= deadline) {
      return make_error(ErrorCode::kTimeout,
                        "server={} is still {}; repeat the command to wait longer: "
                        "remaining_count={} account={} {}",
                        server, task, copies.size(), get_text(*copies.front(), "account"),
                        get_text(*copies.front(), "detail"));
    }
    total_count = std::max(total_count, copies.size());
    progress_bar.update(total_count - copies.size(), total_count,
                        fmt::format("{} is {}: {} remain", server, task, copies.size()));
  }
}

// A dropped account serves no client, so its only copy may stay.
bool is_owned(const json::object& copy) {
  const bool is_dropped =
      get_text(copy, "account").find(cluster::kDroppedNameSeparator) != std::string::npos;
  return copy.at("role") == "owner" && !(is_dropped && copy.at("standby").is_null());
}

bool is_candidate(const json::object& copy) {
  return copy.at("role") == "candidate";
}

Result<void> run_cordon(Context& context, const CordonOptions& options) {
  TDB_ASSIGN(const Duration duration, server::parse_duration(options.duration));
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_TRY(check_other_copies(*cluster, options.names));
  TDB_TRY(withdraw_servers(*cluster, options.names,
                           {"server/cordon", {{"duration_ms", duration / 1ms}}}));
  json::array rows;
  for (const std::string& name : options.names) {
    TDB_TRY(wait_for_copies(*cluster, name, "handing over its accounts", is_owned));
    TDB_ASSIGN(const cluster::ServerRecord record, cluster->get_server(name));
    if (!cluster::is_cordoned(record, cluster->get_runtime().get_wall_time())) {
      return make_error(ErrorCode::kCancelled, "the cordon has ended: server={}", name);
    }
    rows.push_back({{"name", name},
                    {"state", "cordoned"},
                    {"cordoned_until", server::format_time(record.cordon_end_time)}});
  }
  print_rows(context, "servers",
             {{"NAME", "name"}, {"STATE", "state"}, {"UNTIL", "cordoned_until"}}, rows);
  return {};
}

// Waits for a server that is starting.
Result<json::object> end_cordon(const ClusterClient& cluster, const std::string& server) {
  Runtime& runtime = cluster.get_runtime();
  for (const TimePoint deadline = runtime.now() + kStartTimeout;;
       runtime.sleep_for(kPollInterval)) {
    Result<json::object> response = cluster.call_server(server, {"server/uncordon"});
    if (response || !is_transient(response.error()) || runtime.now() >= deadline) {
      return response;
    }
  }
}

// Returns the server's row of the result.
Result<json::object> return_accounts(const ClusterClient& cluster, const std::string& server,
                                     const json::object& response) {
  TDB_TRY(wait_for_copies(cluster, server, "catching up", is_candidate));
  const std::vector<std::string> accounts = find_texts(response, "accounts").value();
  std::vector<Result<json::object>> moves(accounts.size(), json::object());
  run_in_parallel(cluster.get_runtime(), moves.size(), kParallelMoveCount, [&](std::size_t index) {
    moves[index] = run_move(cluster, accounts[index], server, [](const auto&) {});
  });
  std::uint64_t copied_bytes = 0;
  for (std::size_t index = 0; index < moves.size(); ++index) {
    const Result<json::object>& move = moves[index];
    if (!move || move->at("state") != "completed") {
      return make_error(
          ErrorCode::kAborted, "account={} did not return to server={}; repeat the command: {}",
          accounts[index], server, move ? get_text(*move, "detail") : move.error().message);
    }
    copied_bytes += find_number(*move, "bytes_copied").value_or(0);
  }
  TDB_TRY(cluster.call_server(server, {"server/cordon/forget"}));
  return json::object{{"name", server},
                      {"state", "ready"},
                      {"returned_count", accounts.size()},
                      {"replaced_count", get_number(response, "account_count") - accounts.size()},
                      {"bytes_copied", copied_bytes}};
}

Result<void> run_uncordon(Context& context, const CordonOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  std::vector<json::object> responses;
  for (const std::string& name : options.names) {
    TDB_ASSIGN(responses.emplace_back(), end_cordon(*cluster, name));
  }
  json::array rows;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    TDB_ASSIGN(json::object row, return_accounts(*cluster, options.names[index], responses[index]));
    rows.push_back(std::move(row));
  }
  print_rows(context, "servers",
             {{"NAME", "name"},
              {"STATE", "state"},
              {"RETURNED", "returned_count", CellFormat::kNumber},
              {"NO LONGER HELD", "replaced_count", CellFormat::kNumber}},
             rows);
  return {};
}

CordonOptions& add_servers_parameter(Command& command, CordonOptions& options) {
  command.add_parameter("SERVER", options.names, "The servers")
      .accept_several_values()
      .set_required();
  return options;
}

}  // namespace

void add_cordon_commands(Command root) {
  Command cordon = root.add_subcommand(
      "cordon",
      "Before maintenance: hand servers' accounts to their standbys, and keep the copies");
  cordon.add_parameter("--for",
                       add_servers_parameter(cordon, cordon.set_action(run_cordon)).duration,
                       "How long the copies of a stopped server are not replaced; by default 30m");
  Command uncordon = root.add_subcommand("uncordon", "After maintenance: hand the accounts back");
  add_servers_parameter(uncordon, uncordon.set_action(run_uncordon));
}

}  // namespace tenantdb::cli
