#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <variant>

#include "importer/binlog/position.h"
#include "importer/connection.h"
#include "sql/parser/dialect.h"

struct st_mariadb_rpl;
struct st_mariadb_rpl_event;

namespace tenantdb::importer {

// Starts a transaction or a DDL statement, and so ends the previous one.
struct GroupStartEvent {};

struct StatementEvent {
  std::string_view default_database;
  std::string_view text;
  sql::Dialect dialect;
  std::uint32_t connection_id = 0;
};

// Defines `table_id` for the rest of the group.
struct TableMapEvent {
  std::uint64_t table_id = 0;
  std::string_view database;
  std::string_view table;
  std::string_view column_types;
  std::string_view column_metadata;
};

enum class RowOperation : std::uint8_t { kInsert, kUpdate, kDelete };

struct RowsEvent {
  std::uint64_t table_id = 0;
  RowOperation operation = RowOperation::kInsert;
  bool checks_foreign_keys = true;
  // Bitmaps of the columns in each row's first image, and in an update's second one.
  std::string_view first_columns;
  std::string_view second_columns;
  std::string_view images;
  bool is_readable = true;  // Otherwise only `table_id` is set.
};

// The source has had nothing to send for a second.
struct HeartbeatEvent {};

// std::monostate stands for an event that changes no data.
using BinlogEvent = std::variant<std::monostate, HeartbeatEvent, GroupStartEvent, StatementEvent,
                                 TableMapEvent, RowsEvent>;

// Reads a MariaDB server's binlog as a replica does, across files, and decompresses its events.
// Fails with kCorruption if the binlog cannot be read from the position, for example after a purge.
class BinlogStream {
 public:
  static Result<BinlogStream> open(const Endpoint& source, const BinlogPosition& start);

  // The event's views are valid until the next call. Requires: get_position() < `target`.
  Result<BinlogEvent> read_event(const BinlogPosition& target);
  // The end of the last event.
  const BinlogPosition& get_position() const { return position_; }
  // That of the last event, in Unix seconds.
  std::int64_t get_event_time() const;

 private:
  struct Deleter {
    void operator()(st_mariadb_rpl* replication) const;
    void operator()(st_mariadb_rpl_event* event) const;
  };

  Error describe_failure() const;
  Result<void> advance_position(std::uint32_t end_offset, const BinlogPosition& target);
  Result<BinlogEvent> read_rejected_event(const BinlogPosition& target);

  Connection connection_;
  std::unique_ptr<st_mariadb_rpl, Deleter> replication_;
  std::unique_ptr<st_mariadb_rpl_event, Deleter> event_;
  BinlogPosition position_;
};

}  // namespace tenantdb::importer
