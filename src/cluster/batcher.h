#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/sync.h"
#include "base/task.h"

namespace tenantdb::cluster {

// Executes concurrent requests in batches, on their callers' tasks. Unless it is deferred, a
// request waits only for the tasks that are ready to run on its thread.
template <typename Request>
class Batcher {
 public:
  using Executor = std::function<Result<void>(const std::vector<Request*>&)>;

  Batcher(std::size_t max_batch_size, std::size_t max_running_count, Executor executor)
      : max_batch_size_(max_batch_size),
        max_running_count_(max_running_count),
        executor_(std::move(executor)) {}

  // Returns the result of the request's batch. When a batch fails, the queued requests fail with
  // kUnavailable without being executed, so that an outage costs each caller one timeout at most.
  // With `due_time`, the request is deferred: it comes after all others, and starts no batch before
  // that time unless the batch is full. Requires: `size` <= `max_batch_size`.
  Result<void> execute(Request& request, std::size_t size = 1,
                       std::optional<TimePoint> due_time = std::nullopt) {
    Waiter waiter{&request, size, due_time.has_value()};
    std::unique_lock lock(lock_);
    queue_.insert(due_time ? queue_.end()
                           : std::ranges::partition_point(
                                 queue_, std::not_fn(std::mem_fn(&Waiter::is_deferred))),
                  &waiter);
    queued_size_ += size;
    while (!waiter.is_done) {
      const bool is_due = !due_time || queued_size_ >= max_batch_size_;
      if (is_due && !waiter.is_taken && !is_collecting_ && running_count_ < max_running_count_) {
        execute_batch();
      } else if (!changed_.wait_until(
                     lock, waiter.is_taken ? kNoDeadline : due_time.value_or(kNoDeadline))) {
        due_time.reset();
      }
    }
    return waiter.result;
  }

 private:
  struct Waiter {
    Request* request;
    std::size_t size;
    bool is_deferred;
    bool is_taken = false;
    bool is_done = false;
    Result<void> result;
  };

  void execute_batch() TDB_REQUIRES(lock_) {
    // One event, such as a lost peer, wakes many callers at once.
    is_collecting_ = true;
    lock_.unlock();
    get_current_task().yield();
    lock_.lock();
    is_collecting_ = false;
    if (queue_.empty()) {
      return;
    }
    std::vector<Waiter*> waiters;
    std::vector<Request*> requests;
    for (std::size_t size = 0; !queue_.empty() && size + queue_.front()->size <= max_batch_size_;
         queue_.pop_front()) {
      size += queue_.front()->size;
      queued_size_ -= queue_.front()->size;
      queue_.front()->is_taken = true;
      waiters.push_back(queue_.front());
      requests.push_back(queue_.front()->request);
    }
    if (++running_count_ < max_running_count_ && !queue_.empty()) {
      changed_.notify_all();
    }
    lock_.unlock();
    const Result<void> result = executor_(requests);
    lock_.lock();
    --running_count_;
    finish_waiters(waiters, result);
    if (!result.ok()) {
      queued_size_ = 0;
      finish_waiters(std::exchange(queue_, {}),
                     Error{ErrorCode::kUnavailable, result.error().message});
    }
    changed_.notify_all();
  }

  static void finish_waiters(const auto& waiters, const Result<void>& result) {
    for (Waiter* waiter : waiters) {
      waiter->result = result;
      waiter->is_done = true;
    }
  }

  const std::size_t max_batch_size_;
  const std::size_t max_running_count_;
  const Executor executor_;
  SpinLock lock_;  // Guards the members below, and the waiters.
  ConditionVariable changed_;
  std::deque<Waiter*> queue_ TDB_GUARDED_BY(lock_);
  std::size_t queued_size_ TDB_GUARDED_BY(lock_) = 0;
  std::size_t running_count_ TDB_GUARDED_BY(lock_) = 0;
  bool is_collecting_ TDB_GUARDED_BY(lock_) = false;
};

}  // namespace tenantdb::cluster
