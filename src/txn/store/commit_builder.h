#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"
#include "changelog/checksum.h"
#include "changelog/fragment.h"
#include "txn/commit_pipeline.h"

// Encodes a transaction's changes as records, up to what only the sequencer can assign.
namespace tenantdb::txn {

struct CommitSummary {
  absl::InlinedVector<DatabaseId, 4> databases;  // Ascending.
  std::uint64_t record_bytes = 0;                // A close estimate.
  std::int64_t data_byte_change = 0;             // Without the dropped databases.
  // Its part in kScheduleSpace: an event's checkpoint, which the storage limit must not refuse.
  std::int64_t schedule_byte_change = 0;
  bool has_drops = false;
  bool has_writes = false;
  bool uses_deletion_margin = false;
  bool uses_disk_allowance = false;

  bool frees_space() const { return has_drops || data_byte_change < 0; }
};

// A record whose header is still blank.
struct UnsealedPart {
  DatabaseId database{};
  std::size_t size = 0;
  bool is_first_of_database = false;  // This part holds all of the database's drops.
  bool is_last = false;
  changelog::Checksum checksum_change;  // Without the drops.
  std::uint64_t body_hash = 0;
};

using StagedWritesByDatabase = std::map<DatabaseId, changelog::StagedWrites>;

Result<void> check_part_size(std::size_t byte_count);
Result<CommitSummary> summarize_commit(const CommitRequest& request);

using UnsealedParts = absl::InlinedVector<UnsealedPart, 2>;

// Appends the parts to `output`. With `staged`, they refer to it instead of holding the writes.
Result<UnsealedParts> build_parts(const CommitRequest& request, const CommitSummary& summary,
                                  const StagedWritesByDatabase* staged, std::string& output);

}  // namespace tenantdb::txn
