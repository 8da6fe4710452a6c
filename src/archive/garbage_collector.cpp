#include "archive/garbage_collector.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "archive/cluster_marker.h"
#include "archive/expiry.h"
#include "archive/purge_queue.h"
#include "base/probe.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::archive {
namespace {

constexpr Duration kDirectoryTimeout = 2s;
// In upload intervals.
constexpr int kTombstoneIntervals = 30;
constexpr int kErasureIntervals = 5;
constexpr Duration kMaxCheckInterval = 10min;
constexpr std::chrono::hours kMaxUploadDuration{24};

Result<void> delete_incomplete_files(Repository& repository) {
  TDB_ASSIGN(const auto objects, repository.list_objects(kIncompletePrefix));
  for (const auto& [key, size] : objects) {
    const std::size_t offset = key.find('/') + 1;
    if (std::uint64_t time = 0;
        absl::SimpleHexAtoi(key.substr(offset, key.find('-') - offset), &time) &&
        decode_time(time) + kMaxUploadDuration < repository.get_runtime().get_wall_time()) {
      TDB_TRY(repository.delete_object(key));
    }
  }
  return {};
}

}  // namespace

GarbageCollector::GarbageCollector(Repository& repository, cluster::Directory& directory,
                                   const ArchiveOptions& options, std::string server, Host& host)
    : repository_(repository),
      runtime_(repository.get_runtime()),
      directory_(directory),
      options_(options),
      server_(std::move(server)),
      host_(host),
      tombstone_time_(runtime_.now()),
      erasure_time_(tombstone_time_),
      check_time_(tombstone_time_),
      full_check_time_(tombstone_time_),
      deletion_time_(tombstone_time_ + options.pack_age / 2) {}

Result<void> GarbageCollector::run_round() {
  TDB_TRY(host_.check_running());
  const TimePoint now = runtime_.now();
  const auto take_turn = [now](TimePoint& time, Duration interval) {
    const bool is_due = time <= now;
    time = is_due ? now + interval : time;
    return is_due;
  };
  Result<void> result;
  const auto keep_error = [&](const Result<void>& step) { result = result.ok() ? step : result; };
  if (are_tombstones_due_.exchange(false) ||
      take_turn(tombstone_time_, kTombstoneIntervals * options_.upload_interval)) {
    keep_error(copy_tombstones());
    review_erasures();
    // The directory's outage is reported elsewhere.
    std::ignore = publish_cluster_id(runtime_, directory_, options_.configured_url,
                                     repository_.get_cluster_id());
  }
  const Status status = get_status();
  if (take_turn(erasure_time_, kErasureIntervals * options_.upload_interval) ||
      std::ranges::any_of(status.erasures, [](const auto& entry) { return !entry.second; })) {
    keep_error(advance_erasures());
  }
  if (take_turn(check_time_, std::min(options_.check_interval, kMaxCheckInterval))) {
    keep_error(check_packs(take_turn(full_check_time_, options_.check_interval)));
  }
  if (take_turn(deletion_time_, options_.pack_age / 2)) {
    keep_error(delete_garbage());
  }
  return result;
}

GarbageCollector::Status GarbageCollector::get_status() const {
  const std::lock_guard guard(mutex_);
  Status status{damage_};
  for (const auto& [erasure, progress] : erasures_) {
    status.erasures[erasure] = progress.is_done;
  }
  return status;
}

void GarbageCollector::review_erasures() {
  if (get_status().erasures.empty()) {
    return;
  }
  const auto servers = list_registered_servers();
  if (!servers.ok() || !*servers) {
    return;  // The directory's outage is reported elsewhere.
  }
  const std::lock_guard guard(mutex_);
  for (auto& [erasure, progress] : erasures_) {
    progress.is_done &= progress.registered_servers &&
                        std::ranges::includes(**servers, *progress.registered_servers);
  }
}

void GarbageCollector::begin_upload(AccountId account) {
  const std::lock_guard guard(mutex_);
  uploading_accounts_.insert(account);
  uploaded_accounts_.insert(account);
}

