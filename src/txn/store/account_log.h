#pragma once

#include <atomic>
#include <boost/container/deque.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "txn/account.h"
#include "txn/store/checkpoint_file.h"
#include "txn/store/record_queue.h"
#include "txn/store/store_context.h"
#include "txn/store/wal_entry.h"
#include "wal/wal.h"

namespace tenantdb::txn {

// One uninterrupted period in which a copy is the owner.
struct Term {
  std::atomic<bool> is_active = true;
  // These are set when it ends, and guarded by the AccountLog's lock.
  Sequence last_decided{};
  TimePoint decision_deadline = TimePoint::min();  // See Account::become_replica().
  std::uint64_t rewind_count = 0;
};

// The coordinator of an account's two-phase commit. It writes the copy's WAL entries, holds its
// records until they are applied, and decides which are committed: those that are durable here and
// `decided`, which means acknowledged by the standby, needing no acknowledgement, or committed by
// the owner.
//
// At most one task at a time holds the right to apply. It goes to a waiting committer if there is
// one, so that a commit needs no hand-off besides the one from the WAL's thread.
//
// The *tail* is the records after the commit at which the copy's files end. The log retains it
// while it is small. A closed copy's commits are then *deferred*: they count as applied, and the
// next open replays them.
//
// Thread-safe, but the caller orders the functions that change the log's end among themselves.
class AccountLog final : private wal::DurabilityListener {
 public:
  // Both receive the right to apply, and return it with finish_applying().
  class Applier {
   public:
    // Applies what is committed now, on the calling task.
    virtual void apply_inline() = 0;
    // Starts a task that applies. Called under the log's spin lock.
    virtual void apply_in_background() = 0;

   protected:
    ~Applier() = default;
  };

  // Keeps the commits after `after` in the change logs and, for a stream, a few in memory too.
  struct Pin {
    Sequence after{};  // Guarded by the log's lock.
    bool is_stream = false;
  };

  // The copy at one moment.
  struct Capture {
    CopyImage image;   // `storage` is empty, and `chunks` hold the records after `start`.
    Sequence start{};  // The flushed commit if the tail is retained, or else `applied`.
    Sequence applied{};
    std::uint64_t discard_count = 0;
  };

  // Everything in `image` is durable. Nothing is applied before start().
  AccountLog(StoreContext& context, CopyImage image, Applier& applier);
  void start() { finish_applying(); }

  Progress get_progress() const;
  LogEnd get_end() const;
  Head get_applied_head() const;
  std::uint64_t get_owner_commit_count() const;
  // Includes mark_flushed().
  Capture capture_image(Sequence flushed);
  std::uint64_t get_entry_number() const;

  // Changing the end.

  // Adds checked records that lead to `new_end`, as the owner in `term`, or else as a replica.
  Result<void> append(std::string records, const LogEnd& new_end, const Term* term);
  // Suspends while this copy has `byte_count` bytes or more in the WAL's next group.
  void limit_wal_share(std::size_t byte_count) { context_.wal.limit_share(*this, byte_count); }
  void discard_incomplete_commit();
  // Suspends until the removal is durable.
  Result<void> discard_after(Head head);

  // Other entries. They are durable after the next Wal::sync().

  void write_creation();
  Result<void> write_metadata(std::string_view metadata);
  std::string get_metadata() const;
  Result<void> write_installation();
  bool is_awaiting_snapshot() const;
  // Also closes the log.
  void write_deletion();
  bool is_deleted() const;

  // Deciding.

  // Requires: no term is active.
  Result<std::shared_ptr<Term>> begin_term(bool requires_acknowledgement);
  void end_term(TimePoint decision_deadline);
  Sequence set_acknowledgement_required(bool is_required);
  void set_redundancy(Redundancy redundancy) {
    is_last_full_copy_ = redundancy.is_last_full_copy;
    unreplicated_ = redundancy.unreplicated;
    refuses_commits_ = redundancy.refuses_commits;
  }
  Redundancy get_redundancy() const {
    return {is_last_full_copy_, refuses_commits_, unreplicated_};
  }
  bool is_owner_with_standby() const;
  // Has no effect unless `as_owner` says whether a term is active.
  void decide_through(Sequence sequence, bool as_owner);

  // Applying.

  // Returns once the commit is applied, or kOutcomeUnknown. The caller may be made to apply.
  Result<void> wait_for_commit(Sequence sequence, const Term& term);
  // On a replica that nobody waits for, suspends briefly, so that replay gets a larger batch.
  void wait_for_batch();
  void mark_applied(Head head, std::uint64_t byte_count);
  void finish_applying();

  // Deferring. It is on until the first open.

  // Releases the tail through `flushed`, and retains the later records if it still has them.
  void mark_flushed(Sequence flushed);
  // Requires: the storage is closed, and the tail after `flushed` is empty or retained.
  void begin_deferral(Sequence flushed);
  // Call it before the storage opens.
  void end_deferral();

  // Observing and reading.

