#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "engine/key_range.h"
#include "txn/space.h"

namespace tenantdb::txn {

class SpaceWatcher;

using engine::Direction;
using engine::get_prefix_end;
using engine::KeyRange;

// Random; identifies a client's session on every server that it runs on.
enum class SessionId : std::uint64_t {};

enum class Isolation : std::uint8_t {
  kReadCommitted,   // One snapshot per statement; no gap locks.
  kRepeatableRead,  // One snapshot, taken by the first plain read; locking reads lock gaps.
};

enum class LockMode : std::uint8_t {
  kNone,  // A plain read of the snapshot. The other modes read the newest version.
  kShared,
  kExclusive,
};

enum class LockWait : std::uint8_t {
  kWait,
  kNoWait,        // Fail with kLockTimeout at once.
  kSkipLocked,    // Treat a key that another transaction has locked as absent.
  kWaitAsVictim,  // Wait, but fail with kDeadlock in place of a holder that closes a cycle.
};

// The keys that a locking cursor locks. Except under kAllKeys, its user locks the keys that it
// needs.
enum class ScanLocking : std::uint8_t {
  kAllKeys,
  kContendedKeys,  // Those for which it has to wait.
  kNoKeys,         // It reads the newest committed version of a locked key.
};

struct ReadOptions {
  LockMode lock = LockMode::kNone;
  LockWait wait = LockWait::kWait;
  ScanLocking scan_locking = ScanLocking::kAllKeys;
  // For get(): the caller inserts the key if it is absent. It then waits for gap locks without
  // holding the key, and a rollback of the insert releases the key.
  bool precedes_insert = false;
  // With `precedes_insert`: the caller rolls back the statement unless it inserts the absent key,
  // so scans that lock gaps wait for the key as if it had been written.
  bool is_insert_required = false;
  // For a locking cursor: it does not wait for such a key, and its gap lock delays the insert.
  bool passes_pending_inserts = false;
  // For a locking cursor that must not miss a key which moves behind it, under kReadCommitted too.
  bool always_locks_gaps = false;
  // For a plain read: it sees the commits before the statement, and not the transaction's snapshot.
  bool uses_statement_snapshot = false;
};

// Each key lock implies kIntentionShared or kIntentionExclusive on its space.
enum class SpaceLockMode : std::uint8_t {
  kMetadata,            // Conflicts only with kExclusive.
  kIntentionShared,     // Also conflicts with kUpdate.
  kIntentionExclusive,  // Also conflicts with kShared. Take it before writing to a table.
  kShared,              // Shared lock on all keys: LOCK TABLES READ.
  kUpdate,              // Exclusive lock on all keys; admits only kMetadata.
  kExclusive,           // DDL and LOCK TABLES WRITE.
};

struct TransactionOptions {
  Isolation isolation = Isolation::kRepeatableRead;
  // An autocommit statement. A move does not carry it: after kNotOwner, begin a new transaction.
  bool is_single_statement = false;
  // That of another transaction of the same session, if it has one. They never block each other.
  std::optional<TransactionId> lock_group;
  // The only session that may resume it after a move.
  SessionId session_id{};
  // If false, its reads may be stale on a replaced owner, as a cached result may be.
  bool confirms_reads = true;
};

// The `count` values of a space's counter that follow `previous_value`.
struct CounterRange {
  Space space;
  std::uint64_t previous_value = 0;
  std::uint64_t count = 0;
  std::uint64_t counter_instance = 0;  // See Counters::get_instance().
};

// What a statement got from its server, and must get again when another server repeats it.
struct StatementInputs {
  struct Snapshot {
    Sequence sequence{};
    Sequence catalog_version{};
  };
  // Stands for one that no read has used. It is in the future, so an attempt to restore it fails.
  static constexpr Sequence kDiscardedSequence{UINT64_MAX};

  // Whether the client has seen a reply that rests on these inputs. Otherwise the statement uses
  // those that are present where it can.
  bool is_repeated = false;
  // It has begun no multi-statement transaction, although autocommit is off.
  bool is_outside_transaction = false;
  std::optional<Snapshot> snapshot;
  std::optional<Snapshot> statement_snapshot;  // See ReadOptions::uses_statement_snapshot.
  absl::InlinedVector<CounterRange, 1> counter_ranges;
  std::size_t used_range_count = 0;
  absl::flat_hash_set<std::uint64_t> skipped_key_hashes;  // Of LockWait::kSkipLocked.
  // The engine keys of other transactions' inserts, below which it has left a gap unlocked.
  absl::btree_set<std::string> skipped_inserts;
  // The indexes of the optional inserts that have released their keys.
  absl::btree_set<std::uint64_t> released_insert_indexes;
  // Others may have had the transaction's locks, so `snapshot` cannot be restored under them.
  bool has_interrupted_locks = false;
  // It is replayed, and the replay undoes it. Its inserts lock no key, since others may have those.
  bool is_undone = false;
  // It starts again after kDeadlock, so it fails instead of a transaction that it waits for.
  bool is_preferred_victim = false;
  // The start time of a statement that a move has interrupted. Lower values get locks first.
  std::int64_t lock_queue_rank = INT64_MAX;

