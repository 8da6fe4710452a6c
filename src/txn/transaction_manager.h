#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/task_group.h"
#include "txn/ownership_confirmer.h"
#include "txn/transaction.h"

namespace tenantdb::engine {
class Engine;
}

namespace tenantdb::txn {

class CommitPipeline;
class CutoverGuard;
class ReplayBarrier;

struct TransactionLimits {
  std::size_t write_set_memory_bytes = std::size_t{8} << 20;  // Beyond this, writes spill to disk.
  std::uint64_t max_write_set_bytes = std::uint64_t{16} << 30;
  // For all write sets and row locks of an account. Beyond a quarter of it, write sets spill at
  // 1/16 of `write_set_memory_bytes`. Beyond all of it, only small transactions may grow.
  std::size_t account_memory_bytes = std::size_t{1} << 30;
  // With this many key and gap locks in one space, a transaction takes a lock on the whole space if
  // that needs no wait and the account's transactions use `lock_escalation_bytes`. With eight times
  // as many, it waits for one.
  std::size_t lock_escalation_count = 50'000;
  std::size_t lock_escalation_bytes = std::size_t{128} << 20;
  // The flushed memtables that idle transactions' snapshots may keep in memory.
  std::size_t snapshot_memory_bytes = std::size_t{256} << 20;
  // The changes of open transactions that a fence may send, if they have not been sent ahead.
  std::size_t max_export_bytes = std::size_t{32} << 20;
  // A carried transaction is rolled back unless it is resumed within this time of the fence, or of
  // the last extend_resume_timeout(). It bounds how long a dead gateway's locks stall others.
  Duration resume_timeout = std::chrono::seconds(1);
};

struct TransactionStatistics {
  std::uint64_t open_count = 0;
  std::uint64_t lock_wait_count = 0;
  std::uint64_t deadlock_count = 0;
};

// See TransactionManager::export_ahead().
struct AdvanceExport {
  // Without the header. An export shares a link with other accounts' commits.
  static constexpr std::size_t kMaxBytes = std::size_t{256} << 10;

  // Whether `bytes` has reached that size, in which case the export is incomplete.
  static bool is_full(std::string_view bytes) { return bytes.size() >= kMaxBytes; }

  std::string bytes;
  bool is_complete = true;  // Otherwise further exports would leave less for the fence.
};

// See TransactionManager::find_session_history().
struct SessionHistory {
  std::optional<std::string> last_outcome;  // Of the session's last commit, if it made one.
  // Whether another transaction may have committed after this one had lost its locks.
  bool has_lost_locks = false;
  // Whether another transaction may have had its locks although its client had not ended it.
  bool is_aborted = false;
};

// See TransactionManager::validate_replay().
struct ReplayedTransaction {
  SessionId session_id{};
  TransactionId lost_id{};              // Of the original.
  Sequence known_sequence{};            // The original still had its locks after this commit.
  bool has_same_effects = true;         // Each StatementInputs::row_hash equals the original's.
  bool needs_continuous_locks = false;  // That of any statement's StatementInputs.
};

// State that a higher layer keeps per account, such as SQL's catalog and plan caches.
class Attachment {
 public:
  virtual ~Attachment() = default;
};

// The transactions, locks and counters of one account, for one period in which this server owns it
// and has it open. Thread-safe.
class TransactionManager {
 public:
  struct Dependencies {
    Runtime& runtime;
    TaskGroup& tasks;  // For background work, which ends soon after the transactions that need it.
    FileSystem& file_system;
    // Must exist. Spill files in it are unlinked right after their creation.
    std::string spill_directory;
    // Both must stay valid while a transaction is open. `keep_alive` may ensure that: every
    // transaction that a session holds also holds a reference to it.
    engine::Engine& engine;
    CommitPipeline& pipeline;
    std::weak_ptr<void> keep_alive;
    TransactionLimits limits;
  };

  // Requires: every staged commit is published, now or before import_transactions().
  static std::shared_ptr<TransactionManager> create(Dependencies dependencies);
  virtual ~TransactionManager() = default;

  // For sessions.

  // Cheap. Ownership is checked by each statement.
  virtual std::unique_ptr<Transaction> begin(const TransactionOptions& options = {}) = 0;
  // Takes over a transaction that a move has carried here. kAborted if there is none.
  virtual Result<std::unique_ptr<Transaction>> resume(SessionId session_id, TransactionId id) = 0;
  // Leaves one of this manager's transactions to resume(), as if a move had carried it here. One
  // whose statement has not ended is rolled back.
  virtual void park_transaction(std::unique_ptr<Transaction> transaction) = 0;
  // Restarts the timeout of the carried transactions that these sessions have yet to resume, and of
  // their lock reservations.
  virtual void extend_resume_timeout(std::span<const SessionId> session_ids) = 0;
  // Rolls back the carried transactions that the session has not resumed.
  virtual void roll_back_unresumed(SessionId session_id) = 0;
  // A new owner keeps the positions of interrupted statements in the queues of table locks. Call
  // this once the session has no such statement left to run.
  virtual void cancel_lock_reservations(SessionId session_id) = 0;
  // Waits until the table replacements that have such a position have queued again, unless the
  // session has one too. Their locks on names are not reserved, so call it before locking a name.
  virtual Result<void> wait_for_interrupted_replacements(SessionId session_id,
                                                         const StatementOptions& statement) = 0;
  // A table replacement that is cancelled while others wait behind it fails when it runs again.
  // Call this if its client gets the error instead.
  virtual void clear_replacement_expiry(SessionId session_id) = 0;

