#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/result.h"
#include "changelog/checksum.h"
#include "txn/commit_pipeline.h"

// Encodes a transaction's changes as records, up to what only the sequencer can assign.
namespace tenantdb::txn {

struct CommitSummary {
  absl::InlinedVector<DatabaseId, 4> databases;  // Ascending.
  std::uint64_t record_bytes = 0;                // A close estimate.
  std::int64_t data_byte_change = 0;             // Without the drops.
  bool has_drops = false;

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

Result<CommitSummary> summarize_commit(const CommitRequest& request);

// Appends the parts to `output`, and calls `on_part` after each, which may empty `output`.
Result<void> build_parts(const CommitRequest& request, const CommitSummary& summary,
                         std::string& output,
                         absl::FunctionRef<Result<void>(const UnsealedPart&)> on_part);

}  // namespace tenantdb::txn
