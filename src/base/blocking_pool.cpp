#include "base/blocking_pool.h"

#include <exception>
#include <thread>

#include "base/wake_batch.h"

namespace tenantdb {
namespace {

constexpr Duration kIdleTimeout = 5s;

}  // namespace

struct BlockingPool::Job {
  absl::FunctionRef<void()> function;
  std::exception_ptr exception;
  Event done;
};

BlockingPool::~BlockingPool() {
  {
    const std::lock_guard guard(mutex_);
    is_stopping_ = true;
    for (ConditionVariable* worker : idle_workers_) {
      worker->notify_one();
    }
  }
  workers_.wait_until_zero();
}

void BlockingPool::execute(absl::FunctionRef<void()> function) {
  Job job{function};
  bool needs_worker = false;
  {
    const WakeBatch batch;
    const std::lock_guard guard(mutex_);
    jobs_.push_back(&job);
    if (!idle_workers_.empty()) {
      idle_workers_.back()->notify_one();
      idle_workers_.pop_back();
    } else if (worker_count_ < max_worker_count_) {
      ++worker_count_;
      needs_worker = true;
    }
  }
  if (needs_worker) {
    std::thread(workers_.track_task([this] { run_worker(); })).detach();
  }
  job.done.wait();
  if (job.exception) {
    std::rethrow_exception(job.exception);
  }
}

void BlockingPool::run_worker() {
  set_up_thread(runs_requests(thread_kind_) ? "long request" : "blocking", thread_kind_);
  while (Job* job = wait_for_job()) {
    try {
      job->function();
    } catch (...) {
      job->exception = std::current_exception();
    }
    job->done.set();
  }
}

BlockingPool::Job* BlockingPool::wait_for_job() {
  std::unique_lock lock(mutex_);
  for (bool timed_out = false; jobs_.empty();) {
    if (timed_out || is_stopping_) {
      --worker_count_;
      return nullptr;
    }
    ConditionVariable wake_up;
    idle_workers_.push_back(&wake_up);
    timed_out = !wake_up.wait_until(lock, std::chrono::steady_clock::now() + kIdleTimeout);
    std::erase(idle_workers_, &wake_up);
  }
  Job* job = jobs_.front();
  jobs_.pop_front();
  return job;
}

}  // namespace tenantdb
