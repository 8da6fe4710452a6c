#include "txn/transaction/lock_table.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "base/probe.h"
#include "base/wake_batch.h"
#include "txn/transaction/gate.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

using HeldSpace = LockOwner::HeldSpace;

constexpr std::size_t kForcedEscalationFactor = 8;
constexpr std::size_t kKeysPerRelease = 512;
constexpr std::size_t kMaxSpareSpaces = 8;
// An upper estimate: a map node, a HeldKey and 128 bytes of key.
constexpr std::size_t kBytesPerWeight = 256;

// A lock on a long key counts as several.
std::size_t get_weight(std::size_t key_bytes) {
  return 1 + key_bytes / 128;
}

void add_weight(LockOwner& owner, HeldSpace& held, std::size_t key_bytes) {
  held.weight += get_weight(key_bytes);
  owner.weight += get_weight(key_bytes);
}

HeldSpace* find_held_space(LockOwner& owner, Space space) {
  // A transaction most often returns to a space that it has locked recently.
  const auto held = std::find_if(owner.spaces.rbegin(), owner.spaces.rend(),
                                 [&](const HeldSpace& held) { return held.locks->space == space; });
  return held == owner.spaces.rend() ? nullptr : &*held;
}

// The analysis cannot follow a guard that is passed by reference.
void call_unlocked(std::unique_lock<SpinLock>& guard, auto& function) TDB_NO_LOCK_ANALYSIS {
  guard.unlock();
  function();
  guard.lock();
}

void subtract_weight(LockOwner& owner, const LockOwner::HeldKey& held) {
  const std::size_t weight = get_weight(held.entry->first.size());
  HeldSpace* const space = find_held_space(owner, held.locks->space);
  TDB_CHECK(space != nullptr && space->weight >= weight,
            "a key lock is not counted in its space: space={:016x} weight={} owner_weight={}",
            pack_space(held.locks->space), weight, owner.weight);
  space->weight -= weight;
  owner.weight -= weight;
}

SpaceLocks::KeyMap::iterator find_or_add_key(SpaceLocks& locks, std::string_view key) {
  const auto entry = locks.keys.lower_bound(key);
  return entry != locks.keys.end() && entry->first == key
             ? entry
             : locks.keys.emplace_hint(entry, key, LockQueue());
}

void add_gap(LockOwner& owner, HeldSpace& held, KeyRange range) {
  std::vector<GapSet>& gaps = held.locks->gaps;
  const auto existing = std::ranges::find(gaps, &owner, &GapSet::owner);
  GapSet& set = existing != gaps.end() ? *existing : gaps.emplace_back(GapSet{&owner, {}});
  const std::size_t range_count = set.ranges.size();
  set.add_range(range);
  ++owner.grant_count;
  if (set.ranges.size() > range_count) {
    add_weight(owner, held, range.lower.size() + range.upper.size());
  }
  if (owner.export_progress != nullptr) [[unlikely]] {
    const auto index = static_cast<std::size_t>(&held - owner.spaces.data());
    if (index < owner.export_progress->spaces.size()) {
      owner.export_progress->spaces[index].unexported_gaps.add_range(range);
    }
  }
}

// Call it after adding a mode to a key that `owner` already held.
void note_upgrade(LockOwner& owner, SpaceLocks& locks, SpaceLocks::KeyMap::iterator entry) {
  LockOwner::ExportProgress* const progress = owner.export_progress.get();
  // An insert upgrades the key that it has just locked, which then has yet to be exported anyway.
  if (progress != nullptr &&
      (progress->key_count == owner.keys.size() || &*owner.keys.back().entry != &*entry)) {
    progress->upgraded_keys.push_back({&locks, entry, false});
  }
}

transfer::Locks::SpaceLock& export_space(Space space, ModeSet modes, transfer::Locks& output) {
  transfer::Locks::SpaceLock& lock = *output.add_spaces();
  lock.set_space(pack_space(space));
  lock.set_modes(modes);
  return lock;
}

// Every changed space is exported, because the keys that follow need theirs.
LockExport export_spaces_and_gaps(LockOwner& owner, std::size_t max_weight,
                                  transfer::Locks& output) {
  LockExport result;
  auto& spaces = owner.export_progress->spaces;
  for (std::size_t index = 0; index < owner.spaces.size(); ++index) {
    const HeldSpace& held = owner.spaces[index];
    if (index == spaces.size()) {
      const auto set = std::ranges::find(held.locks->gaps, &owner, &GapSet::owner);
      spaces.push_back({.unexported_gaps = set == held.locks->gaps.end() ? GapSet{} : *set});
    }
    auto& ranges = spaces[index].unexported_gaps.ranges;
    if (std::exchange(spaces[index].exported_modes, held.modes) == held.modes && ranges.empty()) {
      continue;
    }
    transfer::Locks::SpaceLock& lock = export_space(held.locks->space, held.modes, output);
    for (auto range = ranges.begin(); range != ranges.end() && result.weight < max_weight;
         range = ranges.erase(range)) {
      transfer::Locks::Gap& gap = *lock.add_gaps();
      gap.set_lower(range->first);
      gap.set_upper(range->second);
      result.weight += get_weight(range->first.size() + range->second.size());
    }
    result.is_complete &= ranges.empty();
  }
  return result;
}

// Returns the lock's weight.
std::size_t export_key(const LockOwner& owner, const LockOwner::HeldKey& held,
                       transfer::Locks& output) {
  transfer::Locks::KeyLock& lock = *output.add_keys();
  lock.set_space(pack_space(held.locks->space));
  lock.set_modes(held.entry->second.get_modes(owner) & ~unsigned{kPendingInsertFlag});
  lock.set_key(held.entry->first);
  lock.set_is_for_insert(held.is_for_insert);
  return get_weight(held.entry->first.size());
}

// A key in `range` that another group has inserted and not yet committed. If `includes_pending`
// accepts that group, it may have yet to be written.
std::optional<std::string> find_inserted_key(
    const SpaceLocks& locks, KeyRange range, TransactionId group,
    absl::FunctionRef<bool(TransactionId)> includes_pending) {
  for (auto entry = locks.keys.lower_bound(range.lower);
       entry != locks.keys.end() && range.is_below_upper(entry->first); ++entry) {
    for (const LockQueue::Holder& holder : entry->second.get_holders()) {
      if (holder.group != group &&
          ((holder.modes & kInsertedFlag) != 0 ||
           ((holder.modes & kPendingInsertFlag) != 0 && includes_pending(holder.group)))) {
        return entry->first;
      }
    }
  }
  return std::nullopt;
}

SpaceLockMode get_key_mode(LockMode mode) {
  return mode == LockMode::kShared ? SpaceLockMode::kShared : SpaceLockMode::kExclusive;
}

bool is_key_contended(const SpaceLocks& locks, std::string_view key, TransactionId group,
                      LockMode mode) {
  const auto entry = locks.keys.find(key);
  return entry != locks.keys.end() &&
         entry->second.conflicts_with_holders(group, get_key_mode(mode));
}

SpaceLockMode get_intention_mode(LockMode mode) {
  return mode == LockMode::kShared ? SpaceLockMode::kIntentionShared
                                   : SpaceLockMode::kIntentionExclusive;
}

LockWaitOptions apply_metadata_timeout(LockWaitOptions options) {
  options.statement.lock_timeout =
      options.statement.metadata_lock_timeout.value_or(options.statement.lock_timeout);
  return options;
}

void add_dependency(LockOwner& owner, const EarlyReleases::Slot& slot, bool is_exclusive) {
  owner.dependency = std::max(owner.dependency, slot.get_dependency(is_exclusive));
}

// A schema change that has excluded writers, and now waits for readers. As a deadlock's victim it
// would copy its table again, only to meet the next reader that has become a writer.
bool is_finishing_schema_change(const LockRequest& request) {
  return request.mode == SpaceLockMode::kExclusive &&
         std::ranges::any_of(request.owner.spaces, [&](const HeldSpace& held) {
           return &held.locks->queue == request.queue && covers(held.modes, SpaceLockMode::kUpdate);
         });
}

// What a deadlock's victim loses, in ascending order.
enum class VictimCost : std::uint8_t {
  kRestart,        // It starts again, unnoticed by its client.
  kTransaction,    // Its client gets an error.
  kTableCopy,      // See is_finishing_schema_change().
  kQueuePosition,  // The writes behind a table replacement would reach the retired table.
};

VictimCost get_victim_cost(const LockRequest& request, const LockReservations& reservations) {
  if (request.is_preferred_victim) {
    return VictimCost::kRestart;
  }
  if (reservations.has_replacement(request.owner.session_id)) {
    return VictimCost::kQueuePosition;
  }
  return is_finishing_schema_change(request) ? VictimCost::kTableCopy : VictimCost::kTransaction;
}

// A schema change's wait for readers is omitted, unless it is a table replacement: it may first
// have to check its rows again. So is a plain read, which finishes on the source.
void append_reservations(const SpaceLocks& locks, TimePoint deadline,
                         const LockReservations& reservations,
                         std::vector<LockReservation>& output) {
  const std::size_t initial_count = output.size();
  bool has_exclusive = false;
  const auto append_reservation = [&](const LockOwner& owner, SpaceLockMode mode) {
    output.push_back({locks.space, owner.session_id, mode, deadline});
    has_exclusive |= mode >= SpaceLockMode::kUpdate;
  };
  for (const LockQueue::Holder& holder : locks.queue.get_holders()) {
    const unsigned modes = holder.modes & ~unsigned{kEscalatedFlag};
    if (holder.owner->is_restartable && modes > to_mode_set(SpaceLockMode::kMetadata) &&
        ((modes & to_mode_set(SpaceLockMode::kUpdate)) == 0 ||
         reservations.has_replacement(holder.owner->session_id) ||
         (holder.modes & kEscalatedFlag) == 0)) {
      append_reservation(*holder.owner, static_cast<SpaceLockMode>(std::bit_width(modes) - 1));
    }
  }
  for (const LockRequest* waiter : locks.queue.get_waiters()) {
    if (waiter->owner.session_id != SessionId{} &&
        (!is_finishing_schema_change(*waiter) ||
         reservations.has_replacement(waiter->owner.session_id))) {
      append_reservation(waiter->owner, waiter->mode);
    }
  }
  if (!has_exclusive) {
    output.resize(initial_count);
  }
}

}  // namespace

std::vector<TransactionId> SpaceLocks::find_gap_holders(std::string_view key,
                                                        TransactionId group) const {
  std::vector<TransactionId> groups;
  for (const GapSet& set : gaps) {
    if (set.owner->group != group && set.contains(key)) {
      groups.push_back(set.owner->group);
    }
  }
  return groups;
}

LockTable::LockTable(Runtime& runtime, std::size_t escalation_count, std::size_t escalation_bytes,
                     MemoryBudget& memory_budget, std::function<void()> on_replacement_wait)
    : runtime_(runtime),
      escalation_count_(escalation_count),
      escalation_bytes_(escalation_bytes),
      memory_budget_(memory_budget),
      on_replacement_wait_(std::move(on_replacement_wait)),
      history_(runtime),
      reservations_(runtime) {}

