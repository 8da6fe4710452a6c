#pragma once

#include <memory>
#include <string>

#include "cluster/directory/checked_directory.h"
#include "cluster/replication/parallel_confirmer.h"
#include "cluster/router.h"
#include "simulator/environment/directory.h"

namespace tenantdb::simulator {

inline const std::string kGatewayHost = "gateway";

// The routing of a process without data. Create and destroy it on a task of `process`.
struct Gateway {
  Gateway(Process& process, Fabric& fabric, DirectoryService& service)
      : network(fabric.create_network(kGatewayHost, [] {})),
        store(service.create_client(kGatewayHost, [] {})),
        directory(process, *store),
        rpc(process, *network),
        router(cluster::make_gateway_router(process, directory, rpc)),
        confirmer(process, rpc) {}

  const std::unique_ptr<net::Network> network;
  const std::unique_ptr<cluster::Directory> store;
  cluster::CheckedDirectory directory;
  net::RpcNode rpc;
  const std::unique_ptr<cluster::Router> router;
  cluster::ParallelConfirmer confirmer;
};

}  // namespace tenantdb::simulator
