#include <algorithm>

#include "cli/commands/commands.h"
#include "cli/snapshot_file.h"

namespace tenantdb::cli {
namespace {

// Moves and failovers that interrupt a verification make it start again.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryInterval = 200ms;

struct VerifyOptions {
  std::string account_name;
  std::string snapshot_path;
};

using CopyResults = std::vector<Result<json::object>>;

// Checks that the copy on `server` has the "hash" of `head` at its "sequence". kNotFound if
// retention has removed that commit.
Result<void> check_history_hash(const ClusterClient& cluster, const std::string& account_name,
                                const cluster::ServerRecord& server, const json::object& head) {
  TDB_ASSIGN(const json::object actual,
             cluster.call_server(
                 server.identity.name,
                 {"history/hash", {{"account", account_name}, {"sequence", head.at("sequence")}}}));
  if (actual.at("hash") != head.at("hash")) {
    return make_error(ErrorCode::kCorruption, "the two copies' histories differ at sequence={}",
                      get_number(head, "sequence"));
  }
  return {};
}

// Each copy is verified at a sequence of its own. They agree if the one that is ahead has the
// other's hash at the other's sequence, because that hash covers every earlier record and checksum.
// For the same reason, a later commit can replace one that retention has removed in the meantime.
Result<void> compare_histories(const ClusterClient& cluster, const std::string& account_name,
                               const std::vector<cluster::ServerRecord>& servers,
                               const CopyResults& results, std::size_t standby_index) {
  const bool is_owner_ahead =
      get_number(*results[0], "sequence") > get_number(*results[standby_index], "sequence");
  const json::object& earlier = *results[is_owner_ahead ? standby_index : 0];
  Result<void> result = check_history_hash(cluster, account_name,
                                           servers[is_owner_ahead ? 0 : standby_index], earlier);
  if (!result.has_error(ErrorCode::kNotFound)) {
    return result;
  }
  TDB_ASSIGN(const json::object standby_head,
             cluster.call_server(servers[standby_index].identity.name,
                                 {"history/head", {{"account", account_name}}}));
  // The applied sequence of a standby that has just restarted may be below the verified one.
  if (get_number(standby_head, "sequence") >= get_number(earlier, "sequence")) {
    result = check_history_hash(cluster, account_name, servers[0], standby_head);
  }
  if (result.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kUnavailable, "cannot compare the two copies' histories: {}",
                      result.error().message);
  }
  return result;
}

struct Report {
  json::array copies;
  std::optional<Error> error;  // Damage, if there is any; otherwise the first error.

  void add_copy(const std::string& server, const Result<json::object>& result) {
    json::object copy = {{"server", server},
                         {"role", copies.empty() ? "owner" : "standby"},
                         {"result", result ? "match" : "error"}};
    if (result) {
      copy.insert(result->begin(), result->end());
    } else {
      const bool is_damaged = result.has_error(ErrorCode::kCorruption);
      copy["result"] = is_damaged ? "mismatch" : "error";
      copy["error"] = result.error().message;
      if (!error || (is_damaged && error->code != ErrorCode::kCorruption)) {
        error = make_error(result.error().code, "copy on server={}: {}", server,
                           result.error().message);
      }
    }
    copies.push_back(std::move(copy));
  }
};

Result<Report> verify_copies(const ClusterClient& cluster, const std::string& account_name,
                             const SnapshotFile& snapshot) {
  TDB_ASSIGN(const cluster::AccountRecord record, cluster.get_account(account_name));
  TDB_ASSIGN(const bool is_same_history,
             snapshot.file ? continues_snapshot(cluster, record, snapshot.manifest) : true);
  if (!is_same_history) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the snapshot is of another account than the current account={}: "
                      "snapshot_account={}",
                      account_name, snapshot.manifest.account_name);
  }
  std::vector<cluster::ServerRecord> servers;
  for (const cluster::CopyLocation& member : cluster::list_full_members(record)) {
    TDB_ASSIGN(servers.emplace_back(), cluster.get_server(member.server));
  }
  CopyResults results = cluster.call_servers(
      servers, {"account/verify",
                {{"account", account_name}, {"has_snapshot", snapshot.file != nullptr}},
                snapshot.file.get()});
  if (std::ranges::any_of(
          results, [](const auto& result) { return !result && is_transient(result.error()); })) {
    cluster.report_demand(record, results[0]);
  }
  for (std::size_t index = 1; index < results.size() && results[0]; ++index) {
    if (!results[index]) {
      continue;
    }
    if (const auto result = compare_histories(cluster, account_name, servers, results, index);
        !result) {
      results[index] = result.error();
    }
  }
  Report report;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    report.add_copy(servers[index].identity.name, results[index]);
  }
  return report;
}

Result<Report> verify_with_retries(const ClusterClient& cluster, const std::string& account_name,
                                   const SnapshotFile& snapshot) {
  Runtime& runtime = cluster.get_runtime();
  std::optional<TimePoint> deadline;
  while (true) {
    TDB_ASSIGN(Report report, verify_copies(cluster, account_name, snapshot));
    deadline = deadline.value_or(runtime.now() + kRetryTimeout);
    if (!report.error || !is_transient(*report.error) || runtime.now() >= *deadline) {
      return report;
    }
    runtime.sleep_for(kRetryInterval);
  }
}

void print_coverage(const Report& report) {
  json::array rows;
  for (const json::value& copy : report.copies) {
    const json::value* databases = copy.as_object().if_contains("databases");
    for (const json::value& database : databases ? databases->as_array() : json::array()) {
      const std::uint64_t first = get_number(database.as_object(), "first_verified_position");
      const std::uint64_t last = get_number(database.as_object(), "position");
      rows.push_back({{"server", copy.at("server")},
                      {"name", database.at("name")},
                      {"positions",
                       first <= last ? fmt::format("{} to {}", first, last) : "none is retained"}});
    }
  }
  if (!rows.empty()) {
    print_table({{"SERVER", "server"}, {"DATABASE", "name"}, {"VERIFIED POSITIONS", "positions"}},
                rows);
  }
}

Result<void> run_verify(Context& context, const VerifyOptions& options) {
  SnapshotFile snapshot;
  if (!options.snapshot_path.empty()) {
    TDB_ASSIGN(snapshot, open_snapshot_file(options.snapshot_path));
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const Report report, verify_with_retries(*cluster, options.account_name, snapshot));
  if (context.prints_json) {
    print_json({{"account", options.account_name},
                {"match", !report.error.has_value()},
                {"copies", report.copies}});
  } else {
    print_table({{"SERVER", "server"},
                 {"ROLE", "role"},
                 {"REPLAYED FROM", "origin"},
                 {"COMMITS", "replayed_commits", CellFormat::kNumber},
                 {"SEQUENCE", "sequence", CellFormat::kNumber},
                 {"RESULT", "result"}},
                report.copies);
    print_coverage(report);
  }
  if (report.error) {
    return make_error(report.error->code, "verification of account={} failed: {}",
                      options.account_name, report.error->message);
  }
  return {};
}

}  // namespace

void add_verify_command(Command root) {
  Command command = root.add_subcommand(
      "verify", "Replay an account's change logs and compare the result with every copy");
  VerifyOptions& options = command.set_action(run_verify);
  command.add_parameter("ACCOUNT", options.account_name, "The account").set_required();
  command.add_parameter("--snapshot", options.snapshot_path,
                        "Replay onto this file, which proves that it can be restored");
}

}  // namespace tenantdb::cli
