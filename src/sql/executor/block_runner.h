#pragma once

#include <cstdint>
#include <limits>

#include "sql/executor/execution.h"

namespace tenantdb::sql {

inline constexpr std::uint64_t kNoRowLimit = std::numeric_limits<std::uint64_t>::max();

struct BlockResult {
  bool is_complete = true;  // False if the consumer has ended the block.
  std::uint64_t found_rows = 0;
};

// `default_limit` applies if the block has no LIMIT. Without `evaluates_outputs`, `consume` gets
// empty rows, and evaluates them itself.
BlockResult run_block(const QueryBlock& block, Execution& execution, RowConsumer consume,
                      std::uint64_t default_limit = kNoRowLimit, bool evaluates_outputs = true);
// Leaves the block's LIMIT to `consume`.
void run_block_without_limit(const QueryBlock& block, Execution& execution, RowConsumer consume);

// Whether the block needs to sort for its ORDER BY, given the order in which its join runs.
bool needs_sort(const QueryBlock& block, const JoinOrder& order);
// Whether the rows of each group leave the join together.
bool has_ordered_groups(const QueryBlock& block, const JoinOrder& order);

}  // namespace tenantdb::sql
