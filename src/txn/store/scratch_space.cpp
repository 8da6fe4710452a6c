#include "txn/store/scratch_space.h"

#include <utility>

#include "base/log.h"

namespace tenantdb::txn {

Result<bool> recreate_missing_directory(FileSystem& file_system, const std::string& directory) {
  if (!file_system.get_status(directory).has_error(ErrorCode::kNotFound)) {
    return false;
  }
  TDB_TRY(file_system.create_directory(directory));
  log_warning("created a missing directory: directory={}", directory);
  TDB_TRY(file_system.sync_directory(get_parent_path(directory)));
  return true;
}

Result<void> ScratchSpace::create_directory_if_missing() {
  TDB_TRY(recreate_missing_directory(file_system_, directory_));
  return {};
}

std::string ScratchSpace::generate_path() {
  return fmt::format("{}/{:016x}-{}", directory_, name_prefix_, ++path_count_);
}

ScratchSpace::Path ScratchSpace::adopt_path(std::string path, std::uint64_t snapshot_bytes) {
  return {new std::string(std::move(path)), [this, snapshot_bytes](std::string* released) {
            queue_removal(std::move(*std::unique_ptr<std::string>(released)), snapshot_bytes);
          }};
}

void ScratchSpace::queue_removal(std::string path, std::uint64_t snapshot_bytes) {
  released_snapshot_bytes_ += snapshot_bytes;
  const std::lock_guard guard(lock_);
  removals_.push_back({std::move(path), snapshot_bytes});
}

bool ScratchSpace::has_queued_removals() const {
  const std::lock_guard guard(lock_);
  return !removals_.empty();
}

void ScratchSpace::remove_queued() {
  std::unique_lock lock(lock_);
  const std::vector<Removal> removals = std::exchange(removals_, {});
  lock.unlock();
  for (const auto& [path, snapshot_bytes] : removals) {
    if (const Result<void> result = remove_tree(file_system_, path); !result.ok()) {
      log_warning("cannot remove files until the next start: {}", result.error().message);
    }
    released_snapshot_bytes_ -= snapshot_bytes;
  }
}

}  // namespace tenantdb::txn
