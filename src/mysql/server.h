#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "mysql/options.h"
#include "mysql/statistics.h"
#include "net/network.h"
#include "net/rpc.h"
#include "sql/session.h"

namespace tenantdb {
class ResourceGovernor;
}

namespace tenantdb::cluster {
class Node;
class Router;
}  // namespace tenantdb::cluster

namespace tenantdb::txn {
class Store;
}

namespace tenantdb::mysql {

class SessionRegistry;

// The MySQL endpoint of one process. It accepts any account's login, runs the session here if the
// router names this server as the owner, and otherwise forwards it. It also runs the sessions that
// other processes forward. A process without storage is never an owner, and so is a pure gateway.
class Server {
 public:
  // All must outlive the server.
  struct Dependencies {
    Runtime& runtime;
    net::Network& client_network;  // Plain sockets.
    net::RpcNode& rpc;
    cluster::Router& router;
    cluster::Node* node = nullptr;  // Null in a process without storage.
    txn::Store* store = nullptr;    // Likewise.
  };

  // Registers the RPC handlers. Of `sql_options`, max_connections limits each account's sessions,
  // and max_allowed_packet limits a command, and a connection's prepared texts and long data.
  Server(Dependencies dependencies, ServerOptions options, sql::SqlOptions sql_options);
  // Requires: RpcNode::stop() has returned.
  ~Server();

  // Opens the listeners. Returns the bound addresses, in the order of the options.
  Result<std::vector<std::string>> start();
  // Stops accepting, and closes each client connection once it is idle outside a transaction. If
  // any remain after `drain_timeout`, it closes them and cancels their statements. Call it before
  // stopping the router and the RPC node; forwarded sessions are served until then.
  void stop();

  ServerStatistics get_statistics() const;
  ResourceGovernor& get_governor() const;
  SessionRegistry& get_session_registry();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tenantdb::mysql
