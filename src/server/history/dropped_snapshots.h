#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "cluster/dropped_copy_retainer.h"
#include "server/history/snapshot_archive.h"
#include "txn/store.h"

namespace tenantdb::server {

struct DroppedSnapshot {
  SnapshotManifest manifest;
  CopyId copy_id{};
  WallTime drop_time;
  std::string directory;  // Holds the manifest's files.
};

// Keeps the files of dropped accounts' copies for a grace period, outside the Store. An undrop
// restores them as a new account, so the directory's tombstones stay final. Thread-safe.
class DroppedSnapshots final : public cluster::DroppedCopyRetainer {
 public:
  DroppedSnapshots(Runtime& runtime, txn::Store& store, std::string directory,
                   Duration grace_period);
  ~DroppedSnapshots() { stopped_.set(); }

  // Reads the directory, and starts to remove expired snapshots. Call it first.
  Result<void> start();

  // A copy that is incomplete or
  // damaged, or for which the disk has no headroom, is skipped.
  Result<void> retain_copy(txn::Account& copy) override;
  // Also skips the account if this process learns of its drop later.
  Result<void> purge_snapshot(AccountId id);

  std::vector<DroppedSnapshot> list_snapshots() const;
  Result<DroppedSnapshot> find_snapshot(AccountId id) const;
  std::uint64_t get_total_bytes() const;
  Duration get_grace_period() const { return grace_period_; }

 private:
  Result<void> load_snapshot(const std::string& directory);
  Result<void> create_snapshot(txn::Account& copy);
  Result<void> link_files(const DroppedSnapshot& snapshot, const std::string& source_directory);
  Result<void> remove_snapshot(AccountId id);
  void remove_expired_snapshots();

  Runtime& runtime_;
  txn::Store& store_;
  FileSystem& file_system_;
  const std::string directory_;
  const Duration grace_period_;
  mutable Mutex mutex_;
  std::map<AccountId, DroppedSnapshot> snapshots_ TDB_GUARDED_BY(mutex_);
  std::set<AccountId> purged_ids_ TDB_GUARDED_BY(mutex_);
  Event stopped_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::server
