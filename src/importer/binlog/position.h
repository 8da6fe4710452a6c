#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>

#include "importer/connection.h"

namespace tenantdb::importer {

struct BinlogPosition {
  std::string file;
  std::uint64_t offset = 0;

  // The text form is FILE:OFFSET.
  static Result<BinlogPosition> parse(std::string_view text);
  std::string to_string() const { return fmt::format("{}:{}", file, offset); }

  bool operator==(const BinlogPosition&) const = default;
  // A file's number can outgrow its six digits.
  std::strong_ordering operator<=>(const BinlogPosition& other) const {
    return std::forward_as_tuple(file.size(), file, offset) <=>
           std::forward_as_tuple(other.file.size(), other.file, other.offset);
  }
};

// The end of the binlog. A later snapshot can precede it, because a commit is logged first.
Result<BinlogPosition> read_end_position(Connection& source);
// The position of the connection's consistent snapshot, or without one that of the last commit.
Result<BinlogPosition> read_snapshot_position(Connection& source);

}  // namespace tenantdb::importer
