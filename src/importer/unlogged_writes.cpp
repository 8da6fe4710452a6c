#include "importer/unlogged_writes.h"

#include <algorithm>

#include "importer/row_text.h"

namespace tenantdb::importer {
namespace {

// The total size of the tables that are compared within the pause.
constexpr std::uint64_t kMaxComparedBytes = 2 << 20;
constexpr std::uint64_t kMinTableBytes = 16 << 10;
// These two bound the work if an unlogged write has made a table larger.
constexpr std::uint64_t kMinRowBytes = 16;
constexpr Duration kStatementTimeout = 400ms;

// A time also changes without a write, as when InnoDB evicts the table or Aria flushes it. So it is
// ignored after this many comparisons have found no difference.
constexpr int kMaxTimeChangeCount = 2;
// Likewise a checksum, which depends on how each side converts a value to a string.
constexpr int kMaxChecksumMismatchCount = 2;

struct TableStatus {
  TableTimes times;
  std::uint64_t estimated_bytes = 0;
};

using TableStatuses = std::map<ObjectName, TableStatus>;
using RowLimits = std::vector<std::pair<const Table*, std::uint64_t>>;

Result<TableStatuses> read_statuses(ImportContext& context) {
  TDB_ASSIGN(const auto rows, query_each_database(context.source.front(),
                                                  R"(
      SELECT table_schema, table_name, create_time, update_time,
             IFNULL(IF(engine = 'MEMORY', table_rows * (avg_row_length + 16), data_length), 0)
      FROM information_schema.tables WHERE table_schema = {0} AND table_type = 'BASE TABLE')",
                                                  context.databases));
  TableStatuses statuses;
  for (const Row& row : rows) {
    statuses[{row[0], row[1]}] = {{row[2], row[3]},
                                  std::max<std::uint64_t>(std::stoull(row[4]), kMinTableBytes)};
  }
  return statuses;
}

// Prefers the tables whose update time has changed, and then the smallest.
RowLimits select_small_tables(CopyState& state, const Schema& schema, TableStatuses& statuses) {
  std::multimap<std::pair<bool, std::uint64_t>, const Table*> candidates;
  for (const auto& [name, table] : schema.tables) {
    const TableStatus& status = statuses[name];
    const CopiedTable& copy = *state.find_table(name);
    const bool is_unchanged = status.times.update_time == copy.times.update_time;
    // The source's estimate can be outdated.
    candidates.emplace(std::pair(is_unchanged, std::max(status.estimated_bytes, copy.max_bytes)),
                       &table);
  }
  RowLimits limits;
  std::uint64_t remaining_bytes = kMaxComparedBytes;
  for (const auto& [priority, table] : candidates) {
    if (const std::uint64_t byte_count = priority.second; byte_count <= remaining_bytes) {
      remaining_bytes -= byte_count;
      limits.emplace_back(table, byte_count / kMinRowBytes);
    }
  }
  return limits;
}

struct TableChecksum {
  std::uint64_t row_count = 0;
  std::string sum;

