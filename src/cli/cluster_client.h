#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cli/admin_client.h"
#include "cluster/directory/records.h"
#include "server/cluster_access.h"

namespace tenantdb::cli {

// The file in a --cluster directory that names the etcd endpoints and the operator's credentials.
inline constexpr std::string_view kClusterFileName = "cluster.toml";

// Whether a request that failed with `error` may succeed after a restart, a move or a failover.
bool is_transient(const Error& error);

struct OwnerResponse {
  cluster::AccountRecord record;  // As read just before the request.
  json::object body;
};

// The operator's view of a cluster: its directory, and its servers' admin APIs. Thread-safe.
class ClusterClient {
 public:
  static Result<std::unique_ptr<ClusterClient>> open(SystemRuntime& runtime,
                                                     const std::string& cluster_directory);
  ClusterClient(Runtime& runtime, std::unique_ptr<server::ClusterAccess> access,
                std::string certificate_directory)
      : runtime_(runtime),
        access_(std::move(access)),
        certificate_directory_(std::move(certificate_directory)) {}

  // Initializes the directory if the setup token exists, and deletes the token. That happens once
  // in a cluster's life, so a directory that is emptied later is not taken for a new one.
  Result<void> consume_setup_token() const;

  Runtime& get_runtime() const { return runtime_; }
  server::ClusterAccess& get_access() const { return *access_; }
  cluster::Registry get_registry() const { return access_->get_registry(); }
  // For one request to the directory.
  TimePoint make_deadline() const;
  bool can_read_from(const std::string& etcd_endpoint) const;
  // The endpoints that fail a linearizable read, which needs their contact with the majority, or
  // have an alarm.
  std::vector<std::string> list_unavailable_etcd_members() const;

  Result<cluster::AccountRecord> get_account(const std::string& name) const;
  Result<cluster::ServerRecord> get_server(const std::string& name) const;
  Result<std::vector<cluster::ServerRecord>> list_servers() const;
  // Returns `requested_server`, or if that is empty one with free disk space and low load.
  Result<std::string> choose_server(const std::string& requested_server,
                                    const std::set<std::string>& excluded_servers = {}) const;
  // Creates the account on a result of choose_server(), and returns that.
  Result<std::string> create_account(const std::string& name, const std::string& password,
                                     const std::string& requested_server) const;

  AdminClient make_client(const std::string& server_name, const std::string& admin_address) const;
  Result<AdminClient> make_client(const std::string& server_name) const;
  Result<json::object> call_server(const std::string& server_name,
                                   const AdminRequest& request) const;
  // Adds the parameter "account" if it is missing, and follows the account through moves and
  // failovers for a bounded time. Requires: the request is safe to repeat.
  // With `id`, the request goes to that account under whichever name it has by then.
  Result<OwnerResponse> call_owner(const std::string& account_name, AdminRequest request,
                                   std::optional<AccountId> id = {}) const;
  // Makes the account's servers treat it as in use, so that its role changes precede those of idle
  // accounts. Ignores errors, and skips an owner that `owner_result` shows to be unreachable.
  void report_demand(const cluster::AccountRecord& record,
                     const Result<json::object>& owner_result) const;
  // Calls all `servers` in parallel, and returns their results in order.
  std::vector<Result<json::object>> call_servers(const std::vector<cluster::ServerRecord>& servers,
                                                 const AdminRequest& request) const;
  // The same for a request that changes nothing, which it repeats after a failure.
  std::vector<Result<json::object>> query_servers(const std::vector<cluster::ServerRecord>& servers,
                                                  const AdminRequest& request) const;

 private:
  Runtime& runtime_;
  const std::unique_ptr<server::ClusterAccess> access_;
  const std::string certificate_directory_;
};

}  // namespace tenantdb::cli
