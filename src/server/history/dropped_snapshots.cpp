#include "server/history/dropped_snapshots.h"

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "base/log.h"
#include "cluster/directory/copy_label.h"
#include "server/json_file.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

// Written last and removed first, so a directory without it is incomplete.
constexpr const char* kDescriptionFileName = "/description.json";
constexpr std::uint64_t kFormatVersion = 1;
constexpr Duration kApplyTimeout = 10s;
constexpr Duration kExpiryInterval = 1s;

std::string encode_description(const DroppedSnapshot& snapshot) {
  return json::serialize(json::object{{"format_version", kFormatVersion},
                                      {"copy_id", to_number(snapshot.copy_id)},
                                      {"drop_time", format_time(snapshot.drop_time)},
                                      {"manifest", encode_manifest(snapshot.manifest)}});
}

Result<DroppedSnapshot> decode_description(const json::object& description) {
  TDB_TRY(check_format_version(description, kFormatVersion));
  TDB_ASSIGN(SnapshotManifest manifest, decode_manifest(description.at("manifest").as_object()));
  TDB_ASSIGN(const WallTime drop_time, parse_time(get_text(description, "drop_time")));
  return DroppedSnapshot{std::move(manifest), CopyId{get_number(description, "copy_id")},
                         drop_time};
}

// Whether another attempt to retain a copy can succeed.
bool is_temporary(const Error& error) {
  return error.code == ErrorCode::kNotOwner || error.code == ErrorCode::kCancelled ||
         error.code == ErrorCode::kTimeout || error.code == ErrorCode::kResourceExhausted;
}

}  // namespace

DroppedSnapshots::DroppedSnapshots(Runtime& runtime, txn::Store& store, std::string directory,
                                   Duration grace_period)
    : runtime_(runtime),
      store_(store),
      file_system_(store.get_file_system()),
      directory_(std::move(directory)),
      grace_period_(grace_period),
      tasks_(runtime) {}

Result<void> DroppedSnapshots::start() {
  if (const auto names = file_system_.list_directory(directory_);
      !names.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(names);
    for (const std::string& name : *names) {
      TDB_TRY(load_snapshot(directory_ + "/" + name));
    }
  }
  tasks_.spawn("dropped snapshots", [this] {
    while (!stopped_.wait_until(runtime_.now() + kExpiryInterval)) {
      remove_expired_snapshots();
    }
  });
  return {};
}

Result<void> DroppedSnapshots::load_snapshot(const std::string& directory) {
  Result<DroppedSnapshot> snapshot =
      read_json_file(file_system_, directory + kDescriptionFileName, decode_description);
  if (snapshot.has_error(ErrorCode::kNotFound)) {
    return remove_tree(file_system_, directory);
  }
  if (!snapshot) {
    log_error("ignoring a dropped account's snapshot: {}", snapshot.error().message);
    return {};
  }
  snapshot->directory = directory;
  // The names sort by sequence, so this one has replaced any other of its account.
  const AccountId id = snapshot->manifest.account_id;
  TDB_TRY(remove_snapshot(id));
  const std::lock_guard guard(mutex_);
  snapshots_[id] = std::move(*snapshot);
  return {};
}

Result<void> DroppedSnapshots::retain_copy(txn::Account& copy) {
  if (grace_period_ == Duration::zero() || copy.is_awaiting_snapshot() ||
      copy.get_quarantine_reason()) {
    return {};
  }
  const Result<void> result = create_snapshot(copy);
  if (!result && !is_temporary(result.error())) {
    log_warning("a dropped account's copy gets no grace period: account={}: {}",
                cluster::get_account_name(copy), result.error().message);
    return {};
  }
  return result;
}

Result<void> DroppedSnapshots::create_snapshot(txn::Account& copy) {
  const AccountId id = copy.get_key().account;
  copy.become_replica();
  const Sequence last = copy.get_progress().sequenced.sequence;
  if (const auto existing = find_snapshot(id);
      existing && existing->manifest.head.sequence >= last) {
    return {};
  }
  TDB_TRY(store_.reserve_disk(0, 0));
  copy.commit_after_drop();  // Its commits in doubt may have been acknowledged.
  TDB_TRY(copy.wait_until_applied(last, runtime_.now() + kApplyTimeout));
  TDB_ASSIGN(const auto files, copy.create_snapshot());
  TDB_ASSIGN(SnapshotManifest manifest,
             make_manifest(copy, cluster::get_account_name(copy), *files));
  DroppedSnapshot snapshot{
      std::move(manifest), copy.get_key().copy, runtime_.get_wall_time(),
      fmt::format("{}/{:016x}-{:020}", directory_, to_number(id), to_number(last))};
  TDB_TRY(runtime_.run_blocking([&] {
    Result<void> result = link_files(snapshot, files->get_directory());
    if (!result) {
      std::ignore = remove_tree(file_system_, snapshot.directory);  // Or the next start does it.
    }
    return result;
  }));
  TDB_TRY(remove_snapshot(id));
  std::unique_lock lock(mutex_);
  snapshots_[id] = std::move(snapshot);
  const bool is_purged = purged_ids_.contains(id);
  lock.unlock();
  return is_purged ? remove_snapshot(id) : Result<void>();
}

