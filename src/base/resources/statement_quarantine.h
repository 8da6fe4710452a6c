#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>

#include "base/sync.h"

namespace tenantdb {

// The statements that have recently crashed another server. Thread-safe.
class StatementQuarantine {
 public:
  // Long enough for the crashed server to restart and become the standby.
  static constexpr Duration kDuration = 60s;

  void add_statement(std::uint64_t fingerprint, TimePoint now);
  bool contains_statement(std::uint64_t fingerprint, TimePoint now);
  bool is_empty() const { return is_empty_.load(std::memory_order_relaxed); }

 private:
  std::atomic<bool> is_empty_ = true;
  ThreadMutex mutex_;
  absl::flat_hash_map<std::uint64_t, TimePoint> expiry_times_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb
