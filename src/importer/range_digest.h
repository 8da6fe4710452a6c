#pragma once

#include "importer/source/schema.h"

namespace tenantdb::importer {

// A hash of a multiset of rows of format_select().
class RangeDigest {
 public:
  explicit RangeDigest(const Table& table) : has_json_item_(table.has_virtual_json_column()) {}

  Result<void> add_row(std::span<const Field> row);

  struct Value {
    unsigned __int128 sum = 0;
    unsigned __int128 stored_sum = 0;  // Without the values of virtual columns.
    std::uint64_t row_count = 0;
    std::uint64_t byte_count = 0;

    bool operator==(const Value&) const = default;
  } value;

 private:
  bool has_json_item_;
  std::string buffer_;
};

}  // namespace tenantdb::importer
