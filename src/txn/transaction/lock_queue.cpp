#include "txn/transaction/lock_queue.h"

#include <algorithm>
#include <array>

#include "txn/transaction/lock_table.h"

namespace tenantdb::txn {
namespace {

constexpr ModeSet kIntentionShared = to_mode_set(SpaceLockMode::kIntentionShared);
constexpr ModeSet kIntentionExclusive = to_mode_set(SpaceLockMode::kIntentionExclusive);
constexpr ModeSet kShared = to_mode_set(SpaceLockMode::kShared);
constexpr ModeSet kUpdate = to_mode_set(SpaceLockMode::kUpdate);
constexpr ModeSet kExclusive = to_mode_set(SpaceLockMode::kExclusive);
constexpr ModeSet kAllButMetadata =
    kIntentionShared | kIntentionExclusive | kShared | kUpdate | kExclusive;

constexpr int kMaxOvertakenCount = 16;

// Indexed by SpaceLockMode.
constexpr std::array<ModeSet, 6> kConflicts = {
    kExclusive,
    kExclusive | kUpdate,
    kExclusive | kUpdate | kShared,
    kExclusive | kUpdate | kIntentionExclusive,
    kAllButMetadata,
    kAllButMetadata | to_mode_set(SpaceLockMode::kMetadata),
};

}  // namespace

ModeSet get_conflicts(SpaceLockMode mode) {
  return kConflicts[static_cast<std::size_t>(mode)];
}

bool covers(ModeSet held, SpaceLockMode mode) {
  for (std::size_t index = 0; index < kConflicts.size(); ++index) {
    if ((held >> index & 1) != 0 && (get_conflicts(mode) & ~kConflicts[index]) == 0) {
      return true;
    }
  }
  return false;
}

ModeSet LockQueue::get_modes(const LockOwner& owner) const {
  const auto* holder = std::ranges::find(holders_, &owner, &Holder::owner);
  return holder == holders_.end() ? 0 : holder->modes;
}

bool LockQueue::is_held_by(TransactionId group) const {
  return std::ranges::find(holders_, group, &Holder::group) != holders_.end();
}

bool LockQueue::conflicts_with_holders(TransactionId group, SpaceLockMode mode) const {
  return std::ranges::any_of(holders_, [&](const Holder& holder) {
    return (holder.modes & get_conflicts(mode)) != 0 && holder.group != group;
  });
}

bool LockQueue::conflicts_with_all_holders(SpaceLockMode mode) const {
  return std::ranges::all_of(
      holders_, [&](const Holder& holder) { return (holder.modes & get_conflicts(mode)) != 0; });
}

bool LockQueue::try_acquire(LockOwner& owner, SpaceLockMode mode) {
  const bool conflicts_with_waiters = std::ranges::any_of(waiters_, [&](const LockRequest* waiter) {
    return (to_mode_set(waiter->mode) & get_conflicts(mode)) != 0;
  });
  if (conflicts_with_holders(owner.group, mode) ||
      (conflicts_with_waiters && !is_held_by(owner.group))) {
    return false;
  }
  grant(owner, to_mode_set(mode));
  return true;
}

void LockQueue::grant(LockOwner& owner, ModeSet modes) {
  if (auto* holder = std::ranges::find(holders_, &owner, &Holder::owner);
      holder != holders_.end()) {
    holder->modes |= modes;
  } else {
    holders_.push_back({&owner, owner.group, modes});
  }
}

void LockQueue::release(const LockOwner& owner) {
  auto* const holder = std::ranges::find(holders_, &owner, &Holder::owner);
  TDB_CHECK(holder != holders_.end(), "a released lock is not held: group={:016x} holder_count={}",
            to_number(owner.group), holders_.size());
  *holder = holders_.back();
  holders_.pop_back();
  grant_waiters();
}

void LockQueue::prefer_waiter_on_loop(std::size_t loop_index) {
  const auto is_ordinary = [](const LockRequest* request) {
    return request->mode == SpaceLockMode::kExclusive && !request->is_upgrade;
  };
  const auto local = std::ranges::find_if(waiters_, [&](const LockRequest* request) {
    return !is_ordinary(request) || request->owner.loop_index == loop_index;
  });
  if (local != waiters_.end() && is_ordinary(*local) &&
      waiters_.front()->overtaken_count++ < kMaxOvertakenCount) {
    std::rotate(waiters_.begin(), local, local + 1);
  }
}

// As in MariaDB, DDL goes before the statements that wait for a table. Such a waiter must already
// wait for every holder, because only new requests are searched for deadlocks.
bool LockQueue::try_overtake(LockRequest& waiter) const {
  return waiter.mode < SpaceLockMode::kShared && !waiter.is_upgrade &&
         conflicts_with_all_holders(waiter.mode) && waiter.overtaken_count++ < kMaxOvertakenCount;
}

void LockQueue::add_waiter(LockRequest& request) {
  request.is_upgrade = is_held_by(request.owner.group);
  auto position = request.is_upgrade ? waiters_.begin() : waiters_.end();
  while (request.mode == SpaceLockMode::kExclusive && position != waiters_.begin() &&
         try_overtake(**std::prev(position))) {
    --position;
  }
  // Both must already wait for every holder, so the order adds no edge to the waits-for graph.
  const auto is_outranked = [&](const LockRequest& waiter) {
    return request.rank < waiter.rank && !waiter.is_upgrade &&
           conflicts_with_all_holders(waiter.mode) && conflicts_with_all_holders(request.mode);
  };
  while (position != waiters_.begin() && is_outranked(**std::prev(position))) {
    --position;
  }
  waiters_.insert(position, &request);
}

void LockQueue::remove_waiter(LockRequest& request) {
  std::erase(waiters_, &request);
  grant_waiters();
}

void LockQueue::grant_waiters() {
  ModeSet modes_ahead = 0;
  for (auto position = waiters_.begin(); position != waiters_.end();) {
    LockRequest& request = **position;
    if (!request.is_upgrade && (modes_ahead & kExclusive) != 0) {
      return;
    }
    if (conflicts_with_holders(request.owner.group, request.mode) ||
        (!request.is_upgrade && (modes_ahead & get_conflicts(request.mode)) != 0)) {
      modes_ahead |= to_mode_set(request.mode);
      ++position;
      continue;
    }
    grant(request.owner, to_mode_set(request.mode));
    request.is_granted = true;
    request.wakeup.notify_one();
    position = waiters_.erase(position);
  }
}

// A waiter ahead waits only in this queue, so every cycle through it also passes a holder. Skipping
// the waiters keeps the search linear when a thousand transactions wait for one row.
std::vector<TransactionId> LockQueue::list_blockers(const LockRequest& request) const {
  ModeSet conflicts = get_conflicts(request.mode);
  if (!request.is_upgrade && request.mode != SpaceLockMode::kExclusive) {
    for (auto ahead = std::find(waiters_.rbegin(), waiters_.rend(), &request) + 1;
         ahead != waiters_.rend(); ++ahead) {
      if ((to_mode_set((*ahead)->mode) & conflicts) != 0) {
        conflicts |= get_conflicts((*ahead)->mode);
      }
    }
  }
  std::vector<TransactionId> groups;
  for (const Holder& holder : holders_) {
    if ((holder.modes & conflicts) != 0 && holder.group != request.owner.group) {
      groups.push_back(holder.group);
    }
  }
  return groups;
}

void GapSet::add_range(KeyRange range) {
  const auto reaches = [](const std::string& upper, std::string_view key) {
    return upper.empty() || key <= upper;
  };
  std::string lower(range.lower);
  std::string upper(range.upper);
  auto entry = ranges.upper_bound(lower);
  if (entry != ranges.begin() && reaches(std::prev(entry)->second, lower)) {
    lower = (--entry)->first;
  }
  for (; entry != ranges.end() && reaches(upper, entry->first); entry = ranges.erase(entry)) {
    if (!upper.empty() && reaches(entry->second, upper)) {
      upper = entry->second;
    }
  }
  ranges.emplace_hint(entry, std::move(lower), std::move(upper));
}

bool GapSet::contains(std::string_view key) const {
  const auto entry = ranges.upper_bound(std::string(key));
  return entry != ranges.begin() && KeyRange{{}, std::prev(entry)->second}.is_below_upper(key);
}

}  // namespace tenantdb::txn
