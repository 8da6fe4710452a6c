#pragma once

#include <optional>
#include <string>

#include "base/file_system.h"
#include "changelog/record.h"

// The file that marks a copy whose history has not all arrived. All functions block.
namespace tenantdb::txn {

struct HistorySources {
  changelog::Head snapshot_head;  // The files of the commits through it may be absent.
  std::string sources;            // Opaque bytes of the cluster layer.
};

Result<std::optional<HistorySources>> read_history_sources(FileSystem& file_system,
                                                           const std::string& copy_directory);
Result<void> write_history_sources(FileSystem& file_system, const std::string& copy_directory,
                                   const HistorySources& sources);
Result<void> remove_history_sources(FileSystem& file_system, const std::string& copy_directory);

}  // namespace tenantdb::txn
