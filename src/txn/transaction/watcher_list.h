#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ids.h"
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

  // These enclose the time from a commit's sequencing until it has been reported. One atomic load
  // each if there are no watchers.
  void begin_report(TransactionId id, Sequence sequence) {
    if (!is_empty_) [[unlikely]] {
      const std::lock_guard guard(lock_);
      unreported_commits_.emplace_back(id, sequence);
      has_unreported_commits_ = true;
    }
  }
  void end_report(TransactionId id) {
    if (has_unreported_commits_) [[unlikely]] {
      const std::lock_guard guard(lock_);
      std::erase_if(unreported_commits_, [id](const auto& commit) { return commit.first == id; });
      has_unreported_commits_ = !unreported_commits_.empty();
    }
  }
  Sequence limit_to_reported(Sequence published) {
    const std::lock_guard guard(lock_);
    return unreported_commits_.empty()
               ? published
               : std::min(published, Sequence{to_number(unreported_commits_.front().second) - 1});
  }

 private:
  std::atomic<bool> is_empty_ = true;
  std::atomic<bool> has_unreported_commits_ = false;
  SpinLock lock_;
  // In sequence order.
  std::vector<std::pair<TransactionId, Sequence>> unreported_commits_ TDB_GUARDED_BY(lock_);
  std::vector<std::weak_ptr<SpaceWatcher>> watchers_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