Result<void> DroppedSnapshots::link_files(const DroppedSnapshot& snapshot,
                                          const std::string& source_directory) {
  std::set<std::string> directories;
  for (const txn::SnapshotFile& entry : snapshot.manifest.files) {
    const std::string path = snapshot.directory + "/" + entry.name;
    if (directories.insert(get_parent_path(path)).second) {
      TDB_TRY(create_directories(file_system_, get_parent_path(path)));
    }
    TDB_TRY(file_system_.link_file(source_directory + "/" + entry.name, path));
    TDB_ASSIGN(const auto file, file_system_.open_file(path, {}));
    TDB_TRY(file->sync());
  }
  for (const std::string& directory : directories) {
    TDB_TRY(file_system_.sync_directory(directory));
  }
  return replace_file(file_system_, snapshot.directory + kDescriptionFileName,
                      encode_description(snapshot));
}

Result<void> DroppedSnapshots::purge_snapshot(AccountId id) {
  {
    const std::lock_guard guard(mutex_);
    purged_ids_.insert(id);
  }
  return remove_snapshot(id);
}

Result<void> DroppedSnapshots::remove_snapshot(AccountId id) {
  std::unique_lock lock(mutex_);
  const auto entry = snapshots_.extract(id);
  lock.unlock();
  if (!entry) {
    return {};
  }
  return runtime_.run_blocking([&, &directory = entry.mapped().directory]() -> Result<void> {
    TDB_TRY(file_system_.remove_path(directory + kDescriptionFileName));
    TDB_TRY(file_system_.sync_directory(directory));
    return remove_tree(file_system_, directory);
  });
}

// Without headroom, it removes one snapshot for each call, so that the disk is measured in between.
void DroppedSnapshots::remove_expired_snapshots() {
  std::vector<AccountId> ids;
  {
    const std::lock_guard guard(mutex_);
    for (const auto& [id, snapshot] : snapshots_) {
      if (runtime_.get_wall_time() - snapshot.drop_time >= grace_period_) {
        ids.push_back(id);
      }
    }
    if (ids.empty() && !snapshots_.empty() && !store_.reserve_disk(0, 0)) {
      const auto largest = std::ranges::max_element(snapshots_, {}, [](const auto& entry) {
        return entry.second.manifest.get_total_bytes();
      });
      log_warning("the disk lacks headroom, so a grace period ends early: account={}",
                  largest->second.manifest.account_name);
      ids.push_back(largest->first);
    }
  }
  for (const AccountId id : ids) {
    if (const Result<void> result = remove_snapshot(id); !result) {
      log_error("could not remove a dropped account's files: {}", result.error().message);
    }
  }
}

std::vector<DroppedSnapshot> DroppedSnapshots::list_snapshots() const {
  std::vector<DroppedSnapshot> snapshots;
  const std::lock_guard guard(mutex_);
  for (const auto& [id, snapshot] : snapshots_) {
    snapshots.push_back(snapshot);
  }
  return snapshots;
}

std::uint64_t DroppedSnapshots::get_total_bytes() const {
  std::uint64_t byte_count = 0;
  const std::lock_guard guard(mutex_);
  for (const auto& [id, snapshot] : snapshots_) {
    byte_count += snapshot.manifest.get_total_bytes();
  }
  return byte_count;
}

Result<DroppedSnapshot> DroppedSnapshots::find_snapshot(AccountId id) const {
  const std::lock_guard guard(mutex_);
  const auto entry = snapshots_.find(id);
  if (entry == snapshots_.end()) {
    return make_error(ErrorCode::kNotFound, "the grace period has ended: account_id={:016x}",
                      to_number(id));
  }
  return entry->second;
}

}  // namespace tenantdb::server
