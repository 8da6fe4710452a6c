#include <algorithm>
#include <set>

#include "cli/commands/commands.h"
#include "cli/fleet_rows.h"
#include "cli/restore_output.h"
#include "cluster/ownership.h"

namespace tenantdb::cli {
namespace {

struct DropOptions {
  std::string name;
  bool purges = false;
};

struct UndropOptions {
  std::string name;
  std::optional<std::string> new_name;
  std::string server;
};

FleetRows list_snapshots(const ClusterClient& cluster,
                         const std::vector<cluster::ServerRecord>& servers) {
  return collect_rows(cluster.call_servers(servers, {"dropped/list"}), "accounts");
}

// Returns the owner's description of the snapshot that it keeps, if any.
Result<json::object> drop_account(const ClusterClient& cluster, const DropOptions& options) {
  TDB_ASSIGN(const cluster::AccountRecord record, cluster.get_account(options.name));
  if (record.is_undecided) {
    TDB_TRY(cluster.get_registry().remove_undecided_account(record, cluster.make_deadline()));
    return json::object();
  }
  const auto response =
      cluster.call_owner(options.name, {"account/drop", {{"purges", options.purges}}});
  if (response) {
    return response->body;
  }
  // A retry finds no account if the first attempt succeeded.
  const Result<bool> is_dropped =
      cluster.get_registry().has_tombstone(record.id, cluster.make_deadline());
  if (!is_dropped.ok() || !*is_dropped) {
    return response.error();
  }
  return json::object();
}

// Any server may have held a retired copy, so all are asked.
Result<void> purge_accounts(const ClusterClient& cluster, const std::string& name,
                            bool includes_earlier_drops) {
  TDB_ASSIGN(const auto servers, cluster.list_servers());
  std::set<std::uint64_t> ids;
  std::vector<std::string> holders;
  // The servers of the last drop may be down, or not know of it yet.
  const auto record = cluster.get_registry().get_dropped_account(name, cluster.make_deadline());
  if (!record.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(record);
    ids.insert(to_number(record->id));
    holders = cluster::get_copy_servers(*record);
  }
  for (const FleetRows snapshots = list_snapshots(cluster, servers);
       const json::value& row : snapshots.rows) {
    if (includes_earlier_drops && get_text(row.as_object(), "name") == name) {
      ids.insert(get_number(row.as_object(), "account_id"));
      holders.push_back(get_text(row.as_object(), "server"));
    }
  }
  if (ids.empty()) {
    return record.error();
  }
  Result<void> result;
  for (const std::uint64_t id : ids) {
    const auto responses =
        cluster.call_servers(servers, {"dropped/purge", {{"account", name}, {"account_id", id}}});
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (!responses[index] && std::ranges::count(holders, servers[index].identity.name) > 0) {
        result = make_error(
            responses[index].error().code,
            "account={} is dropped, but not purged everywhere; run `account purge` later: {}", name,
            responses[index].error().message);
      }
    }
  }
  return result;
}

Result<void> run_purge(Context& context, const DropOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_TRY(purge_accounts(*cluster, options.name, /*includes_earlier_drops=*/true));
  print_result(context, {{"name", options.name}, {"state", "purged"}},
               fmt::format("Deleted the files of dropped account {}.", options.name));
  return {};
}

Result<void> run_drop(Context& context, const DropOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const json::object snapshot, drop_account(*cluster, options));
  if (options.purges) {
    TDB_TRY(purge_accounts(*cluster, options.name, /*includes_earlier_drops=*/false));
  }
  const std::optional<std::string> expiry_time = find_text(snapshot, "expiry_time");
  print_result(
      context,
      {{"name", options.name}, {"state", "dropped"}, {"expiry_time", encode_optional(expiry_time)}},
      fmt::format(
          "Dropped account {}.{}", options.name,
          expiry_time ? " `account undrop` brings it back until " + *expiry_time + "." : ""));
  return {};
}

