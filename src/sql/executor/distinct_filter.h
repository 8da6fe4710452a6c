#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/executor/buffers.h"
#include "sql/executor/spilled_rows.h"

namespace tenantdb::sql {

// Passes the first row of each DISTINCT key, in order of arrival. Once its hash table is full, it
// defers the rows with other keys and removes their duplicates on disk.
class DistinctFilter {
 public:
  DistinctFilter(const QueryBlock& block, Execution& execution)
      : block_(block), execution_(execution), keys_(execution) {}

  // Returns whether the row that is in the slots passes now.
  bool add_row();
  // Restores each deferred row that passes to the slots in turn, until `consume` returns false.
  void emit_deferred_rows(Continuation consume);

 private:
  const QueryBlock& block_;
  Execution& execution_;
  KeySet keys_;
  std::string key_;
  std::optional<SpilledRows> deferred_rows_;  // Each holds its key, arrival and input slots.
  std::vector<Value> deferred_row_;
  std::uint64_t deferred_count_ = 0;
};

}  // namespace tenantdb::sql