LockTable::~LockTable() {
  TDB_CHECK(spaces_.empty(), "locks outlive their table: space_count={}", spaces_.size());
}

Result<void> LockTable::lock_space(LockOwner& owner, Space space, SpaceLockMode mode,
                                   const LockWaitOptions& options) {
  if (const HeldSpace* held = find_held_space(owner, space); held && covers(held->modes, mode)) {
    return {};
  }
  // A replayed statement had its lock before any of the waiters.
  if (!reservations_.is_empty() && !options.statement.is_repeated()) [[unlikely]] {
    Guard guard(lock_);
    const auto locks = spaces_.find(space);
    const bool is_holder = owner.holds_lock(space) ||
                           metadata_locks_.is_held_by(owner.group, space) ||
                           (locks != spaces_.end() && locks->second->queue.is_held_by(owner.group));
    TDB_TRY(reservations_.wait_for_predecessors(guard, owner.session_id, space, mode, is_holder,
                                                options.statement));
    reservations_.remove_request(owner.session_id, space, SpaceLockMode::kMetadata);
  }
  if (mode == SpaceLockMode::kMetadata && metadata_locks_.try_acquire(owner, space)) {
    return {};
  }
  Guard guard(lock_);
  if (mode >= SpaceLockMode::kShared || !conflicts_with_escalation(owner, space, mode)) [[likely]] {
    TDB_TRY(acquire_space(guard, owner, space, mode, apply_metadata_timeout(options)));
    return {};
  }
  TDB_TRY(acquire_space(guard, owner, space, mode, options));
  return {};
}

bool LockTable::conflicts_with_escalation(const LockOwner& owner, Space space,
                                          SpaceLockMode mode) const {
  const auto locks = spaces_.find(space);
  return locks != spaces_.end() &&
         std::ranges::any_of(
             locks->second->queue.get_holders(), [&](const LockQueue::Holder& holder) {
               return (holder.modes & kEscalatedFlag) != 0 && holder.group != owner.group &&
                      (holder.modes & get_conflicts(mode)) != 0;
             });
}

Result<LockOutcome> LockTable::lock_key(LockOwner& owner, Space space, std::string_view key,
                                        LockMode mode, const LockWaitOptions& options) {
  // A write usually follows the locking read of its key.
  if (!owner.keys.empty() && owner.keys.back().is_known_exclusive &&
      owner.keys.back().locks->space == space && owner.keys.back().entry->first == key) {
    return LockOutcome::kLocked;
  }
  Guard guard(lock_);
  TDB_ASSIGN(HeldSpace * held, prepare_key_locking(guard, owner, space, mode, options));
  if (held == nullptr) {
    return LockOutcome::kLocked;
  }
  TDB_ASSIGN(const LockOutcome outcome, acquire_key(guard, owner, *held, key, mode, options));
  return outcome == LockOutcome::kSkipped ? outcome : LockOutcome::kLocked;
}

Result<void> LockTable::lock_insert(LockOwner& owner, Space space, std::string_view key,
                                    const LockWaitOptions& options) {
  Guard guard(lock_);
  TDB_ASSIGN(HeldSpace * held,
             prepare_key_locking(guard, owner, space, LockMode::kExclusive, options));
  if (held == nullptr) {
    return {};
  }
  const std::size_t key_count = owner.keys.size();
  TDB_TRY(acquire_key(guard, owner, *held, key, LockMode::kExclusive, options));
  if (owner.keys.size() > key_count) {
    owner.keys.back().is_for_insert = true;
  }
  SpaceLocks& locks = *held->locks;
  TDB_TRY(wait_for_gaps(guard, owner, locks, key, options));
  add_dependency(owner, early_releases_.get_gap_slot(space), /*is_exclusive=*/true);
  if (const auto entry = locks.keys.find(key);
      (entry->second.get_modes(owner) & kInsertedFlag) == 0) {
    entry->second.grant(owner, kInsertedFlag);
    note_upgrade(owner, locks, entry);
  }
  return {};
}

Result<LockOutcome> LockTable::prepare_insert(LockOwner& owner, bool blocks_scans,
                                              const LockWaitOptions& options) {
  Guard guard(lock_);
  LockOwner::HeldKey& held = owner.keys.back();
  held.is_for_insert = true;
  SpaceLocks& locks = *held.locks;
  if (locks.find_gap_holders(held.entry->first, owner.group).empty()) [[likely]] {
    if (blocks_scans) {
      held.entry->second.grant(owner, kPendingInsertFlag);
    }
    return LockOutcome::kLocked;
  }
  const std::string key = held.entry->first;
  if (owner.export_progress != nullptr && owner.export_progress->key_count == owner.keys.size()) {
    owner.export_progress.reset();
  }
  subtract_weight(owner, held);
  --owner.grant_count;
  release_key(owner, held);
  owner.keys.pop_back();
  TDB_TRY(wait_for_gaps(guard, owner, locks, key, options));
  return LockOutcome::kWaited;
}

Result<void> LockTable::wait_for_gaps(Guard& guard, LockOwner& owner, SpaceLocks& locks,
                                      std::string_view key, const LockWaitOptions& options) {
  while (!locks.find_gap_holders(key, owner.group).empty()) {
    LockRequest request{.owner = owner, .insert_space = &locks, .insert_key = key};
    locks.insert_waiters.push_back(&request);
    const Result<void> status = wait_for_grant(guard, request, options);
    std::erase(locks.insert_waiters, &request);
    TDB_TRY(status);
  }
  return {};
}