  // The remaining members are results.

  // Of the rows that the statement has locked or written.
  std::uint64_t row_hash = 0;
  // Set if it has locked rows without writing, or has restored `snapshot` under locks. Such locks
  // guard other rows, so a replay needs proof that nobody had them meanwhile; see ReplayValidator.
  bool needs_continuous_locks = false;
  bool has_taken_row_locks = false;
};

inline constexpr Duration kCancellationPollInterval = std::chrono::milliseconds(20);

struct LockWaitState {
  std::atomic<bool> is_waiting = false;
  // Of a wait that moves have interrupted. It counts toward the timeout of the next wait.
  Duration interrupted_duration{};
};

struct StatementOptions {
  bool is_cancelled() const { return cancelled != nullptr && *cancelled; }
  bool is_repeated() const { return inputs != nullptr && inputs->is_repeated; }
  bool is_undone() const { return inputs != nullptr && inputs->is_undone; }

  Duration lock_timeout = std::chrono::seconds(50);
  // Waits for a lock or a snapshot's history poll this, and fail with kCancelled if it is true.
  const std::atomic<bool>* cancelled = nullptr;
  // Both must stay valid until the statement ends.
  LockWaitState* lock_wait = nullptr;
  StatementInputs* inputs = nullptr;
  TimePoint deadline = kNoDeadline;  // A wait for a snapshot's history then fails with kCancelled.
  // Replaces `lock_timeout` for lock_space() and for the keys of catalogs.
  std::optional<Duration> metadata_lock_timeout;
  // The caller confirms the ownership before it reveals anything, so the transaction does not.
  bool is_confirmed_by_caller = false;
};

// The account's limits, which the caller passes with each commit.
struct CommitLimits {
  static constexpr std::uint64_t kUnlimited = UINT64_MAX;

  // A commit that takes the account's keys and values beyond this fails with kResourceExhausted.
  std::uint64_t max_data_bytes = kUnlimited;
  // Commits beyond this rate, after a burst of one second's worth, are delayed. At 0, they fail
  // with kResourceExhausted.
  std::uint64_t max_commits_per_second = kUnlimited;
  bool uses_disk_allowance = false;  // See DiskBudget::charge_allowance().
};

struct SpaceStatistics {
  std::uint64_t key_count = 0;
  std::uint64_t byte_count = 0;   // Of keys and values.
  Sequence key_count_sequence{};  // No later commit has changed `key_count`.
};

// Iterates over a range of one space. It sees the writes that its transaction made before it was
// opened or last reset, and no later ones. Destroy it before its statement ends.
class Cursor {
 public:
  virtual ~Cursor() = default;

  // Restarts the iteration on another range of the space. Much cheaper than a new cursor.
  virtual void reset(KeyRange range, Direction direction = Direction::kForward) = 0;
  // Moves to the first or next key; false at the end. A locking cursor locks that key and, under
  // kRepeatableRead, the gap that it has passed.
  virtual Result<bool> next() = 0;

  // Valid until the next call of next() or reset().
  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }

 protected:
  std::string_view key_;
  std::string_view value_;
};

// A transaction on one account, used by one task at a time; see docs/transactions.md. Reads, locks
// and writes happen between begin_statement() and end_statement(), rollback_statement() or
// commit(). Reads see the transaction's own writes. The destructor rolls back.
//
// Errors of any call:
//   kNotOwner           The account has moved, and the current statement has had no effect. Destroy
//                       this object, resume the transaction on the owner, run the statement again.
//                       Any call that locks or writes can return it, so a locking read must not
//                       send rows before it has taken its last lock.
//   kDeadlock, kAborted The caller must roll back the transaction.
//   kLockTimeout, kCancelled, kResourceExhausted, kNoSpace, kIoError, kCorruption
//                       The caller must roll back the statement.
//   kOutcomeUnknown     From commit() only. Drop the client's connection.
class Transaction {
 public:
  using OptionalValue = std::optional<std::string_view>;

  virtual ~Transaction() = default;

