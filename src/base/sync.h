#pragma once

#include <atomic>
#include <concepts>
#include <cstddef>
#include <mutex>
#include <utility>

#include "base/suspension_check.h"
#include "base/task.h"
#include "base/thread_annotations.h"
#include "base/time.h"

// Synchronization that suspends only the calling task, be it a fiber or a thread. An object may be
// destroyed as soon as its last waiter has returned.
namespace tenantdb {

// For critical sections of a few hundred instructions that never suspend.
class TDB_MUTEX_TYPE SpinLock {
 public:
  void lock() TDB_ACQUIRE() TDB_NO_LOCK_ANALYSIS {
    if (!try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  bool try_lock() TDB_TRY_ACQUIRE {
    const bool is_acquired = !locked_.exchange(true, std::memory_order_acquire);
    add_thread_lock_count(is_acquired ? 1 : 0);
    return is_acquired;
  }
  void unlock() TDB_RELEASE() {
    add_thread_lock_count(-1);
    locked_.store(false, std::memory_order_release);
  }

 private:
  void lock_contended() TDB_NO_LOCK_ANALYSIS;

  std::atomic<bool> locked_ = false;
};

// A std::mutex that the thread safety analysis knows. It blocks the thread, so its critical
// sections never suspend.
class TDB_MUTEX_TYPE ThreadMutex {
 public:
  void lock() TDB_ACQUIRE() {
    mutex_.lock();
    add_thread_lock_count(1);
  }
  bool try_lock() TDB_TRY_ACQUIRE {
    const bool is_acquired = mutex_.try_lock();
    add_thread_lock_count(is_acquired ? 1 : 0);
    return is_acquired;
  }
  void unlock() TDB_RELEASE() {
    add_thread_lock_count(-1);
    mutex_.unlock();
  }

 private:
  std::mutex mutex_;
};

// A FIFO of suspended tasks. Every call requires the SpinLock that guards the queue.
class WaitQueue {
 public:
  // Releases `lock` while suspended. Returns false if `deadline` passed without a wake-up.
  bool wait(SpinLock& lock, TimePoint deadline) TDB_REQUIRES(lock);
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
class TDB_MUTEX_TYPE Mutex {
 public:
  ~Mutex();

  void lock() TDB_ACQUIRE() TDB_NO_LOCK_ANALYSIS {
    check_suspension();
    if (!try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  bool try_lock() TDB_TRY_ACQUIRE {
    State expected = kUnlocked;
    return state_.compare_exchange_strong(expected, kLocked, std::memory_order_acquire);
  }
  void unlock() TDB_RELEASE() {
    State expected = kLocked;
    if (!state_.compare_exchange_strong(expected, kUnlocked, std::memory_order_release)) {
      unlock_contended();
    }
  }

 private:
  enum State : char { kUnlocked, kLocked, kLockedWithWaiters };
  void lock_contended() TDB_NO_LOCK_ANALYSIS;
  void unlock_contended();

  std::atomic<State> state_ = kUnlocked;
  SpinLock waiters_lock_;
  WaitQueue waiters_;
};

// Works with any std::unique_lock: of a Mutex, a SpinLock or a ThreadMutex.
class ConditionVariable {
 public:
  // Returns false if `deadline` passed without a notification.
  template <typename Lock>
  bool wait_until(Lock& lock, TimePoint deadline) TDB_NO_LOCK_ANALYSIS {
    waiters_lock_.lock();
    lock.unlock();
    const bool notified = waiters_.wait(waiters_lock_, deadline);
    waiters_lock_.unlock();
    lock.lock();
    return notified;
  }

  // Returns the last value of `predicate`.
  template <typename Lock, typename Predicate>
  bool wait_until(Lock& lock, TimePoint deadline, Predicate predicate) TDB_NO_LOCK_ANALYSIS {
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

template <typename T>
concept AnnotatedMutex =
    std::same_as<T, SpinLock> || std::same_as<T, ThreadMutex> || std::same_as<T, Mutex>;

}  // namespace tenantdb

// The guards of libstdc++ have no annotations, so Clang gets these equivalents.
#ifdef __clang__
template <tenantdb::AnnotatedMutex T>
class TDB_GUARD_TYPE std::lock_guard<T> {
 public:
  using mutex_type = T;

  explicit lock_guard(T& mutex) TDB_ACQUIRE(mutex) : mutex_(mutex) { mutex.lock(); }
  lock_guard(const lock_guard&) = delete;
  ~lock_guard() TDB_RELEASE() { mutex_.unlock(); }

 private:
  T& mutex_;
};

template <tenantdb::AnnotatedMutex T>
class TDB_GUARD_TYPE std::unique_lock<T> {
 public:
  using mutex_type = T;

  unique_lock() = default;
  explicit unique_lock(T& mutex) TDB_ACQUIRE(mutex) : mutex_(&mutex), owns_lock_(true) {
    mutex.lock();
  }
  unique_lock(T& mutex, std::adopt_lock_t) TDB_REQUIRES(mutex) : mutex_(&mutex), owns_lock_(true) {}
  // The analysis assumes that the caller checks owns_lock().
  unique_lock(T& mutex, std::try_to_lock_t) TDB_ACQUIRE(mutex)
      : mutex_(&mutex), owns_lock_(mutex.try_lock()) {}
  unique_lock(unique_lock&& other) noexcept
      : mutex_(other.mutex_), owns_lock_(std::exchange(other.owns_lock_, false)) {}
  unique_lock& operator=(unique_lock other) noexcept {
    std::swap(mutex_, other.mutex_);
    std::swap(owns_lock_, other.owns_lock_);
    return *this;
  }
  ~unique_lock() TDB_RELEASE() {
    if (owns_lock_) {
      mutex_->unlock();
    }
  }

  void lock() TDB_ACQUIRE() {
    mutex_->lock();
    owns_lock_ = true;
  }
  void unlock() TDB_RELEASE() {
    owns_lock_ = false;
    mutex_->unlock();
  }
  bool owns_lock() const { return owns_lock_; }

 private:
  T* mutex_ = nullptr;
  bool owns_lock_ = false;
};
#endif
