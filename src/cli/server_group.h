#pragma once

#include "cli/cluster_client.h"

// Requests to the servers that a command names.
namespace tenantdb::cli {

// Returns the first error. Sends nothing if a name is unknown or repeated.
Result<void> call_each_server(const ClusterClient& cluster, const std::vector<std::string>& names,
                              const AdminRequest& request);
// The same for a request that makes servers give their accounts away. None gives any to another.
Result<void> withdraw_servers(const ClusterClient& cluster, const std::vector<std::string>& names,
                              const AdminRequest& request);

}  // namespace tenantdb::cli
