#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "cli/cluster_client.h"

// Finds accounts by what the directory has no index of, such as their witnesses.
namespace tenantdb::cli {

using AccountPredicate = absl::FunctionRef<bool(const cluster::AccountRecord&)>;

// Reads all records, and keeps only those that satisfy `predicate`. Each page has its own deadline.
Result<std::vector<cluster::AccountRecord>> list_matching_accounts(
    const cluster::Registry& registry, absl::FunctionRef<TimePoint()> make_deadline,
    AccountPredicate predicate);
Result<std::vector<cluster::AccountRecord>> list_matching_accounts(const ClusterClient& cluster,
                                                                   AccountPredicate predicate);

// The servers of the witness and of the former ones.
std::vector<std::string> list_log_servers(const cluster::AccountRecord& record);

}  // namespace tenantdb::cli
