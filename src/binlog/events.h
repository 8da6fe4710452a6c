#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/binlog_position.h"
#include "sql/catalog/annotation.h"
#include "sql/catalog/definitions.h"

// The events of MariaDB's binlog, without checksums.
namespace tenantdb::binlog {

inline constexpr std::size_t kEventHeaderBytes = 19;

enum class EventType : std::uint8_t {
  kQuery = 2,
  kRotate = 4,
  kFormatDescription = 15,
  kCommit = 16,
  kTableMap = 19,
  kInsertRows = 23,
  kUpdateRows = 24,
  kDeleteRows = 25,
  kHeartbeat = 27,
  kGtid = 162,
};

struct Event {
  std::size_t get_size() const { return kEventHeaderBytes + body.size(); }

  EventType type;
  std::uint16_t flags = 0;
  std::uint32_t timestamp = 0;  // In seconds since 1970.
  std::string body;
};

struct SchemaStatement : sql::ReplicatedStatement {
  std::uint16_t database_collation_id = 0;  // Set for a stored program.
  bool names_database = false;              // `database` is its target, and may not exist.
};

// `end_offset` is 0 for an event that occupies no bytes of its file.
std::string encode_event(const Event& event, std::uint32_t server_id, std::uint64_t end_offset);

// Precedes the events of each file, and occupies none of its bytes.
Event make_format_event(std::uint32_t timestamp);
// A `timestamp` of 0 makes it the artificial event that starts a stream.
Event make_rotate_event(const sql::BinlogPosition& file, std::uint64_t offset,
                        std::uint32_t timestamp);
Event make_heartbeat_event(const sql::BinlogPosition& file);
// A standalone group is one statement, without a commit event.
Event make_gtid_event(const sql::BinlogPosition& commit, bool has_statements, bool is_standalone);
Event make_commit_event(Sequence sequence);
Event make_query_event(const SchemaStatement& statement);
Event make_table_map_event(const sql::Table& table, std::string_view database_name);
// The caller appends the row images. It ends its statement, and is applied without foreign key
// checks, cascades or check constraints.
Event make_rows_event(EventType type, const sql::Table& table);

}  // namespace tenantdb::binlog