  void add_observer(ProgressObserver& observer);
  void remove_observer(ProgressObserver& observer);
  // Waits until `watermark` reaches `sequence`; with a `term`, only while that is active.
  Result<void> wait_for_progress(Sequence Progress::*watermark, Sequence sequence,
                                 TimePoint deadline, const Term* term = nullptr);
  void add_pin(Pin& pin);
  void move_pin(Pin& pin, Sequence after);
  void remove_pin(Pin& pin);
  // The oldest pin, if there is one.
  std::optional<Sequence> get_pinned_sequence() const;
  // Rises whenever records are removed from the end.
  std::uint64_t get_discard_count() const { return discard_count_; }
  // Appends the next chunks from `first` up to the commit `last`; none at the log's end. Returns
  // false if `first` is only in the change logs by now.
  bool copy_chunks(RecordIndex first, Sequence last, ChunkList& output) const;

  bool is_queued(RecordIndex index) const;

  // Memory.

  std::uint64_t get_unapplied_bytes() const;
  std::uint64_t get_queue_memory_bytes() const;
  // Moves the unapplied records to a backlog file if more than `max_memory_bytes` of them are in
  // memory. Suspends.
  Result<void> spill_queue(std::uint64_t max_memory_bytes);
  // Replaces queued records with a copy on disk, unless a discard has followed `capture`.
  void replace_chunks(const Capture& capture, const Chunk& replacement);

  // Failure.

  // Ends the term, stops appends and replay, and fails all waits. Returns false if it had failed.
  bool fail(Error reason);
  // As fail(), and refuses every other entry too.
  void close(Error reason);
  Result<void> check_health() const;

 private:
  struct Committer;
  class Guard;

  void on_durable(std::uint64_t token) override;

  void write_entry(EntryType type, std::string_view body) TDB_REQUIRES(lock_);
  void truncate_to(Head head) TDB_REQUIRES(lock_);
  void end_term_locked() TDB_REQUIRES(lock_);
  void fail_locked(Error reason) TDB_REQUIRES(lock_);
  void set_applied(Head head, std::uint64_t byte_count) TDB_REQUIRES(lock_);
  bool try_defer() TDB_REQUIRES(lock_);
  void set_flushed(Sequence flushed) TDB_REQUIRES(lock_);
  RecordIndex get_first_kept() const TDB_REQUIRES(lock_);
  void trim_queue() TDB_REQUIRES(lock_);
  // Call it after each change of `queue_`.
  void charge_queue() TDB_REQUIRES(lock_);
  void end_batch_wait() TDB_REQUIRES(lock_);
  void publish_progress() TDB_REQUIRES(lock_);

  StoreContext& context_;
  const CopyKey key_;
  Applier& applier_;
  Mutex spill_mutex_;
  std::atomic<std::uint64_t> discard_count_ = 0;

  mutable SpinLock lock_;
  RecordQueue queue_ TDB_GUARDED_BY(lock_);
  QueueBudget::Charge unapplied_charge_ TDB_GUARDED_BY(lock_){context_.unapplied_budget};
  QueueBudget::Charge applied_charge_ TDB_GUARDED_BY(lock_){context_.applied_budget};
  LogEnd end_ TDB_GUARDED_BY(lock_);
  Progress progress_ TDB_GUARDED_BY(lock_);
  std::uint64_t applied_hash_ TDB_GUARDED_BY(lock_);
  // If set, the files are durable through this commit, and `queue_` has all later records.
  std::optional<Sequence> tail_start_ TDB_GUARDED_BY(lock_);
  bool is_deferring_ TDB_GUARDED_BY(lock_) = true;
  Sequence decided_ TDB_GUARDED_BY(lock_);
  std::uint64_t entry_number_ TDB_GUARDED_BY(lock_);
  std::uint64_t owner_commit_count_ TDB_GUARDED_BY(lock_) = 0;
  // Rises whenever complete commits are discarded.
  std::uint64_t rewind_count_ TDB_GUARDED_BY(lock_) = 0;
  std::shared_ptr<Term> term_ TDB_GUARDED_BY(lock_);
  bool requires_acknowledgement_ TDB_GUARDED_BY(lock_) = false;
  std::atomic<bool> is_last_full_copy_ = false;
  std::atomic<bool> refuses_commits_ = false;
  std::atomic<Sequence> unreplicated_{};
  bool is_applying_ TDB_GUARDED_BY(lock_) = true;
  bool is_awaiting_snapshot_ TDB_GUARDED_BY(lock_);
  bool is_closed_ TDB_GUARDED_BY(lock_) = false;
  bool is_deleted_ TDB_GUARDED_BY(lock_) = false;
  Result<void> health_ TDB_GUARDED_BY(lock_);
  boost::container::deque<Committer*> committers_ TDB_GUARDED_BY(lock_);  // Ascending by sequence.
  WaitQueue progress_waiters_ TDB_GUARDED_BY(lock_);
  WaitQueue batch_waiter_ TDB_GUARDED_BY(lock_);
  // Replay does not wait for a batch before this time.
  TimePoint eager_until_ TDB_GUARDED_BY(lock_);
  std::vector<ProgressObserver*> observers_ TDB_GUARDED_BY(lock_);
  std::vector<Pin*> pins_ TDB_GUARDED_BY(lock_);
  std::string metadata_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
