#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/sync.h"

namespace tenantdb::cluster {

// Executes concurrent requests in batches, on their callers' tasks. A lone request is not delayed.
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
  Result<void> execute(Request& request) {
    Waiter waiter{&request};
    std::unique_lock lock(lock_);
    queue_.push_back(&waiter);
    while (!waiter.is_done) {
      if (!waiter.is_taken && running_count_ < max_running_count_) {
        execute_batch(lock);
      } else {
        changed_.wait(lock);
      }
    }
    return waiter.result;
  }

 private:
  struct Waiter {
    Request* request;
    bool is_taken = false;
    bool is_done = false;
    Result<void> result;
  };

  void execute_batch(std::unique_lock<SpinLock>& lock) {
    std::vector<Waiter*> waiters;
    std::vector<Request*> requests;
    for (; !queue_.empty() && waiters.size() < max_batch_size_; queue_.pop_front()) {
      queue_.front()->is_taken = true;
      waiters.push_back(queue_.front());
      requests.push_back(queue_.front()->request);
    }
    ++running_count_;
    lock.unlock();
    const Result<void> result = executor_(requests);
    lock.lock();
    --running_count_;
    finish_waiters(waiters, result);
    if (!result.ok()) {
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
  std::deque<Waiter*> queue_;
  std::size_t running_count_ = 0;
};

}  // namespace tenantdb::cluster
