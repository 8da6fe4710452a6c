#pragma once

#include <atomic>
#include <cstddef>
#include <mutex>

#include "base/task.h"
#include "base/time.h"

// Synchronization that suspends only the calling task, be it a fiber or a thread. An object may be
// destroyed as soon as its last waiter has returned.
namespace tenantdb {

// For critical sections of a few hundred instructions that never suspend.
class SpinLock {
 public:
  void lock() {
    if (!try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  bool try_lock() { return !locked_.exchange(true, std::memory_order_acquire); }
  void unlock() { locked_.store(false, std::memory_order_release); }

 private:
  void lock_contended();

  std::atomic<bool> locked_ = false;
};

// A FIFO of suspended tasks. Every call requires the SpinLock that guards the queue.
class WaitQueue {
 public:
  // Releases `lock` while suspended. Returns false if `deadline` passed without a wake-up.
  bool wait(SpinLock& lock, TimePoint deadline);
  void wake_one();
  void wake_all();
  bool empty() const { return head_ == nullptr; }

 private:
  struct Waiter;
  void remove_waiter(Waiter& waiter);

  Waiter* head_ = nullptr;
  Waiter* tail_ = nullptr;
};

// May be held across suspension. Spins briefly before it suspends. Use it with std::lock_guard.
class Mutex {
 public:
  ~Mutex();

  void lock() {
    if (!try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  bool try_lock() {
    State expected = kUnlocked;
    return state_.compare_exchange_strong(expected, kLocked, std::memory_order_acquire);
  }
  void unlock() {
    State expected = kLocked;
    if (!state_.compare_exchange_strong(expected, kUnlocked, std::memory_order_release)) {
      unlock_contended();
    }
  }

 private:
  enum State : char { kUnlocked, kLocked, kLockedWithWaiters };
  void lock_contended();
  void unlock_contended();

  std::atomic<State> state_ = kUnlocked;
  SpinLock waiters_lock_;
  WaitQueue waiters_;
};

// Works with any std::unique_lock: of a Mutex, a SpinLock or a std::mutex.
class ConditionVariable {
 public:
  // Returns false if `deadline` passed without a notification.
  template <typename Lock>
  bool wait_until(Lock& lock, TimePoint deadline) {
    waiters_lock_.lock();
    lock.unlock();
    const bool notified = waiters_.wait(waiters_lock_, deadline);
    waiters_lock_.unlock();
    lock.lock();
    return notified;
  }

  // Returns the last value of `predicate`.
  template <typename Lock, typename Predicate>
  bool wait_until(Lock& lock, TimePoint deadline, Predicate predicate) {
    while (!predicate()) {
      if (!wait_until(lock, deadline)) {
        return predicate();
      }
    }
    return true;
  }

  template <typename Lock>
  void wait(Lock& lock) {
    wait_until(lock, kNoDeadline);
  }

  template <typename Lock, typename Predicate>
  void wait(Lock& lock, Predicate predicate) {
    wait_until(lock, kNoDeadline, predicate);
  }

  void notify_one();
  void notify_all();

 private:
  SpinLock waiters_lock_;
  WaitQueue waiters_;
};

// A flag that stays set until reset(). The cheapest way to wake one task.
class Event {
 public:
  void set();
  void reset();
  bool is_set() const;
  // Returns whether the event is set.
  bool wait_until(TimePoint deadline);
  void wait() { wait_until(kNoDeadline); }

 private:
  mutable SpinLock lock_;
  bool is_set_ = false;
  WaitQueue waiters_;
};

class Semaphore {
 public:
  explicit Semaphore(std::size_t permit_count) : permit_count_(permit_count) {}

  // Returns false if `deadline` passed first.
  bool acquire_until(TimePoint deadline);
  void acquire() { acquire_until(kNoDeadline); }
  void release();

 private:
  SpinLock lock_;
  std::size_t permit_count_;
  WaitQueue waiters_;
};

}  // namespace tenantdb
