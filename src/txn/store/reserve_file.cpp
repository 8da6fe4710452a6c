#include "txn/store/reserve_file.h"

#include <algorithm>

#include "base/log.h"

namespace tenantdb::txn {
namespace {

// Opening an account writes a few blocks, so this covers a thousand of them.
constexpr std::uint64_t kMaxReserveBytes = std::uint64_t{32} << 20;
constexpr std::uint64_t kMarginFraction = 32;

}  // namespace

ReserveFile::ReserveFile(FileSystem& file_system, const StoreOptions& options)
    : file_system_(file_system),
      path_(options.directory + "/reserve"),
      byte_count_(std::clamp<std::uint64_t>(options.min_free_bytes / kMarginFraction, kBlockBytes,
                                            kMaxReserveBytes)) {}

Result<void> ReserveFile::release_if_disk_is_full() {
  TDB_ASSIGN(const DiskSpace space, file_system_.get_disk_space(get_parent_path(path_)));
  if (space.available_bytes >= byte_count_) {
    return {};
  }
  log_warning("the disk is full, releasing the reserve: available_bytes={} path={}",
              space.available_bytes, path_);
  return remove_tree(file_system_, path_);
}

void ReserveFile::create_if_missing(std::int64_t usable_bytes) {
  if (!is_allocated_ && usable_bytes >= static_cast<std::int64_t>(2 * byte_count_)) {
    is_allocated_ = allocate_file().ok();
  }
}

// Not synced: after a power loss, the next start allocates it again.
Result<void> ReserveFile::allocate_file() {
  TDB_ASSIGN(const auto file, file_system_.open_file(path_, {.mode = OpenMode::kOpenOrCreate}));
  return file->allocate(byte_count_);
}

}  // namespace tenantdb::txn
