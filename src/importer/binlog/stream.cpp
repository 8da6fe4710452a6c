#include "importer/binlog/stream.h"

#include <errmsg.h>
#include <mysql.h>
// This header needs the previous one.
#include <mariadb_rpl.h>

#include <zlib.h>

#include <random>

#include "base/coding.h"

namespace tenantdb::importer {
namespace {

// Capability 4 selects GTID events. The heartbeat, in nanoseconds, lets the source notice a closed
// stream. The stream is not read while tables are compared, hence the long write timeout.
constexpr std::string_view kReplicaSettings =
    "SET @mariadb_slave_capability = 4, @master_binlog_checksum = 'NONE', "
    "@master_heartbeat_period = 1000000000, net_write_timeout = 86400";

constexpr std::size_t kHeaderBytes = 19;

// The source disconnects a replica whose id another one presents, so this avoids the usual ones.
std::uint32_t generate_server_id() {
  return std::random_device()() | 0xF000'0000U;
}

std::string_view make_view(const void* data, std::size_t size) {
  return {static_cast<const char*>(data), data != nullptr ? size : 0};
}

std::string_view make_view(const MARIADB_STRING& text) {
  return make_view(text.str, text.length);
}

// The status variables start with the session's flags and its sql_mode, each after a one-byte code.
sql::Dialect read_dialect(std::string_view status_variables) {
  ByteReader reader(status_variables);
  reader.read_bytes(1 + sizeof(std::uint32_t) + 1);
  const auto mode = reader.read_fixed<std::uint64_t>();
  return {.ansi_quotes = (mode & MODE_ANSI_QUOTES) != 0,
          .no_backslash_escapes = (mode & MODE_NO_BACKSLASH_ESCAPES) != 0};
}

// libmariadb 3.3 misreads both fields of every rotation but the stream's first.
BinlogPosition read_rotation(const MARIADB_RPL_EVENT& event) {
  const std::string_view bytes =
      make_view(event.raw_data, event.raw_data_size).substr(event.raw_data_ofs);
  const std::size_t checked_bytes = bytes.size() - sizeof(std::uint32_t);
  const bool has_checksum = crc32_z(0, event.raw_data + event.raw_data_ofs, checked_bytes) ==
                            load_fixed<std::uint32_t>(bytes.data() + checked_bytes);
  ByteReader body((has_checksum ? bytes.substr(0, checked_bytes) : bytes).substr(kHeaderBytes));
  const auto offset = body.read_fixed<std::uint64_t>();
  return {std::string(body.get_remaining()), offset};
}

RowsEvent convert_rows_event(const st_mariadb_rpl_rows_event& rows) {
  const std::size_t bitmap_bytes = (rows.column_count + 7) / 8;
  return {.table_id = rows.table_id,
          .operation = rows.type == WRITE_ROWS    ? RowOperation::kInsert
                       : rows.type == UPDATE_ROWS ? RowOperation::kUpdate
                                                  : RowOperation::kDelete,
          .checks_foreign_keys = (rows.flags & NO_FOREIGN_KEY_CHECKS_F) == 0,
          .first_columns = make_view(rows.column_bitmap, bitmap_bytes),
          .second_columns = make_view(rows.column_update_bitmap, bitmap_bytes),
          .images = make_view(rows.row_data, rows.row_data_size)};
}

BinlogEvent convert_event(const MARIADB_RPL_EVENT& event) {
  const auto& body = event.event;
  if (IS_ROW_EVENT(&event)) {
    return convert_rows_event(body.rows);
  }
  switch (event.event_type) {
    case HEARTBEAT_LOG_EVENT:
      return HeartbeatEvent();
    case GTID_EVENT:
      return GroupStartEvent();
    case QUERY_EVENT:
    case QUERY_COMPRESSED_EVENT:
      return StatementEvent{make_view(body.query.database), make_view(body.query.statement),
                            read_dialect(make_view(body.query.status)), body.query.thread_id};
    case EXECUTE_LOAD_QUERY_EVENT:
      return StatementEvent{make_view(body.execute_load_query.schema),
                            make_view(body.execute_load_query.statement),
                            read_dialect(make_view(body.execute_load_query.status_vars))};
    case TABLE_MAP_EVENT:
      return TableMapEvent{body.table_map.table_id, make_view(body.table_map.database),
                           make_view(body.table_map.table), make_view(body.table_map.column_types),
                           make_view(body.table_map.metadata)};
    default:
      return {};
  }
}

}  // namespace

void BinlogStream::Deleter::operator()(st_mariadb_rpl* replication) const {
  mariadb_rpl_close(replication);
}

void BinlogStream::Deleter::operator()(st_mariadb_rpl_event* event) const {
  mariadb_free_rpl_event(event);
}

Result<BinlogStream> BinlogStream::open(const Endpoint& source, const BinlogPosition& start) {
  if (start.offset > UINT32_MAX) {
    return make_error(ErrorCode::kCorruption, "a replica cannot start beyond 4 GiB: position={}",
                      start.to_string());
  }
  BinlogStream stream;
  stream.position_ = start;
  TDB_ASSIGN(stream.connection_, Connection::open(source, kReplicaSettings));
  stream.replication_.reset(mariadb_rpl_init(stream.connection_.get_handle()));
  MARIADB_RPL* const replication = stream.replication_.get();
  if (replication == nullptr) {
    return stream.connection_.get_last_error();
  }
  // With @master_binlog_checksum = 'NONE', the rotation that starts the stream has no checksum.
  replication->artificial_checksum = 0;
  mariadb_rpl_optionsv(replication, MARIADB_RPL_FILENAME, start.file.c_str(), start.file.size());
  mariadb_rpl_optionsv(replication, MARIADB_RPL_START, static_cast<unsigned long>(start.offset));
  mariadb_rpl_optionsv(replication, MARIADB_RPL_SERVER_ID, generate_server_id());
  mariadb_rpl_optionsv(replication, MARIADB_RPL_VERIFY_CHECKSUM, 1U);
  mariadb_rpl_optionsv(replication, MARIADB_RPL_UNCOMPRESS, 1U);
  if (mariadb_rpl_open(replication) != 0) {
    return stream.describe_failure();
  }
  return stream;
}

Error BinlogStream::describe_failure() const {
  Error error = connection_.get_last_error();
  if (error.code == ErrorCode::kUnavailable) {
    return error;
  }
  if (mysql_errno(connection_.get_handle()) == 0) {
    if (mariadb_rpl_errno(replication_.get()) == 0) {
      return make_error(ErrorCode::kUnavailable, "source: the binlog stream has ended");
    }
    error.message = mariadb_rpl_error(replication_.get());
  }
  return make_error(ErrorCode::kCorruption, "the binlog is unreadable at position={}: {}",
                    position_.to_string(), error.message);
}

std::int64_t BinlogStream::get_event_time() const {
  return event_->timestamp;
}

Result<BinlogEvent> BinlogStream::read_event(const BinlogPosition& target) {
  event_.reset(mariadb_rpl_fetch(replication_.get(), nullptr));
  if (event_ == nullptr) {
    return read_rejected_event(target);
  }
  if (event_->event_type == INCIDENT_EVENT) {
    return make_error(ErrorCode::kCorruption, "the binlog reports lost events at position={}",
                      position_.to_string());
  }
  const bool is_rotation = event_->event_type == ROTATE_EVENT;
  if (is_rotation) {
    position_ = read_rotation(*event_);
  }
  const bool has_offset = !is_rotation && event_->event_type != HEARTBEAT_LOG_EVENT;
  TDB_TRY(advance_position(has_offset ? event_->next_event_pos : 0, target));
  return convert_event(*event_);
}

// An event's header has the low 32 bits of `end_offset`, or 0 if it is not part of the file.
Result<void> BinlogStream::advance_position(std::uint32_t end_offset,
                                            const BinlogPosition& target) {
  if (end_offset != 0) {
    position_.offset += end_offset - static_cast<std::uint32_t>(position_.offset);
  }
  // A target is a position that the source has reported, so an event must end exactly there.
  if (position_ > target) {
    return make_error(ErrorCode::kCorruption, "no event of the binlog ends at position={}: next={}",
                      target.to_string(), position_.to_string());
  }
  return {};
}

// libmariadb 3.3 rejects the file blocks of LOAD DATA, some GTID events, and rows that expand
// beyond 16 MiB. The packet is still in its buffer, after a status byte, and the header suffices.
Result<BinlogEvent> BinlogStream::read_rejected_event(const BinlogPosition& target) {
  const MYSQL* const handle = connection_.get_handle();
  const unsigned error_number = mysql_errno(connection_.get_handle());
  if ((error_number != CR_BINLOG_ERROR && error_number != CR_UNKNOWN_BINLOG_EVENT &&
       error_number != CR_ERR_BINLOG_UNCOMPRESS) ||
      handle->net.read_pos[0] != 0) {
    return describe_failure();
  }
  const char* const header = reinterpret_cast<const char*>(handle->net.read_pos) + 1;
  ByteReader reader({header, kHeaderBytes});
  reader.read_fixed<std::uint32_t>();  // The time.
  const auto type = reader.read_fixed<std::uint8_t>();
  reader.read_fixed<std::uint32_t>();  // The server's id.
  const auto size = reader.read_fixed<std::uint32_t>();
  const auto end_offset = reader.read_fixed<std::uint32_t>();
  BinlogEvent event;
  if (type == GTID_EVENT) {
    event = GroupStartEvent();
  } else if (type >= WRITE_ROWS_COMPRESSED_EVENT_V1 && type <= DELETE_ROWS_COMPRESSED_EVENT &&
             size >= kHeaderBytes + sizeof(std::uint64_t)) {
    constexpr std::uint64_t kTableIdMask = (std::uint64_t{1} << 48) - 1;
    event = RowsEvent{.table_id = load_fixed<std::uint64_t>(header + kHeaderBytes) & kTableIdMask,
                      .is_readable = false};
  } else if (type != BEGIN_LOAD_QUERY_EVENT && type != APPEND_BLOCK_EVENT &&
             type != DELETE_FILE_EVENT) {
    return describe_failure();
  }
  TDB_TRY(advance_position(end_offset, target));
  return event;
}

}  // namespace tenantdb::importer
