#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "txn/commit_pipeline.h"
#include "txn/transaction_manager.h"

// A commit's receipt tells a later owner which session made the commit, what its reply was, and
// which open transactions had lost their locks before it. docs/storage.md has the layout.
namespace tenantdb::txn {

// Transactions that held locks, and ended without a receipt of their own.
struct LockLosses {
  bool is_empty() const { return transaction_ids.empty() && !last_lost_id; }
  bool includes_transaction(TransactionId id) const;

  std::vector<TransactionId> transaction_ids;
  // If set, every transaction but those that the same manager began after this one.
  std::optional<TransactionId> last_lost_id;
};

// Returns an empty string if there is nothing to record. See ReplayValidator for `aborts`.
std::string encode_receipt(SessionId session_id, std::optional<std::string_view> outcome,
                           const LockLosses& losses, const LockLosses& aborts);

// The losses that no receipt records yet. Thread-safe.
class PendingLockLosses {
 public:
  // More than `max_count` losses count as the loss of all transactions.
  explicit PendingLockLosses(std::size_t max_count) : max_count_(max_count) {}

  // Both must precede the release of the locks. `last_id` is the newest transaction's.
  void add_transaction(TransactionId id, TransactionId last_id);
  void replace_losses(LockLosses losses);

  // One atomic load if there are none.
  LockLosses get_losses() const;
  // Call it once the commit `sequence`, with `losses` in its receipt, has been sequenced.
  void remove_losses(const LockLosses& losses, Sequence sequence);
  // Of the last commit that has recorded a loss.
  Sequence get_last_sequence() const { return last_sequence_; }

 private:
  const std::size_t max_count_;
  std::atomic<Sequence> last_sequence_{};
  std::atomic<bool> is_empty_ = true;
  mutable SpinLock lock_;
  LockLosses losses_ TDB_GUARDED_BY(lock_);
};

// Implements TransactionManager::find_session_history(). Sessions that recover together share one
// pass over the change logs, but none waits for older commits than it needs. Thread-safe.
class ReceiptIndex {
 public:
  explicit ReceiptIndex(CommitPipeline& pipeline) : pipeline_(pipeline) {}

  // Covers at least the commits in (`after`, `through`].
  Result<SessionHistory> find_session_history(SessionId session_id, TransactionId transaction_id,
                                              Sequence after, Sequence through);

 private:
  struct Outcome {
    Sequence sequence{};
    std::string bytes;
  };
  struct Range {
    Sequence after{};
    Sequence through{};
  };
  struct Contents {
    Range range;  // All its receipts have been added, and possibly others.
    absl::flat_hash_map<SessionId, Outcome> last_outcomes;
    absl::flat_hash_set<TransactionId> lost_transaction_ids;
    std::vector<std::pair<Sequence, TransactionId>> last_lost_ids;
    std::vector<std::pair<Sequence, LockLosses>> aborts;
  };

  // Adds the receipts from the start of `range` up to `known`, and from there to its end.
  Result<void> read_receipts(Range range, Range known);
  // Of two ranges with a gap between them, the later one counts.
  void add_range(Range range) TDB_REQUIRES(mutex_);
  Result<void> add_receipt(Sequence sequence, std::string_view receipt) TDB_REQUIRES(mutex_);

  CommitPipeline& pipeline_;
  Mutex mutex_;
  ConditionVariable pass_ended_;
  std::size_t caller_count_ TDB_GUARDED_BY(mutex_) = 0;
  std::set<Sequence> running_passes_ TDB_GUARDED_BY(mutex_);  // The `after` of each.
  Contents contents_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::txn
