#pragma once

#include "mysql/context.h"
#include "net/network.h"

namespace tenantdb::mysql {

// Serves one client on the calling fiber, from the greeting until the connection is to be closed.
void serve_client(Context& context, net::Stream& socket);

}  // namespace tenantdb::mysql
