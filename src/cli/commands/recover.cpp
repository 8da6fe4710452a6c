#include <map>
#include <set>

#include "base/task_group.h"
#include "cli/account_scan.h"
#include "cli/commands/commands.h"
#include "cluster/ownership.h"

namespace tenantdb::cli {
namespace {

constexpr std::size_t kMaxParallelRecoveries = 16;

struct RecoverOptions {
  std::string name;
  std::string server;
  std::string lost_server;
  bool accepts_data_loss = false;
};

// The rows of "copies/list", by account and then by server.
using Copies = std::map<std::string, std::map<std::string, json::object>>;

// A server that does not answer contributes nothing.
Copies list_copies(const ClusterClient& cluster, const std::set<std::string>& servers) {
  Copies copies;
  for (const std::string& server : servers) {
    if (const Result<json::object> response = cluster.call_server(server, {"copies/list"})) {
      for (const json::value& copy : response->at("copies").as_array()) {
        copies[get_text(copy.as_object(), "account")][server] = copy.as_object();
      }
    }
  }
  return copies;
}

bool is_served(const Copies::mapped_type& copies) {
  return std::ranges::any_of(copies,
                             [](const auto& entry) { return get_flag(entry.second, "serving"); });
}

// Whether `record` says that the copy on `server` holds every commit.
bool is_complete(const cluster::AccountRecord& record, const std::string& server) {
  const std::optional<CopyId> id = cluster::find_copy_id(record, server);
  return id && cluster::is_complete_copy(record, {server, *id});
}

// The servers of the copies that a recovery may use.
std::set<std::string> list_candidate_servers(const cluster::AccountRecord& record) {
  const std::vector<std::string> named_servers = cluster::get_copy_servers(record);
  std::set<std::string> servers(named_servers.begin(), named_servers.end());
  if (record.predecessor) {
    servers.insert(record.predecessor->location.server);
  }
  return servers;
}

// `record` is from before the recovery, or nullptr if the directory has none.
Result<json::object> recover_account(const ClusterClient& cluster, const std::string& name,
                                     const std::string& server,
                                     const cluster::AccountRecord* record) {
  TDB_ASSIGN(json::object result,
             cluster.call_server(server, {"account/recover", {{"account", name}}}));
  if (const auto warning = find_text(result, "warning")) {
    print_diagnostic(
        fmt::format("tenantdb: warning: a login of {} cannot connect: {}", name, *warning));
  }
  // A server whose named copy is damaged recovers a retired one.
  const cluster::CopyLocation copy{server, CopyId{find_number(result, "copy_id").value_or(0)}};
  const bool has_all_commits =
      record != nullptr && (cluster::is_complete_copy(*record, copy) ||
                            (record->witness && get_flag(result, "has_witness_log")));
  const std::optional<std::string> time = find_text(result, "last_commit_time");
  return json::object{
      {"name", name},
      {"server", server},
      {"last_commit_time", time ? json::value(*time) : json::value()},
      {"may_have_lost_commits", !has_all_commits},
      {"loss", has_all_commits ? "none, unless a disk was an old image"
                               : "any commits after " + time.value_or("this copy's last")}};
}

Result<void> recover_one_account(Context& context, const ClusterClient& cluster,
                                 const RecoverOptions& options) {
  const Result<cluster::AccountRecord> record = cluster.get_account(options.name);
  // A retired copy gets no feed, so its server cannot tell that the account has an owner.
  const bool was_serving =
      record && is_served(list_copies(cluster, {record->owner.server})[options.name]);
  if (was_serving && record->owner.server != options.server) {
    return make_error(ErrorCode::kFailedPrecondition, "the owner is running: account={} owner={}",
                      options.name, record->owner.server);
  }
  TDB_ASSIGN(json::object result,
             recover_account(cluster, options.name, options.server, record ? &*record : nullptr));
  // The record does not tell what an earlier recovery has lost.
  if (was_serving) {
    result["may_have_lost_commits"] = true;
    result["loss"] = "no further commits; the copy already served, perhaps by an earlier recovery";
  }
  print_result(context, result,
               fmt::format("{} now owns account {}. Loss: {}.", options.server, options.name,
                           get_text(result, "loss")));
  return {};
}

// Prefers a complete copy, then one that the witness continues, then the one that has applied most.
Result<std::string> choose_survivor(const cluster::AccountRecord& record,
                                    const Copies::mapped_type& copies,
                                    const std::string& lost_server) {
  const cluster::CopyLocation* predecessor = cluster::find_predecessor(record);
  const bool has_complete_copy = std::ranges::any_of(copies, [&](const auto& entry) {
    return entry.first != lost_server && is_complete(record, entry.first);
  });
  std::map<std::tuple<bool, bool, std::uint64_t>, std::string> servers_by_rank;
  for (const std::string& server : list_candidate_servers(record)) {
    const bool is_predecessor = predecessor != nullptr && predecessor->server == server;
    const bool is_former_member =
        record.predecessor && record.predecessor->location.server == server;
    if (server == lost_server) {
      continue;
    }
    if (const auto copy = copies.find(server); copy != copies.end()) {
      servers_by_rank[{is_complete(record, server), is_predecessor,
                       std::max(get_number(copy->second, "sequence"),
                                is_former_member ? to_number(record.predecessor->sequence) : 0)}] =
          server;
    } else if ((is_complete(record, server) || is_former_member) && !has_complete_copy) {
      return make_error(ErrorCode::kUnavailable,
                        "start the server that may hold the best copy: server={}", server);
    }
  }
  if (servers_by_rank.empty()) {
    return Error{ErrorCode::kNotFound, "no other running server holds a copy"};
  }
  return servers_by_rank.rbegin()->second;
}

// The accounts whose owner, standby or only witness is on `server`, or the member that this witness
// has replaced, for which a restarted owner may wait.
Result<std::vector<cluster::AccountRecord>> list_dependent_accounts(const ClusterClient& cluster,
                                                                    const std::string& server) {
  const auto is_dependent = [&](const cluster::AccountRecord& record) {
    const cluster::CopyRole role = cluster::get_role(record, server);
    if (role == cluster::CopyRole::kOwner || role == cluster::CopyRole::kStandby) {
      return true;
    }
    if (!record.witness || !record.standbys.empty()) {
      return false;
    }
    const std::optional<cluster::ReplacedMember>& member = record.witness->replaced_member;
    return record.witness->location.server == server ||
           (member && member->location.server == server && !record.needs_recovery &&
            !record.is_owner_incomplete);
  };
  return list_matching_accounts(cluster, is_dependent);
}

Result<void> recover_lost_server(Context& context, const ClusterClient& cluster,
                                 const std::string& lost_server) {
  TDB_ASSIGN(auto records, list_dependent_accounts(cluster, lost_server));
  std::set<std::string> servers;
  for (const cluster::AccountRecord& record : records) {
    servers.merge(list_candidate_servers(record));
  }
  Copies copies = list_copies(cluster, servers);
  std::erase_if(records, [&](const cluster::AccountRecord& record) {
    return is_served(copies[record.name]);
  });
  std::map<std::string, bool> is_witness_down;  // By server.
  for (const cluster::AccountRecord& record : records) {
    for (const std::string& server : list_log_servers(record)) {
      if (!is_witness_down.contains(server)) {
        is_witness_down[server] =
            server != lost_server && !cluster.call_server(server, {"copies/list"});
      }
    }
  }
  json::array rows(records.size());
  run_in_parallel(
      cluster.get_runtime(), records.size(), kMaxParallelRecoveries, [&](std::size_t index) {
        const cluster::AccountRecord& record = records[index];
        Result<std::string> server = choose_survivor(record, copies.at(record.name), lost_server);
        for (const std::string& log_server : list_log_servers(record)) {
          if (server && !is_complete(record, *server) && is_witness_down.at(log_server)) {
            server = make_error(ErrorCode::kUnavailable,
                                "start the witness's server, which holds later commits: server={}",
                                log_server);
          }
        }
        const Result<json::object> result =
            server ? recover_account(cluster, record.name, *server, &record) : server.error();
        rows[index] = result
                          ? *result
                          : json::object{{"name", record.name}, {"error", result.error().message}};
      });
  print_rows(context, "accounts",
             {{"ACCOUNT", "name"}, {"SERVER", "server"}, {"LOSS", "loss"}, {"ERROR", "error"}},
             rows);
  const auto failed_count = std::ranges::count_if(
      rows, [](const json::value& row) { return row.as_object().contains("error"); });
  if (failed_count > 0) {
    return make_error(ErrorCode::kUnavailable, "some accounts were not recovered: failed_count={}",
                      failed_count);
  }
  return {};
}

Result<void> run_recover(Context& context, const RecoverOptions& options) {
  const bool is_for_server = !options.lost_server.empty();
  if (options.name.empty() != is_for_server || options.server.empty() != is_for_server) {
    return Error{ErrorCode::kInvalidArgument,
                 "expected either NAME and --server, or --lost-server"};
  }
  if (!options.accepts_data_loss) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this discards every commit that {}; confirm with --accept-data-loss",
                      is_for_server ? fmt::format("only server={} holds", options.lost_server)
                                    : fmt::format("the copy on server={} lacks", options.server));
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  return is_for_server ? recover_lost_server(context, *cluster, options.lost_server)
                       : recover_one_account(context, *cluster, options);
}

}  // namespace

void add_recover_command(Command group) {
  Command command = group.add_subcommand(
      "recover", "Serve from one copy, because the account's others are gone for good");
  RecoverOptions& options = command.set_action(run_recover);
  command.add_parameter("NAME", options.name, "The account");
  command.add_parameter("--server", options.server, "The server of the remaining copy");
  command.add_parameter(
      "--lost-server", options.lost_server,
      "Instead of both: recover each account that waits for this server, from its best other copy");
  command.add_flag("--accept-data-loss", options.accepts_data_loss,
                   "Confirm that the commits which the remaining copy lacks are lost");
}

}  // namespace tenantdb::cli