Result<LockOutcome> LockTable::lock_scan_step(LockOwner& owner, Space space, const ScanStep& step,
                                              const LockWaitOptions& options) {
  Guard guard(lock_);
  const bool skips_locked = options.wait == LockWait::kSkipLocked;
  TDB_ASSIGN(HeldSpace * held, prepare_key_locking(guard, owner, space, step.mode, options));
  if (held == nullptr) {
    return LockOutcome::kLocked;
  }
  // A gap lock would block a pending insert, which a replayed scan has originally preceded. A wait
  // for an insert that waits for the scan's transaction would be a deadlock.
  const auto includes_pending = [&](TransactionId inserter) {
    return step.locks_gap && !step.passes_pending_inserts && !options.statement.is_repeated() &&
           (skips_locked || !is_blocked_by(waiting_groups_, inserter, owner.group));
  };
  if (const auto key = find_inserted_key(*held->locks, step.passed, owner.group, includes_pending);
      key && !skips_locked && step.waits_for_inserts) {
    return acquire_key(guard, owner, *held, *key, step.mode, options);
  }
  LockOutcome outcome = LockOutcome::kLocked;
  if (step.key && (step.locks_uncontended_key ||
                   is_key_contended(*held->locks, *step.key, owner.group, step.mode))) {
    TDB_ASSIGN(outcome, acquire_key(guard, owner, *held, *step.key, step.mode, options));
  }
  if (outcome == LockOutcome::kLocked && step.locks_gap) {
    // As in InnoDB, a key that is skipped takes the gap before it along.
    std::string lower;
    KeyRange gap = step.passed;
    while (const auto key =
               skips_locked ? find_inserted_key(*held->locks, gap, owner.group, includes_pending)
                            : std::nullopt) {
      lower = *key + '\0';
      gap.lower = lower;
      if (step.skipped_insert != nullptr) {
        *step.skipped_insert = key;
      }
    }
    if (gap.is_below_upper(gap.lower)) {
      add_gap(owner, *held, gap);
    }
  }
  return outcome;
}

SpaceLocks& LockTable::get_space_locks(Space space) {
  std::unique_ptr<SpaceLocks>& locks = spaces_[space];
  if (locks == nullptr) {
    if (spare_spaces_.empty()) {
      spare_spaces_.push_back(std::make_unique<SpaceLocks>());
    }
    locks = std::move(spare_spaces_.back());
    spare_spaces_.pop_back();
    locks->space = space;
  }
  return *locks;
}

void LockTable::remove_if_unused(SpaceLocks& locks) {
  if (locks.queue.is_unused()) {
    TDB_CHECK(locks.keys.empty() && locks.gaps.empty(),
              "locks outlive their intention locks: space={:016x} key_count={} gap_set_count={}",
              pack_space(locks.space), locks.keys.size(), locks.gaps.size());
    auto node = spaces_.extract(locks.space);
    if (spare_spaces_.size() < kMaxSpareSpaces) {
      spare_spaces_.push_back(std::move(node.mapped()));
    }
  }
}

void LockTable::begin_exclusive(SpaceLocks& locks) {
  metadata_locks_.begin_exclusive(locks.space, [&](LockOwner& holder) {
    locks.queue.grant(holder, to_mode_set(SpaceLockMode::kMetadata));
  });
}

Result<HeldSpace*> LockTable::acquire_space(Guard& guard, LockOwner& owner, Space space,
                                            SpaceLockMode mode, const LockWaitOptions& options) {
  HeldSpace* held = find_held_space(owner, space);
  if (held != nullptr && covers(held->modes, mode)) {
    return held;
  }
  SpaceLocks& locks = held != nullptr ? *held->locks : get_space_locks(space);
  if (!reservations_.is_empty()) [[unlikely]] {
    reservations_.remove_request(owner.session_id, space, mode);
    if (locks.queue.conflicts_with_holders(owner.group, mode)) {
      reservations_.remove_session(owner.session_id);  // It is back at its interrupted wait.
    }
  }
  if (mode == SpaceLockMode::kExclusive) {
    begin_exclusive(locks);
  }
  // SKIP LOCKED applies only to keys.
  const LockWait wait = options.wait == LockWait::kSkipLocked ? LockWait::kWait : options.wait;
  if (const auto outcome = acquire(guard, locks.queue, owner, mode, {wait, options.statement});
      !outcome.ok()) {
    if (mode == SpaceLockMode::kExclusive) {
      metadata_locks_.end_exclusive();
    }
    remove_if_unused(locks);
    return outcome.error();
  }
  if (held == nullptr) {
    held = &owner.spaces.emplace_back(HeldSpace{&locks});
  }
  held->modes |= to_mode_set(mode);
  if (mode != SpaceLockMode::kMetadata && space.database != kTemporaryDatabase) {
    add_dependency(owner, early_releases_.get_space_slot(), mode >= SpaceLockMode::kShared);
  }
  return held;
}

