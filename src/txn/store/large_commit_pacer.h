#pragma once

#include <atomic>
#include <cstdint>

#include "base/sync.h"
#include "base/time.h"

namespace tenantdb::txn {

// Finds the highest rate of large commits at which the other accounts' slowest commits take at most
// twice as long as without any. Thread-safe.
class LargeCommitPacer {
 public:
  explicit LargeCommitPacer(std::uint64_t initial_bytes_per_second)
      : initial_bytes_per_second_(initial_bytes_per_second),
        bytes_per_second_(initial_bytes_per_second) {}

  std::uint64_t get_bytes_per_second() const { return bytes_per_second_; }
  // `is_rate_reached` tells that its account writes at least at the current rate.
  void record_large_commit(TimePoint now, bool is_rate_reached);
  // For a commit of an account that has made no large one recently.
  void record_small_commit(TimePoint now, Duration latency);

 private:
  void end_interval(TimePoint now, Duration max_latency) TDB_REQUIRES(lock_);

  const std::uint64_t initial_bytes_per_second_;
  std::atomic<std::uint64_t> bytes_per_second_;
  // Most small commits only read these two.
  std::atomic<Duration> max_latency_{};
  std::atomic<TimePoint> interval_end_time_{};

  SpinLock lock_;
  Duration baseline_latency_ TDB_GUARDED_BY(lock_) = 1ms;  // Of an interval without an import.
  TimePoint large_commit_time_ TDB_GUARDED_BY(lock_){};
  bool is_rate_reached_ TDB_GUARDED_BY(lock_) = false;
};

}  // namespace tenantdb::txn
