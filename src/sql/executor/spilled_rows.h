#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// Rows in key order, in bounded memory. They are the write set of a private transaction that never
// commits, which spills sorted runs to disk and merges them when it is read.
class SpilledRows {
 public:
  SpilledRows(Execution& execution, std::size_t column_count);

  // Rows with equal keys are ordered by `arrival`, which must be unique.
  void add_row(std::string_view key, std::uint64_t arrival, std::span<const Value> row);
  // Yields the rows whose keys start with `key_prefix`. Returns false if `consume` does.
  bool emit_rows(RowConsumer consume, std::string_view key_prefix = {});

 private:
  Execution& execution_;
  const std::size_t column_count_;
  const std::unique_ptr<txn::Transaction> transaction_;
  std::string key_;
  std::string value_;
};

}  // namespace tenantdb::sql