// A wait could close a cycle that the key locks do not, so it is the last resort.
Result<void> LockTable::escalate_locks(Guard& guard, LockOwner& owner, HeldSpace& held,
                                       SpaceLockMode mode, const LockWaitOptions& options) {
  TDB_PROBE("txn.lock_escalation");
  const bool may_wait = held.weight >= kForcedEscalationFactor * escalation_count_ &&
                        memory_budget_.should_spill_early();
  // The space's other users may have yet to be replayed.
  const bool is_deferred = (options.statement.is_repeated() && !memory_budget_.is_half_used()) ||
                           owner.deferred_escalations.contains(held.locks->space) ||
                           skip_locked_spaces_.contains(held.locks->space);
  if (!may_wait && (is_deferred || !held.locks->queue.try_acquire(owner, mode))) {
    return {};
  }
  const Result<HeldSpace*> result = acquire_space(guard, owner, held.locks->space, mode, options);
  if (!result.ok()) {
    return result.has_error(ErrorCode::kDeadlock) ? Result<void>() : result.error();
  }
  held.modes |= kEscalatedFlag;
  held.locks->queue.grant(owner, kEscalatedFlag);
  return {};
}

Result<HeldSpace*> LockTable::prepare_key_locking(Guard& guard, LockOwner& owner, Space space,
                                                  LockMode mode, const LockWaitOptions& options) {
  if (options.wait == LockWait::kSkipLocked) {
    skip_locked_spaces_.insert(space);
  }
  const auto whole = mode == LockMode::kShared ? SpaceLockMode::kShared : SpaceLockMode::kUpdate;
  TDB_ASSIGN(HeldSpace * held,
             acquire_space(guard, owner, space, get_intention_mode(mode),
                           space.is_catalog() ? apply_metadata_timeout(options) : options));
  if (held->weight >= escalation_count_ && memory_budget_.get_used_bytes() >= escalation_bytes_ &&
      !covers(held->modes, whole) && space.database != kTemporaryDatabase) {
    TDB_TRY(escalate_locks(guard, owner, *held, whole, options));
  }
  if (covers(held->modes, whole)) {
    return nullptr;
  }
  owner.memory_charge.set_bytes(memory_budget_, owner.weight * kBytesPerWeight);
  TDB_TRY(owner.memory_charge.check_growth());
  return held;
}

Result<LockOutcome> LockTable::acquire_key(Guard& guard, LockOwner& owner, HeldSpace& held,
                                           std::string_view key, LockMode mode,
                                           const LockWaitOptions& options) {
  const auto entry = find_or_add_key(*held.locks, key);
  const Space space = held.locks->space;
  LockQueue& queue = entry->second;
  const ModeSet previous_modes = queue.get_modes(owner);
  const bool is_shared = mode == LockMode::kShared;
  Result<LockOutcome> outcome =
      acquire(guard, queue, owner, get_key_mode(mode),
              space.is_catalog() ? apply_metadata_timeout(options) : options);
  if (queue.get_modes(owner) != previous_modes && space.database != kTemporaryDatabase) {
    add_dependency(owner, early_releases_.get_key_slot(space, key), !is_shared);
    ++owner.grant_count;
  }
  if (queue.get_modes(owner) == previous_modes) {
    if (queue.is_unused()) {
      held.locks->keys.erase(entry);
    }
  } else if (previous_modes == 0) {
    owner.keys.push_back({held.locks, entry, !is_shared});
    add_weight(owner, held, key.size());
  } else {
    note_upgrade(owner, *held.locks, entry);
  }
  return outcome;
}

Result<LockOutcome> LockTable::acquire(Guard& guard, LockQueue& queue, LockOwner& owner,
                                       SpaceLockMode mode, const LockWaitOptions& options) {
  if (queue.try_acquire(owner, mode)) [[likely]] {
    return LockOutcome::kLocked;
  }
  if (options.wait == LockWait::kSkipLocked) {
    return LockOutcome::kSkipped;
  }
  LockRequest request{.owner = owner, .mode = mode, .queue = &queue};
  if (options.statement.inputs != nullptr && mode >= SpaceLockMode::kShared) {
    request.rank = options.statement.inputs->lock_queue_rank;
    request.is_preferred_victim = options.statement.inputs->is_preferred_victim;
  }
  request.is_preferred_victim |= options.wait == LockWait::kWaitAsVictim;
  queue.add_waiter(request);
  if (const Result<void> status = wait_for_grant(guard, request, options); !status.ok()) {
    if (status.has_error(ErrorCode::kCancelled)) {
      expire_blocking_replacement(owner.session_id);
    }
    queue.remove_waiter(request);
    return status.error();
  }
  return LockOutcome::kWaited;
}

Result<void> LockTable::wait_for_grant(Guard& guard, LockRequest& request,
                                       const LockWaitOptions& options) {
  const Duration timeout = options.statement.lock_timeout;
  const std::atomic<bool>* const cancelled = options.statement.cancelled;
  if (options.wait == LockWait::kNoWait || timeout <= Duration::zero()) {
    return Error{ErrorCode::kLockTimeout, "another transaction holds the lock"};
  }
  const auto report_deadlock = [this, &request] {
    request.owner.is_deadlock_victim = true;
    ++deadlock_count_;
    return Error{ErrorCode::kDeadlock, "deadlock found when trying to get a lock"};
  };
  if (!resolve_deadlocks(request)) {
    return report_deadlock();
  }
  ++wait_count_;
  waiting_groups_[request.owner.group] = &request;
  const absl::Cleanup unregister = [&] { waiting_groups_.erase(request.owner.group); };
  if (reservations_.has_replacement(request.owner.session_id)) [[unlikely]] {
    reservations_.note_replacement_wait(request.owner.session_id);
    call_unlocked(guard, on_replacement_wait_);
  } else {
    reservations_.remove_session(request.owner.session_id);  // Its blocker may be waiting for them.
  }
  TimePoint now = runtime_.now();
  LockWaitState unused_state;
  LockWaitState& state = options.statement.lock_wait ? *options.statement.lock_wait : unused_state;
  const TimePoint start_time = now - std::exchange(state.interrupted_duration, {});
  const TimePoint deadline = start_time + std::min(timeout, kNoDeadline - now);
  state.is_waiting = true;
  const absl::Cleanup end_wait = [&state] { state.is_waiting = false; };
  for (;; now = runtime_.now()) {
    if (is_closed_) {
      // Also after a grant, since the statement then fails at the Gate.
      state.interrupted_duration = now - start_time;
    }
    if (request.is_granted || is_closed_) {
      return request.is_granted ? Result<void>() : make_not_owner_error();
    }
    if (request.is_deadlock_victim) {
      return report_deadlock();
    }
    if (options.statement.is_cancelled()) {
      return Error{ErrorCode::kCancelled, "lock wait was cancelled"};
    }
    if (now >= deadline) {
      return make_error(ErrorCode::kLockTimeout, "lock wait timed out: timeout_ms={}",
                        to_milliseconds(timeout));
    }
    request.wakeup.wait_until(guard, cancelled != nullptr
                                         ? std::min(deadline, now + kCancellationPollInterval)
                                         : deadline);
  }
}

