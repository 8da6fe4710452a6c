#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/task_group.h"
#include "cli/commands/commands.h"
#include "cli/local/layout.h"
#include "cluster/directory/placement.h"
#include "cluster/directory/rebuild.h"

namespace tenantdb::cli {
namespace {

// Every running server that reaches etcd has asked for the rebuild after this long.
constexpr Duration kDiscoveryDuration = 2 * cluster::kRegistrationCheckInterval + 1s;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kReadyTimeout = 30s;
constexpr std::size_t kMaxParallelCalls = 256;

struct RebuildOptions {
  std::optional<std::uint64_t> server_count;
  std::uint64_t wait_seconds = 10;
};

// Gathers one survey from each server that answers.
class SurveyCollector {
 public:
  SurveyCollector(const ClusterClient& cluster, const cluster::DirectoryRebuild& rebuild)
      : cluster_(cluster), rebuild_(rebuild) {}

  Result<void> survey_new_servers() {
    TDB_ASSIGN(std::vector<cluster::ServerRecord> servers, rebuild_.list_servers());
    std::erase_if(servers, [&](const cluster::ServerRecord& server) {
      const cluster::ServerRecord* known = find_server(server.identity.name);
      return known != nullptr && known->identity.admin_address == server.identity.admin_address;
    });
    std::vector<std::string> outputs(servers.size());
    std::vector<Result<json::object>> results(servers.size(), json::object());
    run_in_parallel(cluster_.get_runtime(), servers.size(), kMaxParallelCalls,
                    [&](std::size_t index) {
                      const cluster::ServerIdentity& identity = servers[index].identity;
                      results[index] = cluster_.make_client(identity.name, identity.admin_address)
                                           .call({.operation = "directory/survey",
                                                  .on_output = append_output(outputs[index])});
                    });
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (results[index].ok()) {
        TDB_TRY(add_survey(outputs[index]));
      } else {
        errors_[servers[index].identity.name] = results[index].error().message;
      }
    }
    std::erase_if(errors_, [&](const auto& error) { return find_server(error.first) != nullptr; });
    return {};
  }

  const std::vector<cluster::ServerSurvey>& get_surveys() const { return surveys_; }
  // By the names of the servers that have not answered.
  const std::map<std::string, std::string>& get_errors() const { return errors_; }

 private:
  const cluster::ServerRecord* find_server(const std::string& name) const {
    const auto survey = std::ranges::find_if(
        surveys_, [&](const auto& survey) { return survey.server.identity.name == name; });
    return survey == surveys_.end() ? nullptr : &survey->server;
  }

  Result<void> add_survey(const std::string& bytes) {
    TDB_ASSIGN(cluster::ServerSurvey survey, cluster::decode_survey(bytes));
    const cluster::ServerIdentity& identity = survey.server.identity;
    const cluster::ServerRecord* known = find_server(identity.name);
    if (known == nullptr) {
      surveys_.push_back(std::move(survey));
    } else if (known->identity.admin_address != identity.admin_address) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "two servers have one name; stop one of them: server={} admin_address={} "
                        "other_admin_address={}",
                        identity.name, known->identity.admin_address, identity.admin_address);
    }
    return {};
  }

  const ClusterClient& cluster_;
  const cluster::DirectoryRebuild& rebuild_;
  std::vector<cluster::ServerSurvey> surveys_;
  std::map<std::string, std::string> errors_;
};

std::optional<std::uint64_t> count_local_servers(const std::string& cluster_directory) {
  const Result<Layout> layout = Layout::load(cluster_directory);
  if (!layout.ok()) {
    return std::nullopt;
  }
  return std::ranges::count(layout->list_members(), MemberKind::kServer, &Member::kind);
}

Result<std::vector<cluster::ServerSurvey>> survey_fleet(const ClusterClient& cluster,
                                                        const cluster::DirectoryRebuild& rebuild,
                                                        const RebuildOptions& options) {
  Runtime& runtime = cluster.get_runtime();
  const TimePoint start_time = runtime.now();
  SurveyCollector collector(cluster, rebuild);
  const std::vector<cluster::ServerSurvey>& surveys = collector.get_surveys();
  for (ProgressBar progress_bar;; runtime.sleep_for(kPollInterval)) {
    const Duration elapsed = runtime.now() - start_time;
    TDB_TRY(collector.survey_new_servers());
    const std::uint64_t expected_count = options.server_count.value_or(
        surveys.size() +
        cluster::find_absent_servers(rebuild.get_previous_contents(), surveys).size());
    if (elapsed >= std::chrono::seconds(options.wait_seconds) ||
        (surveys.size() >= expected_count &&
         (options.server_count || elapsed >= kDiscoveryDuration))) {
      break;
    }
    progress_bar.update(surveys.size(), expected_count, "waiting for servers");
  }
  for (const auto& [server, error] : collector.get_errors()) {
    print_diagnostic("tenantdb: warning: " + error);
  }
  if (surveys.empty()) {
    return Error{ErrorCode::kUnavailable, "no server answers; start the servers"};
  }
  return surveys;
}

