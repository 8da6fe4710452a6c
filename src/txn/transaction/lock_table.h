#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "txn/transaction.h"
#include "txn/transaction/early_releases.h"
#include "txn/transaction/lock_history.h"
#include "txn/transaction/lock_queue.h"
#include "txn/transaction/lock_reservations.h"
#include "txn/transaction/memory_budget.h"
#include "txn/transaction/metadata_locks.h"
#include "txn/transaction/wait_graph.h"

namespace tenantdb::txn {

namespace transfer {
class Locks;
}

// The locks in one space. It exists while its own queue is in use, which every holder of a key or
// gap lock ensures with an intention lock.
struct SpaceLocks {
  using KeyMap = std::map<std::string, LockQueue, std::less<>>;

  // The groups other than `group` whose gap locks cover `key`.
  std::vector<TransactionId> find_gap_holders(std::string_view key, TransactionId group) const;

  Space space;
  LockQueue queue;
  KeyMap keys;
  std::vector<GapSet> gaps;                  // One for each owner.
  std::vector<LockRequest*> insert_waiters;  // They wait for gap locks.
};

// The locks of one transaction. Only the LockTable changes it, and only during that transaction's
// calls, so the transaction may read it without the table's spin lock.
struct LockOwner {
  struct HeldSpace {
    SpaceLocks* locks;
    ModeSet modes = 0;
    std::size_t weight = 0;  // Of its key and gap locks, for escalation.
  };
  struct HeldKey {
    SpaceLocks* locks;
    SpaceLocks::KeyMap::iterator entry;
    bool is_known_exclusive;
    bool is_for_insert = false;  // The key was absent, and was first locked to insert it.
  };
  // What LockTable::export_locks() has exported. Any task uses it under the table's spin lock.
  struct ExportProgress {
    struct SpaceProgress {
      ModeSet exported_modes = 0;
      GapSet unexported_gaps{};
    };

    std::size_t metadata_count = 0;
    absl::InlinedVector<SpaceProgress, 4> spaces;  // For a prefix of LockOwner::spaces.
    std::size_t key_count = 0;
    std::vector<HeldKey> upgraded_keys;
  };

  // Whether it keeps other transactions from changing any data.
  bool holds_data_locks() const {
    return std::ranges::any_of(spaces, [](const HeldSpace& held) {
      return held.modes != to_mode_set(SpaceLockMode::kMetadata);
    });
  }

  bool holds_exclusive_lock(Space space) const {
    return std::ranges::any_of(spaces, [space](const HeldSpace& held) {
      return held.locks->space == space && covers(held.modes, SpaceLockMode::kExclusive);
    });
  }
  bool holds_lock(Space space) const {
    return std::ranges::count(metadata.spaces, space) > 0 ||
           std::ranges::any_of(
               spaces, [space](const HeldSpace& held) { return held.locks->space == space; });
  }

  TransactionId group{};       // Owners in one group never conflict, and wait one at a time.
  std::size_t loop_index = 0;  // Where it probably runs.
  SessionId session_id{};
  std::uint64_t grant_count = 0;  // Grows with each gap lock, and each new mode on a key.
  absl::flat_hash_set<Space> deferred_escalations;  // See Transaction::defer_escalation().
  bool is_deadlock_victim = false;                  // A request has failed with kDeadlock.
  // A move drops its locks, and its statement then takes them again.
  std::atomic<bool> is_restartable = false;
  std::atomic<std::uint64_t> tag = 0;
  MetadataLocks::Held metadata;
  absl::InlinedVector<HeldSpace, 4> spaces;
  absl::InlinedVector<HeldKey, 4> keys;
  std::size_t weight = 0;  // The sum over `spaces`.
  Sequence dependency{};   // Covers the commits of its locks' previous holders.
  MemoryBudget::Charge memory_charge;
  std::unique_ptr<ExportProgress> export_progress;  // Releasing an exported lock resets it.
};

struct LockWaitOptions {
  LockWait wait = LockWait::kWait;
  StatementOptions statement;
};

// One step of a locking scan, from the previous key to the next.
struct ScanStep {
  KeyRange passed;                      // Includes `key`.
  std::optional<std::string_view> key;  // nullopt at the end of the scan.
  LockMode mode = LockMode::kShared;
  bool locks_gap = false;
  bool locks_uncontended_key = true;
  bool waits_for_inserts = true;  // Those of other transactions in `passed`.
  bool passes_pending_inserts = false;
  // Receives the inserted key up to which LockWait::kSkipLocked has left the gap unlocked.
  std::optional<std::string>* skipped_insert = nullptr;
};

enum class LockOutcome : std::uint8_t {
  kLocked,
  kSkipped,  // Under LockWait::kSkipLocked, another transaction holds the key.
  kWaited,   // Of a ScanStep: the data may have changed, so repeat the step.
};

struct LockExport {
  std::size_t weight = 0;
  bool is_complete = true;
};

// The space, key and gap locks of one account. Waiters are served nearly in FIFO order. In a cycle
// of waits, one request fails with kDeadlock. Thread-safe.
class LockTable {
 public:
  // `on_replacement_wait` is called when a table replacement has joined a queue.
  LockTable(Runtime& runtime, std::size_t escalation_count, std::size_t escalation_bytes,
            MemoryBudget& memory_budget, std::function<void()> on_replacement_wait);
  ~LockTable();

