#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <string>
#include <vector>

#include "base/sync.h"

namespace tenantdb::engine {

enum class ReadKind : char { kPoint, kForwardScan, kReverseScan };

// Returns point reads of `keys` in the format of ReadRecorder::stop_recording().
std::string encode_point_reads(std::vector<std::string> keys);

// Collects a bounded sample of the keys at which an engine's reads start. Thread-safe.
class ReadRecorder {
 public:
  void start_recording() { is_recording_ = true; }
  // Returns the distinct reads in key order. Each is length-prefixed: a key, and then its ReadKind.
  std::string stop_recording();

  void record_read(std::string_view key, ReadKind kind) {
    if (is_recording_.load(std::memory_order_relaxed)) [[unlikely]] {
      add_read(key, kind);
    }
  }

 private:
  void add_read(std::string_view key, ReadKind kind);

  std::atomic<bool> is_recording_ = false;
  SpinLock lock_;
  absl::btree_set<std::string> reads_ TDB_GUARDED_BY(lock_);
  std::size_t byte_count_ TDB_GUARDED_BY(lock_) = 0;
};

}  // namespace tenantdb::engine
