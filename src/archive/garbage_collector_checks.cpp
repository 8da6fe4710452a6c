// How the GarbageCollector finds damaged and missing packs, and has their commits replaced.

#include "archive/garbage_collector.h"
#include "base/probe.h"

namespace tenantdb::archive {

Result<void> GarbageCollector::check_packs(bool includes_checked_packs) {
  if (includes_checked_packs) {
    TDB_ASSIGN(const auto objects, repository_.list_objects(get_pack_prefix(server_)));
    for (const ObjectInfo& object : objects) {
      if (find_pack_time(object.key) && !lost_packs_.contains(object.key)) {
        add_pack(object.key);
      }
    }
  }
  // The damage stays in the status until the check after its repair.
  DeletionCheck check(repository_);
  for (auto pack = lost_packs_.begin(); pack != lost_packs_.end();) {
    TDB_ASSIGN(const bool is_repaired, repair_lost_pack(pack->first, pack->second, check));
    pack = is_repaired ? lost_packs_.erase(pack) : std::next(pack);
  }
  std::unique_lock lock(mutex_);
  const std::map<std::string, bool> packs = own_packs_;
  damage_ = lost_packs_.empty() ? "" : damage_;
  lock.unlock();
  for (const auto& [key, is_checked] : packs) {
    TDB_TRY(host_.check_running());
    const Result<void> result =
        is_checked && !includes_checked_packs ? Result<void>() : check_pack(repository_, key);
    if (!is_object_lost(result)) {
      TDB_TRY(result);
      const std::lock_guard guard(mutex_);
      own_packs_[key] = true;
      continue;
    }
    TDB_TRY(repository_.check_marker());  // An unmounted archive has no object at all.
    TDB_PROBE("archive.pack_lost");
    TDB_ASSIGN(LostPack pack, describe_lost_pack(key));
    lost_packs_[key] = std::move(pack);
    lock.lock();
    own_packs_.erase(key);
    damage_ = "the last check found damage in a pack: " + result.error().message;
    lock.unlock();
    TDB_TRY(repair_lost_pack(key, lost_packs_[key], check));
  }
  return {};
}

Result<GarbageCollector::LostPack> GarbageCollector::describe_lost_pack(const std::string& key) {
  const Result<std::vector<PackEntry>> entries = read_pack_index(repository_, key);
  LostPack pack{.has_index = !is_object_lost(entries)};
  if (pack.has_index) {
    TDB_TRY(entries);
    for (const PackEntry& entry : *entries) {
      pack.extents.push_back(entry.extent);
    }
    return pack;
  }
  for (const auto& [id, account] : get_packed_accounts().accounts) {
    if (account.last_pack_time >= find_pack_time(key) && account.head != Head{}) {
      pack.extents.push_back({.origin = account.origin, .through = account.head});
    }
  }
  return pack;
}

Result<bool> GarbageCollector::repair_lost_pack(const std::string& key, const LostPack& pack,
                                                DeletionCheck& check) {
  bool is_repaired = true;
  bool is_needed = false;
  for (const Extent& extent : pack.extents) {
    TDB_TRY(host_.check_running());
    TDB_ASSIGN(const bool is_superseded, check.is_superseded(extent));
    TDB_ASSIGN(const bool is_replaced, check.is_replaced(extent));
    is_repaired &= is_superseded;
    is_needed |= pack.has_index && !is_replaced;
    if (!is_superseded) {
      TDB_TRY(request_segments(extent.origin.account));
    }
  }
  // One that was only missing may be back, after a brief loss of the mount.
  if (is_repaired && !is_needed && check_pack(repository_, key).has_error(ErrorCode::kCorruption)) {
    TDB_TRY(repository_.delete_object(key));
  }
  return is_repaired;
}

}  // namespace tenantdb::archive
