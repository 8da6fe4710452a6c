#include "base/sync.h"

#include <thread>

#include "base/wake_batch.h"

namespace tenantdb {
namespace {

// About 3 microseconds, which is less than suspending and waking a task on another thread costs.
constexpr int kSpinCount = 128;
// A real-time thread yields to no holder of a lower priority, so it must sleep after these yields.
constexpr int kYieldCount = 64;
constexpr Duration kContendedSleepTime = 20us;

void pause_cpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("isb");
#endif
}

}  // namespace

void SpinLock::lock_contended() {
  for (int attempt = 0; locked_.load(std::memory_order_relaxed) || !try_lock(); ++attempt) {
    if (attempt < kSpinCount) {
      pause_cpu();
    } else if (attempt < kSpinCount + kYieldCount) {
      std::this_thread::yield();  // The holder has been preempted.
    } else {
      std::this_thread::sleep_for(kContendedSleepTime);
    }
  }
}

struct WaitQueue::Waiter {
  Task& task;
  Waiter* previous;
  Waiter* next = nullptr;
  bool is_queued = true;
};

bool WaitQueue::wait(SpinLock& lock, TimePoint deadline) {
  Waiter waiter{get_current_task(), tail_};
  (tail_ != nullptr ? tail_->next : head_) = &waiter;
  tail_ = &waiter;
  while (true) {
    lock.unlock();
    const bool timed_out = !waiter.task.park(deadline);
    // Relocking also keeps this task alive until the waker has left unpark().
    lock.lock();
    if (!waiter.is_queued) {
      return true;
    }
    if (timed_out) {
      remove_waiter(waiter);
      return false;
    }
  }
}

void WaitQueue::remove_waiter(Waiter& waiter) {
  (waiter.previous != nullptr ? waiter.previous->next : head_) = waiter.next;
  (waiter.next != nullptr ? waiter.next->previous : tail_) = waiter.previous;
  waiter.is_queued = false;
}

void WaitQueue::wake_one() {
  if (Waiter* waiter = head_) {
    remove_waiter(*waiter);
    waiter->task.unpark();
  }
}

void WaitQueue::wake_all() {
  while (!empty()) {
    wake_one();
  }
}

void Mutex::lock_contended() {
  for (int attempt = 0; attempt < kSpinCount; ++attempt) {
    if (state_.load(std::memory_order_relaxed) == kUnlocked && try_lock()) {
      return;
    }
    pause_cpu();
  }
  const std::lock_guard guard(waiters_lock_);
  while (state_.exchange(kLockedWithWaiters, std::memory_order_acquire) != kUnlocked) {
    waiters_.wait(waiters_lock_, kNoDeadline);
  }
}

void Mutex::unlock_contended() {
  const WakeBatch batch;
  const std::lock_guard guard(waiters_lock_);
  state_.store(kUnlocked, std::memory_order_release);
  waiters_.wake_one();
}

// A task may acquire, release and destroy the mutex while unlock_contended() is still returning.
Mutex::~Mutex() {
  const std::lock_guard guard(waiters_lock_);
}

void ConditionVariable::notify_one() {
  const WakeBatch batch;
  const std::lock_guard guard(waiters_lock_);
  waiters_.wake_one();
}

void ConditionVariable::notify_all() {
  const WakeBatch batch;
  const std::lock_guard guard(waiters_lock_);
  waiters_.wake_all();
}

void Event::set() {
  const WakeBatch batch;
  const std::lock_guard guard(lock_);
  is_set_ = true;
  waiters_.wake_all();
}

void Event::reset() {
  const std::lock_guard guard(lock_);
  is_set_ = false;
}

bool Event::is_set() const {
  const std::lock_guard guard(lock_);
  return is_set_;
}

bool Event::wait_until(TimePoint deadline) {
  check_suspension();
  const std::lock_guard guard(lock_);
  return is_set_ || waiters_.wait(lock_, deadline);
}

bool Semaphore::acquire_until(TimePoint deadline) {
  check_suspension();
  const std::lock_guard guard(lock_);
  if (permit_count_ == 0) {
    return waiters_.wait(lock_, deadline);  // release() hands its permit to the first waiter.
  }
  --permit_count_;
  return true;
}

void Semaphore::release() {
  const WakeBatch batch;
  const std::lock_guard guard(lock_);
  if (waiters_.empty()) {
    ++permit_count_;
  } else {
    waiters_.wake_one();
  }
}

}  // namespace tenantdb
