#pragma once

#include <atomic>
#include <cstdint>

#include "base/ids.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "txn/store/account_log.h"

namespace tenantdb::txn {

// The conditions that higher layers put on an owner's statements and commits. Thread-safe.
class OwnerPolicy {
 public:
  OwnerPolicy(Runtime& runtime, Duration lease_timeout)
      : runtime_(runtime), lease_timeout_(lease_timeout) {}

  Epoch get_epoch() const { return epoch_; }
  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  std::uint64_t get_data_quota() const { return data_quota_; }
  void set_data_quota(std::uint64_t byte_count) { data_quota_ = byte_count; }
  void set_lease_deadline(TimePoint deadline);
  void set_write_rate_limit(std::uint64_t bytes_per_second);
  // Call it after a term has ended.
  void wake_waiters();

  // Succeeds while the term is active and the lease holds; waits for a late renewal.
  Result<void> check_lease(const Term& term);
  // Waits for the commit's turn under the rate limit, or until the limit or the term ends.
  void throttle_commit(std::uint64_t byte_count, const Term& term);

 private:
  bool has_lease() const;

  Runtime& runtime_;
  const Duration lease_timeout_;
  std::atomic<Epoch> epoch_{};
  std::atomic<std::uint64_t> data_quota_ = 0;
  std::atomic<TimePoint> lease_deadline_{kNoDeadline};
  std::atomic<std::uint64_t> bytes_per_second_ = 0;

  SpinLock lock_;
  ConditionVariable changed_;
  TimePoint next_commit_time_;  // Guarded by `lock_`.
};

}  // namespace tenantdb::txn
