#pragma once

#include <string>
#include <vector>

#include "base/file_system.h"

namespace tenantdb::txn {

// The entries of a subdirectory of the data directory whose names a server generates. Only these
// may be removed as unused: an operator may have put the WAL or an archive beside them.
Result<std::vector<std::string>> list_generated_paths(FileSystem& file_system,
                                                      const std::string& directory);

}  // namespace tenantdb::txn