  virtual TransactionId get_id() const = 0;
  virtual TransactionId get_lock_group() const = 0;
  virtual bool holds_locks() const = 0;
  virtual bool has_writes() const = 0;
  // Changes with each effect that keeps a statement from running again. A move preserves it.
  virtual std::uint64_t get_version() const = 0;
  // Between statements: undoes the last statement that wrote or released a savepoint, if it is the
  // only change since `version`. The locks of existing rows stay. Otherwise it does nothing.
  virtual Result<void> try_restore_version(std::uint64_t version) = 0;
  // The version after end_statement(), which one release_savepoint() may precede.
  virtual std::uint64_t predict_version(bool releases_savepoint) const = 0;
  // After a successful commit() with changes; otherwise 0.
  virtual Sequence get_commit_sequence() const = 0;
  // Whether it has a snapshot that later statements will read too.
  virtual bool has_lasting_snapshot() const = 0;
  // Whether it has a snapshot that a read or acquire_snapshot() has used.
  virtual bool has_used_snapshot() const = 0;

  // Statements.

  // Checks ownership. Suspends while the account is fenced.
  virtual Result<void> begin_statement(const StatementOptions& options) = 0;
  // Keeps the statement's writes. Waits until the commits that its locking reads saw, and those of
  // its locks' previous holders, are visible. Call it, or one of the next three, before replying.
  // Unless the statement keeps a write, it confirms the ownership, as a new snapshot does.
  virtual Result<void> end_statement() = 0;
  // Ends the statement and undoes its writes; its locks remain, except on the keys that it has
  // inserted. If this fails, report its error instead of the statement's, which may rest on a
  // commit that was lost.
  virtual Result<void> rollback_statement() = 0;
  // These two end the transaction, and work inside or outside a statement. After an error from
  // commit() other than kNotOwner and kOutcomeUnknown, the transaction is rolled back.
  // A commit that changes anything stores `outcome` for TransactionManager::find_session_history().
  virtual Result<void> commit(const CommitLimits& limits = {}, OptionalValue outcome = {}) = 0;
  virtual Result<void> rollback() = 0;

  // Names are compared bytewise. An unknown name is kNotFound. A partial rollback releases only the
  // kMetadata locks that were taken after the savepoint, and the keys of undone inserts.
  virtual Result<void> set_savepoint(std::string_view name) = 0;
  virtual Result<void> rollback_to_savepoint(std::string_view name) = 0;
  // After its success, end_statement() cannot fail.
  virtual Result<void> release_savepoint(std::string_view name) = 0;
  // Makes a rollback to an existing savepoint keep what a new temporary space holds now. Such a
  // rollback keeps the drops of temporary spaces too.
  virtual Result<void> preserve_space(Space space) = 0;

  // Undoes part of the current statement: the writes made since get_write_mark() returned `mark`.
  virtual std::uint64_t get_write_mark() const = 0;
  virtual Result<void> undo_writes(std::uint64_t mark) = 0;
  // Call these around the insert of a row that may be skipped. Without `is_inserted`, which
  // requires that its writes have been undone, the absent keys that were locked for it are
  // released.
  virtual void begin_optional_insert() = 0;
  virtual Result<void> end_optional_insert(bool is_inserted) = 0;

  // Reads.

  // Takes the snapshot now unless there is one, and returns its catalog version (see
  // TransactionManager::get_catalog_version).
  virtual Result<Sequence> acquire_snapshot() = 0;
  // As acquire_snapshot(), but a new snapshot outlasts the statement only if a read has used it.
  virtual Result<Sequence> prepare_snapshot() = 0;
  // As acquire_snapshot(), for ReadOptions::uses_statement_snapshot.
  virtual Result<Sequence> acquire_statement_snapshot() = 0;
  // The value is valid until `buffer` changes, the snapshot is released or the statement ends. A
  // locking read locks the key even if it is absent: use it for uniqueness checks.
  virtual Result<OptionalValue> get(Space space, std::string_view key, std::string& buffer,
                                    ReadOptions options = {}) = 0;
  virtual std::unique_ptr<Cursor> open_cursor(Space space, KeyRange range,
                                              Direction direction = Direction::kForward,
                                              ReadOptions options = {}) = 0;
  // Returns once new snapshots include the commit `sequence`.
  virtual Result<void> wait_until_visible(Sequence sequence) = 0;
  // Reports commits to `watcher` until its other owners drop it, or the account moves.
  virtual void add_watcher(const std::shared_ptr<SpaceWatcher>& watcher) = 0;
  // Every commit through the result is visible, and has been reported to the watchers that were
  // added before it was sequenced.
  virtual Sequence get_reported_sequence() const = 0;
  // Waits until all sequenced commits are visible, and reports those since `after` from the change
  // logs. Marks `watcher` as incomplete if retention has removed any.
  virtual Result<void> report_history(SpaceWatcher& watcher, Sequence after) = 0;
  // Of the newest commit that a locking read would see.
  virtual Sequence get_latest_sequence() const = 0;
  // As of the newest commit, without this transaction's writes. Exact.
  virtual SpaceStatistics get_space_statistics(Space space) = 0;
  // The number of keys that a plain scan would yield, if it is known without one.
  virtual Result<std::optional<std::uint64_t>> find_snapshot_key_count(Space space) = 0;
  // Exact for up to a few dozen keys, which costs a short scan; otherwise an estimate.
  virtual Result<std::uint64_t> estimate_key_count(Space space, KeyRange range) = 0;

