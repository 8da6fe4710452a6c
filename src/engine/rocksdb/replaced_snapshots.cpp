#include "engine/rocksdb/replaced_snapshots.h"

#include <algorithm>
#include <map>
#include <string>

#include "engine/rocksdb/instance.h"

namespace tenantdb::engine {

void ReplacedSnapshots::add_snapshot(const std::shared_ptr<const DiskSnapshot>& snapshot,
                                     TimePoint now) {
  const std::lock_guard guard(lock_);
  std::erase_if(entries_, [](const Entry& entry) { return entry.snapshot.expired(); });
  entries_.push_back({snapshot, now});
}

bool ReplacedSnapshots::has_old_snapshot(TimePoint flush_time) const {
  const std::lock_guard guard(lock_);
  return std::ranges::any_of(entries_,
                             [&](const Entry& entry) { return entry.is_old(flush_time); });
}

std::vector<std::shared_ptr<const DiskSnapshot>> ReplacedSnapshots::list_old_snapshots(
    TimePoint flush_time) const {
  std::vector<std::shared_ptr<const DiskSnapshot>> snapshots;
  const std::lock_guard guard(lock_);
  for (const Entry& entry : entries_) {
    if (auto snapshot = entry.is_old(flush_time) ? entry.snapshot.lock() : nullptr) {
      snapshots.push_back(std::move(snapshot));
    }
  }
  return snapshots;
}

bool ReplacedSnapshots::has_old_snapshot_in(TimePoint flush_time, const Instance& instance) const {
  return std::ranges::any_of(list_old_snapshots(flush_time), [&](const auto& snapshot) {
    return snapshot->share_instance().get() == &instance;
  });
}

std::uint64_t ReplacedSnapshots::count_deleted_bytes(TimePoint flush_time,
                                                     Instance& current) const {
  std::map<std::string, std::uint64_t> file_sizes;
  for (const auto& snapshot : list_old_snapshots(flush_time)) {
    if (const std::shared_ptr<Instance> instance = snapshot->share_instance();
        instance != nullptr && instance.get() != &current) {
      file_sizes.merge(instance->list_live_files());
    }
  }
  if (file_sizes.empty()) {
    return 0;
  }
  const auto live_files = current.list_live_files();
  std::uint64_t byte_count = 0;
  for (const auto& [name, size] : file_sizes) {
    byte_count += live_files.contains(name) ? 0 : size;
  }
  return byte_count;
}

bool ReplacedSnapshots::expire_snapshots(TimePoint flush_time) {
  const auto snapshots = list_old_snapshots(flush_time);
  for (const auto& snapshot : snapshots) {
    snapshot->expire();
  }
  const std::lock_guard guard(lock_);
  std::erase_if(entries_, [&](const Entry& entry) { return entry.is_old(flush_time); });
  return !snapshots.empty();
}

}  // namespace tenantdb::engine
