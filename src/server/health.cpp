#include "server/health.h"

namespace tenantdb::server {
namespace {

constexpr std::string_view kDamagedProblem = "damaged";
constexpr std::string_view kMissingHistoryProblem = "missing_history";

std::string_view find_problem(const cluster::CopyStatus& owner, int expected_copy_count) {
  if (owner.record.needs_recovery) {
    return "needs_recovery";
  }
  if (!owner.serving) {
    return "not_serving";
  }
  if (owner.is_damaged) {
    return kDamagedProblem;
  }
  if (!cluster::has_all_standbys(owner.record, expected_copy_count)) {
    return owner.record.standbys.empty() ? "no_standby" : "too_few_copies";
  }
  return owner.lacks_history ? kMissingHistoryProblem : "";
}

DegradedAccount describe_owner(const cluster::CopyStatus& owner, std::string_view problem) {
  DegradedAccount account{.name = owner.record.name,
                          .problem = problem,
                          .detail = owner.detail,
                          .commits_alone = owner.record.commits_alone,
                          .is_serving = owner.serving};
  if (owner.record.witness) {
    account.witness = owner.record.witness->location.server;
    account.id = owner.record.id;
    account.witness_start = owner.record.witness->start;
  }
  return account;
}

}  // namespace

CopySummary summarize_copies(const std::vector<cluster::CopyStatus>& copies,
                             int expected_copy_count) {
  CopySummary summary;
  for (const cluster::CopyStatus& copy : copies) {
    summary.standby_count += copy.role == cluster::CopyRole::kStandby;
    summary.candidate_count += copy.role == cluster::CopyRole::kCandidate;
    summary.retired_count += copy.role == cluster::CopyRole::kRetired;
    if (copy.role == cluster::CopyRole::kStandby && (copy.is_damaged || copy.lacks_history)) {
      summary.degraded_accounts.push_back(
          {copy.record.name, copy.is_damaged ? kDamagedProblem : kMissingHistoryProblem,
           "on the standby: " + copy.detail});
    }
    if (copy.role != cluster::CopyRole::kOwner) {
      continue;
    }
    ++summary.owner_count;
    summary.alone_count += copy.record.commits_alone;
    summary.commits_per_second += copy.commits_per_second;
    if (const std::string_view problem = find_problem(copy, expected_copy_count);
        !problem.empty()) {
      summary.degraded_accounts.push_back(describe_owner(copy, problem));
    }
  }
  return summary;
}

}  // namespace tenantdb::server
