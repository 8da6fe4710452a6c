#pragma once

#include <string>

#include "importer/connection.h"

namespace tenantdb::importer {

// Returns the SET GLOBAL statement that gives an account the source's default session variables.
// If the source uses its machine's time zone, that zone is `system_time_zone`, or if that is empty
// one with the same offsets; kInvalidArgument if there is none.
Result<std::string> read_session_defaults(Connection& source, const std::string& system_time_zone);

}  // namespace tenantdb::importer
