#include "base/resources/request_workers.h"

#include <algorithm>

#include "base/resources/process_memory.h"
#include "base/wake_batch.h"

namespace tenantdb {
namespace {

constexpr Duration kInterruptCheckInterval = 100ms;
// A thread's stack and allocator cache take about a sixteenth of this, and no session is charged.
constexpr std::uint64_t kMemoryPerThread = std::uint64_t{2} << 20;

}  // namespace

// Commits, disk reads and admin operations need the other threads.
RequestWorkers::RequestWorkers(std::size_t slot_count, std::uint64_t max_process_bytes)
    : slot_count_(slot_count),
      max_thread_count_(std::min(
          {kMaxThreadCount, read_max_thread_count() / 3, max_process_bytes / kMemoryPerThread})) {}

BlockingPool* RequestWorkers::try_reserve_thread() {
  if (++thread_count_ > max_thread_count_) {
    release_thread();
    return nullptr;
  }
  return &pool_;
}

bool RequestWorkers::acquire_slot(AccountUsage& account, absl::FunctionRef<bool()> is_interrupted) {
  Waiter waiter{account};
  {
    const std::lock_guard guard(lock_);
    if (try_grant_slot(account)) {
      return true;
    }
    waiters_.push_back(&waiter);
  }
  while (!waiter.granted.wait_until(std::chrono::steady_clock::now() + kInterruptCheckInterval)) {
    if (is_interrupted()) {
      const std::lock_guard guard(lock_);
      return std::erase(waiters_, &waiter) == 0;
    }
  }
  return true;
}

void RequestWorkers::release_slot(AccountUsage& account) {
  const WakeBatch batch;
  const std::lock_guard guard(lock_);
  --running_count_;
  --account.running_worker_count;
  while (wake_next_waiter()) {
  }
}

bool RequestWorkers::try_grant_slot(AccountUsage& account) {
  if (running_count_ >= slot_count_ && account.running_worker_count > 0) {
    return false;
  }
  ++running_count_;
  ++account.running_worker_count;
  account.last_grant_number = ++grant_count_;
  return true;
}

bool RequestWorkers::wake_next_waiter() {
  const auto next = std::ranges::min_element(waiters_, {}, [](const Waiter* waiter) {
    return std::pair(waiter->account.running_worker_count, waiter->account.last_grant_number);
  });
  if (next == waiters_.end() || !try_grant_slot((*next)->account)) {
    return false;
  }
  (*next)->granted.set();
  waiters_.erase(next);
  return true;
}

}  // namespace tenantdb
