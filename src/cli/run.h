#pragma once

namespace tenantdb::cli {

// Runs one command. Returns 0 on success, 1 on failure and 2 on a usage error.
int run_command_line(int argument_count, const char* const* arguments);

}  // namespace tenantdb::cli
