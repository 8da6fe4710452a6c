#include "txn/store/scratch_space.h"

#include <utility>

#include "base/log.h"

namespace tenantdb::txn {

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
  const std::lock_guard removal_guard(removal_mutex_);
  std::unique_lock lock(lock_);
  const std::vector<std::string> paths = std::exchange(queued_paths_, {});
  lock.unlock();
  for (const std::string& path : paths) {
    if (const Result<void> result = remove_tree(file_system_, path); !result.ok()) {
      log_warning("cannot remove files until the next start: {}", result.error().message);
    }
  }
}

}  // namespace tenantdb::txn
