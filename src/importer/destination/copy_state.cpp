#include "importer/destination/copy_state.h"

#include <algorithm>
#include <set>

#include "importer/row_text.h"
#include "importer/source/account.h"

namespace tenantdb::importer {
namespace {

// The layout belongs to the format version of ImportRecord.
constexpr std::string_view kCreateStatements = R"(
    CREATE DATABASE IF NOT EXISTS {0} COLLATE utf8mb4_bin;
    CREATE TABLE IF NOT EXISTS {0}.binlog (id INT PRIMARY KEY, applied_position TEXT);
    CREATE TABLE IF NOT EXISTS {0}.ranges (
      database_name VARCHAR(64), table_name VARCHAR(64), first_key DECIMAL(20), read_position TEXT,
      schema_position TEXT, definition_hash BIGINT UNSIGNED,
      PRIMARY KEY (database_name, table_name, first_key)))";

}  // namespace

bool CopiedTable::has_position_after(const BinlogPosition& end) const {
  return std::ranges::any_of(range_positions,
                             [&end](const auto& entry) { return entry.second > end; });
}

Result<CopyState> CopyState::load(Connection& destination) {
  TDB_TRY(destination.execute(fmt::format(kCreateStatements, kStateDatabase)));
  CopyState state;
  // The locks wait for a commit that an interrupted run has left in flight.
  TDB_ASSIGN(const auto positions,
             destination.query_rows(
                 fmt::format("SELECT applied_position FROM {}.binlog FOR UPDATE", kStateDatabase)));
  for (const Row& row : positions) {
    TDB_ASSIGN(state.applied_position_, BinlogPosition::parse(row[0]));
  }
  TDB_ASSIGN(const auto ranges, destination.query_rows(fmt::format(
                                    "SELECT * FROM {}.ranges FOR UPDATE", kStateDatabase)));
  for (const Row& row : ranges) {
    CopiedTable& table = state.tables_[{row[0], row[1]}];
    TDB_ASSIGN(table.range_positions[parse_range_key(row[2])], BinlogPosition::parse(row[3]));
    TDB_ASSIGN(table.schema_position, BinlogPosition::parse(row[4]));
    table.definition_hash = std::stoull(row[5]);
  }
  return state;
}

CopiedTable* CopyState::find_table(const ObjectName& name) {
  const auto entry = tables_.find(name);
  return entry != tables_.end() ? &entry->second : nullptr;
}

Result<void> CopyState::add_tables(Connection& destination, CopiedTables tables) {
  std::vector<std::string> rows;
  for (const auto& [name, table] : tables) {
    for (const auto& [first_key, position] : table.range_positions) {
      rows.push_back(fmt::format("({},{},{},{},{},{})", quote_text(name.database),
                                 quote_text(name.name), first_key, quote_text(position.to_string()),
                                 quote_text(table.schema_position.to_string()),
                                 table.definition_hash));
    }
  }
  TDB_TRY(destination.execute(
      fmt::format("INSERT INTO {}.ranges VALUES {}", kStateDatabase, fmt::join(rows, ","))));
  tables_.merge(tables);
  return {};
}

Result<void> CopyState::remove_tables(Connection& destination, const Schema& schema,
                                      absl::FunctionRef<bool(const Table&)> is_selected) {
  std::set<std::size_t> groups;
  for (const auto& [name, table] : schema.tables) {
    if (is_selected(table)) {
      groups.insert(table.group);
    }
  }
  std::string statements = "BEGIN;";
  std::erase_if(tables_, [&](const auto& entry) {
    const ObjectName& name = entry.first;
    const auto table = schema.tables.find(name);
    if (table != schema.tables.end() && !groups.contains(table->second.group)) {
      return false;
    }
    statements += fmt::format("DELETE FROM {}.ranges WHERE database_name = {} AND table_name = {};",
                              kStateDatabase, quote_text(name.database), quote_text(name.name));
    return true;
  });
  return destination.execute(statements + "COMMIT");
}

Result<void> CopyState::commit_position(Connection& destination, const BinlogPosition& position) {
  TDB_TRY(destination.execute(fmt::format("REPLACE INTO {}.binlog VALUES (1, {}); COMMIT",
                                          kStateDatabase, quote_text(position.to_string()))));
  applied_position_ = position;
  return {};
}

}  // namespace tenantdb::importer
