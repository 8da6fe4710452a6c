#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/sync.h"
#include "txn/space_watcher.h"

namespace tenantdb::txn {

// An account's SpaceWatchers. One leaves the list when its owner drops it. Thread-safe.
class WatcherList {
 public:
  void add_watcher(const std::shared_ptr<SpaceWatcher>& watcher) {
    const std::lock_guard guard(lock_);
    watchers_.push_back(watcher);
    is_empty_ = false;
  }

  // One atomic load if there are none.
  std::vector<std::shared_ptr<SpaceWatcher>> list_watchers() {
    std::vector<std::shared_ptr<SpaceWatcher>> live_watchers;
    if (!is_empty_) [[unlikely]] {
      const std::lock_guard guard(lock_);
      for (const std::weak_ptr<SpaceWatcher>& entry : watchers_) {
        if (std::shared_ptr<SpaceWatcher> watcher = entry.lock()) {
          live_watchers.push_back(std::move(watcher));
        }
      }
      watchers_.assign(live_watchers.begin(), live_watchers.end());
      is_empty_ = watchers_.empty();
    }
    return live_watchers;
  }

 private:
  std::atomic<bool> is_empty_ = true;
  SpinLock lock_;
  std::vector<std::weak_ptr<SpaceWatcher>> watchers_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