  // Writes.

  // Locks the key exclusively and writes it. `before` must be its newest value, as a locking read
  // returned it or as a lock on the table's row implies; nullopt means absent. An insert waits for
  // other transactions' gap locks. A large write set spills to disk.
  virtual Result<void> write(Space space, std::string_view key, OptionalValue before,
                             OptionalValue after) = 0;
  Result<void> put(Space space, std::string_view key, OptionalValue before,
                   std::string_view after) {
    return write(space, key, before, after);
  }
  Result<void> erase(Space space, std::string_view key, std::string_view before) {
    return write(space, key, before, std::nullopt);
  }

  // Adds a table's row to StatementInputs::row_hash.
  virtual void record_row_write(Space space, std::string_view key, OptionalValue before,
                                OptionalValue after) = 0;

  // Both return a new identifier. A database exists from the first commit that writes to it or
  // annotates it. A new space is empty and locked, so writes to it need no key locks.
  virtual Result<DatabaseId> create_database() = 0;
  virtual Result<Space> create_space(DatabaseId database) = 0;
  // Both take effect at commit, in constant time, and void this transaction's writes to the target,
  // which must not be used afterwards. drop_space() takes the kExclusive lock. Before
  // drop_database(), lock its tables.
  virtual Result<void> drop_space(Space space) = 0;
  virtual Result<void> drop_database(DatabaseId database) = 0;
  // Attaches opaque bytes to this commit's record in the database's change log.
  virtual Result<void> set_annotation(DatabaseId database, std::string_view annotation) = 0;

  // Each space has a counter that starts at 0, never decreases and is not rolled back. It becomes
  // durable with the commit of a transaction that has changed it.

  virtual Result<std::uint64_t> get_counter(Space space) = 0;
  // Adds `count`, saturating, and returns the previous value.
  virtual Result<std::uint64_t> advance_counter(Space space, std::uint64_t count) = 0;
  // As advance_counter(), for values that the client may see before the commit: once the statement
  // has ended, no rollback or crash issues them again. `max_value` is the highest usable one.
  virtual Result<std::uint64_t> issue_counter_values(Space space, std::uint64_t count,
                                                     std::uint64_t max_value) = 0;
  virtual Result<void> raise_counter(Space space, std::uint64_t minimum) = 0;
  // Makes the counter's present value survive a crash, even if the transaction writes nothing.
  virtual Result<void> reserve_counter(Space space, std::uint64_t max_value) = 0;
  // Lowers it to the value of its last visible commit. Requires: no other statement uses `space`.
  virtual void reload_counter(Space space) = 0;

  // Locks. A transaction that changes a catalog keeps its locks until its commit is visible.

  virtual Result<void> lock_space(Space space, SpaceLockMode mode,
                                  LockWait wait = LockWait::kWait) = 0;
  // Declares this single statement a table replacement, such as RENAME or TRUNCATE, which the
  // statements behind it must not overtake. It is the last choice for a deadlock's victim, and
  // keeps its queue positions through a change of owner. If it has lost one, this call or commit()
  // fails with kLockTimeout. Requires: TransactionOptions::session_id.
  virtual Result<void> begin_replacement() = 0;
  // Keeps its key locks in `space` from escalating until the account is short of memory.
  virtual void defer_escalation(Space space) = 0;
  // UNLOCK TABLES. Requires: the transaction holds no key locks.
  virtual Result<void> unlock_spaces() = 0;
  virtual Result<void> unlock_space(Space space) = 0;
  // Until this statement ends, other sessions wait in this call for the same space, and in
  // issue_counter_values() and raise_counter(). A move only reserves this lock.
  virtual Result<void> acquire_statement_lock(Space space, LockWait wait) = 0;
  // Until this statement ends, only other sessions' acquire_statement_lock() waits.
  virtual Result<void> share_statement_lock(Space space) = 0;

  // GET_LOCK: exclusive, recursive and private to the account. `holder_tag`, such as a connection
  // identifier, is what get_named_lock_holder() returns.
  virtual Result<void> acquire_named_lock(std::string_view name, std::uint64_t holder_tag,
                                          Duration timeout) = 0;
  // Returns false if this transaction does not hold the lock.
  virtual Result<bool> release_named_lock(std::string_view name) = 0;
  // Returns the number of acquisitions released.
  virtual Result<std::uint64_t> release_named_locks() = 0;
  virtual std::optional<std::uint64_t> get_named_lock_holder(std::string_view name) = 0;
};

}  // namespace tenantdb::txn
