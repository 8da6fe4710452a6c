#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <memory>

#include "base/file_system.h"
#include "base/io_window.h"
#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb {

// Admits a server's background reads, writes, syncs and discards within one IoWindow. Flushes get
// the window first. Each priority is served in order of arrival, and can always run one operation,
// so neither starves. Thread-safe.
class IoScheduler {
 public:
  IoScheduler(Runtime& runtime, Duration latency_allowance)
      : runtime_(runtime), window_(latency_allowance) {}

  // Suspends until `operation` may run. It occupies the device as long as a write of `cost_bytes`.
  template <typename Operation>
  auto run_operation(IoPriority priority, std::uint64_t cost_bytes, Operation operation) {
    Queue& queue = priority == IoPriority::kBulk ? bulk_queue_ : flush_queue_;
    const TimePoint start_time = begin_operation(queue, cost_bytes);
    const absl::Cleanup end = [&] { end_operation(queue, cost_bytes, start_time); };
    return operation();
  }

  // Runs `operation`, which frees blocks, with IoPriority::kBulk. Its time does not follow from its
  // size. So if it was slow, or delayed other bulk work, this then suspends for a multiple of that
  // time, unless nobody commits.
  Result<void> run_discard(std::uint64_t cost_bytes, absl::FunctionRef<Result<void>()> operation);

  // The WAL calls it after each sync. Never suspends.
  void record_wal_sync(Duration latency);
  std::uint64_t get_window_bytes() const;
  // The total for all operations.
  Duration get_wait_time() const;

 private:
  struct Waiter {
    std::uint64_t cost_bytes;
    Event admitted;
  };
  struct Queue {
    std::deque<Waiter*> waiters;
    std::uint64_t running_bytes = 0;
  };

  TimePoint begin_operation(Queue& queue, std::uint64_t cost_bytes);
  void end_operation(Queue& queue, std::uint64_t cost_bytes, TimePoint start_time);
  void admit_waiters(TimePoint now) TDB_REQUIRES(lock_);

  Runtime& runtime_;
  mutable SpinLock lock_;  // Also guards the contents of the queues.
  Queue flush_queue_;
  Queue bulk_queue_;
  IoWindow window_ TDB_GUARDED_BY(lock_);
  TimePoint end_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();  // Of the last operation.
  TimePoint bulk_resume_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();
  Duration wait_time_ TDB_GUARDED_BY(lock_){};
};

// Returns `base` with these operations split into short steps that `scheduler` admits: those of
// files with an OpenOptions::priority, read_in_background(), and the removal of large files.
std::unique_ptr<FileSystem> make_scheduled_file_system(FileSystem& base, IoScheduler& scheduler);

}  // namespace tenantdb
