#pragma once

#include <optional>
#include <string>

#include "base/file_system.h"
#include "base/result.h"

// The file in a copy's directory that keeps its quarantine across restarts. It holds the reason as
// text, and an operator may remove it. Both functions block.
namespace tenantdb::txn {

// nullopt if there is none. An unreadable one counts as none, so that it cannot stop the server;
// reads then find the damage again.
std::optional<Error> read_quarantine_file(FileSystem& file_system,
                                          const std::string& copy_directory);
Result<void> write_quarantine_file(FileSystem& file_system, const std::string& copy_directory,
                                   const Error& reason);

}  // namespace tenantdb::txn
