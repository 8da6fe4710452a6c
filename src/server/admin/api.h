#pragma once

#include <functional>

#include "server/admin/operations.h"

namespace tenantdb::server {

// Refuses callers other than operators. Reads the request's parameters, runs `operation`, and sends
// its result or its error.
void serve_operation(net::HttpExchange& exchange,
                     const std::function<OperationResult(Request&)>& operation);

// Runs the operation that `target` names, such as "/v1/account/show".
OperationResult run_operation(const ServerParts& server, std::string_view target, Request& request);

}  // namespace tenantdb::server
