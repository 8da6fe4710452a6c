#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <vector>

#include "base/blocking_pool.h"
#include "base/resources/account_usage.h"
#include "base/sync.h"

namespace tenantdb {

// The low-priority threads on which long requests continue, one for each such request. A worker
// computes only while it has a slot, so that few are runnable and accounts share the CPUs equally,
// however many requests each runs. Thread-safe.
class RequestWorkers {
 public:
  explicit RequestWorkers(std::size_t slot_count, std::uint64_t max_process_bytes = UINT64_MAX);

  // Returns nullptr if all threads are reserved. Otherwise, one job on the pool starts at once.
  BlockingPool* try_reserve_thread();
  void release_thread() { --thread_count_; }
  std::size_t get_thread_count() const { return thread_count_; }

  // An account that has no slot gets one at once, even beyond `slot_count`, so it never waits for
  // another's uninterruptible operation. Returns false if `is_interrupted` ended the wait.
  bool acquire_slot(AccountUsage& account, absl::FunctionRef<bool()> is_interrupted);
  void release_slot(AccountUsage& account);

 private:
  static constexpr std::size_t kMaxThreadCount = 2048;

  struct Waiter {
    AccountUsage& account;
    Event granted;
  };

  bool try_grant_slot(AccountUsage& account) TDB_REQUIRES(lock_);
  bool wake_next_waiter() TDB_REQUIRES(lock_);

  const std::size_t slot_count_;
  const std::size_t max_thread_count_;
  std::atomic<std::size_t> thread_count_ = 0;
  BlockingPool pool_{ThreadKind::kLongRequest, kMaxThreadCount};

  SpinLock lock_;
  std::vector<Waiter*> waiters_ TDB_GUARDED_BY(lock_);
  std::size_t running_count_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t grant_count_ TDB_GUARDED_BY(lock_) = 0;
};

}  // namespace tenantdb
