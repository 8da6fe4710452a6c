#include "txn/store/scratch_space.h"

#include <utility>

#include "base/log.h"

namespace tenantdb::txn {
namespace {

constexpr std::uint64_t kRemovalStepBytes = std::uint64_t{8} << 20;

}  // namespace

ScratchSpace::Path ScratchSpace::allocate_path() {
  return adopt_path(fmt::format("{}/{:016x}-{}", directory_, name_prefix_, ++path_count_));
}

ScratchSpace::Path ScratchSpace::adopt_path(std::string path) {
  return {new std::string(std::move(path)), [this](std::string* released) {
            queue_removal(std::move(*std::unique_ptr<std::string>(released)));
          }};
}

void ScratchSpace::queue_removal(std::string path) {
  const std::lock_guard guard(lock_);
  queued_paths_.push_back(std::move(path));
}

bool ScratchSpace::has_queued_removals() const {
  const std::lock_guard guard(lock_);
  return !queued_paths_.empty();
}

void ScratchSpace::remove_queued() {
  ++waiter_count_;
  remove_queued_gradually([] {});
  --waiter_count_;
}

Result<void> ScratchSpace::remove_gradually(const std::string& path, std::uint64_t& freed_bytes,
                                            absl::FunctionRef<void()> pause) {
  const Result<FileStatus> status = file_system_.get_status(path);
  if (status.has_error(ErrorCode::kNotFound)) {
    return {};
  }
  TDB_TRY(status);
  if (status->is_directory) {
    TDB_ASSIGN(const auto names, file_system_.list_directory(path));
    for (const std::string& name : names) {
      TDB_TRY(remove_gradually(fmt::format("{}/{}", path, name), freed_bytes, pause));
    }
  }
  TDB_TRY(file_system_.remove_path(path));
  freed_bytes += status->link_count == 1 ? status->size : 0;
  if (freed_bytes >= kRemovalStepBytes && waiter_count_ == 0) {
    freed_bytes = 0;
    TDB_TRY(file_system_.sync_directory(get_parent_path(path)));
    pause();
  }
  return {};
}

void ScratchSpace::remove_queued_gradually(absl::FunctionRef<void()> pause) {
  const std::lock_guard removal_guard(removal_mutex_);
  std::unique_lock lock(lock_);
  const std::vector<std::string> paths = std::exchange(queued_paths_, {});
  lock.unlock();
  std::uint64_t freed_bytes = 0;
  for (const std::string& path : paths) {
    if (const Result<void> result = remove_gradually(path, freed_bytes, pause); !result.ok()) {
      log_warning("cannot remove files until the next start: {}", result.error().message);
    }
  }
}

}  // namespace tenantdb::txn
