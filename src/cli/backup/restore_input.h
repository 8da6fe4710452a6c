#pragma once

#include <optional>
#include <string>

#include "cli/backup/index.h"
#include "cli/snapshot_file.h"

namespace tenantdb::cli {

// At most one member is set. Without either, the target is the latest state.
struct RestoreTarget {
  std::optional<std::uint64_t> sequence;
  std::optional<WallTime> time;
};

// Selects and checks the snapshot and the changes that lead to `target`. It is kInvalidArgument if
// the backup does not cover that. Blocks.
Result<SnapshotFile> open_backup(const std::string& directory, const BackupIndex& index,
                                 const RestoreTarget& target);

}  // namespace tenantdb::cli
