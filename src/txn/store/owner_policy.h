#pragma once

#include <atomic>
#include <cstdint>

#include "base/ids.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "engine/engine.h"
#include "txn/store/account_log.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// The conditions that higher layers put on an owner's statements and commits. Thread-safe.
class OwnerPolicy {
 public:
  explicit OwnerPolicy(StoreContext& context) : context_(context), runtime_(context.runtime) {}

  Epoch get_epoch() const { return epoch_; }
  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  std::shared_ptr<OwnershipConfirmer> get_confirmer();
  void set_confirmer(std::shared_ptr<OwnershipConfirmer> confirmer);
  std::shared_ptr<ReplicationWindow> get_replication_window();
  void set_replication_window(std::shared_ptr<ReplicationWindow> window);
  void set_write_rate_limit(std::uint64_t bytes_per_second);
  bool has_write_rate_limit() const { return bytes_per_second_ != 0; }
  // Call it after a term has ended.
  void wake_waiters();

  // Waits for the commit's turn under the rate limit, or until the limit or the term ends.
  // If `blocks_others` returns true, wait_for_deferred_delay() waits instead.
  void throttle_commit(std::uint64_t byte_count, bool is_staged, TimePoint start_time,
                       absl::FunctionRef<bool()> blocks_others, const Term& term);
  void wait_for_deferred_delay(const Term& term);
  // Waits for the commit's turn under CommitLimits::max_commits_per_second, or until the term ends.
  void limit_commit_rate(std::uint64_t commits_per_second, const Term& term);
  // Waits for the commit's turn at the rate of the LargeCommitPacer, or until the term ends.
  void limit_large_commits(std::uint64_t byte_count, const Term& term);
  // Call it when a commit that was sequenced at `start_time` has been applied.
  void record_commit_latency(TimePoint start_time);
  // Delays the commit in proportion to its size, while the account's writes outrun compaction.
  void limit_compaction_backlog(std::uint64_t byte_count, const engine::Engine& engine,
                                const Term& term);

 private:
  StoreContext& context_;
  Runtime& runtime_;
  std::atomic<Epoch> epoch_{};
  std::atomic<std::uint64_t> bytes_per_second_ = 0;
  std::atomic<TimePoint> large_commit_time_{};

  SpinLock lock_;
  ConditionVariable changed_;
  std::shared_ptr<OwnershipConfirmer> confirmer_ TDB_GUARDED_BY(lock_);
  std::shared_ptr<ReplicationWindow> replication_window_ TDB_GUARDED_BY(lock_);
  TimePoint next_small_commit_time_ TDB_GUARDED_BY(lock_);
  TimePoint next_staged_commit_time_ TDB_GUARDED_BY(lock_);
  TimePoint next_commit_time_ TDB_GUARDED_BY(lock_);
  Duration spared_delay_ TDB_GUARDED_BY(lock_){};  // By its upper bound, under the current limit.
  TimePoint deferred_turn_time_ TDB_GUARDED_BY(lock_);
  TimePoint last_turn_time_ TDB_GUARDED_BY(lock_);  // Of limit_commit_rate().
  TimePoint next_large_commit_time_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
