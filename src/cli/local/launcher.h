#pragma once

#include <vector>

#include "cli/cluster_client.h"
#include "cli/local/layout.h"

namespace tenantdb::cli {

// Starts those of `members` that are not running, and returns when all are ready. If one exits
// instead, the error quotes its log, and the processes that this call started are stopped.
Result<void> start_members(const Layout& layout, const ClusterClient& cluster,
                           const std::vector<Member>& members);

// Stops the servers and gateways, paused ones too, and then etcd. With `force`, or after a timeout,
// it uses SIGKILL.
Result<void> stop_members(Runtime& runtime, const std::vector<Member>& members, bool force);

bool is_any_running(const std::vector<Member>& members);

}  // namespace tenantdb::cli
