#include <map>
#include <set>

#include "archive/commit_batch.h"
#include "cli/archive_restore.h"
#include "cli/commands/commands.h"
#include "cli/context.h"
#include "cli/output.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cli {
namespace {

constexpr double kMaxLagSeconds = 60;

struct StatusOptions {
  bool is_check = false;
};

// The servers' responses, merged.
struct Report {
  json::array accounts;
  std::set<std::string> problems;
};

Report merge_responses(const std::vector<cluster::ServerRecord>& servers,
                       const std::vector<Result<json::object>>& responses) {
  Report report;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const Result<json::object>& response = responses[index];
    if (!response.ok()) {
      report.problems.insert(
          fmt::format("server={}: {}", servers[index].identity.name, response.error().message));
      continue;
    }
    const json::array& accounts = response->at("accounts").as_array();
    report.accounts.insert(report.accounts.end(), accounts.begin(), accounts.end());
    for (const json::value& problem : response->at("problems").as_array()) {
      report.problems.emplace(problem.as_string());
    }
  }
  return report;
}

void print_report(Context& context, const Report& report, const Column& column,
                  json::object fields) {
  if (context.prints_json) {
    fields["accounts"] = report.accounts;
    fields["problems"] = json::array(report.problems.begin(), report.problems.end());
    print_json(fields);
    return;
  }
  print_table({{"ACCOUNT", "name"}, {"SERVER", "server"}, column}, report.accounts);
  for (const std::string& problem : report.problems) {
    print_line(problem);
  }
}

Result<void> check_report(const Report& report) {
  if (report.problems.empty()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition, "{} (problem_count={})",
                    *report.problems.begin(), report.problems.size());
}

// The directory lists a purge until a server has announced it in the archive. From then on it is
// pending until every server has done its part.
std::set<std::string> list_pending_erasures(const std::vector<cluster::DirectoryEntry>& purges,
                                            const std::vector<Result<json::object>>& responses) {
  std::set<std::string> account_ids;
  for (const cluster::DirectoryEntry& entry : purges) {
    account_ids.insert(entry.key.substr(cluster::kErasurePrefix.size()));
  }
  std::map<std::pair<std::string, std::string>, std::size_t> done_counts;
  for (const Result<json::object>& response : responses) {
    for (const json::value& value :
         response.ok() ? response->at("erasures").as_array() : json::array()) {
      const json::object& erasure = value.as_object();
      done_counts[{get_text(erasure, "account_id"), get_text(erasure, "key")}] +=
          erasure.at("is_done").as_bool() ? 1 : 0;
    }
  }
  for (const auto& [erasure, done_count] : done_counts) {
    if (done_count < responses.size()) {
      account_ids.insert(erasure.first);
    }
  }
  return account_ids;
}

Result<void> run_status(Context& context, const StatusOptions& options) {
  TDB_ASSIGN(const ClusterClient* client, context.open_cluster());
  TDB_ASSIGN(const auto servers, client->list_servers());
  TDB_ASSIGN(const auto purges,
             client->get_registry().list_entries(cluster::kErasurePrefix, client->make_deadline()));
  const auto responses = client->query_servers(servers, {"archive/status"});
  Report report = merge_responses(servers, responses);
  const std::set<std::string> erasures = list_pending_erasures(purges, responses);
  std::set<std::string> cluster_ids;
  for (const Result<json::object>& response : responses) {
    if (response.ok() && !get_text(*response, "cluster_id").empty()) {
      cluster_ids.insert(get_text(*response, "cluster_id"));
    }
  }
  if (cluster_ids.size() > 1) {
    report.problems.insert(
        fmt::format("the servers use {} different archives", cluster_ids.size()));
  }
  double lag_seconds = 0;
  for (const json::value& account : report.accounts) {
    lag_seconds = std::max(lag_seconds, account.at("lag_seconds").to_number<double>());
  }
  if (lag_seconds > kMaxLagSeconds) {
    report.problems.insert(fmt::format("the archive is behind: lag_seconds={:.0f}", lag_seconds));
  }
  if (!context.prints_json) {
    print_line(fmt::format("Lag: {:.1f} s", lag_seconds));
    for (const std::string& account_id : erasures) {
      print_line("An erasure is pending: account_id=" + account_id);
    }
  }
  print_report(context, report, {"LAG SECONDS", "lag_seconds"},
               {{"lag_seconds", lag_seconds},
                {"pending_erasures", json::array(erasures.begin(), erasures.end())}});
  return options.is_check ? check_report(report) : Result<void>();
}

// Until its drop is archived, a restore from the cluster's own archive would take an account for a
// lost one. Its name is uploaded first, so the timeout need not cover its snapshot.
void wait_for_archived_drops(const ClusterClient& client,
                             const std::vector<cluster::ServerRecord>& servers) {
  constexpr Duration kTimeout = 20s;
  constexpr Duration kPollInterval = 100ms;
  const auto is_pending_drop = [](const json::value& account) {
    const std::string name = get_text(account.as_object(), "name");
    return name != archive::remove_drop_suffix(name) &&
           account.at("lag_seconds").to_number<double>() > 0;
  };
  Runtime& runtime = client.get_runtime();
  for (const TimePoint deadline = runtime.now() + kTimeout; runtime.now() < deadline;
       runtime.sleep_for(kPollInterval)) {
    const Report report =
        merge_responses(servers, client.call_servers(servers, {"archive/status"}));
    if (std::ranges::none_of(report.accounts, is_pending_drop)) {
      return;
    }
  }
}

}  // namespace

std::string describe_pending_erasure(AccountId account_id) {
  return fmt::format(
      " The erasure from the archive is pending while `archive status` lists account_id={:016x}.",
      to_number(account_id));
}

Result<void> restore_all_accounts(Context& context, const std::string& url,
                                  const json::value& time) {
  TDB_ASSIGN(const ClusterClient* client, context.open_cluster());
  TDB_ASSIGN(const auto servers, client->list_servers());
  if (servers.empty()) {
    return Error{ErrorCode::kFailedPrecondition, "the cluster has no server"};
  }
  wait_for_archived_drops(*client, servers);
  ArchiveRestore restore(*client, servers, {{"url", url}, {"to_time", time}});
  Report report;
  restore.restore_accounts(report.accounts, report.problems);
  print_report(context, report, {"STATE", "state"}, {});
  return check_report(report);
}

void add_archive_commands(Command root) {
  Command status = root.add_subcommand("archive", "Inspect the archive")
                       .add_subcommand("status", "Show the archive's lag and problems");
  StatusOptions& options = status.set_action(run_status);
  status.add_flag("--check", options.is_check, "Fail if there is a problem");
}

}  // namespace tenantdb::cli
