#pragma once

// A fiber that suspends while it holds a SpinLock or a ThreadMutex deadlocks its thread as soon as
// another fiber takes that lock. The check reports each call that could suspend, so that tests find
// the mistake without the contention that it needs.
namespace tenantdb {

// These are not inline: a caller would keep using the thread-local count's address after its fiber
// has changed threads.

// Adds `delta` to the number of SpinLocks and ThreadMutexes that the calling thread holds.
void add_thread_lock_count(int delta);
// If that number is not 0, writes the call stack to standard error, the first few times.
void check_suspension();

}  // namespace tenantdb