  Result<void> lock_space(LockOwner& owner, Space space, SpaceLockMode mode,
                          const LockWaitOptions& options);
  Result<LockOutcome> lock_key(LockOwner& owner, Space space, std::string_view key, LockMode mode,
                               const LockWaitOptions& options);
  // Locks `key` exclusively, waits for the gap locks that cover it, and from then on makes locking
  // scans wait for it.
  Result<void> lock_insert(LockOwner& owner, Space space, std::string_view key,
                           const LockWaitOptions& options);
  // Call it after a new lock on an absent key that is to be inserted. If gap locks cover the key,
  // it releases the key, which their holders may insert, waits for them, and returns kWaited.
  // Otherwise, with `blocks_scans`, scans that lock gaps wait for the key from now on.
  Result<LockOutcome> prepare_insert(LockOwner& owner, bool blocks_scans,
                                     const LockWaitOptions& options);
  Result<LockOutcome> lock_scan_step(LockOwner& owner, Space space, const ScanStep& step,
                                     const LockWaitOptions& options);

  void unlock_key(LockOwner& owner, Space space, std::string_view key);
  // Releases the keys from LockOwner::keys[`first_index`] on that were locked to insert them; with
  // `keeps_unwritten`, only those that were written. A key that a move has exported stays locked.
  void unlock_inserts(LockOwner& owner, std::size_t first_index, bool keeps_unwritten);
  // Releases the space locks under which `owner` holds no key or gap lock.
  void unlock_unused_spaces(LockOwner& owner);
  // Does nothing if `owner` holds key or gap locks in `space`, or a mode above `max_mode`.
  void unlock_space(LockOwner& owner, Space space, SpaceLockMode max_mode);
  // `commit` is the owner's, if it is not visible yet. It becomes the next holders' dependency.
  void unlock_all(LockOwner& owner, Sequence commit = {});
  // See LockHistory for both. `owner` has replayed the transaction `lost_id`.
  void record_loss(TransactionId id);
  bool proves_locks_unused(const LockOwner& owner, TransactionId lost_id);
  LockHistory copy_history();
  void replace_history(LockHistory history);
  // Whether a request waits for a lock of `group`.
  bool is_blocking(TransactionId group);
  // The tag of an owner that holds `key`.
  std::optional<std::uint64_t> find_holder_tag(Space space, std::string_view key);

  // Exports all locks if `is_first`, and otherwise what has changed since the previous call. It
  // stops at about `max_weight`, and the next call continues there. For any task.
  LockExport export_locks(LockOwner& owner, bool is_first, std::size_t max_weight,
                          transfer::Locks& output);
  // LockOwner::weight, for any task.
  std::size_t get_held_weight(const LockOwner& owner);
  // Grants the exported locks without checking for conflicts. Returns false if they are malformed.
  bool import_locks(LockOwner& owner, const transfer::Locks& input);
  // The statements that a move would restart, in each space whose queue has an exclusive one.
  std::vector<LockReservation> export_reservations();
  void import_reservations(std::vector<LockReservation> reservations);
  void extend_reservations(std::span<const SessionId> session_ids);
  void cancel_reservations(SessionId session_id);

