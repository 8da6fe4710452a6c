#pragma once

#include "importer/connection.h"
#include "importer/findings.h"

namespace tenantdb::importer {

// Checks the source's settings. Fails if its version or the connection's privileges do not even
// allow reading an account's definitions completely.
Result<Findings> check_server(Connection& source);
// Fails unless the server and its login are fit for an export or a rollback.
Result<void> check_export_destination(Connection& destination);

}  // namespace tenantdb::importer