  // The newest commit that a new snapshot would see. It is final. 0 after close(), when the engine
  // may show another owner's commits. Lock-free.
  virtual Sequence get_visible_sequence() const = 0;
  // Tells what has become of a session, and of its transaction `id`, in the commits after `after`.
  // It first waits until all sequenced commits are final. kNotFound if the change logs lack them.
  // Requires: no earlier instance of the session runs here.
  virtual Result<SessionHistory> find_session_history(SessionId session_id, TransactionId id,
                                                      Sequence after) = 0;
  // Fails with kAborted unless `transaction`, which may be null, can continue in place of the
  // original. Returns the value of StatementInputs::has_interrupted_locks for its next statements.
  virtual Result<bool> validate_replay(const ReplayedTransaction& replay,
                                       const Transaction* transaction) = 0;
  virtual ReplayBarrier& get_replay_barrier() = 0;
  virtual CutoverGuard& get_cutover_guard() = 0;
  // See CommitPipeline for these three.
  virtual Result<void> confirm_ownership() = 0;
  virtual bool confirm_term() = 0;
  virtual OwnershipConfirmer* get_confirmer() = 0;
  // As confirm_ownership(), but it first waits while the account is fenced, since a move's
  // destination may serve by then.
  virtual Result<void> confirm_serving() = 0;

  // Rises with each visible commit that changes a catalog (Space::is_catalog). Views with equal
  // versions have equal catalogs, so key caches by it. A statement that has locked its tables and
  // then finds the version unchanged uses current definitions. Lock-free.
  virtual Sequence get_catalog_version() const = 0;
  // Call before the first transaction. Redo and replication change catalogs without this manager.
  virtual void reset_catalog_version() = 0;
  // Returns the one attachment, which `create` makes on first use without suspending. It lives as
  // long as this manager, and so ends when the account closes or changes owner.
  virtual Attachment& get_attachment(absl::FunctionRef<std::unique_ptr<Attachment>()> create) = 0;

  // For the cluster and storage layers. One task at a time may call these, except close().

  // Serializes the next part of the open transactions, or of their changes since earlier exports,
  // without stopping any. The destination must import each export since the one with `is_first`.
  // While exports are incomplete, large transactions are slowed. Suspends.
  virtual AdvanceExport export_ahead(bool is_first) = 0;
  // Frees what the exports keep for later ones. Call it when a move has ended.
  virtual void end_export() = 0;
  // Keeps them for import_transactions(). kAborted if an earlier export is missing. kUnavailable if
  // the import has succeeded, but the fence should wait until old snapshots are reconstructed.
  // Requires: no transaction has begun here.
  virtual Result<void> import_ahead(std::string_view exported) = 0;

  // Suspends new statements, and running ones at their next lock, write or commit; plain reads
  // that are running go on. Waits only for calls in progress, not for statements or transactions.
  // On success nothing more will be sequenced. On kTimeout the fence has been lifted.
  virtual Result<void> fence(TimePoint deadline) = 0;
  // Lets the suspended statements continue; their clients notice only the delay.
  virtual void unfence() = 0;
  // Serializes the counters and the rest of the open transactions, each as of the start of its
  // current statement. If too much has not been sent ahead, the call fails with kResourceExhausted.
  // With `force` it instead omits the transactions beyond `max_export_bytes`, so that resume()
  // gives kAborted. Requires: fenced.
  virtual Result<std::string> export_transactions(bool force) = 0;
  // Restores them with their locks, for resume(). `age` is the time since the export arrived.
  // Requires: the engine has published all that the source sequenced, and no transaction has begun
  // here.
  virtual Result<void> import_transactions(std::string_view exported, Duration age) = 0;
  // Ends this manager's period for good: suspended and later calls fail with kNotOwner, and
  // imported transactions are dropped. Commits that are sequenced still report their outcome.
  virtual void close() = 0;

  // Call it before closing an idle account, so that its counters reopen without gaps. Returns
  // whether it has sequenced a commit, which it does not wait for.
  virtual bool release_counter_reservations() = 0;
  // Whether any transaction is open or waits to be resumed.
  virtual bool has_open_transactions() = 0;
  virtual TransactionStatistics get_statistics() const = 0;
  // To continue on another copy, the open transactions need no commit up to this one.
  virtual Sequence find_oldest_sequence() = 0;
  // Releases the flushed memtables that idle transactions keep beyond `max_bytes`. Returns the
  // bytes that they still keep.
  virtual std::uint64_t limit_idle_snapshots(std::uint64_t max_bytes) = 0;
};

}  // namespace tenantdb::txn
