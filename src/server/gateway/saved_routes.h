#pragma once

#include "base/task_group.h"
#include "cluster/routing/route_table.h"

namespace tenantdb::server {

// Lets a gateway that has started during an outage of the directory find its logins: in the file
// that its earlier processes have kept, or else by asking servers. Both are hints, like any cached
// route, and are used only while the directory is unavailable. Thread-safe.
class SavedRoutes {
 public:
  // Without a `path`, it only asks the servers. It becomes the login fallback of `routes`.
  SavedRoutes(Runtime& runtime, cluster::RouteTable& routes, net::RpcNode& rpc, std::string path,
              std::vector<std::string> server_addresses);
  // Requires: no lookup of `routes` runs.
  ~SavedRoutes();

  // Logs a failure.
  void save_routes();
  // Leaves the file to another process.
  void stop_saving();

 private:
  std::optional<AccountId> find_login(const std::string& login);
  std::optional<cluster::wire::SavedRoute> ask_servers(const std::string& login);
  void run_saver();

  Runtime& runtime_;
  cluster::RouteTable& routes_;
  net::RpcNode& rpc_;
  const std::string path_;
  const std::vector<std::string> server_addresses_;
  // The file's contents at the start. Both are constant after the constructor.
  cluster::wire::SavedRoutes earlier_routes_;
  absl::flat_hash_map<std::string, const cluster::wire::SavedRoute*> earlier_routes_by_login_;
  Mutex mutex_;
  std::uint64_t saved_hash_ TDB_GUARDED_BY(mutex_) = 0;
  bool has_logged_error_ TDB_GUARDED_BY(mutex_) = false;
  Event stopped_;
  TaskGroup tasks_{runtime_};
};

}  // namespace tenantdb::server
