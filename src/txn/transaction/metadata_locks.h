#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <vector>

#include "base/sync.h"
#include "txn/space.h"
#include "txn/transaction.h"

namespace tenantdb::txn {

struct LockOwner;

// Every plain read takes a kMetadata lock, and only kExclusive conflicts with it. While no one
// holds or awaits a kExclusive lock, such locks are therefore noted in a list of the reader's own
// event loop, without touching the LockTable's shared state. A kExclusive request first moves the
// ones on its space into that space's queue. PostgreSQL calls this fast-path locking. Thread-safe.
class MetadataLocks {
 public:
  using Spaces = absl::InlinedVector<Space, 4>;
  // Part of a LockOwner. Changes only under its shard's lock.
  struct Held {
    Spaces spaces;
    bool has_transferred_lock = false;
  };

  // Returns false if the lock has to be requested from the queue.
  bool try_acquire(LockOwner& owner, Space space);
  // Returns the spaces in whose queues `owner` may still be a holder.
  Spaces release_all(LockOwner& owner);
  // `owner` may still be a holder in the queue of `space`.
  void release_lock(LockOwner& owner, Space space);
  // For tasks other than the owner's.
  Spaces list_spaces(const LockOwner& owner);
  // Visits every owner.
  bool is_held_by(TransactionId group, Space space);

  // Calls `transfer` for each owner of a lock on `space`. try_acquire() then fails until the
  // matching end_exclusive().
  void begin_exclusive(Space space, absl::FunctionRef<void(LockOwner&)> transfer);
  void end_exclusive() { --exclusive_count_; }

 private:
  struct alignas(64) Shard {
    SpinLock lock;
    std::vector<LockOwner*> owners;
  };

  Shard& get_shard(const LockOwner& owner);

  std::array<Shard, 16> shards_;
  std::atomic<std::size_t> exclusive_count_ = 0;
};

}  // namespace tenantdb::txn
