#include "simulator/directory_rebuild.h"

#include <fmt/format.h>

#include "base/log.h"
#include "cluster/directory/membership.h"
#include "cluster/directory/rebuild.h"

namespace tenantdb::simulator {

Result<cluster::RebuildPlan> rebuild_directory(Process& root, Fabric& fabric,
                                               DirectoryService& directory,
                                               std::deque<Machine>& machines) {
  const auto store = directory.create_client("operator", [] {});
  TDB_ASSIGN(auto rebuild, cluster::DirectoryRebuild::begin(root, *store));
  std::vector<cluster::ServerSurvey> surveys;
  for (Machine& machine : machines) {
    if (!fabric.is_blocked(kDirectoryHost, machine.get_name())) {
      machine.call_while_listening("survey", [&](Server& server) {
        if (const auto survey = server.node->get_membership().survey_disk(); survey.ok()) {
          surveys.push_back(cluster::decode_survey(cluster::encode_survey(*survey)).value());
        }
      });
    }
  }
  if (surveys.empty()) {
    return Error{ErrorCode::kUnavailable, "no server answers"};
  }
  const bool is_complete = surveys.size() == machines.size();
  cluster::RebuildPlan plan =
      cluster::plan_rebuild(rebuild.get_previous_contents(), surveys, is_complete, machines.size());
  TDB_TRY(rebuild.finish(plan.contents));
  log_info("directory rebuilt: server_count={}", surveys.size());
  for (const auto& [name, record] : plan.contents.accounts) {
    log_info("rebuilt: account={} servers={} is_undecided={}", name,
             fmt::join(cluster::get_copy_servers(record), ","), record.is_undecided);
  }
  for (const cluster::RebuildProblem& problem : plan.undecided_accounts) {
    log_info("undecided: account={}: {}", problem.account_name, problem.reason);
  }
  if (is_complete && plan.undecided_accounts.empty()) {
    directory.end_data_loss();
  }
  return plan;
}

}  // namespace tenantdb::simulator
