#pragma once

#include <memory>
#include <optional>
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
  // `ranges` are ascending and disjoint. Each upper bound is the last key and a zero byte.
  PendingIngestion(Sequence sequence, std::vector<OwnedKeyRange> ranges)
      : sequence_(sequence), ranges_(std::move(ranges)) {}

  Sequence get_sequence() const { return sequence_; }
  bool contains_key(std::string_view key) const;
  // Returns the last key of the last written range that overlaps `range`, if any does.
  std::optional<std::string_view> find_last_key(KeyRange range) const;

  // Returns the first generation whose files hold the commit. After a failed attempt, it returns
  // that attempt's error until another one succeeds. Suspends.
  Result<std::shared_ptr<const Generation>> wait_for_generation();
  void set_outcome(Result<std::shared_ptr<const Generation>> outcome);

 private:
  const Sequence sequence_;
  const std::vector<OwnedKeyRange> ranges_;
  Event has_outcome_;
  SpinLock lock_;
  Result<std::shared_ptr<const Generation>> outcome_ TDB_GUARDED_BY(lock_) = nullptr;
};

}  // namespace tenantdb::engine
