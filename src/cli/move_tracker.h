#pragma once

#include <functional>
#include <string>

#include "cli/cluster_client.h"

namespace tenantdb::cli {

using MoveObserver = std::function<void(const json::object& move)>;

// Starts the move or attaches to it, reports its progress, and returns its final status, whose
// "state" is "completed", "cancelled" or "failed". If the source restarts or fails over meanwhile,
// the directory decides the outcome. An error leaves the outcome open.
Result<json::object> run_move(const ClusterClient& cluster, const std::string& account_name,
                              const std::string& destination, const MoveObserver& observer);

// One line about a move that is running.
std::string summarize_move(const json::object& move);

}  // namespace tenantdb::cli