bool LockTable::resolve_deadlocks(const LockRequest& request) {
  const auto get_cost = [this](const LockRequest* candidate) {
    return get_victim_cost(*candidate, reservations_);
  };
  while (true) {
    const std::vector<LockRequest*> cycle = find_cycle(waiting_groups_, request);
    if (cycle.empty()) {
      return true;
    }
    LockRequest* const victim = *std::ranges::min_element(cycle, {}, get_cost);
    if (get_cost(victim) != VictimCost::kRestart && get_cost(&request) <= get_cost(victim)) {
      return false;
    }
    victim->is_deadlock_victim = true;
    victim->wakeup.notify_one();
  }
}

void LockTable::release_key(const LockOwner& owner, const LockOwner::HeldKey& held) {
  LockQueue& queue = held.entry->second;
  history_.record_release(owner.session_id,
                          LockHistory::hash_lock(held.locks->space, held.entry->first),
                          queue.get_modes(owner));
  if (queue.has_waiters()) {
    queue.prefer_waiter_on_loop(owner.loop_index);
  }
  queue.release(owner);
  if (queue.is_unused()) {
    held.locks->keys.erase(held.entry);
  }
}

void LockTable::release_space(LockOwner& owner, const HeldSpace& held) {
  SpaceLocks& locks = *held.locks;
  // An intention lock stands for the keys, which an escalated replay does not have.
  if (covers(held.modes, SpaceLockMode::kIntentionShared)) {
    history_.record_release(owner.session_id, LockHistory::hash_lock(locks.space), held.modes);
  }
  if (covers(held.modes, SpaceLockMode::kExclusive)) {
    metadata_locks_.end_exclusive();
  }
  if (std::erase_if(locks.gaps, [&](const GapSet& set) { return set.owner == &owner; }) > 0) {
    for (LockRequest* request : locks.insert_waiters) {
      if (locks.find_gap_holders(request->insert_key, request->owner.group).empty()) {
        request->is_granted = true;
        request->wakeup.notify_one();
      }
    }
  }
  locks.queue.release(owner);
  remove_if_unused(locks);
}

void LockTable::unlock_key(LockOwner& owner, Space space, std::string_view key) {
  const Guard guard(lock_);
  const auto* held = std::ranges::find_if(owner.keys, [&](const LockOwner::HeldKey& candidate) {
    return candidate.locks->space == space && candidate.entry->first == key;
  });
  TDB_CHECK(held != owner.keys.end(), "key is not locked: key_count={}", owner.keys.size());
  subtract_weight(owner, *held);
  release_key(owner, *held);
  owner.keys.erase(held);
  owner.export_progress.reset();
}

void LockTable::unlock_inserts(LockOwner& owner, std::size_t first_index, bool keeps_unwritten) {
  for (std::size_t index = owner.keys.size(); index > first_index; yield_if_due()) {
    LockOwner::HeldKey& held = owner.keys[--index];
    if (!held.is_for_insert) {
      continue;
    }
    const Guard guard(lock_);
    if (keeps_unwritten && (held.entry->second.get_modes(owner) & kInsertedFlag) == 0) {
      continue;
    }
    if (LockOwner::ExportProgress* const progress = owner.export_progress.get()) {
      // Another export of all locks after each failed insert could keep a move from finishing.
      if (index < progress->key_count) {
        return;
      }
      std::erase_if(progress->upgraded_keys, [&](const LockOwner::HeldKey& upgraded) {
        return &*upgraded.entry == &*held.entry;
      });
    }
    subtract_weight(owner, held);
    --owner.grant_count;
    release_key(owner, held);
    held = owner.keys.back();
    owner.keys.pop_back();
  }
}

void LockTable::release_transferred_lock(LockOwner& owner, Space space) {
  const auto locks = spaces_.find(space);
  if (locks != spaces_.end() && locks->second->queue.get_modes(owner) != 0 &&
      find_held_space(owner, space) == nullptr) {
    release_space(owner, {locks->second.get()});
  }
}

void LockTable::release_metadata_locks(LockOwner& owner) {
  for (const Space space : metadata_locks_.release_all(owner)) {
    const Guard guard(lock_);
    release_transferred_lock(owner, space);
  }
}