void GarbageCollector::end_upload(AccountId account) {
  const std::lock_guard guard(mutex_);
  uploading_accounts_.erase(uploading_accounts_.find(account));
}

void GarbageCollector::add_pack(std::string key) {
  const std::lock_guard guard(mutex_);
  own_packs_.emplace(std::move(key), false);
}

void GarbageCollector::load_packed_accounts(PackedAccounts packed) {
  packed.start_time = std::min(packed.start_time, runtime_.get_wall_time());
  const std::lock_guard guard(mutex_);
  packed_accounts_ = std::move(packed);
}

void GarbageCollector::add_packed_accounts(const std::vector<EncodedBatch>& batches,
                                           bool is_written) {
  const WallTime now = runtime_.get_wall_time();
  const std::lock_guard guard(mutex_);
  for (const EncodedBatch& batch : batches) {
    packed_accounts_.add_extent(batch.entry.extent, now, is_written);
  }
}

PackedAccounts GarbageCollector::get_packed_accounts() const {
  const std::lock_guard guard(mutex_);
  return packed_accounts_;
}

void GarbageCollector::add_erasure(const Erasure& erasure) {
  const std::lock_guard guard(mutex_);
  erasures_.try_emplace(erasure, ErasureProgress{runtime_.now()});
}

void GarbageCollector::forget_pack(const std::string& key) {
  const std::lock_guard guard(mutex_);
  own_packs_.erase(key);
}

Result<void> GarbageCollector::purge_account(AccountId account) {
  const Erasure erasure = Erasure::make_purge(account);
  TDB_ASSIGN(const AccountListing listing, repository_.list_checked_account(account));
  // A restore to a time before the loss then refuses the successor, instead of omitting it.
  for (const auto& [time, successor] : listing.supersessions) {
    if (successor == AccountId{}) {
      continue;
    }
    TDB_ASSIGN(const AccountListing later, repository_.list_account(successor));
    if (!later.is_purged) {
      TDB_TRY(repository_.put_marker(make_purged_predecessor_key(
          successor, std::min(listing.creation_time, listing.purged_predecessor_time))));
    }
  }
  TDB_TRY(repository_.put_marker(make_tombstone_key(account)));
  TDB_TRY(repository_.put_marker(erasure.get_key()));
  add_erasure(erasure);
  return delete_purged_objects(repository_, account, [this] { return host_.check_running(); });
}

// The purge's own transaction writes the directory's key, so no crash can lose a tombstone.
Result<void> GarbageCollector::copy_tombstones() {
  const auto purges =
      list_queued_purges(directory_, options_.configured_url, runtime_.now() + kDirectoryTimeout);
  if (!purges.ok()) {
    return {};  // The directory's outage is reported elsewhere.
  }
  for (const QueuedPurge& purge : *purges) {
    TDB_TRY(purge_account(purge.account));
    TDB_PROBE("archive.account_purged");
    std::ignore = complete_purge(directory_, options_.configured_url, purge,
                                 runtime_.now() + kDirectoryTimeout);
  }
  return {};
}