// Returns the servers' warnings.
json::array rejoin_servers(const ClusterClient& cluster,
                           const std::vector<cluster::ServerSurvey>& surveys) {
  std::vector<cluster::ServerRecord> servers;
  for (const cluster::ServerSurvey& survey : surveys) {
    servers.push_back(survey.server);
  }
  const auto results = cluster.call_servers(servers, {"directory/rejoin"});
  Runtime& runtime = cluster.get_runtime();
  const TimePoint deadline = runtime.now() + kReadyTimeout;
  json::array warnings;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (!results[index].ok()) {
      print_diagnostic("tenantdb: warning: " + results[index].error().message);
      continue;
    }
    std::ranges::copy(results[index]->at("warnings").as_array(), std::back_inserter(warnings));
    const cluster::ServerIdentity& identity = servers[index].identity;
    while (!cluster.make_client(identity.name, identity.admin_address).is_ready() &&
           runtime.now() < deadline) {
      runtime.sleep_for(kPollInterval);
    }
  }
  return warnings;
}

json::array append_problems(json::array rows,
                            const std::vector<cluster::RebuildProblem>& problems) {
  for (const cluster::RebuildProblem& problem : problems) {
    rows.push_back({{"name", problem.account_name}, {"reason", problem.reason}});
  }
  return rows;
}

void print_report(const Context& context, const cluster::RebuildPlan& plan,
                  std::size_t server_count, const json::array& warnings) {
  const json::array undecided_accounts = append_problems({}, plan.undecided_accounts);
  const std::size_t account_count = plan.contents.accounts.size() - undecided_accounts.size();
  print_result(
      context,
      {{"generation", to_number(plan.contents.generation)},
       {"server_count", server_count},
       {"account_count", account_count},
       {"login_count", plan.contents.logins.size()},
       {"absent_servers", json::array(plan.absent_servers.begin(), plan.absent_servers.end())},
       {"undecided_accounts", undecided_accounts},
       {"warnings", warnings}},
      fmt::format("Rebuilt the directory from {} servers: {} accounts and {} logins.", server_count,
                  account_count, plan.contents.logins.size()));
  if (context.prints_json) {
    return;
  }
  if (!plan.absent_servers.empty()) {
    print_line(fmt::format("Absent servers: {}", fmt::join(plan.absent_servers, ", ")));
  }
  for (const auto& [title, rows] :
       {std::pair("WARNING", &warnings), {"UNDECIDED BECAUSE", &undecided_accounts}}) {
    if (!rows->empty()) {
      print_line("");
      print_table({{"ACCOUNT", "name"}, {title, "reason"}}, *rows);
    }
  }
}

Result<void> run_rebuild(Context& context, const RebuildOptions& given_options) {
  RebuildOptions options = given_options;
  if (!options.server_count) {
    options.server_count = count_local_servers(context.cluster_directory);
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_TRY(cluster->get_access().enable_access_control(cluster->make_deadline()));
  TDB_ASSIGN(auto rebuild,
             cluster::DirectoryRebuild::begin(cluster->get_runtime(),
                                              cluster->get_access().get_directory().get_store()));
  const auto surveys = survey_fleet(*cluster, rebuild, options);
  if (!surveys.ok()) {
    return make_error(surveys.error().code,
                      "the directory is unusable until the command is repeated: {}",
                      surveys.error().message);
  }
  const cluster::RebuildPlan plan = cluster::plan_rebuild(rebuild.get_previous_contents(), *surveys,
                                                          surveys->size() == options.server_count,
                                                          options.server_count.value_or(0));
  TDB_TRY(rebuild.finish(plan.contents));
  print_report(context, plan, surveys->size(),
               append_problems(rejoin_servers(*cluster, *surveys), plan.warnings));
  if (surveys->size() < options.server_count) {
    print_diagnostic(
        fmt::format("tenantdb: warning: {} of {} servers answered; accounts that only the others "
                    "hold are missing",
                    surveys->size(), *options.server_count));
  }
  if (plan.contents.may_lack_accounts) {
    print_diagnostic(
        "tenantdb: warning: no account can be created until a rebuild has all --servers");
  }
  if (!plan.undecided_accounts.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} accounts are undecided: start the absent servers and repeat the command, "
                      "or choose a copy with `account recover`",
                      plan.undecided_accounts.size());
  }
  return {};
}

}  // namespace

void add_directory_commands(Command root) {
  Command group = root.add_subcommand("directory", "Repair the records in etcd");
  Command rebuild =
      group.add_subcommand("rebuild", "Fill an empty or outdated etcd from the servers' disks");
  RebuildOptions& options = rebuild.set_action(run_rebuild);
  rebuild
      .add_parameter("--servers", options.server_count,
                     "The number of servers in the cluster; a local cluster knows its own")
      .set_range(1, 1'000'000);
  rebuild.add_parameter("--wait", options.wait_seconds, "Seconds to wait for absent servers")
      .set_range(1, 86'400);
}

}  // namespace tenantdb::cli