// The owner and the standby at the time of the drop each have every acknowledged commit.
Result<json::object> find_complete_snapshot(const ClusterClient& cluster, const std::string& name) {
  TDB_ASSIGN(const cluster::AccountRecord record,
             cluster.get_registry().get_dropped_account(name, cluster.make_deadline()));
  TDB_ASSIGN(auto servers, cluster.list_servers());
  std::erase_if(servers, [&](const cluster::ServerRecord& server) {
    return record.needs_recovery ||
           (server.identity.name != record.owner.server &&
            (!record.standby || server.identity.name != record.standby->server));
  });
  const FleetRows snapshots = list_snapshots(cluster, servers);
  const json::object* longest = nullptr;
  for (const json::value& row : snapshots.rows) {
    const json::object& snapshot = row.as_object();
    if (get_number(snapshot, "account_id") == to_number(record.id) &&
        cluster::find_copy_id(record, get_text(snapshot, "server")) ==
            CopyId{get_number(snapshot, "copy_id")} &&
        (longest == nullptr ||
         get_number(snapshot, "sequence") > get_number(*longest, "sequence"))) {
      longest = &snapshot;
    }
  }
  if (longest == nullptr) {
    TDB_TRY(snapshots.check_complete("dropped accounts"));
    return make_error(ErrorCode::kNotFound, "the grace period of account={} has ended", name);
  }
  return *longest;
}

Result<json::object> find_latest_snapshot(const ClusterClient& cluster,
                                          const UndropOptions& options) {
  TDB_ASSIGN(const json::object response, cluster.call_server(options.server, {"dropped/list"}));
  const json::object* latest = nullptr;
  for (const json::value& row : response.at("accounts").as_array()) {
    const json::object& snapshot = row.as_object();
    if (get_text(snapshot, "name") == options.name &&
        (latest == nullptr || get_text(snapshot, "drop_time") > get_text(*latest, "drop_time"))) {
      latest = &snapshot;
    }
  }
  if (latest == nullptr) {
    return make_error(ErrorCode::kNotFound, "server={} keeps no dropped account={}", options.server,
                      options.name);
  }
  return *latest;
}

Result<void> run_undrop(Context& context, const UndropOptions& options) {
  const std::string name = options.new_name.value_or(options.name);
  TDB_TRY(cluster::validate_name("account", name));
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  if (cluster->get_account(name)) {
    return make_error(ErrorCode::kAlreadyExists, "account={} exists; choose another name with --as",
                      name);
  }
  const Result<json::object> snapshot = options.server.empty()
                                            ? find_complete_snapshot(*cluster, options.name)
                                            : find_latest_snapshot(*cluster, options);
  if (!snapshot) {
    return make_error(snapshot.error().code,
                      "{}; `account list-dropped` shows any copy that --server can select",
                      snapshot.error().message);
  }
  TDB_ASSIGN(json::object result,
             cluster->call_server(
                 get_text(*snapshot, "server"),
                 {"account/restore",
                  {{"account", name}, {"dropped_account_id", snapshot->at("account_id")}}}));
  print_restored_account(context, name, std::move(result));
  return {};
}

Result<void> run_list_dropped(Context& context) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const auto servers, cluster->list_servers());
  FleetRows snapshots = list_snapshots(*cluster, servers);
  std::ranges::stable_sort(
      snapshots.rows, {}, [](const json::value& row) { return get_text(row.as_object(), "name"); });
  print_rows(context, "accounts",
             {{"NAME", "name"},
              {"SERVER", "server"},
              {"SEQUENCE", "sequence", CellFormat::kNumber},
              {"ON DISK", "bytes", CellFormat::kByteCount},
              {"DROPPED", "drop_time"},
              {"EXPIRES", "expiry_time"}},
             snapshots.rows);
  return snapshots.check_complete("dropped accounts");
}

}  // namespace

void add_drop_commands(Command group) {
  Command drop =
      group.add_subcommand("drop", "Remove an account; its data stays for a grace period");
  DropOptions& drop_options = drop.set_action(run_drop);
  drop.add_parameter("NAME", drop_options.name, "The account").set_required();
  drop.add_flag("--purge", drop_options.purges, "Delete the data and history at once");

  Command purge = group.add_subcommand("purge", "End the grace period of a dropped account");
  purge
      .add_parameter("NAME", purge.set_action(run_purge).name,
                     "Selects all accounts that were dropped under this name, and never a live one")
      .set_required();

  Command undrop = group.add_subcommand("undrop", "Bring back an account within its grace period");
  UndropOptions& undrop_options = undrop.set_action(run_undrop);
  undrop
      .add_parameter("NAME", undrop_options.name,
                     "The account that was dropped last under this name")
      .set_required();
  undrop.add_parameter("--as", undrop_options.new_name, "Another name, if NAME is in use again");
  undrop.add_parameter("--server", undrop_options.server,
                       "Use this server's copy, even if it lacks the last commits");

  group.add_subcommand("list-dropped", "List the copies that `account undrop` can bring back")
      .set_action(run_list_dropped);
}

}  // namespace tenantdb::cli
