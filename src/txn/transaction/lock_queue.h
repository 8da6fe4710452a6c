#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/sync.h"
#include "txn/transaction.h"

// The parts of the LockTable, whose spin lock guards them.
namespace tenantdb::txn {

struct LockOwner;
class LockQueue;
struct SpaceLocks;

// One bit for each SpaceLockMode. Key locks use kShared and kExclusive.
using ModeSet = std::uint8_t;

constexpr ModeSet to_mode_set(SpaceLockMode mode) {
  return 1U << static_cast<unsigned>(mode);
}

// Accompanies kExclusive on a key that its holder has inserted.
inline constexpr ModeSet kInsertedFlag = 1U << 7;
// Likewise, from ReadOptions::is_insert_required on. A move does not carry it.
inline constexpr ModeSet kPendingInsertFlag = 1U << 6;
// Accompanies a mode on a space that stands for its holder's key locks.
inline constexpr ModeSet kEscalatedFlag = 1U << 6;

// The modes that conflict with `mode`.
ModeSet get_conflicts(SpaceLockMode mode);
// Whether holding `held` already excludes everything that `mode` would.
bool covers(ModeSet held, SpaceLockMode mode);

// A suspended request, on its transaction's stack.
struct LockRequest {
  LockOwner& owner;
  SpaceLockMode mode = SpaceLockMode::kExclusive;
  LockQueue* queue = nullptr;  // Null for an insert that waits for gap locks.
  const SpaceLocks* insert_space = nullptr;
  std::string_view insert_key;
  // Its group holds the lock in another mode. It overtakes the queue, which may be waiting for it.
  bool is_upgrade = false;
  bool is_granted = false;
  bool is_deadlock_victim = false;
  bool is_preferred_victim = false;  // See StatementInputs.
  int overtaken_count = 0;
  std::int64_t rank = INT64_MAX;  // See StatementInputs::lock_queue_rank.
  ConditionVariable wakeup;
};

// The holders of one space or key, and those who wait for it.
class LockQueue {
 public:
  struct Holder {
    LockOwner* owner;
    TransactionId group;
    ModeSet modes;
  };

  bool is_unused() const { return holders_.empty() && waiters_.empty(); }
  bool has_waiters() const { return !waiters_.empty(); }
  std::span<const Holder> get_holders() const { return holders_; }
  std::span<LockRequest* const> get_waiters() const { return waiters_; }
  bool is_held_by(TransactionId group) const;
  ModeSet get_modes(const LockOwner& owner) const;
  bool conflicts_with_holders(TransactionId group, SpaceLockMode mode) const;

  bool try_acquire(LockOwner& owner, SpaceLockMode mode);
  // Adds `modes` without checking for conflicts.
  void grant(LockOwner& owner, ModeSet modes);
  void release(const LockOwner& owner);

  // Moves an exclusive waiter on event loop `loop_index` ahead of other exclusive waiters, because
  // waking a fiber on the releasing thread is many times faster than waking another thread. The
  // first waiter is overtaken only a bounded number of times.
  void prefer_waiter_on_loop(std::size_t loop_index);
  void add_waiter(LockRequest& request);
  // Requires: it has not been granted.
  void remove_waiter(LockRequest& request);
  // The holders that `request` waits for, directly or through requests ahead of it.
  std::vector<TransactionId> list_blockers(const LockRequest& request) const;

 private:
  bool conflicts_with_all_holders(SpaceLockMode mode) const;
  bool try_overtake(LockRequest& waiter) const;
  void grant_waiters();

  absl::InlinedVector<Holder, 1> holders_;
  std::vector<LockRequest*> waiters_;  // Upgrades first, then nearly in order of arrival.
};

// The ranges in one space into which only their owner's group may insert.
struct GapSet {
  const LockOwner* owner;
  // Disjoint; from lower to upper bound, where an empty one means no bound.
  absl::btree_map<std::string, std::string> ranges;

  void add_range(KeyRange range);
  bool contains(std::string_view key) const;
};

}  // namespace tenantdb::txn
