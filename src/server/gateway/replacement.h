#pragma once

#include <functional>

#include "base/task_group.h"
#include "cluster/routing/route_table.h"
#include "mysql/server.h"
#include "net/process_channel.h"
#include "net/socket_network.h"

namespace tenantdb::server {

// Passes a gateway's listening sockets and client connections to its next process, and receives
// them from earlier ones. The processes of one configuration file meet at a local socket, which the
// latest one serves. journal/gateway-replacement.md has the protocol.
class GatewayReplacement {
 public:
  struct Hooks {
    std::function<void()> before_replacement;  // Another process asks for the listening sockets.
    std::function<void()> on_replacement;      // It serves them now.
    std::function<void()> on_last_connection;  // After that, none is left here.
  };

  GatewayReplacement(SystemRuntime& runtime, net::SocketNetwork& network,
                     const std::string& configuration_path);
  // Destroy it before the server of start() is stopped.
  ~GatewayReplacement();

  // Makes the network use the running gateway's listening sockets, if there is such a gateway. Call
  // it before the first listen().
  Result<void> inherit_listeners();
  // Call it once `server` accepts clients. Tells the running gateway to stop accepting them, and
  // begins to receive its connections.
  void start(mysql::Server& server, cluster::RouteTable& routes, Hooks hooks);

 private:
  void serve_channel(net::ProcessChannel& channel);
  Result<void> receive_connection(net::ProcessChannel::Message message);
  Result<void> pass_listeners(net::ProcessChannel& channel);
  void pass_connections();

  SystemRuntime& runtime_;
  net::SocketNetwork& network_;
  const std::string name_;
  std::unique_ptr<net::ProcessChannel> predecessor_;  // Between inherit_listeners() and start().
  std::unique_ptr<net::ProcessListener> listener_;
  mysql::Server* server_ = nullptr;
  cluster::RouteTable* routes_ = nullptr;
  Hooks hooks_;
  std::atomic<bool> is_being_replaced_ = false;
  std::atomic<std::size_t> channel_count_ = 0;
  Event stopped_;
  TaskGroup handlers_{runtime_};
  TaskGroup acceptor_{runtime_};
};

}  // namespace tenantdb::server
