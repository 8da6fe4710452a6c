#include "cli/server_group.h"

#include <algorithm>

namespace tenantdb::cli {

Result<void> call_each_server(const ClusterClient& cluster, const std::vector<std::string>& names,
                              const AdminRequest& request) {
  std::vector<cluster::ServerRecord> servers;
  for (const std::string& name : names) {
    if (std::ranges::count(names, name) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "a server is named twice: server={}", name);
    }
    TDB_ASSIGN(servers.emplace_back(), cluster.get_server(name));
  }
  for (const Result<json::object>& response : cluster.call_servers(servers, request)) {
    TDB_TRY(response);
  }
  return {};
}

Result<void> withdraw_servers(const ClusterClient& cluster, const std::vector<std::string>& names,
                              const AdminRequest& request) {
  if (names.size() > 1) {
    TDB_TRY(call_each_server(cluster, names, {"server/pause_admission"}));
  }
  return call_each_server(cluster, names, request);
}

}  // namespace tenantdb::cli
