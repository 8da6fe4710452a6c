#pragma once

#include <map>
#include <memory>

#include "base/descriptor.h"
#include "base/system_runtime.h"
#include "net/network.h"

namespace tenantdb::net {

// TCP and Unix sockets, usable from fibers and plain threads. They can pass between processes.
class SocketNetwork : public Network {
 public:
  // By the argument of listen().
  using ListenerDescriptors = std::map<std::string, Descriptor>;

  // Duplicates the open listeners, for another process. Their end here then leaves them usable.
  virtual ListenerDescriptors share_listeners() = 0;
  // Later calls of listen() use these in place of new sockets. Closes the unused ones of an earlier
  // call.
  virtual void inherit_listeners(ListenerDescriptors listeners) = 0;
  // For a result of Stream::share_descriptor() in another process.
  virtual std::unique_ptr<Stream> adopt_stream(Descriptor descriptor) = 0;
};

// `runtime` must outlive the network, and that its listeners and streams.
std::unique_ptr<SocketNetwork> make_socket_network(SystemRuntime& runtime);

}  // namespace tenantdb::net
