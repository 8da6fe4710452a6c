#include "server/cluster_access.h"

#include "cluster/etcd/directory.h"
#include "cluster/etcd/read_proxy.h"
#include "net/http/grpc_connection.h"
#include "net/socket_network.h"

namespace tenantdb::server {

void bind_access_settings(Settings& settings, AccessOptions& options) {
  settings.add_addresses("directory.endpoints", options.directory_endpoints,
                         "The client address of each etcd member, as host:port. Required.");
  settings.add_addresses("directory.servers", options.directory_servers,
                         "The `rpc` addresses of three or more servers. With a gateway's "
                         "certificate, they are required in place of `endpoints`.");
  settings.add_path("tls.authority", options.tls.authority,
                    "The PEM certificate of the cluster's authority. Required.");
  settings.add_path("tls.certificate", options.tls.certificate,
                    "This process's PEM certificate, issued by that authority. Required.");
  settings.add_path("tls.private_key", options.tls.private_key,
                    "The PEM private key of `certificate`. Required.");
  settings.add_path("tls.revocation_list", options.tls.revocation_list,
                    "The authority's revoked.pem. Peers whose certificates it lists are refused.");
}

Result<void> check_access_settings(const AccessOptions& options) {
  if (options.directory_endpoints.empty() && options.directory_servers.empty()) {
    return require_setting("directory.endpoints", "");
  }
  TDB_TRY(require_setting("tls.authority", options.tls.authority));
  TDB_TRY(require_setting("tls.certificate", options.tls.certificate));
  return require_setting("tls.private_key", options.tls.private_key);
}

Result<void> check_directory_access(const AccessOptions& options, const net::TlsContext& context) {
  const bool is_gateway = context.get_own_role() == net::PeerRole::kGateway;
  if (!is_gateway && options.directory_endpoints.empty()) {
    return require_setting("directory.endpoints", "");
  }
  if (is_gateway && !context.has_client_usage() && options.directory_servers.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "etcd refuses a gateway's certificate: set directory.servers to the rpc addresses "
                 "of three or more servers"};
  }
  return {};
}

Result<std::unique_ptr<ClusterAccess>> ClusterAccess::open(SystemRuntime& runtime,
                                                           const AccessOptions& options,
                                                           bool keep_warm) {
  TDB_TRY(check_access_settings(options));
  TDB_ASSIGN(auto tls_context, net::TlsContext::load(options.tls));
  // The cluster's own listeners ignore the offer.
  tls_context->offer_protocol(net::kHttp2Protocol);
  auto access = std::make_unique<ClusterAccess>();
  access->role_ = tls_context->get_own_role();
  access->directory_endpoints_ = options.directory_endpoints;
  access->tls_context_ = tls_context;
  // etcd would answer a command with only a TLS alert.
  if (!keep_warm && access->role_ == net::PeerRole::kGateway) {
    TDB_TRY(net::require_role(access->role_, net::PeerRole::kOperator, "tls.certificate"));
  }
  access->plain_network_ = net::make_socket_network(runtime);
  access->tls_network_ =
      net::make_tls_network(runtime, *access->plain_network_, std::move(tls_context));
  if (access->role_ == net::PeerRole::kGateway && !options.directory_servers.empty()) {
    access->proxy_rpc_ = std::make_unique<net::RpcNode>(runtime, *access->tls_network_);
    access->store_ = cluster::etcd::make_directory(
        runtime, cluster::etcd::make_proxy_connector(*access->proxy_rpc_),
        {options.directory_servers});
  } else if (options.directory_endpoints.empty()) {
    return require_setting("directory.endpoints", "").error();
  } else {
    access->store_ = cluster::etcd::make_directory(runtime, *access->tls_network_,
                                                   {options.directory_endpoints, keep_warm});
  }
  access->directory_ = std::make_unique<cluster::CheckedDirectory>(runtime, *access->store_);
  return access;
}

Result<void> ClusterAccess::replace_credentials(std::shared_ptr<net::TlsContext> context) {
  TDB_TRY(net::require_role(context->get_own_role(), role_, "tls.certificate"));
  context->offer_protocol(net::kHttp2Protocol);
  tls_context_->replace_credentials(std::move(context));
  return {};
}

}  // namespace tenantdb::server
