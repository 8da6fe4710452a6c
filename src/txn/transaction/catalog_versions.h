#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "base/sync.h"

namespace tenantdb::txn {

// The sequences of the recent commits that changed a catalog. Thread-safe.
class CatalogVersions {
 public:
  // `version` holds for all sequences from itself on, until the next add().
  void reset(Sequence version) {
    const std::lock_guard guard(lock_);
    versions_ = {version};
    newest_ = version;
  }

  // Requires: the commit is not yet published, and later than all earlier ones.
  void add(Sequence sequence) {
    const std::lock_guard guard(lock_);
    if (versions_.size() == kMaxCount) {
      versions_.erase(versions_.begin(), versions_.begin() + kMaxCount / 2);
    }
    versions_.push_back(sequence);
    newest_ = sequence;
  }

  // Returns a sequence as of which the catalogs equal those as of `published`.
  Sequence get_version(Sequence published) const {
    if (const Sequence newest = newest_; newest <= published) [[likely]] {
      return newest;
    }
    const std::lock_guard guard(lock_);
    const auto later = std::ranges::upper_bound(versions_, published);
    return later == versions_.begin() ? published : *std::prev(later);
  }

 private:
  static constexpr std::size_t kMaxCount = 256;

  std::atomic<Sequence> newest_{};
  mutable SpinLock lock_;
  std::vector<Sequence> versions_;
};

}  // namespace tenantdb::txn
