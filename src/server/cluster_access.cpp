#include "server/cluster_access.h"

#include "cluster/etcd/directory.h"
#include "cluster/etcd/read_proxy.h"
#include "net/http/grpc_connection.h"
#include "net/socket_network.h"

namespace tenantdb::server {

void bind_access_settings(Settings& settings, AccessOptions& options) {
  settings.add_addresses("directory.endpoints", options.directory_endpoints,
                         "The client address of each etcd member, as host:port. Required, except "
                         "with a gateway's certificate.");
  settings.add_addresses("directory.servers", options.directory_servers,
                         "The `rpc` addresses of three or more servers, through which a gateway "
                         "reads the directory. Required with a gateway's certificate.");
  settings.add_path("tls.authority", options.tls.authority,
                    "The PEM certificate of the cluster's authority. Required.");
  settings.add_path("tls.certificate", options.tls.certificate,
                    "This process's PEM certificate, issued by that authority. Required.");
  settings.add_path("tls.private_key", options.tls.private_key,
                    "The PEM private key of `certificate`. Required.");
  settings.add_path("tls.revocation_list", options.tls.revocation_list,
                    "The authority's revoked.pem. Peers whose certificates it lists are refused.");
}

Result<void> check_directory_settings(const AccessOptions& options, net::PeerRole role) {
  const bool is_gateway = role == net::PeerRole::kGateway;
  const auto& addresses = is_gateway ? options.directory_servers : options.directory_endpoints;
  return require_setting(is_gateway ? "directory.servers" : "directory.endpoints",
                         addresses.empty() ? "" : addresses.front());
}

Result<void> check_tls_settings(const AccessOptions& options) {
  TDB_TRY(require_setting("tls.authority", options.tls.authority));
  TDB_TRY(require_setting("tls.certificate", options.tls.certificate));
  return require_setting("tls.private_key", options.tls.private_key);
}

Result<std::unique_ptr<ClusterAccess>> ClusterAccess::open(SystemRuntime& runtime,
                                                           const AccessOptions& options,
                                                           bool keep_warm) {
  TDB_TRY(check_tls_settings(options));
  // A command has no clients to spare, and may connect to every server at once.
  const std::size_t handshake_thread_count =
      keep_warm ? net::count_handshake_threads(runtime) : list_usable_cpus().size();
  TDB_ASSIGN(auto tls_context, net::TlsContext::load(options.tls, handshake_thread_count));
  // The cluster's own listeners ignore the offer.
  tls_context->offer_protocol(net::kHttp2Protocol);
  auto access = std::make_unique<ClusterAccess>();
  access->role_ = tls_context->get_own_role();
  TDB_TRY(check_directory_settings(options, access->role_));
  access->plain_network_ = net::make_socket_network(runtime);
  access->tls_network_ = net::make_tls_network(*access->plain_network_, std::move(tls_context));
  access->rpc_ = std::make_unique<net::RpcNode>(runtime, *access->tls_network_);
  if (access->role_ == net::PeerRole::kGateway) {
    access->store_ = cluster::etcd::make_directory(
        runtime, cluster::etcd::make_proxy_connector(*access->rpc_), {options.directory_servers});
  } else {
    access->store_ = cluster::etcd::make_directory(runtime, *access->tls_network_,
                                                   {options.directory_endpoints, keep_warm});
  }
  access->directory_ = std::make_unique<cluster::CheckedDirectory>(runtime, *access->store_);
  return access;
}

}  // namespace tenantdb::server