void LockTable::unlock_unused_spaces(LockOwner& owner) {
  release_metadata_locks(owner);
  const Guard guard(lock_);
  const auto unused = std::stable_partition(owner.spaces.begin(), owner.spaces.end(),
                                            [](auto& held) { return held.weight > 0; });
  for (const HeldSpace& held : std::span(unused, owner.spaces.end())) {
    release_space(owner, held);
  }
  owner.spaces.erase(unused, owner.spaces.end());
  owner.export_progress.reset();
}

void LockTable::unlock_space(LockOwner& owner, Space space, SpaceLockMode max_mode) {
  const Guard guard(lock_);
  const HeldSpace* const held = find_held_space(owner, space);
  if (held != nullptr && (held->weight > 0 || held->modes >= 2 * to_mode_set(max_mode))) {
    return;
  }
  metadata_locks_.release_lock(owner, space);
  if (held != nullptr) {
    release_space(owner, *held);
    owner.spaces.erase(held);
  } else {
    release_transferred_lock(owner, space);
  }
  owner.export_progress.reset();
}

void LockTable::unlock_all(LockOwner& owner, Sequence commit) {
  release_metadata_locks(owner);
  if (owner.spaces.empty()) {
    return;
  }
  while (!release_some_locks(owner, commit)) {
    yield_if_due();
  }
}

bool LockTable::release_some_locks(LockOwner& owner, Sequence commit) {
  const WakeBatch batch;
  const Guard guard(lock_);
  owner.export_progress.reset();
  for (std::size_t count = 0; !owner.keys.empty(); owner.keys.pop_back()) {
    if (++count > kKeysPerRelease) {
      return false;
    }
    const LockOwner::HeldKey& held = owner.keys.back();
    const auto& [key, queue] = *held.entry;
    early_releases_.get_key_slot(held.locks->space, key)
        .record_release(commit,
                        (queue.get_modes(owner) & to_mode_set(SpaceLockMode::kExclusive)) != 0);
    release_key(owner, held);
  }
  for (const HeldSpace& held : owner.spaces) {
    early_releases_.get_space_slot().record_release(commit,
                                                    covers(held.modes, SpaceLockMode::kShared));
    if (std::ranges::count(held.locks->gaps, &owner, &GapSet::owner) > 0) {
      early_releases_.get_gap_slot(held.locks->space)
          .record_release(commit, /*is_exclusive=*/false);
    }
    release_space(owner, held);
  }
  owner.spaces.clear();
  owner.weight = 0;
  owner.memory_charge.release();
  return true;
}

void LockTable::record_loss(TransactionId id) {
  const Guard guard(lock_);
  history_.record_loss(id);
}

bool LockTable::proves_locks_unused(const LockOwner& owner, TransactionId lost_id) {
  LockHistory::ModesByHash locks;
  for (const HeldSpace& held : owner.spaces) {
    if (held.modes != to_mode_set(SpaceLockMode::kMetadata)) {
      locks[LockHistory::hash_lock(held.locks->space)] |= held.modes;
    }
  }
  for (const LockOwner::HeldKey& held : owner.keys) {
    yield_if_due();
    ModeSet& modes = locks[LockHistory::hash_lock(held.locks->space, held.entry->first)];
    const Guard guard(lock_);
    modes |= held.entry->second.get_modes(owner);
  }
  return copy_history().proves_unused(locks, owner.session_id, lost_id);
}

LockHistory LockTable::copy_history() {
  const Guard guard(lock_);
  return history_;
}

void LockTable::replace_history(LockHistory history) {
  const Guard guard(lock_);
  std::swap(history_, history);
}

std::optional<std::uint64_t> LockTable::find_holder_tag(Space space, std::string_view key) {
  const Guard guard(lock_);
  if (const auto locks = spaces_.find(space); locks != spaces_.end()) {
    const auto entry = locks->second->keys.find(key);
    if (entry != locks->second->keys.end() && !entry->second.get_holders().empty()) {
      return entry->second.get_holders().front().owner->tag;
    }
  }
  return std::nullopt;
}

bool LockTable::is_blocking(TransactionId group) {
  const Guard guard(lock_);
  return has_waiter_for(waiting_groups_, group);
}

std::size_t LockTable::get_held_weight(const LockOwner& owner) {
  const Guard guard(lock_);
  return owner.weight;
}

LockExport LockTable::export_locks(LockOwner& owner, bool is_first, std::size_t max_weight,
                                   transfer::Locks& output) {
  const Guard guard(lock_);
  if (is_first || owner.export_progress == nullptr) {
    owner.export_progress = std::make_unique<LockOwner::ExportProgress>();
    output.set_replaces_all(true);
  }
  LockOwner::ExportProgress& progress = *owner.export_progress;
  output.set_holder_tag(owner.tag);
  for (const MetadataLocks::Spaces spaces = metadata_locks_.list_spaces(owner);
       progress.metadata_count < spaces.size(); ++progress.metadata_count) {
    export_space(spaces[progress.metadata_count], to_mode_set(SpaceLockMode::kMetadata), output);
  }
  LockExport result = export_spaces_and_gaps(owner, max_weight, output);
  for (; progress.key_count < owner.keys.size() && result.weight < max_weight;
       ++progress.key_count) {
    result.weight += export_key(owner, owner.keys[progress.key_count], output);
  }
  for (; !progress.upgraded_keys.empty() && result.weight < max_weight;
       progress.upgraded_keys.pop_back()) {
    result.weight += export_key(owner, progress.upgraded_keys.back(), output);
  }
  result.is_complete &= progress.key_count == owner.keys.size() && progress.upgraded_keys.empty();
  return result;
}