Result<void> GarbageCollector::advance_erasures() {
  const TimePoint start_time = runtime_.now();
  TDB_ASSIGN(const auto objects, repository_.list_objects(kErasurePrefix));
  std::set<Erasure> listed;
  for (const ObjectInfo& object : objects) {
    if (const std::optional<Erasure> erasure = Erasure::parse_key(object.key)) {
      listed.insert(*erasure);
      add_erasure(*erasure);
    } else if (const std::optional<AccountId> account = parse_repair_key(object.key);
               account && host_.request_segments(*account)) {
      TDB_TRY(repository_.delete_object(object.key));
    }
  }
  std::vector<Erasure> started;
  std::vector<Erasure> old;
  std::unique_lock lock(mutex_);
  std::erase_if(erasures_, [&](const auto& entry) {
    return entry.second.start_time < start_time && !listed.contains(entry.first);
  });
  for (const auto& [erasure, progress] : erasures_) {
    // By then, even a server that was down deletes all its packs from before the erasure.
    if (progress.is_done && progress.start_time + 2 * options_.pack_age < start_time) {
      old.push_back(erasure);
    } else if (!progress.is_done && !uploading_accounts_.contains(erasure.account)) {
      started.push_back(erasure);
    }
  }
  const bool affects_server =
      !has_scanned_packs_ ||
      std::ranges::any_of(started, [&](const Erasure& erasure) TDB_REQUIRES(mutex_) {
        return uploaded_accounts_.contains(erasure.account);
      });
  lock.unlock();

  // A replaced owner may have uploaded since the first deletion.
  const auto delete_late_objects = [this](const Erasure& erasure) {
    return erasure.is_purge() ? delete_purged_objects(repository_, erasure.account,
                                                      [this] { return host_.check_running(); })
                              : Result<void>();
  };
  for (const Erasure& erasure : old) {
    TDB_TRY(delete_late_objects(erasure));
    TDB_TRY(repository_.delete_object(erasure.get_key()));
  }
  if (started.empty()) {
    return {};
  }
  TDB_ASSIGN(const auto registered_servers, list_registered_servers());
  TDB_ASSIGN(const auto removed_servers, list_removed_servers());
  std::vector<std::string> servers = removed_servers.value_or(std::vector<std::string>());
  if (affects_server) {
    servers.push_back(server_);
    for (const Erasure& erasure : started) {
      TDB_TRY(delete_late_objects(erasure));
    }
  }
  TDB_ASSIGN(const std::set<Erasure> pending, erase_from_packs(started, servers));
  TDB_TRY(repository_.check_marker());
  has_scanned_packs_ = true;
  lock.lock();
  for (const Erasure& erasure : started) {
    erasures_.at(erasure).is_done = !pending.contains(erasure);
    erasures_.at(erasure).registered_servers = removed_servers ? registered_servers : std::nullopt;
  }
  return {};
}

Result<std::set<Erasure>> GarbageCollector::erase_from_packs(
    const std::vector<Erasure>& erasures, const std::vector<std::string>& servers) {
  std::set<Erasure> pending;
  std::set<AccountId> packed_accounts;
  DeletionCheck check(repository_);
  for (const std::string& server : servers) {
    TDB_ASSIGN(const auto objects, repository_.list_objects(get_pack_prefix(server)));
    for (const auto& [key, size] : objects) {
      TDB_TRY(host_.check_running());
      const Result<std::vector<PackEntry>> entries = read_pack_index(repository_, key);
      if (is_object_lost(entries)) {
        if (!entries.has_error(ErrorCode::kNotFound)) {  // A damaged one goes as a whole.
          pending.insert(erasures.begin(), erasures.end());
        }
        continue;
      }
      TDB_TRY(entries);
      std::vector<PackEntry> kept;
      for (const PackEntry& entry : *entries) {
        const auto overlaps = [&](const Erasure& erasure) {
          return erasure.overlaps(entry.extent);
        };
        const bool is_erased = std::ranges::any_of(erasures, overlaps);
        // The entry's later commits may need a segment first.
        TDB_ASSIGN(const bool is_removed, is_erased ? check.is_replaced(entry.extent) : false);
        if (!is_removed) {
          kept.push_back(entry);
          const std::lock_guard guard(mutex_);
          uploaded_accounts_.insert(entry.extent.origin.account);
        }
        if (is_erased && !is_removed) {
          std::ranges::copy_if(erasures, std::inserter(pending, pending.end()), overlaps);
          packed_accounts.insert(entry.extent.origin.account);
        }
      }
      if (kept.size() < entries->size()) {
        TDB_PROBE("archive.pack_rewritten");
        forget_pack(key);
        TDB_ASSIGN(const std::string new_key, rewrite_pack(repository_, key, kept));
        if (server == server_ && !new_key.empty()) {
          add_pack(new_key);
        }
      }
    }
  }
  for (const AccountId account : packed_accounts) {
    TDB_TRY(request_segments(account));
  }
  return pending;
}

Result<void> GarbageCollector::request_segments(AccountId account) {
  return host_.request_segments(account) ? Result<void>()
                                         : repository_.put_marker(make_repair_key(account));
}