  bool operator==(const TableChecksum&) const = default;
};

// One round trip, and one row for each table: the source releases the locks if a reply takes a
// second to arrive. `prefix` precedes each statement.
Result<std::vector<TableChecksum>> hash_tables(Connection& connection, std::string_view prefix,
                                               const RowLimits& limits,
                                               absl::FunctionRef<Result<void>()> on_table) {
  std::string text;
  for (const auto& [table, row_limit] : limits) {
    text += fmt::format(
        "{}SELECT SQL_NO_CACHE COUNT(*) AS n, SUM(row_checksum) AS table_checksum FROM (SELECT "
        "CRC32(CONCAT_WS(',', IFNULL(CRC32({}), -1))) AS row_checksum FROM {} LIMIT {}) checksums;",
        prefix, fmt::join(list_select_items(*table), "), -1), IFNULL(CRC32("), table->quoted_name,
        row_limit);
  }
  std::vector<TableChecksum> checksums;
  TDB_TRY(connection.stream_rows(text, [&](std::span<const Field> row) {
    checksums.push_back(
        {std::stoull(std::string(row[0].value())), std::string(row[1].value_or(""))});
    return on_table();
  }));
  return checksums;
}

// Returns whether each table that it could read completely is equal.
Result<std::map<const Table*, bool>> compare_small_tables(ImportContext& context,
                                                          const RowLimits& limits,
                                                          TableLock& lock) {
  std::map<const Table*, bool> outcomes;
  if (limits.empty()) {
    return outcomes;
  }
  const auto source = hash_tables(
      lock.get_connection(),
      fmt::format("SET STATEMENT max_statement_time = {} FOR ", to_seconds(kStatementTimeout)),
      limits, [] { return Result<void>(); });
  if (source.has_error(ErrorCode::kLockTimeout)) {
    return outcomes;
  }
  TDB_TRY(source);
  TDB_ASSIGN(const auto destination, hash_tables(context.destination.front(), "", limits,
                                                 [&lock] { return lock.renew_if_due(); }));
  for (std::size_t index = 0; index < limits.size(); ++index) {
    if (const TableChecksum& expected = source->at(index);
        expected.row_count < limits[index].second) {
      outcomes[limits[index].first] = expected == destination.at(index);
    }
  }
  return outcomes;
}

}  // namespace

Result<void> record_table_times(ImportContext& context, std::span<const Table* const> tables) {
  TDB_ASSIGN(const BinlogPosition position, read_snapshot_position(context.source.front()));
  TDB_ASSIGN(TableStatuses statuses, read_statuses(context));
  for (const Table* table : tables) {
    CopiedTable& copy = *context.state.find_table(table->name);
    copy.times = statuses[table->name].times;
    copy.times_position = position;
  }
  return {};
}

Result<bool> check_for_unlogged_writes(ImportContext& context, const Schema& schema,
                                       TableLock& lock) {
  const auto report_table = [&context](const ObjectName& name, std::string_view finding) {
    context.progress.report_retry(
        fmt::format("table {} {}; a session may have sql_log_bin=0", name.to_quoted(), finding));
  };
  TDB_ASSIGN(TableStatuses statuses, read_statuses(context));
  TDB_TRY(lock.renew_if_due());
  for (const auto& [name, status] : statuses) {
    if (!schema.tables.contains(name)) {
      report_table(name, "is new");
      return false;
    }
  }
  TDB_ASSIGN(
      const auto outcomes,
      compare_small_tables(context, select_small_tables(context.state, schema, statuses), lock));
  // A logged write explains a new update time, also in the tables that its cascades reach.
  std::map<std::size_t, BinlogPosition> write_positions_by_group;
  for (const auto& [name, table] : schema.tables) {
    BinlogPosition& position = write_positions_by_group[table.group];
    position = std::max(position, context.state.find_table(name)->last_write_position);
  }
  bool is_complete = true;
  for (const auto& [name, table] : schema.tables) {
    CopiedTable& copy = *context.state.find_table(name);
    const TableTimes& times = statuses[name].times;
    const auto outcome = outcomes.find(&table);
    const bool has_unexplained_update =
        outcome == outcomes.end() && times.update_time != copy.times.update_time &&
        write_positions_by_group[table.group] <= copy.times_position;
    if (outcome != outcomes.end() && !outcome->second &&
        ++copy.checksum_mismatch_count <= kMaxChecksumMismatchCount) {
      report_table(name, "differs from the source at the switch");
      copy.is_compared = false;
    } else if ((has_unexplained_update || times.create_time != copy.times.create_time) &&
               ++copy.time_change_count <= kMaxTimeChangeCount) {
      report_table(name, "has a new CREATE_TIME or UPDATE_TIME that the binlog does not explain");
      copy.is_compared = false;
    }
    is_complete &= copy.is_compared;
  }
  return is_complete;
}

}  // namespace tenantdb::importer
