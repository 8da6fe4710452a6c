#include "archive/expiry.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include "base/probe.h"
#include "changelog/fragment_store.h"

namespace tenantdb::archive {
namespace {

Result<void> delete_objects(Repository& repository, const std::vector<std::string>& keys,
                            const CancellationCheck& check_cancelled) {
  for (const std::string& key : keys) {
    TDB_TRY(check_cancelled());
    TDB_TRY(repository.delete_object(key));
  }
  return {};
}

// Nothing that `chain` uses is in an earlier timeline.
Timeline find_oldest_timeline(const Chain& chain, Timeline timeline) {
  for (const Chain::Link& link : chain.links) {
    timeline = std::min(timeline, link.extent.origin.timeline);
  }
  for (const Snapshot& snapshot : chain.snapshots) {
    timeline = std::min(timeline, snapshot.origin.timeline);
  }
  return timeline;
}

}  // namespace

Result<Sequence> find_floor_of(Repository& repository, const Snapshot& base) {
  TDB_ASSIGN(const SnapshotManifest manifest, read_manifest(repository, base));
  Sequence floor = base.head.sequence;
  // A transaction that the snapshot has as uncommitted may commit after it.
  for (const txn::SnapshotFile& file : manifest.files) {
    if (std::uint64_t staging = 0;
        file.name.ends_with(changelog::kFragmentFileSuffix) &&
        absl::SimpleAtoi(file.name.substr(file.name.find('/') + 1,
                                          file.name.find('.') - file.name.find('/') - 1),
                         &staging)) {
      floor = std::min(floor, Sequence{staging - 1});
    }
  }
  return floor;
}

Result<void> delete_expired_objects(Repository& repository, AccountId account,
                                    const AccountListing& listing, const Chain& chain,
                                    Timeline timeline, const CancellationCheck& check_cancelled) {
  if (chain.snapshots.empty() || !chain.is_restorable()) {
    return {};
  }
  // What a recovery gave up stays until the new timeline's own history begins to expire.
  const Timeline oldest_timeline = listing.get_floor(timeline) > Sequence{0}
                                       ? find_oldest_timeline(chain, timeline)
                                       : Timeline{0};
  // A later timeline belongs to an owner that has replaced this one.
  const auto is_expired = [&](Timeline origin, bool is_below_floor) {
    return origin < oldest_timeline || (is_below_floor && origin <= timeline);
  };
  std::vector<std::string> keys;
  absl::flat_hash_set<std::string> needed_damage_keys;
  const auto add_object = [&](const std::string& key, bool is_deleted) {
    if (is_deleted) {
      keys.push_back(key);
    } else {
      needed_damage_keys.insert(make_damage_key(account, key));
    }
  };
  for (const UploadMarker& marker : listing.upload_markers) {
    add_object(marker.get_key(account), is_expired(marker.timeline, marker.sequence < chain.floor));
  }
  absl::flat_hash_set<std::uint64_t> kept_snapshot_ids;
  for (const auto* snapshots : {&listing.snapshots, &listing.damaged_snapshots}) {
    for (const Snapshot& snapshot : *snapshots) {
      const bool is_deleted =
          is_expired(snapshot.origin.timeline, snapshot.head.sequence < chain.floor);
      add_object(snapshot.get_key(), is_deleted);
      if (!is_deleted) {
        kept_snapshot_ids.insert(snapshot.id);
      }
    }
  }
  for (const auto* extents : {&listing.extents, &listing.damaged_extents}) {
    for (const Extent& extent : *extents) {
      add_object(extent.key,
                 is_expired(extent.origin.timeline, extent.through.sequence <= chain.floor));
    }
  }
  for (const LoginChanges& changes : listing.login_changes) {
    add_object(changes.key, is_expired(changes.timeline, changes.last <= chain.floor));
  }
  for (const NameRecord& record : listing.name_records) {
    add_object(record.key, is_expired(record.timeline, record.sequence < chain.floor));
  }
  for (const auto& [key, size] : listing.objects) {
    bool is_deleted = parse_name(key, "damaged", 1) && !needed_damage_keys.contains(key);
    if (const auto part = parse_name(key, "part", 4)) {
      // A running upload is not older than the newest snapshot.
      is_deleted = !kept_snapshot_ids.contains((*part)[2]) &&
                   is_expired(Timeline{(*part)[0]},
                              Sequence{(*part)[1]} < chain.snapshots.back().head.sequence);
    } else if (const auto floor = parse_name(key, "floor", 2)) {
      is_deleted = Timeline{(*floor)[0]} <= timeline &&
                   Sequence{(*floor)[1]} < listing.get_floor(Timeline{(*floor)[0]});
    } else if (const auto confirmation = parse_name(key, "found", 3)) {
      is_deleted = Sequence{confirmation->front()} <= chain.floor;
    }
    if (is_deleted) {
      keys.push_back(key);
    }
  }
  if (!keys.empty()) {
    TDB_PROBE("archive.objects_expired");
  }
  return delete_objects(repository, keys, check_cancelled);
}

Result<void> delete_snapshots_at(Repository& repository, AccountId account,
                                 const AccountListing& listing, Timeline timeline,
                                 Sequence sequence, const CancellationCheck& check_cancelled) {
  std::vector<std::string> keys;
  for (const auto* snapshots : {&listing.snapshots, &listing.damaged_snapshots}) {
    for (const Snapshot& snapshot : *snapshots) {
      if (snapshot.origin.timeline == timeline && snapshot.head.sequence == sequence) {
        keys.push_back(make_upload_marker(timeline, sequence, snapshot.get_key()).get_key(account));
        keys.push_back(snapshot.get_key());
      }
    }
  }
  for (const auto& [key, size] : listing.objects) {
    if (const auto part = parse_name(key, "part", 4);
        part && Timeline{(*part)[0]} == timeline && Sequence{(*part)[1]} == sequence) {
      keys.push_back(key);
    }
  }
  return delete_objects(repository, keys, check_cancelled);
}

Result<void> delete_purged_objects(Repository& repository, AccountId account,
                                   const CancellationCheck& check_cancelled) {
  TDB_ASSIGN(const AccountListing listing, repository.list_checked_account(account));
  std::vector<std::string> keys;
  for (const ObjectInfo& object : listing.objects) {
    if (listing.is_purged && object.key != make_tombstone_key(account)) {
      keys.push_back(object.key);
    }
  }
  return delete_objects(repository, keys, check_cancelled);
}

}  // namespace tenantdb::archive
