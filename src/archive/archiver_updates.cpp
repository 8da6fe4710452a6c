// How the Archiver schedules the updates of single accounts' segments and snapshots.

#include <absl/cleanup/cleanup.h>

#include "archive/account_check.h"
#include "archive/archiver.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kMaxConcurrentUpdates = 8;
// A check can take hours, and a new account is not archived before its first update.
constexpr std::size_t kMaxConcurrentChecks = 4;
constexpr int kMaxBackoffExponent = 3;
constexpr int kListingsPerSnapshotInterval = 8;
constexpr Duration kPollInterval = 20ms;

}  // namespace

void Archiver::start_updates() {
  const auto run_updates = [this] {
    std::unique_lock lock(mutex_);
    while (!update_queue_.empty() && !stopped_.is_set()) {
      const auto [ownership, kind] = std::move(update_queue_.front());
      update_queue_.pop_front();
      lock.unlock();
      std::ignore = update_account(*ownership, kind, [] { return Result<void>(); });
      lock.lock();
      check_count_ -= kind == UpdateKind::kCheck ? 1 : 0;
    }
    --update_task_count_;
  };
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(mutex_);
  for (const auto& [id, ownership] : active_ownerships_) {
    const bool is_full =
        ownership->packed_bytes >= options_.segment_bytes && ownership->failure_count == 0;
    if ((ownership->update_time > now && !is_full) || !try_begin_update(*ownership)) {
      continue;
    }
    UpdateKind kind = ownership->last_outcome && now < ownership->listing_time ? UpdateKind::kAppend
                                                                               : UpdateKind::kList;
    if (ownership->origin && ownership->check_time <= now && check_count_ < kMaxConcurrentChecks) {
      kind = UpdateKind::kCheck;
      ++check_count_;
    }
    update_queue_.insert(ownership->origin ? update_queue_.end() : update_queue_.begin(),
                         {ownership, kind});
  }
  for (std::size_t count = update_queue_.size();
       count > 0 && update_task_count_ < kMaxConcurrentUpdates; --count, ++update_task_count_) {
    tasks_.spawn("archive-update", run_updates, Placement::kBulkLoop);
  }
}

bool Archiver::try_begin_update(Ownership& ownership) {
  if (!ownership.has_read_states || !updating_accounts_.insert(ownership.key.account).second) {
    return false;
  }
  ownership.is_updating = true;
  return true;
}

bool Archiver::request_segments(AccountId account) {
  const std::lock_guard guard(mutex_);
  const auto entry = ownerships_->find(account);
  if (entry == ownerships_->end() || find_owned_copy(*entry->second) == nullptr) {
    return false;
  }
  if (const std::shared_ptr<Ownership>& ownership = entry->second;
      ownership->packed_time != kNoDeadline) {
    ownership->update_time = std::min(ownership->update_time, runtime_.now());
    activate_ownership(ownership);
  }
  return true;
}

Result<void> Archiver::erase_history(AccountId account, const CancellationCheck& check_cancelled) {
  for (;; runtime_.sleep_for(kPollInterval)) {
    TDB_TRY(check_cancelled());
    std::unique_lock lock(mutex_);
    if (!problem_.empty() || stopped_.is_set()) {
      return make_error(ErrorCode::kFailedPrecondition, "the archive is not in use: {}", problem_);
    }
    const auto entry = ownerships_->find(account);
    const std::shared_ptr<Ownership> ownership =
        entry == ownerships_->end() ? nullptr : entry->second;
    if (ownership && try_begin_update(*ownership)) {
      activate_ownership(ownership);
      lock.unlock();
      return update_account(*ownership, UpdateKind::kErase, check_cancelled);
    }
  }
}