HeldSpace& LockTable::import_space(LockOwner& owner, Space space, ModeSet modes) {
  HeldSpace* held = find_held_space(owner, space);
  if (held == nullptr) {
    held = &owner.spaces.emplace_back(HeldSpace{&get_space_locks(space)});
  }
  if (covers(modes & ~held->modes, SpaceLockMode::kExclusive)) {
    begin_exclusive(*held->locks);
  }
  held->modes |= modes;
  held->locks->queue.grant(owner, modes);
  return *held;
}

bool LockTable::import_locks(LockOwner& owner, const transfer::Locks& input) {
  if (input.replaces_all()) {
    unlock_all(owner);
  }
  const Guard guard(lock_);
  owner.tag = input.holder_tag();
  for (const transfer::Locks::SpaceLock& lock : input.spaces()) {
    HeldSpace& held =
        import_space(owner, unpack_space(lock.space()), static_cast<ModeSet>(lock.modes()));
    for (const transfer::Locks::Gap& gap : lock.gaps()) {
      add_gap(owner, held, {gap.lower(), gap.upper()});
    }
  }
  for (const transfer::Locks::KeyLock& lock : input.keys()) {
    HeldSpace* held = find_held_space(owner, unpack_space(lock.space()));
    const auto modes = static_cast<ModeSet>(lock.modes());
    if (held == nullptr || modes == 0) {
      return false;
    }
    const auto entry = find_or_add_key(*held->locks, lock.key());
    if (entry->second.get_modes(owner) == 0) {
      owner.keys.push_back({held->locks, entry, false, lock.is_for_insert()});
      add_weight(owner, *held, entry->first.size());
    }
    entry->second.grant(owner, modes);
  }
  owner.memory_charge.set_bytes(memory_budget_, owner.weight * kBytesPerWeight);
  return true;
}

std::vector<LockReservation> LockTable::list_queue_positions() {
  const TimePoint deadline = runtime_.now() + LockReservations::kTimeout;
  std::vector<LockReservation> positions;
  for (const auto& [space, locks] : spaces_) {
    append_reservations(*locks, deadline, reservations_, positions);
  }
  std::ranges::copy(reservations_.list_entries(), std::back_inserter(positions));
  std::ranges::stable_sort(positions, {}, &LockReservation::space);
  return positions;
}

std::vector<LockReservation> LockTable::export_reservations() {
  const Guard guard(lock_);
  return list_queue_positions();
}

void LockTable::import_reservations(std::vector<LockReservation> reservations) {
  const Guard guard(lock_);
  reservations_.replace_entries(std::move(reservations));
}

void LockTable::extend_reservations(std::span<const SessionId> session_ids) {
  if (!reservations_.is_empty()) [[unlikely]] {
    const Guard guard(lock_);
    reservations_.extend_deadlines(session_ids);
  }
}

void LockTable::cancel_reservations(SessionId session_id) {
  if (!reservations_.is_empty()) [[unlikely]] {
    const Guard guard(lock_);
    reservations_.remove_session(session_id);
    reservations_.remove_replacement(session_id);
  }
}

// The loss of a gateway cancels a statement too, and the gateway later runs it again.
void LockTable::expire_blocking_replacement(SessionId session_id) {
  if (!reservations_.has_replacement(session_id)) [[likely]] {
    return;
  }
  const std::vector<LockReservation> positions = list_queue_positions();
  const auto has_successor = [&](const LockReservation& position, const LockReservation& next) {
    return position.session_id == session_id && next.space == position.space &&
           next.session_id != session_id;
  };
  if (std::ranges::adjacent_find(positions, has_successor) != positions.end()) {
    reservations_.expire_replacement(session_id);
  }
}

bool LockTable::clear_replacement_expiry(SessionId session_id) {
  const Guard guard(lock_);
  return reservations_.take_expiry(session_id);
}

void LockTable::begin_replacement(SessionId session_id) {
  const Guard guard(lock_);
  reservations_.add_replacement(session_id);
}

Result<void> LockTable::wait_for_interrupted_replacements(SessionId session_id,
                                                          const StatementOptions& statement) {
  if (reservations_.is_empty() || statement.is_repeated()) [[likely]] {
    return {};
  }
  Guard guard(lock_);
  return reservations_.wait_for_replacements(guard, session_id, statement);
}

void LockTable::note_progress(SessionId session_id) {
  if (!reservations_.is_empty()) [[unlikely]] {
    const Guard guard(lock_);
    if (reservations_.has_replacement(session_id)) {
      reservations_.extend_deadlines({&session_id, 1});
    }
  }
}

Result<void> LockTable::check_replacement(SessionId session_id) {
  const Guard guard(lock_);
  if (reservations_.take_expiry(session_id)) {
    return Error{ErrorCode::kLockTimeout,
                 "the statement lost its position in the lock queue during a move or a failure"};
  }
  return {};
}

void LockTable::end_replacement(SessionId session_id) {
  const Guard guard(lock_);
  reservations_.remove_replacement(session_id);
}

ReplacementState LockTable::export_replacements() {
  const Guard guard(lock_);
  return reservations_.export_replacements(list_queue_positions());
}

void LockTable::import_replacements(ReplacementState state) {
  const Guard guard(lock_);
  reservations_.import_replacements(std::move(state));
}

void LockTable::close() {
  const Guard guard(lock_);
  is_closed_ = true;
  reservations_.replace_entries({});
  for (const auto& [group, request] : waiting_groups_) {
    request->wakeup.notify_one();
  }
}

}  // namespace tenantdb::txn
