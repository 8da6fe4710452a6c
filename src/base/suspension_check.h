#pragma once

// A fiber that suspends while it holds a SpinLock or a ThreadMutex deadlocks its thread as soon as
// another fiber takes that lock. The check reports each call that could suspend, so that tests find
// the mistake without the contention that it needs.
namespace tenantdb {

// The SpinLocks and ThreadMutexes that the calling thread holds.
inline thread_local constinit int thread_lock_count = 0;

// Writes the call stack to standard error, for the first few calls of the process.
[[gnu::cold]] void report_suspension_under_thread_lock();

inline void check_suspension() {
  if (thread_lock_count != 0) [[unlikely]] {
    report_suspension_under_thread_lock();
  }
}

}  // namespace tenantdb
