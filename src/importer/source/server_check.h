#pragma once

#include "importer/connection.h"
#include "importer/findings.h"

namespace tenantdb::importer {

// Checks the source's settings. Fails if its version or the connection's privileges do not even
// allow reading an account's definitions completely.
Result<Findings> check_server(const Endpoint& endpoint, Connection& source);

}  // namespace tenantdb::importer
