#include "txn/transaction/metadata_locks.h"

#include <algorithm>
#include <mutex>

#include "txn/transaction/lock_table.h"

namespace tenantdb::txn {

bool MetadataLocks::try_acquire(LockOwner& owner, Space space) {
  Held& held = owner.metadata;
  if (std::ranges::count(held.spaces, space) > 0) {
    return true;
  }
  Shard& shard = get_shard(owner);
  const std::lock_guard guard(shard.lock);
  if (exclusive_count_ > 0) {
    return false;
  }
  if (held.spaces.empty()) {
    shard.owners.push_back(&owner);
  }
  held.spaces.push_back(space);
  return true;
}

MetadataLocks::Spaces MetadataLocks::release_all(LockOwner& owner) {
  Held& held = owner.metadata;
  if (held.spaces.empty()) {
    return {};
  }
  Shard& shard = get_shard(owner);
  const std::lock_guard guard(shard.lock);
  *std::find(shard.owners.rbegin(), shard.owners.rend(), &owner) = shard.owners.back();
  shard.owners.pop_back();
  const Spaces spaces = std::exchange(held.spaces, {});
  return std::exchange(held.has_transferred_lock, false) ? spaces : Spaces();
}

void MetadataLocks::release_lock(LockOwner& owner, Space space) {
  Spaces& spaces = owner.metadata.spaces;
  Shard& shard = get_shard(owner);
  const std::lock_guard guard(shard.lock);
  spaces.erase(std::remove(spaces.begin(), spaces.end(), space), spaces.end());
  if (spaces.empty()) {
    std::erase(shard.owners, &owner);
  }
}

MetadataLocks::Spaces MetadataLocks::list_spaces(const LockOwner& owner) {
  const std::lock_guard guard(get_shard(owner).lock);
  return owner.metadata.spaces;
}

bool MetadataLocks::is_held_by(TransactionId group, Space space) {
  return std::ranges::any_of(shards_, [&](Shard& shard) {
    const std::lock_guard guard(shard.lock);
    return std::ranges::any_of(shard.owners, [&](const LockOwner* owner) {
      return owner->group == group && std::ranges::count(owner->metadata.spaces, space) > 0;
    });
  });
}

void MetadataLocks::begin_exclusive(Space space, absl::FunctionRef<void(LockOwner&)> transfer) {
  ++exclusive_count_;
  for (Shard& shard : shards_) {
    const std::lock_guard guard(shard.lock);
    for (LockOwner* owner : shard.owners) {
      if (std::ranges::count(owner->metadata.spaces, space) > 0) {
        owner->metadata.has_transferred_lock = true;
        transfer(*owner);
      }
    }
  }
}

MetadataLocks::Shard& MetadataLocks::get_shard(const LockOwner& owner) {
  return shards_[owner.loop_index % shards_.size()];
}

}  // namespace tenantdb::txn
