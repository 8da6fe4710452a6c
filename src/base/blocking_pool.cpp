#include "base/blocking_pool.h"

#include <exception>

#include "base/thread_starter.h"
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

// The task of a worker's thread, which tells the pool when it parks.
class BlockingPool::WorkerTask final : public Task {
 public:
  explicit WorkerTask(BlockingPool& pool) : pool_(pool) {}

  bool park(TimePoint deadline) override {
    bool needs_worker = false;
    {
      const std::lock_guard guard(pool_.mutex_);
      needs_worker = ++pool_.parked_count_ == pool_.worker_count_ && pool_.reserve_worker();
    }
    if (needs_worker) {
      pool_.start_worker();
    }
    const bool was_unparked = thread_.park(deadline);
    const std::lock_guard guard(pool_.mutex_);
    --pool_.parked_count_;
    return was_unparked;
  }
  void unpark() override { thread_.unpark(); }
  void yield() override { thread_.yield(); }
  void yield_if_due() override { thread_.yield_if_due(); }

 private:
  BlockingPool& pool_;
  Task& thread_ = get_current_task();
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
    } else {
      needs_worker = reserve_worker();
    }
  }
  if (needs_worker) {
    start_worker();
  }
  job.done.wait();
  if (job.exception) {
    std::rethrow_exception(job.exception);
  }
}

bool BlockingPool::reserve_worker() {
  const bool is_needed =
      !jobs_.empty() && (worker_count_ < max_worker_count_ || parked_count_ == worker_count_);
  worker_count_ += is_needed ? 1 : 0;
  return is_needed;
}

void BlockingPool::start_worker() {
  start_thread(workers_.track_task([this] { run_worker(); }));
}

void BlockingPool::run_worker() {
  set_up_thread(thread_kind_ == ThreadKind::kLongRequest ? "long request" : "blocking",
                thread_kind_);
  WorkerTask task(*this);
  while (Job* job = wait_for_job()) {
    set_current_task(&task);
    restart_time_slice();
    try {
      job->function();
    } catch (...) {
      job->exception = std::current_exception();
    }
    set_current_task(nullptr);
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
