#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/executor/buffers.h"
#include "sql/executor/spilled_rows.h"

namespace tenantdb::sql {

// Passes the first row of each key, in order of arrival. Once its hash table is full, it defers the
// rows with other keys and removes their duplicates on disk.
class DistinctFilter {
 public:
  explicit DistinctFilter(Execution& execution) : execution_(execution), keys_(execution) {}

  // Returns whether the row passes now. `append_row` supplies its values if it is deferred.
  bool add_row(std::string_view key, absl::FunctionRef<void(std::vector<Value>&)> append_row);
  // Yields each deferred row that passes. Returns false if `consume` does.
  bool emit_deferred_rows(RowConsumer consume);

 private:
  Execution& execution_;
  KeySet keys_;
  std::optional<SpilledRows> deferred_rows_;  // Each holds its key, arrival and values.
  std::vector<Value> deferred_row_;
  std::uint64_t deferred_count_ = 0;
};

}  // namespace tenantdb::sql
