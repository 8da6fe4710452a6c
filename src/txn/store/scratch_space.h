#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/sync.h"

namespace tenantdb::txn {

// Creates a directory that another program has removed, durably. Returns whether it was missing.
// Blocks.
Result<bool> recreate_missing_directory(FileSystem& file_system, const std::string& directory);

// Names temporary files and directories, and removes them in the background, so that no commit or
// cutover waits for an unlink. Thread-safe.
class ScratchSpace {
 public:
  // A path that is queued for removal when its last copy is destroyed.
  using Path = std::shared_ptr<const std::string>;

  // `name_prefix` is random, so that names differ from those of earlier processes.
  ScratchSpace(FileSystem& file_system, std::string directory, std::uint64_t name_prefix)
      : file_system_(file_system), directory_(std::move(directory)), name_prefix_(name_prefix) {}

  const std::string& get_directory() const { return directory_; }
  // Another program may take the directory for a temporary one, and remove it. Blocks.
  Result<void> create_directory_if_missing();
  // Returns a path in the directory that has never been used. Creates nothing.
  std::string generate_path();
  Path allocate_path() { return adopt_path(generate_path()); }
  // `snapshot_bytes` count as released from when the path is queued until it is gone.
  Path adopt_path(std::string path, std::uint64_t snapshot_bytes = 0);

  void queue_removal(std::string path, std::uint64_t snapshot_bytes = 0);
  std::uint64_t get_released_snapshot_bytes() const { return released_snapshot_bytes_; }
  bool has_queued_removals() const;
  // Removes the paths that are queued now. Blocks.
  void remove_queued();

 private:
  struct Removal {
    std::string path;
    std::uint64_t snapshot_bytes;
  };

  FileSystem& file_system_;
  const std::string directory_;
  const std::uint64_t name_prefix_;
  std::atomic<std::uint64_t> path_count_ = 0;
  std::atomic<std::uint64_t> released_snapshot_bytes_ = 0;
  mutable SpinLock lock_;
  std::vector<Removal> removals_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
