#pragma once

#include "mysql/context.h"
#include "net/network.h"

namespace tenantdb::mysql {

// Serves one client on the calling fiber, from the greeting until the connection is to be closed.
void serve_client(Context& context, net::Stream& socket);
// The same for Server::adopt_connection(), whose result goes to `report_result`. It does not use
// `state` after that.
void serve_adopted_client(Context& context, net::Stream& socket,
                          std::shared_ptr<cluster::AccountRoute> account, std::string_view state,
                          const std::function<void(Result<void>)>& report_result);

}  // namespace tenantdb::mysql
