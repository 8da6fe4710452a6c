#pragma once

#include <string>
#include <vector>

#include "base/file_system.h"

namespace tenantdb::txn {

// The entries of `directory` that match the regular expression `name_pattern`. Only names that a
// server generates may be removed as unused: an operator may have put other files beside them.
Result<std::vector<std::string>> list_generated_paths(FileSystem& file_system,
                                                      const std::string& directory,
                                                      const char* name_pattern);

}  // namespace tenantdb::txn
