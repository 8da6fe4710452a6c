#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "txn/store/account_log.h"
#include "txn/store/storage_manager.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// The second phase of commit: passes an account's committed records to its storage, in order and in
// batches. The owner's commits, a replica's replay and redo after a restart all take this path. It
// also bounds the memory that they occupy until a flush. Thread-safe.
class CommitApplier final : public AccountLog::Applier {
 public:
  CommitApplier(StoreContext& context, AccountLog& log, StorageManager& storage_manager)
      : context_(context), log_(log), storage_manager_(storage_manager) {}
  // Background tasks keep `owner` alive, which must own this object and the constructor's
  // arguments.
  void set_owner(std::weak_ptr<void> owner) { owner_ = std::move(owner); }

  void apply_inline() override;
  void apply_in_background() override;

  // Suspends while the unflushed commits are at twice their limit, or at three times for a small
  // `commit_bytes`. Small commits thus continue while an import waits for a flush.
  Result<void> wait_for_flush_capacity(AccountStorage& storage, std::uint64_t commit_bytes);
  // Does nothing while such a flush is running.
  void start_flush();
  // Lets unapplied records overflow to disk; suspends only while that lags far behind.
  Result<void> limit_queue();

 private:
  void run_background();
  Result<void> apply_committed(bool may_wait);
  Result<void> apply_batch(AccountStorage& storage, std::string& batch);
  // Has applied fragments synced and turned into engine files, in the background. Suspends only
  // while the syncs lag far behind.
  Result<void> process_fragments(const std::shared_ptr<AccountStorage>& storage);
  // Applies the staged or bulk commit that starts with `first`, and starts its ingestion.
  Result<void> apply_large_commit(const std::shared_ptr<AccountStorage>& storage,
                                  const changelog::RecordHeader& first);
  void retry_while_healthy(absl::FunctionRef<Result<void>()> step);
  // Runs `work` on a task of its own, unless `is_running` says that one is at it.
  void start_once(std::atomic<bool>& is_running, const char* name,
                  absl::AnyInvocable<Result<void>()> work,
                  Placement placement = Placement::kAnyLoop);

  StoreContext& context_;
  AccountLog& log_;
  StorageManager& storage_manager_;
  std::weak_ptr<void> owner_;
  Mutex flush_waiters_mutex_;  // Lets one flush release all writers that wait.
  std::atomic<bool> is_flushing_ = false;
  std::atomic<bool> is_spilling_ = false;
  std::atomic<bool> is_spill_lagging_ = false;
  std::atomic<bool> is_syncing_fragments_ = false;
  std::atomic<bool> is_preparing_ = false;
  std::atomic<bool> has_unprepared_fragments_ = false;
};

}  // namespace tenantdb::txn
