#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "importer/binlog/position.h"
#include "importer/progress.h"
#include "importer/source/schema.h"

namespace tenantdb::importer {

// A value of Table::range_column. kLowestKey precedes all of them.
using RangeKey = __int128;
inline constexpr RangeKey kLowestKey = INT64_MIN;

RangeKey parse_range_key(const std::string& text);

// The rows of a table from `first_key` up to that of its next range.
struct TableRange {
  const Table* table = nullptr;
  RangeKey first_key = kLowestKey;
  std::string query;  // It returns the same text on the source and on the destination.
  std::uint64_t estimated_bytes = 0;
};

// Divides large tables, so that several workers share them and no table stays locked for long.
Result<std::vector<TableRange>> plan_ranges(Connection& source,
                                            std::span<const Table* const> tables);

// Whether `table` can be read without holding a lock for more than about `max_locked_bytes`.
Result<bool> has_bounded_ranges(Connection& source, const Table& table,
                                std::uint64_t max_locked_bytes);

// Receives one range. If concurrent DDL prevents reading it, finish_range() is not called.
class RangeSink {
 public:
  virtual ~RangeSink() = default;

  // The table's writers wait during these calls unless it has snapshots.
  virtual Result<void> add_row(std::span<const Field> row) = 0;
  // The rows were the range's contents at exactly `position`.
  virtual Result<void> finish_range(const BinlogPosition& position) = 0;
};

using SinkFactory = absl::FunctionRef<std::unique_ptr<RangeSink>(std::size_t worker_index,
                                                                 std::size_t range_index)>;

// Reads `ranges` in parallel, as the phase `phase_name`. All tables with snapshots are read at one
// position and without locks. Each other range is read under a lock, at a position of its own.
Result<void> scan_ranges(ConnectionPool& source, std::span<const TableRange> ranges,
                         SinkFactory make_sink, std::string_view phase_name,
                         ProgressListener& progress);

}  // namespace tenantdb::importer
