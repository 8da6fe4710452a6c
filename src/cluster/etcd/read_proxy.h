#pragma once

#include "cluster/directory/directory.h"
#include "cluster/etcd/client.h"
#include "net/rpc.h"

// etcd refuses a gateway's certificate, because any client can write to an etcd without access
// control, or before 3.4.42 in a nested transaction. A gateway sends its etcd requests to servers
// instead. They decode each one and answer it through Directory's read methods.
namespace tenantdb::cluster::etcd {

// Answers gateways' requests from `store`, which must outlive the handlers of `rpc`.
void register_read_proxy(Runtime& runtime, net::RpcNode& rpc, Directory& store);

// A Connector whose endpoints are the peer addresses of servers.
Connector make_proxy_connector(net::RpcNode& rpc);

}  // namespace tenantdb::cluster::etcd
