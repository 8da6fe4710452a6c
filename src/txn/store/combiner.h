#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <deque>
#include <mutex>
#include <span>

#include "base/sync.h"
#include "base/wake_batch.h"

namespace tenantdb::txn {

// Flat combining: runs a critical section for batches of requests, in their order of arrival, on
// the task of one of the submitters. Thread-safe.
template <typename Request>
class Combiner {
 public:
  using Processor = absl::FunctionRef<void(std::span<Request* const>)>;

  // Returns once `request` has been passed to some submitter's `processor`, which may suspend.
  void submit(Request& request, Processor processor) {
    Entry entry{request};
    std::unique_lock lock(lock_);
    queue_.push_back(&entry);
    while (is_running_ && !entry.is_done) {
      entry.waiter.wait(lock_, kNoDeadline);
    }
    if (entry.is_done) {
      return;
    }
    is_running_ = true;
    for (std::size_t count = 0; !entry.is_done || (!queue_.empty() && count < kMaxBatchCount);
         ++count) {
      run_batch(processor);
    }
    // A new submitter that arrives before this waiter runs takes over, so the queue never idles.
    is_running_ = false;
    if (!queue_.empty()) {
      queue_.front()->waiter.wake_one();
    }
  }

 private:
  // These bound the delay of a batch's first request, and of the running task's other work.
  static constexpr std::size_t kMaxBatchSize = 16;
  static constexpr std::size_t kMaxBatchCount = 8;

  struct Entry {
    Request& request;
    bool is_done = false;
    WaitQueue waiter;
  };

  void run_batch(Processor processor) TDB_REQUIRES(lock_) {
    absl::InlinedVector<Request*, kMaxBatchSize> requests;
    for (std::size_t index = 0; index < std::min(queue_.size(), kMaxBatchSize); ++index) {
      requests.push_back(&queue_[index]->request);
    }
    lock_.unlock();
    processor(requests);
    {
      const WakeBatch wake_batch;
      const std::lock_guard guard(lock_);
      for (std::size_t count = requests.size(); count > 0; --count, queue_.pop_front()) {
        queue_.front()->is_done = true;
        queue_.front()->waiter.wake_one();
      }
    }
    lock_.lock();
  }

  SpinLock lock_;
  std::deque<Entry*> queue_ TDB_GUARDED_BY(lock_);
  bool is_running_ TDB_GUARDED_BY(lock_) = false;
};

}  // namespace tenantdb::txn
