#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <memory>

#include "base/file_system.h"

namespace tenantdb::engine {

// Presents `file_system` to one RocksDB instance. It holds no descriptors for locks or directories,
// and omits the files that an instance without a WAL does not need. While `is_read_only` is true,
// it refuses to create, rename or delete files.
std::shared_ptr<rocksdb::FileSystem> make_file_system_adapter(
    FileSystem& file_system, const std::atomic<bool>& is_read_only);

Result<void> to_result(const rocksdb::Status& status, std::string_view directory);

}  // namespace tenantdb::engine
