#pragma once

#include <atomic>
#include <cstdint>

namespace tenantdb {

// Defers the system calls that wake sleeping threads until the outermost batch on this thread
// ends, so that no lock is held during them and each thread is woken once, with all of its work
// queued. The task must not suspend while a batch exists.
class WakeBatch {
 public:
  WakeBatch();
  WakeBatch(const WakeBatch&) = delete;
  ~WakeBatch();

  // For schedulers. Both act at once outside a batch.
  static void signal_eventfd(int descriptor);
  static void signal_futex(std::atomic<std::uint32_t>* word);
};

}  // namespace tenantdb
