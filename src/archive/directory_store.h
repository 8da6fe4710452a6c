#pragma once

#include "archive/object_store.h"

namespace tenantdb::archive {

// Keeps each object in a file below `root`. While `root` does not exist, calls are kUnavailable.
std::unique_ptr<ObjectStore> make_directory_store(Runtime& runtime, FileSystem& file_system,
                                                  std::string root);

}  // namespace tenantdb::archive
