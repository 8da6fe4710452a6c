#include "engine/rocksdb/compaction_plan.h"

#include <algorithm>

namespace tenantdb::engine {
namespace {

// Level 0 goes into the next level once it has this fraction of that level's size.
constexpr std::uint64_t kLevel0SizeDivisor = 8;
constexpr std::uint64_t kReclaimableSpaceDivisor = 10;
constexpr std::uint64_t kMinReclaimableBytes = std::uint64_t{64} << 10;

// The first level below `level` that has a file, or else the last one.
int find_next_level(std::span<const SstSummary> files, int level) {
  int next_level = kLastLevel;
  for (const SstSummary& file : files) {
    if (file.level > level) {
      next_level = std::min(next_level, file.level);
    }
  }
  return next_level;
}

}  // namespace

std::optional<CompactionPlan> plan_level0_merge(std::span<const SstSummary> files) {
  const int next_level = find_next_level(files, 0);
  CompactionPlan plan;
  std::uint64_t level0_bytes = 0;
  std::uint64_t next_level_bytes = 0;
  for (const SstSummary& file : files) {
    if (file.level == 0) {
      plan.input_names.push_back(file.name);
      level0_bytes += file.file_bytes;
    } else if (file.level == next_level) {
      next_level_bytes += file.file_bytes;
    }
  }
  if (plan.input_names.size() < kLevel0CompactionFileCount ||
      level0_bytes > next_level_bytes / kLevel0SizeDivisor) {
    return std::nullopt;
  }
  return plan;
}

bool has_reclaimable_space(std::span<const SstSummary> files, std::uint64_t live_bytes) {
  std::uint64_t entry_bytes = 0;
  for (const SstSummary& file : files) {
    entry_bytes += file.entry_bytes;
  }
  return entry_bytes - std::min(entry_bytes, live_bytes) >
         std::max(kMinReclaimableBytes, live_bytes / kReclaimableSpaceDivisor);
}

std::optional<CompactionPlan> plan_reclamation(std::span<const SstSummary> files,
                                               std::uint64_t oldest_snapshot_sequence) {
  const SstSummary* highest = nullptr;
  for (const SstSummary& file : files) {
    if (file.has_many_erasures && file.max_sequence <= oldest_snapshot_sequence &&
        (highest == nullptr || file.level < highest->level)) {
      highest = &file;
    }
  }
  if (highest == nullptr) {
    return std::nullopt;
  }
  return CompactionPlan{{highest->name}, find_next_level(files, highest->level)};
}

}  // namespace tenantdb::engine