Result<void> GarbageCollector::delete_garbage() {
  const WallTime old_time = get_old_pack_time();
  TDB_ASSIGN(const std::optional<WallTime> oldest_time, delete_old_packs(server_));
  TDB_TRY(repository_.check_marker());  // An unmounted archive has no pack at all.
  {
    const std::lock_guard guard(mutex_);
    packed_accounts_.forget_packs_before(std::min(old_time, oldest_time.value_or(old_time)));
  }
  const auto removed_servers = list_removed_servers();
  if (!removed_servers.ok() || !*removed_servers) {
    return {};  // The directory's outage is reported elsewhere.
  }
  for (const std::string& server : **removed_servers) {
    TDB_ASSIGN(const std::optional<WallTime> remaining_time, delete_old_packs(server));
    if (!remaining_time) {
      TDB_TRY(delete_server_state(repository_, server));
    }
  }
  return delete_incomplete_files(repository_);
}

WallTime GarbageCollector::get_old_pack_time() const {
  return runtime_.get_wall_time() -
         std::chrono::duration_cast<WallTime::duration>(options_.pack_age);
}

Result<std::optional<WallTime>> GarbageCollector::delete_old_packs(const std::string& server) {
  const WallTime end_time = get_old_pack_time();
  DeletionCheck check(repository_);
  std::optional<WallTime> oldest_time;
  TDB_ASSIGN(const auto objects, repository_.list_objects(get_pack_prefix(server)));
  for (const auto& [key, size] : objects) {
    TDB_TRY(host_.check_running());
    const WallTime time = find_pack_time(key).value_or(end_time);
    if (time >= end_time) {
      oldest_time = std::min(time, oldest_time.value_or(time));
      continue;
    }
    const auto entries = read_pack_index(repository_, key);
    // The check deals with this server's own. Without its index, a pack restores nothing.
    bool is_needed = is_object_lost(entries) && server == server_;
    if (!is_object_lost(entries)) {
      TDB_TRY(entries);
      for (const PackEntry& entry : *entries) {
        TDB_ASSIGN(const bool is_unneeded, check.is_replaced(entry.extent));
        is_needed |= !is_unneeded;
      }
    }
    if (is_needed) {
      oldest_time = std::min(time, oldest_time.value_or(time));
    } else {
      TDB_PROBE("archive.pack_deleted");
      forget_pack(key);
      TDB_TRY(repository_.delete_object(key));
    }
  }
  return oldest_time;
}

Result<bool> GarbageCollector::is_first_server() {
  TDB_ASSIGN(
      const cluster::DirectoryPage earlier_servers,
      directory_.get_range(std::string(cluster::kServerPrefix), cluster::make_server_key(server_),
                           1, runtime_.now() + kDirectoryTimeout));
  return earlier_servers.entries.empty();
}

Result<std::optional<std::set<std::string>>> GarbageCollector::list_registered_servers() {
  TDB_ASSIGN(const bool is_first, is_first_server());
  if (!is_first) {
    return std::nullopt;
  }
  TDB_ASSIGN(const auto records,
             cluster::Registry(directory_).list_servers(runtime_.now() + kDirectoryTimeout));
  std::set<std::string> servers{server_};
  for (const cluster::ServerRecord& record : records) {
    servers.insert(record.identity.name);
  }
  return servers;
}

Result<std::optional<std::vector<std::string>>> GarbageCollector::list_removed_servers() {
  TDB_ASSIGN(const bool is_first, is_first_server());
  if (!is_first) {
    return std::nullopt;
  }
  // A server registers before it writes its state.
  TDB_ASSIGN(const auto objects, repository_.list_objects(kStatePrefix));
  TDB_ASSIGN(const auto registered_servers, list_registered_servers());
  if (!registered_servers) {
    return std::nullopt;
  }
  std::set<std::string> servers;
  for (const auto& [key, size] : objects) {
    const std::size_t offset = key.find('/') + 1;
    if (std::string server = key.substr(offset, key.rfind('/') - offset);
        !registered_servers->contains(server)) {
      servers.insert(std::move(server));
    }
  }
  return std::vector(servers.begin(), servers.end());
}

}  // namespace tenantdb::archive
