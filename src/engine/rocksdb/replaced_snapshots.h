#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "base/time.h"
#include "engine/rocksdb/disk_snapshot.h"

namespace tenantdb::engine {

// The DiskSnapshots that readers still hold after a flush has replaced them. One is *old* if that
// was before `flush_time`. Thread-safe.
class ReplacedSnapshots {
 public:
  void add_snapshot(const std::shared_ptr<const DiskSnapshot>& snapshot, TimePoint now);
  bool has_old_snapshot(TimePoint flush_time) const;
  // Whether one keeps `instance` from compacting, which those of a retired instance do not. Blocks.
  bool has_old_snapshot_in(TimePoint flush_time, const Instance& instance) const;
  // The size of the files that `current` has deleted, but that old snapshots keep open in retired
  // instances. Blocks.
  std::uint64_t count_deleted_bytes(TimePoint flush_time, Instance& current) const;
  // Returns whether there was an old snapshot. Blocks.
  bool expire_snapshots(TimePoint flush_time);

 private:
  struct Entry {
    std::weak_ptr<const DiskSnapshot> snapshot;
    TimePoint replacement_time;

    bool is_old(TimePoint flush_time) const {
      return replacement_time < flush_time && !snapshot.expired();
    }
  };

  std::vector<std::shared_ptr<const DiskSnapshot>> list_old_snapshots(TimePoint flush_time) const;

  mutable SpinLock lock_;
  std::vector<Entry> entries_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::engine
