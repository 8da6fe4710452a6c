// How the Archiver learns which accounts it owns, and how far their previous owners had come.

#include <absl/cleanup/cleanup.h>

#include "archive/archiver.h"
#include "archive/placement.h"
#include "base/probe.h"
#include "cluster/directory/membership.h"
#include "cluster/epoch.h"
#include "cluster/ownership.h"

namespace tenantdb::archive {
namespace {

// In upload intervals.
constexpr int kRefreshIntervals = 30;
constexpr int kStateIntervals = 15;
// An account that is further ahead of its published position gets a listing, which is current.
constexpr std::uint64_t kMaxRepeatedCommitCount = 100'000;

// Whether no standby or witness has shown that the account's copy has every commit.
bool is_uncompared_after_reboot(cluster::Node& node, const std::string& account_name) {
  if (!node.get_membership().get_registration().has_rebooted()) {
    return false;
  }
  const Result<cluster::CopyStatus> status = node.get_copy_status(account_name);
  return status.ok() && status->record.standbys.empty() && !status->record.witness;
}

}  // namespace

void Archiver::report_new_name(AccountId account) {
  const std::lock_guard guard(mutex_);
  reported_name_times_[account] = runtime_.get_wall_time();
  request_refresh();
}

void Archiver::track_ownerships() {
  const TimePoint now = runtime_.now();
  const absl::Cleanup record_time = [this, now] { tracking_time_ = now; };
  const std::uint64_t version = parts_.store.get_role_version();
  const bool is_requested = is_refresh_due_.exchange(false);
  if (std::exchange(role_version_, version) == version && !is_requested && now < refresh_time_) {
    return;
  }
  refresh_time_ = now + kRefreshIntervals * options_.upload_interval;
  const auto name_times = [this] {
    const std::lock_guard guard(mutex_);
    return std::exchange(reported_name_times_, {});
  }();
  const auto previous = get_ownerships();
  const auto current = std::make_shared<Ownerships>();
  auto previous_owners = std::exchange(owners_, {});
  for (const cluster::CopyStatus& copy : parts_.node.list_copies()) {
    yield_if_due();
    const txn::CopyKey key{copy.record.id, copy.record.owner.copy_id};
    const auto account = parts_.store.find_copy(key);
    if (account == nullptr) {
      owners_[key.account] = copy.record.owner.server;
      // The store's copy can change its role before the node publishes the record.
      if (const auto own_id = cluster::find_copy_id(copy.record, server_)) {
        const auto replica = parts_.store.find_copy({key.account, *own_id});
        is_refresh_due_ = is_refresh_due_ || (replica && replica->is_owner());
      }
      continue;
    }
    const auto entry = previous->find(key.account);
    std::shared_ptr<Ownership> ownership = entry == previous->end() ? nullptr : entry->second;
    const Epoch epoch = account->get_first_owner_epoch();
    std::string placement = encode_placement(copy.record);
    const bool is_metadata_changed =
        ownership && (ownership->name != copy.record.name || ownership->placement != placement);
    if (!ownership || is_metadata_changed || ownership->key != key || ownership->epoch != epoch) {
      const std::string& previous_owner =
          ownership ? ownership->previous_owner : previous_owners[key.account];
      if (is_metadata_changed) {
        state_time_.reset();  // Withdraws the position before the change is archived.
      }
      TimePoint archived_time = estimate_archived_time();
      if (const std::lock_guard guard(mutex_); ownership && !ownership->is_idle) {
        archived_time = std::min(archived_time, ownership->archived_time);
      }
      std::optional<WallTime> name_time;
      if (ownership && ownership->name == copy.record.name) {
        name_time = ownership->name_time;
      } else if (const auto reported = name_times.find(key.account); reported != name_times.end()) {
        name_time = reported->second;
      } else if (ownership) {
        name_time = runtime_.get_wall_time();
      } else if (copy.record.drop) {
        name_time = copy.record.drop->time;
      }
      ownership = std::make_shared<Ownership>(
          Ownership{key, epoch, copy.record.name, previous_owner.empty() ? server_ : previous_owner,
                    is_metadata_changed, std::move(placement), name_time});
      ownership->update_time = ownership->listing_time = now;
      ownership->check_number = runtime_.generate_random();
      ownership->check_time =
          now + Duration(runtime_.generate_random() % options_.get_check_interval().count());
      ownership->archived_time = archived_time;
      watcher_.watch_copy(account);
    }
    current->emplace_hint(current->end(), key.account, std::move(ownership));
  }
  for (const auto& [id, ownership] : *previous) {
    if (!current->contains(id)) {
      watcher_.unwatch_account(id);
      collector_.request_tombstones();
    }
  }
  const std::lock_guard guard(mutex_);
  ownerships_ = current;
  active_ownerships_.clear();
  for (const auto& [id, ownership] : *current) {
    if (!ownership->is_idle || ownership->update_time <= refresh_time_) {
      activate_ownership(ownership);
    }
  }
}

void Archiver::activate_ownership(const std::shared_ptr<Ownership>& ownership) {
  if (std::exchange(ownership->is_idle, false)) {
    ownership->archived_time = std::max(ownership->archived_time, idle_time_);
  }
  active_ownerships_[ownership->key.account] = ownership;
}

std::vector<std::shared_ptr<Archiver::Ownership>> Archiver::list_active_ownerships() {
  const TimePoint now = runtime_.now();
  const std::vector<AccountId> changed_ids = watcher_.take_changed_accounts();
  const std::lock_guard guard(mutex_);
  for (const AccountId id : changed_ids) {
    if (const auto entry = ownerships_->find(id); entry != ownerships_->end()) {
      activate_ownership(entry->second);
    }
  }
  idle_time_ = now;
  std::vector<std::shared_ptr<Ownership>> ownerships;
  for (const auto& [id, ownership] : active_ownerships_) {
    ownerships.push_back(ownership);
  }
  return ownerships;
}

Result<void> Archiver::adopt_positions() {
  std::map<std::string, ServerState> states;
  for (const std::shared_ptr<Ownership>& ownership : list_active_ownerships()) {
    const AccountId id = ownership->key.account;
    // Only this task sets the flag.
    if (ownership->has_read_states || find_owned_copy(*ownership) == nullptr) {
      continue;
    }
    yield_if_due();
    Result<void> result;
    for (const std::string& server : {ownership->previous_owner, server_}) {
      if (!states.contains(server)) {
        TDB_ASSIGN(PublishedState state, read_server_state(parts_.repository, server));
        states[server] = std::move(state.accounts);
      }
      if (const auto position = states[server].find(id); position != states[server].end()) {
        result = adopt_position(*ownership, position->second);
        break;
      }
    }
    const std::lock_guard guard(mutex_);
    ownership->has_read_states = result.ok();
  }
  return {};
}

Result<void> Archiver::adopt_position(Ownership& ownership, const ArchivedPosition& position) {
  // Only final commits are uploaded, so an owner without them has started from an old disk.
  TDB_TRY(parts_.node.get_router().check_watermark(
      ownership.key.account, {position.origin.epoch, position.head.sequence}));
  const auto account = find_owned_copy(ownership);
  if (account == nullptr) {
    return Error{ErrorCode::kNotOwner, "the server no longer owns the account"};
  }
  const Sequence end = account->get_progress().sequenced.sequence;
  const bool is_comparable = position.origin.epoch <= ownership.epoch &&
                             !cluster::is_recovered_between(position.origin.epoch, ownership.epoch);
  // This opens only an account that has committed since.
  const Result<Head> head = is_comparable ? account->find_head(position.head.sequence) : Head();
  if (is_comparable) {
    measure_lag(ownership, *account, position.head.sequence);
  }
  // Segments can be later than the position, and only they may show that the disk is an old image.
  const bool needs_listing = ownership.previous_owner == server_ &&
                             is_uncompared_after_reboot(parts_.node, ownership.name);
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(mutex_);
  ownership.is_known_to_be_archived = true;
  if (is_comparable && (head.ok() ? *head != position.head : position.head.sequence > end)) {
    ownership.diverged_timeline = position.origin.timeline;
  }
  if (needs_listing || !is_comparable || !head.ok() || *head != position.head ||
      position.has_problem || position.name != ownership.name ||
      position.placement != ownership.placement || ownership.is_metadata_changed ||
      to_number(end) - to_number(position.head.sequence) > kMaxRepeatedCommitCount) {
    return {};
  }
  TDB_PROBE("archive.position_adopted");
  ownership.origin = {ownership.key.account, position.origin.timeline, ownership.epoch};
  ownership.archived = position.head;
  ownership.packed_bytes = position.packed_bytes;
  ownership.update_time = ownership.check_time;
  if (position.packed_bytes > 0) {
    ownership.packed_time = now - position.packed_age;
    ownership.update_time =
        std::min(ownership.check_time, ownership.packed_time + options_.pack_age);
  }
  is_state_changed_ = true;
  return {};
}

// The first one precedes this process's packs, so that the server is known once it is removed.
Result<void> Archiver::publish_state() {
  const TimePoint now = runtime_.now();
  // An unchanged state is written again in case it has been lost.
  const Duration interval = kStateIntervals * options_.upload_interval;
  if (state_time_ &&
      now < *state_time_ +
                (is_state_changed_ ? interval : std::max(interval, options_.check_interval))) {
    return {};
  }
  is_state_changed_ = false;
  const auto ownerships = get_ownerships();
  // An account that this process has yet to archive keeps its earlier position.
  std::unique_lock lock(mutex_);
  const bool needs_earlier_state =
      !has_loaded_packed_accounts_ ||
      std::ranges::any_of(*ownerships, [](const auto& entry) { return !entry.second->origin; });
  lock.unlock();
  TDB_ASSIGN(PublishedState earlier_state, needs_earlier_state
                                               ? read_server_state(parts_.repository, server_)
                                               : PublishedState());
  if (!has_loaded_packed_accounts_) {
    if (earlier_state.packed.start_time == WallTime::max()) {
      // Otherwise each search for a new server's packs would read all of them.
      TDB_ASSIGN(const auto packs, parts_.repository.list_objects(get_pack_prefix(server_)));
      TDB_TRY(parts_.repository.check_marker());  // An unmounted archive has no pack at all.
      if (packs.empty()) {
        earlier_state.packed.start_time = WallTime();
      }
    }
    has_loaded_packed_accounts_ = true;
    collector_.load_packed_accounts(std::move(earlier_state.packed));
  }
  ServerState state;
  for (const auto& [id, ownership] : *ownerships) {
    yield_if_due();
    const std::lock_guard guard(mutex_);
    if (ownership->origin) {
      state[id] = {ownership->name,
                   *ownership->origin,
                   ownership->archived,
                   ownership->packed_bytes,
                   now - std::min(now, ownership->packed_time),
                   !ownership->problem.empty(),
                   ownership->placement};
    } else if (!ownership->is_metadata_changed) {
      state.insert(earlier_state.accounts.extract(id));
    }
  }
  const Result<void> result =
      write_server_state(parts_.repository, server_, state, collector_.get_packed_accounts());
  is_state_changed_ = is_state_changed_ || !result.ok();
  TDB_TRY(result);
  state_time_ = now;
  return {};
}

}  // namespace tenantdb::archive
