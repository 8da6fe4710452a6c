#pragma once

#include <span>
#include <string>

#include "base/file_system.h"
#include "changelog/database_log.h"

// Both functions block.
namespace tenantdb::changelog {

// Writes consecutive `blocks` to the device, without a sync. The file starts at `file_offset`.
Result<void> write_blocks(File& file, LogOffset file_offset, std::span<const Block> blocks);
// Makes the names of `directory` and of its files durable.
Result<void> sync_log_directory(FileSystem& file_system, const std::string& directory);

}  // namespace tenantdb::changelog
