#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/sync.h"
#include "engine/key_range.h"

namespace tenantdb::engine {

struct Generation;

// A commit that is visible, and whose prepared files RocksDB has not ingested yet. Only reads of
// its key ranges wait for that. Thread-safe.
class PendingIngestion {
 public:
  // `ranges` are ascending and disjoint, and have upper bounds.
  PendingIngestion(Sequence sequence, std::vector<OwnedKeyRange> ranges)
      : sequence_(sequence), ranges_(std::move(ranges)) {}

  Sequence get_sequence() const { return sequence_; }
  bool contains_key(std::string_view key) const;
  bool overlaps_range(KeyRange range) const;

  // Returns the first generation whose files hold the commit. After a failed attempt, it returns
  // that attempt's error until another one succeeds. Suspends.
  Result<std::shared_ptr<const Generation>> wait_for_generation();
  void set_outcome(Result<std::shared_ptr<const Generation>> outcome);

 private:
  // Returns null if no range ends after `key`.
  const OwnedKeyRange* find_range_ending_after(std::string_view key) const;

  const Sequence sequence_;
  const std::vector<OwnedKeyRange> ranges_;
  Event has_outcome_;
  SpinLock lock_;
  Result<std::shared_ptr<const Generation>> outcome_ = nullptr;  // Guarded by `lock_`.
};

}  // namespace tenantdb::engine
