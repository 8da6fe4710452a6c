#include "importer/source/table_scan.h"

#include <algorithm>
#include <cstdlib>
#include <map>

#include "importer/row_text.h"

namespace tenantdb::importer {
namespace {

constexpr std::uint64_t kRangeBytes = 8 << 20;
// After this many attempts to start snapshots at one position, one connection fewer suffices.
constexpr std::size_t kAttemptsPerConnection = 20;

// Divides the interval of the keys evenly, which reads no rows.
Result<std::vector<RangeKey>> interpolate_bounds(Connection& source, const Table& table,
                                                 const std::string& key,
                                                 std::uint64_t range_count) {
  TDB_ASSIGN(const Row limits, source.query_row(fmt::format("SELECT MIN({0}), MAX({0}) FROM {1}",
                                                            key, table.quoted_name)));
  const RangeKey minimum = parse_range_key(limits[0]);
  const RangeKey maximum = parse_range_key(limits[1]);
  const RangeKey step = (maximum - minimum) / range_count + 1;
  std::vector<RangeKey> bounds;
  for (RangeKey bound = minimum + step; bound <= maximum; bound += step) {
    bounds.push_back(bound);
  }
  return bounds;
}

// Walks the index, so that the time under a lock is bounded however the keys are distributed.
Result<std::vector<RangeKey>> count_out_bounds(Connection& source, const Table& table,
                                               const std::string& key, std::uint64_t range_count) {
  std::vector<RangeKey> bounds;
  while (true) {
    TDB_ASSIGN(
        const auto rows,
        source.query_rows(fmt::format(
            "SELECT {0} FROM {1} WHERE {0} > {2} ORDER BY {0} LIMIT {3}, 1", key, table.quoted_name,
            bounds.empty() ? kLowestKey : bounds.back(), table.estimated_row_count / range_count)));
    if (rows.empty()) {
      return bounds;
    }
    bounds.push_back(parse_range_key(rows[0][0]));
  }
}

// Returns the first keys of all ranges but the first.
Result<std::vector<RangeKey>> find_bounds(Connection& source, const Table& table) {
  const std::uint64_t range_count = table.estimated_bytes / kRangeBytes + 1;
  if (!table.range_column || range_count == 1) {
    return std::vector<RangeKey>();
  }
  const std::string& key = table.columns[*table.range_column].quoted_name;
  return table.has_snapshots ? interpolate_bounds(source, table, key, range_count)
                             : count_out_bounds(source, table, key, range_count);
}

struct SharedSnapshot {
  BinlogPosition position;
  std::vector<std::size_t> worker_indexes;
};

// MariaDB cannot share a snapshot between connections, and a lock would stall the account. But
// snapshots with equal binlog positions are equal, so all connections start one at the same moment
// until no commit falls between them.
Result<SharedSnapshot> open_shared_snapshot(ConnectionPool& source) {
  for (std::size_t attempt = 0;; ++attempt) {
    for (Connection& connection : source) {
      TDB_TRY(connection.send_statement("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY"));
    }
    std::map<BinlogPosition, std::vector<std::size_t>> workers_by_position;
    for (std::size_t index = 0; index < source.size(); ++index) {
      TDB_ASSIGN(const BinlogPosition position, read_snapshot_position(source[index]));
      workers_by_position[position].push_back(index);
    }
    const auto largest = std::ranges::max_element(
        workers_by_position, {}, [](const auto& entry) { return entry.second.size(); });
    if (largest->second.size() + attempt / kAttemptsPerConnection >= source.size()) {
      return SharedSnapshot{largest->first, largest->second};
    }
  }
}

Result<void> read_rows(Connection& source, const TableRange& range, RangeSink& sink) {
  return source.stream_rows(range.query, [&sink](auto row) { return sink.add_row(row); });
}

Result<void> read_in_snapshot(Connection& source, const TableRange& range, RangeSink& sink,
                              const BinlogPosition& position) {
  // The rollback releases the table's metadata lock, for which DDL and all behind it would wait.
  TDB_TRY(source.execute("SAVEPOINT range_start"));
  const Result<void> result = read_rows(source, range, sink);
  const Result<void> released = source.execute("ROLLBACK TO range_start");
  TDB_TRY(result);
  TDB_TRY(released);
  return sink.finish_range(position);
}

Result<void> read_under_lock(Connection& source, const TableRange& range, RangeSink& sink) {
  TDB_TRY(source.execute(fmt::format("LOCK TABLES {} READ", range.table->quoted_name)));
  const Result<BinlogPosition> position = read_snapshot_position(source);
  const Result<void> result = position ? read_rows(source, range, sink) : position.error();
  const Result<void> released = source.execute("UNLOCK TABLES");
  TDB_TRY(result);
  TDB_TRY(released);
  return sink.finish_range(*position);
}

}  // namespace

RangeKey parse_range_key(const std::string& text) {
  return text.starts_with('-') ? RangeKey{std::strtoll(text.c_str(), nullptr, 10)}
                               : RangeKey{std::strtoull(text.c_str(), nullptr, 10)};
}

Result<bool> has_bounded_ranges(Connection& source, const Table& table,
                                std::uint64_t max_locked_bytes) {
  if (table.has_snapshots || table.estimated_bytes <= max_locked_bytes) {
    return true;
  }
  if (!table.range_column || std::ranges::count(table.columns, true, &Column::is_key) == 1) {
    return table.range_column.has_value();
  }
  // Rows with one value of the key's first column stay together. A step through the index that
  // finds its start again has found too many of them.
  const std::uint64_t step =
      table.estimated_row_count / (table.estimated_bytes / (max_locked_bytes + 1) + 1) + 1;
  for (RangeKey start = kLowestKey;;) {
    TDB_ASSIGN(
        const auto rows,
        source.query_rows(fmt::format(
            "SELECT {0} FROM {1} WHERE {0} >= {2} ORDER BY {0} LIMIT {3}, 1",
            table.columns[*table.range_column].quoted_name, table.quoted_name, start, step)));
    if (rows.empty()) {
      return true;
    }
    if (const RangeKey key = parse_range_key(rows[0][0]); std::exchange(start, key) == key) {
      return false;
    }
  }
}

Result<std::vector<TableRange>> plan_ranges(Connection& source,
                                            std::span<const Table* const> tables) {
  std::vector<TableRange> ranges;
  for (const Table* table : tables) {
    TDB_ASSIGN(const std::vector<RangeKey> bounds, find_bounds(source, *table));
    const std::string& key = table->columns[table->range_column.value_or(0)].quoted_name;
    for (std::size_t index = 0; index <= bounds.size(); ++index) {
      TableRange range{.table = table,
                       .query = format_select(*table) + " WHERE TRUE",
                       .estimated_bytes = table->estimated_bytes / (bounds.size() + 1)};
      if (index > 0) {
        range.first_key = bounds[index - 1];
        range.query += fmt::format(" AND {} >= {}", key, range.first_key);
      }
      if (index < bounds.size()) {
        range.query += fmt::format(" AND {} < {}", key, bounds[index]);
      }
      ranges.push_back(std::move(range));
    }
  }
  // The largest ranges start first, so that the workers end together. A group's ranges stay
  // adjacent, because an interruption loses every incomplete group.
  std::map<std::size_t, std::uint64_t> largest_bytes_by_group;
  for (const TableRange& range : ranges) {
    std::uint64_t& largest_bytes = largest_bytes_by_group[range.table->group];
    largest_bytes = std::max(largest_bytes, range.estimated_bytes);
  }
  std::ranges::stable_sort(ranges, std::greater<>(), [&](const TableRange& range) {
    const std::size_t group = range.table->group;
    return std::tuple(largest_bytes_by_group[group], group, range.estimated_bytes);
  });
  return ranges;
}

Result<void> scan_ranges(ConnectionPool& source, std::span<const TableRange> ranges,
                         SinkFactory make_sink, std::string_view phase_name,
                         ProgressListener& progress) {
  std::vector<std::size_t> snapshot_ranges;
  std::vector<std::size_t> locked_ranges;
  std::uint64_t total_bytes = 0;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    (ranges[index].table->has_snapshots ? snapshot_ranges : locked_ranges).push_back(index);
    total_bytes += ranges[index].estimated_bytes;
  }
  progress.begin_phase(phase_name, total_bytes);
  TDB_ASSIGN(const SharedSnapshot snapshot, open_shared_snapshot(source));
  const auto scan_range = [&](std::size_t worker_index, std::size_t range_index) -> Result<void> {
    const TableRange& range = ranges[range_index];
    Connection& connection = source[worker_index];
    const std::unique_ptr<RangeSink> sink = make_sink(worker_index, range_index);
    const Result<void> result = range.table->has_snapshots
                                    ? read_in_snapshot(connection, range, *sink, snapshot.position)
                                    : read_under_lock(connection, range, *sink);
    progress.add_work(range.estimated_bytes);
    if (result) {
      return {};
    }
    const Error error = make_error(result.error().code, "table {}: {}", range.table->quoted_name,
                                   result.error().message);
    if (error.code != ErrorCode::kNotFound) {
      return error;
    }
    progress.report_retry(error.message);
    return {};
  };
  TDB_TRY(run_on_workers(snapshot.worker_indexes.size(), snapshot_ranges.size(),
                         [&](std::size_t worker, std::size_t task) {
                           return scan_range(snapshot.worker_indexes[worker],
                                             snapshot_ranges[task]);
                         }));
  for (Connection& connection : source) {
    TDB_TRY(connection.execute("ROLLBACK"));
  }
  return run_on_workers(source.size(), locked_ranges.size(),
                        [&](std::size_t worker, std::size_t task) {
                          return scan_range(worker, locked_ranges[task]);
                        });
}

}  // namespace tenantdb::importer
