#pragma once

#include <memory>

#include "base/system_runtime.h"
#include "net/network.h"

namespace tenantdb::net {

// TCP and Unix sockets, usable from fibers and plain threads. `runtime` must outlive them.
std::unique_ptr<Network> make_socket_network(SystemRuntime& runtime);

}  // namespace tenantdb::net
