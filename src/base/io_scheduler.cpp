#include "base/io_scheduler.h"

#include "base/wake_batch.h"

namespace tenantdb {
namespace {

constexpr Duration kMaxBulkPause = 100ms;
constexpr int kPausePerDiscardTime = 3;

}  // namespace

Result<void> IoScheduler::run_discard(std::uint64_t cost_bytes,
                                      absl::FunctionRef<Result<void>()> operation) {
  TimePoint start_time;
  TDB_TRY(run_operation(IoPriority::kBulk, cost_bytes, [&] {
    start_time = runtime_.now();
    return operation();
  }));
  const TimePoint now = runtime_.now();
  std::unique_lock lock(lock_);
  const bool was_slow = now - start_time > 2 * window_.get_target_latency();
  if (window_.has_recent_sync(now) && (was_slow || bulk_queue_.running_bytes > 0)) {
    const Duration pause = std::min(kMaxBulkPause, kPausePerDiscardTime * (now - start_time));
    wait_time_ += pause;
    lock.unlock();
    runtime_.sleep_for(pause);
  }
  return {};
}

void IoScheduler::record_wal_sync(Duration latency) {
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(lock_);
  const bool is_busy = flush_queue_.running_bytes + bulk_queue_.running_bytes > 0;
  window_.record_sync(now, latency, is_busy || end_time_ > now - latency);
}

std::uint64_t IoScheduler::get_window_bytes() const {
  const std::lock_guard guard(lock_);
  return window_.get_bytes(runtime_.now());
}

Duration IoScheduler::get_wait_time() const {
  const std::lock_guard guard(lock_);
  return wait_time_;
}

TimePoint IoScheduler::begin_operation(Queue& queue, std::uint64_t cost_bytes) {
  const TimePoint arrival_time = runtime_.now();
  Waiter waiter{cost_bytes};
  std::unique_lock lock(lock_);
  queue.waiters.push_back(&waiter);
  admit_waiters(arrival_time);
  lock.unlock();
  waiter.admitted.wait();

  const TimePoint now = runtime_.now();
  lock.lock();
  const TimePoint start_time = &queue == &bulk_queue_ ? std::max(now, bulk_resume_time_) : now;
  wait_time_ += start_time - arrival_time;
  lock.unlock();
  if (start_time > now) {
    runtime_.sleep_until(start_time);
  }
  return start_time;
}

void IoScheduler::end_operation(Queue& queue, std::uint64_t cost_bytes, TimePoint start_time) {
  const TimePoint now = runtime_.now();
  const WakeBatch batch;
  const std::lock_guard guard(lock_);
  queue.running_bytes -= cost_bytes;
  end_time_ = now;
  // A window below the size of one operation holds on average: the device rests in between.
  if (const std::uint64_t window_bytes = window_.get_bytes(now);
      &queue == &bulk_queue_ && cost_bytes > window_bytes) {
    bulk_resume_time_ =
        now + std::min<Duration>(kMaxBulkPause,
                                 (now - start_time) * (cost_bytes - window_bytes) / window_bytes);
  }
  admit_waiters(now);
}

void IoScheduler::admit_waiters(TimePoint now) {
  std::uint64_t limit_bytes = window_.get_bytes(now);
  for (Queue* queue : {&flush_queue_, &bulk_queue_}) {
    while (!queue->waiters.empty() &&
           (queue->running_bytes == 0 ||
            queue->running_bytes + queue->waiters.front()->cost_bytes <= limit_bytes)) {
      Waiter& waiter = *queue->waiters.front();
      queue->waiters.pop_front();
      queue->running_bytes += waiter.cost_bytes;
      waiter.admitted.set();
    }
    limit_bytes -= std::min(limit_bytes, queue->running_bytes);
  }
}

}  // namespace tenantdb
