#include "base/task_group.h"
#include "cluster/directory/membership.h"
#include "cluster/peer_protocol.h"
#include "server/admin/operations.h"
#include "server/local_logins.h"

namespace tenantdb::server {
namespace {

constexpr std::size_t kMaxParallelAccounts = 16;
constexpr Duration kRejoinTimeout = 30s;
constexpr Duration kRetryInterval = 50ms;

}  // namespace

Result<void> claim_logins(const ServerParts& server, const std::string& account_name,
                          TimePoint deadline) {
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, account_name));
  if (copy.status.record.drop) {
    return {};
  }
  TDB_TRY(copy.account->get_transactions());  // Waits for the commits that were in doubt.
  TDB_ASSIGN(const auto logins, list_logins(*copy.account));
  Result<void> first_error;
  for (const std::string& login : logins) {
    const Result<void> result = server.node.claim_login(copy.status.record.id, login, deadline,
                                                        cluster::LoginOrigin::kRestored);
    first_error = first_error.ok() ? result : first_error;
  }
  return first_error;
}

OperationResult survey_disk(const ServerParts& server, Request& request) {
  TDB_ASSIGN(cluster::ServerSurvey survey, server.node.get_membership().survey_disk());
  run_in_parallel(
      server.runtime, survey.copies.size(), kMaxParallelAccounts,
      [&](std::size_t index) {
        cluster::SurveyedCopy& copy = survey.copies[index];
        const auto account = server.store.find_copy({copy.account_id, copy.location.copy_id});
        if (account && copy.condition == cluster::SurveyedCondition::kIntact) {
          // After an error, rejoin_cluster() claims the logins or reports why it cannot.
          if (auto logins = list_logins(*account); logins.ok()) {
            copy.logins = std::move(*logins);
          }
        }
      },
      Placement::kBulkLoop);
  TDB_TRY(request.write_output(cluster::encode_survey(survey)));
  return json::object();
}

OperationResult rejoin_cluster(const ServerParts& server, Request& /*request*/) {
  const TimePoint deadline = server.runtime.now() + kRejoinTimeout;
  const auto repeat_until_done = [&](absl::FunctionRef<Result<void>()> attempt) {
    for (;; server.runtime.sleep_for(kRetryInterval)) {
      if (Result<void> result = attempt(); result.ok() ||
                                           result.has_error(ErrorCode::kAlreadyExists) ||
                                           server.runtime.now() >= deadline) {
        return result;
      }
    }
  };
  TDB_TRY(repeat_until_done([&] { return server.node.get_membership().join_cluster(); }));
  // The survey has missed the logins that commits in doubt created.
  const std::vector<cluster::CopyStatus> copies = server.node.list_copies();
  std::vector<Result<void>> results(copies.size());
  run_in_parallel(server.runtime, copies.size(), kMaxParallelAccounts, [&](std::size_t index) {
    const std::string& name = copies[index].record.name;
    results[index] = repeat_until_done([&]() -> Result<void> {
      const Result<LocalCopy> copy = get_local_copy(server, name);
      const bool will_serve = copy.ok() && copy->status.role == cluster::CopyRole::kOwner &&
                              !copy->status.record.needs_recovery &&
                              !copy->account->get_quarantine_reason();
      return will_serve ? claim_logins(server, name, deadline) : Result<void>();
    });
  });
  json::array warnings;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    if (!results[index].ok()) {
      warnings.push_back(
          {{"name", copies[index].record.name}, {"reason", results[index].error().message}});
    }
  }
  return json::object{{"warnings", std::move(warnings)}};
}

OperationResult read_record(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const cluster::CopyStatus copy,
             server.node.get_copy_status(get_text(request.get_parameters(), "account")));
  if (get_flag(request.get_parameters(), "reports_demand")) {
    server.node.report_demand(copy.record.id);
  }
  TDB_TRY(request.write_output(cluster::to_wire(copy.record).SerializeAsString()));
  return json::object();
}

OperationResult discard_copies(const ServerParts& server, Request& request) {
  TDB_TRY(
      server.node.get_membership().discard_copies(get_text(request.get_parameters(), "account")));
  return json::object();
}

}  // namespace tenantdb::server
