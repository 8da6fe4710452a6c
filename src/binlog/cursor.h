#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/binlog_position.h"

namespace tenantdb::binlog {

// How far a client has received the binlog. Any owner of the account can continue from it.
struct Cursor {
  static constexpr Sequence kEndless{UINT64_MAX};

  // For COM_BINLOG_DUMP. `end` is the binlog's current end. The errors explain the position.
  static Result<Cursor> open(const sql::BinlogPosition& end, std::string_view file_name,
                             std::uint64_t offset, const std::optional<std::string>& start_gtids);
  static Result<Cursor> decode(std::string_view bytes);

  std::string encode() const;
  sql::BinlogPosition get_file() const { return {source, file_start}; }
  // Fails unless the cursor denotes a point of the history that ends at `end`.
  Result<void> check_history(const sql::BinlogPosition& end) const;
  bool operator==(const Cursor&) const = default;

  sql::BinlogSource source;
  Sequence file_start{};                           // The current file begins after this commit.
  std::uint64_t offset = sql::kBinlogStartOffset;  // The client has the file up to here.
  // The last commit that is known to end at or before `offset`, and where it ends.
  Sequence commit{};
  std::uint64_t commit_end_offset = sql::kBinlogStartOffset;
  Sequence last_commit = kEndless;  // The stream ends after this one.
};

}  // namespace tenantdb::binlog
