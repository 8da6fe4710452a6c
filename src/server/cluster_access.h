#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/system_runtime.h"
#include "cluster/directory/checked_directory.h"
#include "cluster/directory/registry.h"
#include "cluster/etcd/directory.h"
#include "net/network.h"
#include "net/rpc.h"
#include "net/tls.h"
#include "server/settings.h"

namespace tenantdb::server {

struct AccessOptions {
  std::vector<std::string> directory_endpoints;
  std::vector<std::string> directory_servers;
  net::TlsFiles tls;
};

void bind_access_settings(Settings& settings, AccessOptions& options);
Result<void> check_access_settings(const AccessOptions& options);
// Fails if neither etcd nor `directory_servers` is open to the certificate of `context`.
Result<void> check_directory_access(const AccessOptions& options, const net::TlsContext& context);

// What servers, gateways and the command line all need to reach a cluster.
class ClusterAccess {
 public:
  // `keep_warm` is that of cluster::etcd::DirectoryOptions.
  static Result<std::unique_ptr<ClusterAccess>> open(SystemRuntime& runtime,
                                                     const AccessOptions& options, bool keep_warm);

  net::PeerRole get_role() const { return role_; }
  // Later connections use the credentials of `context`, which must have the same role.
  Result<void> replace_credentials(std::shared_ptr<net::TlsContext> context);
  net::Network& get_plain_network() { return *plain_network_; }
  net::Network& get_tls_network() { return *tls_network_; }
  // See cluster/etcd/access_control.h. It needs a server's or an operator's certificate.
  Result<void> enable_access_control(TimePoint deadline) {
    return store_->enable_access_control(deadline);
  }
  const std::vector<std::string>& get_directory_endpoints() const { return directory_endpoints_; }
  bool probe_member(std::size_t member_index, TimePoint deadline) {
    return store_->probe_member(member_index, deadline);
  }
  std::size_t count_unavailable_members() const { return store_->count_unavailable_members(); }
  cluster::CheckedDirectory& get_directory() { return *directory_; }
  cluster::Registry get_registry() { return cluster::Registry(*directory_); }

 private:
  net::PeerRole role_ = net::PeerRole::kNone;
  std::vector<std::string> directory_endpoints_;
  std::shared_ptr<net::TlsContext> tls_context_;
  std::unique_ptr<net::Network> plain_network_;
  std::unique_ptr<net::Network> tls_network_;
  std::unique_ptr<net::RpcNode> proxy_rpc_;  // For `AccessOptions::directory_servers`.
  std::unique_ptr<cluster::etcd::Store> store_;
  std::unique_ptr<cluster::CheckedDirectory> directory_;
};

}  // namespace tenantdb::server
