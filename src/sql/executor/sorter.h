#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/buffers.h"
#include "sql/executor/spilled_rows.h"

namespace tenantdb::sql {

// A stable sort that keeps only the first `row_limit` rows, in memory proportional to that limit.
// Beyond a quarter of the statement's memory, it continues on disk.
class Sorter {
 public:
  Sorter(Execution& execution, std::span<const SortKey> keys, std::span<const Slot> saved_slots,
         std::uint64_t row_limit);

  // Adds the row that is in the slots.
  void add_row();
  // Restores each row to the slots in turn. Returns false if `consume` does.
  bool emit_rows(Continuation consume);

 private:
  struct Entry {
    std::string_view key;
    const Value* values;
    std::uint64_t arrival;
  };

  bool precedes(const Entry& left, const Entry& right);
  void discard_excess_rows();
  void spill_rows();

  Execution& execution_;
  const std::span<const SortKey> keys_;
  const std::span<const Slot> saved_slots_;
  const std::uint64_t row_limit_;
  std::unique_ptr<OperatorMemory> memory_;
  std::vector<Entry> entries_;
  std::unique_ptr<SpilledRows> spilled_rows_;
  std::uint64_t row_count_ = 0;
  std::string key_;
  std::string_view cutoff_key_;  // Unless empty, no row with this key or a later one is needed.
};

}  // namespace tenantdb::sql