  // Table replacements; see Transaction::begin_replacement().
  void begin_replacement(SessionId session_id);
  Result<void> wait_for_interrupted_replacements(SessionId session_id,
                                                 const StatementOptions& statement);
  // Call it before each statement or batch. It extends a replacement's remaining reservations.
  void note_progress(SessionId session_id);
  // Fails with kLockTimeout if other statements may have overtaken it.
  Result<void> check_replacement(SessionId session_id);
  void end_replacement(SessionId session_id);
  bool clear_replacement_expiry(SessionId session_id);  // Returns whether there was one.
  ReplacementState export_replacements();
  void import_replacements(ReplacementState state);

  // Makes current and later waits fail with kNotOwner.
  void close();

  std::uint64_t get_wait_count() const { return wait_count_; }
  std::uint64_t get_deadlock_count() const { return deadlock_count_; }

 private:
  using Guard = std::unique_lock<SpinLock>;

  void release_metadata_locks(LockOwner& owner);
  // Returns whether all are released.
  bool release_some_locks(LockOwner& owner, Sequence commit);

  // The remaining functions require `lock_`.
  SpaceLocks& get_space_locks(Space space);
  void remove_if_unused(SpaceLocks& locks);
  Result<LockOwner::HeldSpace*> acquire_space(Guard& guard, LockOwner& owner, Space space,
                                              SpaceLockMode mode, const LockWaitOptions& options);
  // Takes the intention lock, and escalates it if due. Returns null if the space lock covers
  // `mode` on every key.
  Result<LockOwner::HeldSpace*> prepare_key_locking(Guard& guard, LockOwner& owner, Space space,
                                                    LockMode mode, const LockWaitOptions& options);
  // Returns kWaited if it has obtained the lock after a wait.
  Result<LockOutcome> acquire_key(Guard& guard, LockOwner& owner, LockOwner::HeldSpace& held,
                                  std::string_view key, LockMode mode,
                                  const LockWaitOptions& options);
  Result<LockOutcome> acquire(Guard& guard, LockQueue& queue, LockOwner& owner, SpaceLockMode mode,
                              const LockWaitOptions& options);
  Result<void> wait_for_grant(Guard& guard, LockRequest& request, const LockWaitOptions& options);
  Result<void> wait_for_gaps(Guard& guard, LockOwner& owner, SpaceLocks& locks,
                             std::string_view key, const LockWaitOptions& options);
  // Returns false if `request` closes a cycle of waits and is the victim.
  bool resolve_deadlocks(const LockRequest& request);
  std::vector<LockReservation> list_queue_positions();
  void expire_blocking_replacement(SessionId session_id);
  // Whether another group's escalated key locks conflict with the intention lock `mode`.
  bool conflicts_with_escalation(const LockOwner& owner, Space space, SpaceLockMode mode) const;
  Result<void> escalate_locks(Guard& guard, LockOwner& owner, LockOwner::HeldSpace& held,
                              SpaceLockMode mode, const LockWaitOptions& options);
  void release_key(const LockOwner& owner, const LockOwner::HeldKey& held);
  void release_space(LockOwner& owner, const LockOwner::HeldSpace& held);
  // Releases a kMetadata lock that begin_exclusive() has moved into the queue, if there is one.
  void release_transferred_lock(LockOwner& owner, Space space);
  void begin_exclusive(SpaceLocks& locks);
  LockOwner::HeldSpace& import_space(LockOwner& owner, Space space, ModeSet modes);

  Runtime& runtime_;
  const std::size_t escalation_count_;
  const std::size_t escalation_bytes_;
  MemoryBudget& memory_budget_;
  const std::function<void()> on_replacement_wait_;
  std::atomic<std::uint64_t> wait_count_ = 0;
  std::atomic<std::uint64_t> deadlock_count_ = 0;

  MetadataLocks metadata_locks_;
  // Taken before the locks in `metadata_locks_`.
  SpinLock lock_;
  bool is_closed_ = false;
  EarlyReleases early_releases_;
  LockHistory history_;
  LockReservations reservations_;
  // Those that LockWait::kSkipLocked has scanned. An escalation would make it wait.
  absl::flat_hash_set<Space> skip_locked_spaces_;
  absl::flat_hash_map<Space, std::unique_ptr<SpaceLocks>> spaces_;
  std::vector<std::unique_ptr<SpaceLocks>> spare_spaces_;
  absl::btree_map<TransactionId, LockRequest*> waiting_groups_;
};

}  // namespace tenantdb::txn
