#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

// The compactions that RocksDB does not choose by itself, as pure functions of the live files.
namespace tenantdb::engine {

inline constexpr int kLastLevel = 6;
inline constexpr std::size_t kLevel0CompactionFileCount = 4;

struct SstSummary {
  std::string name;
  int level = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t entry_bytes = 0;       // Keys and values, uncompressed.
  std::uint64_t max_sequence = 0;      // RocksDB's, not the account's.
  bool has_many_erasures = false;      // A range tombstone, or over a quarter of point tombstones.
  bool may_have_old_versions = false;  // False if all its keys have one sequence number.
};

struct CompactionPlan {
  std::vector<std::string> input_names;  // RocksDB adds the files that overlap them.
  int output_level = 0;
};

// Merges the newest files of level 0 into one, while they are small beside the next level. RocksDB
// would rewrite most of that level, because every flush starts at the empty key.
std::optional<CompactionPlan> plan_level0_merge(std::span<const SstSummary> files,
                                                std::uint64_t sst_file_bytes);

// Whether a rewrite of the last level's files by themselves could drop entries. RocksDB also
// rewrites each file that was ingested into that level, only to zero its sequence numbers.
bool has_obsolete_entries_in_last_level(std::span<const SstSummary> files);

// Whether the files hold enough beyond `live_bytes` of keys and values to be worth rewriting.
bool has_reclaimable_space(std::span<const SstSummary> files, std::uint64_t live_bytes,
                           std::uint64_t sst_file_bytes);

// The part of the files' size that is not due to `live_bytes`, if all entries compress alike.
std::uint64_t estimate_obsolete_bytes(std::span<const SstSummary> files, std::uint64_t live_bytes);

// Moves tombstones and new values into the next level, where they meet what they replace. It skips
// those that a snapshot at `oldest_snapshot_sequence` does not see.
std::optional<CompactionPlan> plan_reclamation(std::span<const SstSummary> files,
                                               std::uint64_t oldest_snapshot_sequence);

}  // namespace tenantdb::engine
