#include "engine/rocksdb/compaction_plan.h"

#include <algorithm>
#include <tuple>

namespace tenantdb::engine {
namespace {

constexpr std::size_t kMinMergedFileCount = 3;
// A merge within level 0 rewrites at most this fraction of the next level's size.
constexpr std::uint64_t kLevel0SizeDivisor = 8;
constexpr std::uint64_t kReclaimableSpaceDivisor = 10;
// These are fractions of `sst_file_bytes`. Below them, the fixed cost of a compaction dominates.
constexpr std::uint64_t kMinReclaimableSizeDivisor = 16;
constexpr std::uint64_t kMinNextLevelSizeDivisor = 2;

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

std::uint64_t sum_bytes(std::span<const SstSummary> files, std::uint64_t SstSummary::*member) {
  std::uint64_t byte_count = 0;
  for (const SstSummary& file : files) {
    byte_count += file.*member;
  }
  return byte_count;
}

}  // namespace

std::optional<CompactionPlan> plan_level0_merge(std::span<const SstSummary> files,
                                                std::uint64_t sst_file_bytes) {
  const int next_level = find_next_level(files, 0);
  std::vector<const SstSummary*> level0_files;
  std::uint64_t remaining_bytes = 0;
  for (const SstSummary& file : files) {
    if (file.level == 0) {
      level0_files.push_back(&file);
    } else if (file.level == next_level) {
      remaining_bytes += file.file_bytes / kLevel0SizeDivisor;
    }
  }
  if (remaining_bytes < sst_file_bytes / kMinNextLevelSizeDivisor / kLevel0SizeDivisor) {
    return std::nullopt;
  }
  std::ranges::stable_sort(level0_files, std::greater(), &SstSummary::max_sequence);
  CompactionPlan plan;
  for (const SstSummary* file : level0_files) {
    if (file->file_bytes > remaining_bytes) {
      break;
    }
    remaining_bytes -= file->file_bytes;
    plan.input_names.push_back(file->name);
  }
  if (level0_files.size() < kLevel0CompactionFileCount ||
      plan.input_names.size() < kMinMergedFileCount) {
    return std::nullopt;
  }
  return plan;
}

bool has_obsolete_entries_in_last_level(std::span<const SstSummary> files) {
  return std::ranges::any_of(files, [](const SstSummary& file) {
    return file.level == kLastLevel && (file.may_have_old_versions || file.has_many_erasures);
  });
}

bool has_reclaimable_space(std::span<const SstSummary> files, std::uint64_t live_bytes,
                           std::uint64_t sst_file_bytes) {
  const std::uint64_t entry_bytes = sum_bytes(files, &SstSummary::entry_bytes);
  return entry_bytes - std::min(entry_bytes, live_bytes) >
         std::max(sst_file_bytes / kMinReclaimableSizeDivisor,
                  live_bytes / kReclaimableSpaceDivisor);
}

std::uint64_t estimate_obsolete_bytes(std::span<const SstSummary> files, std::uint64_t live_bytes) {
  const std::uint64_t entry_bytes = sum_bytes(files, &SstSummary::entry_bytes);
  if (entry_bytes <= live_bytes) {
    return 0;
  }
  const double fraction =
      static_cast<double>(entry_bytes - live_bytes) / static_cast<double>(entry_bytes);
  return static_cast<std::uint64_t>(fraction *
                                    static_cast<double>(sum_bytes(files, &SstSummary::file_bytes)));
}

std::optional<CompactionPlan> plan_reclamation(std::span<const SstSummary> files,
                                               std::uint64_t oldest_snapshot_sequence) {
  // Files with many erasures go first, from the top. The others go from the bottom, because from
  // the top each flush would rewrite every level.
  const auto get_priority = [](const SstSummary& file) {
    return std::tuple(file.has_many_erasures, file.has_many_erasures ? -file.level : file.level,
                      file.max_sequence);
  };
  const SstSummary* input = nullptr;
  for (const SstSummary& file : files) {
    if ((file.has_many_erasures || file.level < kLastLevel) &&
        file.max_sequence <= oldest_snapshot_sequence &&
        (input == nullptr || get_priority(file) > get_priority(*input))) {
      input = &file;
    }
  }
  if (input == nullptr) {
    return std::nullopt;
  }
  return CompactionPlan{{input->name}, find_next_level(files, input->level)};
}

}  // namespace tenantdb::engine