Result<void> Archiver::update_account(Ownership& ownership, UpdateKind kind,
                                      const CancellationCheck& check_request) {
  const AccountId id = ownership.key.account;
  const TimePoint start_time = runtime_.now();
  collector_.begin_upload(id);
  const absl::Cleanup end_upload = [&] { collector_.end_upload(id); };
  std::unique_lock lock(mutex_);
  const Ownership state = ownership;
  ownership.update_time = kNoDeadline;
  lock.unlock();

  const auto check_cancelled = [&]() -> Result<void> {
    const auto ownerships = get_ownerships();
    const auto entry = ownerships->find(id);
    if (stopped_.is_set() || !find_owned_copy(state) || entry == ownerships->end() ||
        entry->second.get() != &ownership) {
      return Error{ErrorCode::kNotOwner, "the server no longer owns the account"};
    }
    return check_request();
  };
  std::string damage = state.damage;
  const auto write_objects = [&]() -> Result<AccountWriter::Outcome> {
    const auto account = parts_.store.find_copy(state.key);
    TDB_TRY(check_cancelled());
    const AccountWriter writer{parts_.repository,
                               parts_.store,
                               parts_.directory,
                               parts_.node.get_router(),
                               parts_.find_creation_time,
                               parts_.is_login_record,
                               options_,
                               *account,
                               state.name,
                               state.name_time,
                               state.placement,
                               {server_, state.previous_owner},
                               state.is_known_to_be_archived,
                               state.diverged_timeline,
                               check_cancelled};
    if (kind == UpdateKind::kAppend) {
      TDB_TRY(parts_.repository.check_marker());
      TDB_ASSIGN(const auto appended, writer.append_segments(*state.last_outcome));
      if (appended) {
        return *appended;
      }
    } else if (kind == UpdateKind::kCheck) {
      TDB_ASSIGN(damage, mark_damaged_objects(parts_.repository, id, state.check_number,
                                              parts_.is_login_record, check_cancelled));
    }
    TDB_ASSIGN(const AccountWriter::Outcome outcome, writer.update_archive());
    return kind == UpdateKind::kErase ? writer.erase_history(outcome) : outcome;
  };
  Result<AccountWriter::Outcome> outcome = write_objects();
  if (const Result<void> marker = outcome.ok() ? parts_.repository.check_marker() : Result<void>();
      !marker.ok()) {
    outcome = marker.error();
  }

  lock.lock();
  ownership.is_updating = false;
  updating_accounts_.erase(id);
  ownership.damage = damage;
  if (!outcome.ok()) {
    ownership.problem = outcome.has_error(ErrorCode::kNotOwner) ? "" : outcome.error().message;
    ownership.last_outcome.reset();
    ownership.update_time =
        runtime_.now() + options_.upload_interval *
                             ((1 << std::min(ownership.failure_count++, kMaxBackoffExponent)) - 1);
    return outcome.error();
  }
  if (kind == UpdateKind::kCheck) {
    ownership.check_time = start_time + options_.get_check_interval();
    ++ownership.check_number;
  }
  if (kind != UpdateKind::kAppend) {
    ownership.listing_time = start_time + options_.snapshot_interval / kListingsPerSnapshotInterval;
  }
  ownership.packed_bytes -= state.packed_bytes;
  record_outcome(ownership, *outcome, start_time);
  lock.unlock();
  if (kind == UpdateKind::kErase) {
    // From now on, no new pack has a commit from before the snapshot.
    const Erasure erasure{id, outcome->origin.timeline, outcome->end.sequence};
    TDB_TRY(parts_.repository.put_marker(erasure.get_key()));
    collector_.add_erasure(erasure);
  }
  return {};
}

void Archiver::record_outcome(Ownership& ownership, const AccountWriter::Outcome& outcome,
                              TimePoint start_time) {
  if (!ownership.origin || ownership.origin->timeline != outcome.origin.timeline ||
      ownership.archived.sequence <= outcome.end.sequence) {
    ownership.archived = outcome.end;
    ownership.packed_bytes = 0;
  }
  ownership.origin = outcome.origin;
  ownership.last_outcome = outcome;
  ownership.is_known_to_be_archived = true;
  ownership.failure_count = 0;
  ownership.archived_time = std::max(ownership.archived_time, start_time);
  ownership.packed_time = kNoDeadline;
  ownership.update_time = std::min(ownership.update_time, ownership.check_time);
  if (ownership.archived != outcome.end) {
    ownership.packed_bytes = std::max<std::uint64_t>(ownership.packed_bytes, 1);
    ownership.packed_time = start_time;
    ownership.update_time = std::min(ownership.update_time, start_time + options_.pack_age);
  }
  ownership.problem = ownership.damage;
  for (const SequenceRange gap : outcome.gaps) {
    ownership.problem +=
        (ownership.problem.empty() ? "the archive lacks " : "; the archive lacks ") +
        describe_range(gap);
  }
  is_state_changed_ = true;
}

}  // namespace tenantdb::archive
