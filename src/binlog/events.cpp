#include "binlog/events.h"

#include <zlib.h>

#include "base/coding.h"
#include "base/hash.h"
#include "binlog/row_encoding.h"
#include "sql/parser/dialect.h"
#include "sql/types/temporal.h"

namespace tenantdb::binlog {
namespace {

enum EventFlag : std::uint16_t { kSuppressUse = 0x08, kArtificial = 0x20 };
enum GtidFlag : std::uint8_t { kStandalone = 0x01, kDdl = 0x20 };
enum RowsFlag : std::uint16_t {
  kStatementEnd = 0x01,
  kNoForeignKeyChecks = 0x02,
  kNoCheckConstraints = 0x80,
};
enum SessionOption : std::uint32_t {
  kExplicitTimestampDefaults = 1U << 24,
  kForeignKeyChecksOff = 1U << 26,
};
enum class QueryVariable : std::uint8_t {
  kOptions = 0,
  kSqlMode = 1,
  kAutoIncrement = 3,
  kCollations = 4,
  kTimeZone = 5,
  kDatabaseCollation = 8,
  kMicroseconds = 128,
};

constexpr std::uint16_t kBinlogVersion = 4;
constexpr std::size_t kServerVersionBytes = 50;
constexpr std::size_t kEventTypeCount = 171;
constexpr std::size_t kChecksumBytes = 4;
constexpr std::size_t kGtidBodyBytes = 19;
// The sizes of the fixed parts that follow the common header.
constexpr std::pair<EventType, std::size_t> kPostHeaderBytes[] = {
    {EventType::kQuery, 13},
    {EventType::kRotate, 8},
    {EventType::kFormatDescription, 57 + kEventTypeCount},
    {EventType::kTableMap, 8},
    {EventType::kInsertRows, 8},
    {EventType::kUpdateRows, 8},
    {EventType::kDeleteRows, 8},
    {EventType::kGtid, kGtidBodyBytes}};

template <typename... Fields>
void append_fields(std::string& output, Fields... fields) {
  (append_fixed(output, fields), ...);
}

void append_name(std::string& output, std::string_view name) {
  append_fixed(output, static_cast<std::uint8_t>(name.size()));
  output.append(name);
}

// Readers cache a table map by its 48-bit identifier, so each version has its own. MariaDB uses 32
// of the bits, and reserves 0 and the highest values.
void append_table_id(std::string& output, const sql::Table& table) {
  std::string key;
  append_fields(key, table.database, table.row_space, table.version);
  append_fields(output, static_cast<std::uint32_t>(compute_hash64(key) >> 34 | 1U << 30),
                std::uint16_t{0});
}

std::string encode_query_variables(const SchemaStatement& statement) {
  using enum QueryVariable;
  std::string output;
  append_fields(
      output, kOptions,
      std::uint32_t{kExplicitTimestampDefaults |
                    (statement.checks_foreign_keys ? SessionOption{} : kForeignKeyChecksOff)},
      kSqlMode, statement.sql_mode, kAutoIncrement, statement.auto_increment_increment,
      statement.auto_increment_offset, kCollations, statement.client_collation_id,
      statement.connection_collation_id, statement.server_collation_id, kTimeZone);
  const bool is_utc = statement.time_zone == "SYSTEM" || statement.time_zone == "UTC";
  append_name(output, is_utc ? "+00:00" : statement.time_zone);
  if (statement.database_collation_id != 0) {
    append_fields(output, kDatabaseCollation, statement.database_collation_id);
  }
  append_fields(output, kMicroseconds,
                static_cast<std::uint32_t>(statement.start_time % sql::kMicrosecondsPerSecond));
  output.pop_back();  // The field has three bytes.
  return output;
}

}  // namespace

std::string encode_event(const Event& event, std::uint32_t server_id, std::uint64_t end_offset) {
  std::string output;
  output.reserve(event.get_size());
  append_fields(output, event.timestamp, event.type, server_id,
                static_cast<std::uint32_t>(event.get_size()),
                static_cast<std::uint32_t>(end_offset), event.flags);
  output.append(event.body);
  if (event.type == EventType::kFormatDescription) {
    output.resize(output.size() - kChecksumBytes);
    append_fixed(output, static_cast<std::uint32_t>(crc32_z(
                             0, reinterpret_cast<const Bytef*>(output.data()), output.size())));
  }
  return output;
}

Event make_format_event(std::uint32_t timestamp) {
  Event event{.type = EventType::kFormatDescription, .timestamp = timestamp};
  append_fixed(event.body, kBinlogVersion);
  event.body.append(sql::kServerVersion).resize(sizeof kBinlogVersion + kServerVersionBytes);
  // A creation time would tell the replica that its primary has restarted.
  append_fields(event.body, std::uint32_t{0}, static_cast<std::uint8_t>(kEventHeaderBytes));
  std::string sizes(kEventTypeCount, '\0');
  for (const auto& [type, byte_count] : kPostHeaderBytes) {
    sizes[to_number(type) - 1] = static_cast<char>(byte_count);
  }
  // The algorithm 0 says that no other event has a checksum.
  event.body.append(sizes).append(1 + kChecksumBytes, '\0');
  return event;
}

Event make_rotate_event(const sql::BinlogPosition& file, std::uint64_t offset,
                        std::uint32_t timestamp) {
  Event event{EventType::kRotate, timestamp == 0 ? kArtificial : EventFlag{}, timestamp};
  append_fixed(event.body, offset);
  event.body.append(file.format_file_name());
  return event;
}

Event make_heartbeat_event(const sql::BinlogPosition& file) {
  return {.type = EventType::kHeartbeat, .body = file.format_file_name()};
}

Event make_gtid_event(const sql::BinlogPosition& commit, bool has_statements, bool is_standalone) {
  Event event{EventType::kGtid, kSuppressUse};
  append_fields(event.body, commit.sequence, commit.source.domain_id,
                static_cast<std::uint8_t>((has_statements ? kDdl : GtidFlag{}) |
                                          (is_standalone ? kStandalone : GtidFlag{})));
  event.body.resize(kGtidBodyBytes);
  return event;
}

Event make_commit_event(Sequence sequence) {
  Event event{EventType::kCommit};
  append_fixed(event.body, sequence);
  return event;
}

Event make_query_event(const SchemaStatement& statement) {
  Event event{EventType::kQuery, statement.names_database ? kSuppressUse : EventFlag{},
              static_cast<std::uint32_t>(statement.start_time / sql::kMicrosecondsPerSecond)};
  const std::string variables = encode_query_variables(statement);
  append_fields(event.body, /*thread_id*/ std::uint32_t{0}, /*duration*/ std::uint32_t{0},
                static_cast<std::uint8_t>(statement.database.size()),
                /*error_code*/ std::uint16_t{0}, static_cast<std::uint16_t>(variables.size()));
  event.body.append(variables).append(statement.database).append(1, '\0').append(statement.text);
  return event;
}

Event make_table_map_event(const sql::Table& table, std::string_view database_name) {
  constexpr std::uint16_t kHasExactBitLengths = 1;
  Event event{EventType::kTableMap};
  append_table_id(event.body, table);
  append_fixed(event.body, kHasExactBitLengths);
  for (const std::string_view name : {database_name, std::string_view(table.definition->name)}) {
    append_name(event.body, name);
    event.body.push_back('\0');
  }
  append_column_descriptions(event.body, *table.definition);
  return event;
}

Event make_rows_event(EventType type, const sql::Table& table) {
  Event event{type};
  append_table_id(event.body, table);
  append_fixed(event.body,
               std::uint16_t{kStatementEnd | kNoForeignKeyChecks | kNoCheckConstraints});
  append_column_selection(event.body, table.definition->columns.size(),
                          type == EventType::kUpdateRows ? 2 : 1);
  return event;
}

}  // namespace tenantdb::binlog
