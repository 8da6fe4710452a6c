#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <memory>
#include <set>

#include "base/file_system.h"
#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb {

// Knows how long the running file operations have waited for their disk. Thread-safe.
class IoTimer {
 public:
  explicit IoTimer(Runtime& runtime) : runtime_(runtime) {}

  // The time that a slow disk needs to transfer `byte_count` does not count.
  template <typename Operation>
  auto run_operation(std::uint64_t byte_count, Operation operation) {
    const absl::Cleanup end = [this, entry = begin_operation(byte_count)] { end_operation(entry); };
    return operation();
  }

  // That of the operation which has waited longest. Lock-free.
  Duration get_delay() const;

 private:
  using StartTimes = std::multiset<TimePoint>;

  StartTimes::iterator begin_operation(std::uint64_t byte_count);
  void end_operation(StartTimes::iterator entry);

  Runtime& runtime_;
  std::atomic<TimePoint> first_start_time_ = kNoDeadline;
  ThreadMutex mutex_;
  StartTimes start_times_ TDB_GUARDED_BY(mutex_);
};

// Returns `base` with each operation that may wait for the disk under `timer`.
std::unique_ptr<FileSystem> make_timed_file_system(FileSystem& base, IoTimer& timer);

}  // namespace tenantdb
