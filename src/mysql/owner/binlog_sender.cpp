#include "mysql/owner/binlog_sender.h"

#include "cluster/router.h"
#include "mysql/owner/request_runner.h"
#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {
namespace {

constexpr std::uint16_t kNonBlockingDump = 1;
// A request without events ends after this time, so that its gateway notices a move or a KILL.
constexpr Duration kEventTimeout = 250ms;

Result<binlog::Cursor> parse_dump_command(std::string_view arguments,
                                          const sql::BinlogPosition& end,
                                          const sql::BinlogDumpSettings& settings) {
  ByteReader reader(arguments);
  const auto offset = reader.read_fixed<std::uint32_t>();
  const auto flags = reader.read_fixed<std::uint16_t>();
  const auto replica_id = reader.read_fixed<std::uint32_t>();
  if (!reader.ok()) {
    return make_error(ErrorCode::kInvalidArgument, "COM_BINLOG_DUMP is truncated: size={}",
                      arguments.size());
  }
  TDB_ASSIGN(binlog::Cursor cursor,
             binlog::Cursor::open(end, reader.get_remaining(), offset, settings.start_gtids));
  if ((flags & kNonBlockingDump) != 0 || replica_id == 0) {
    cursor.last_commit = end.sequence;
  }
  return cursor;
}

// A replica stops at error 1236, and reconnects after any other.
Response report_binlog_error(const Error& error, ReplyChannel& channel) {
  switch (error.code) {
    case ErrorCode::kNotOwner:
      return {.completion = Completion::kNotOwner};
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kNotFound:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kCorruption:
      return reply_with_error(channel, kBinlogUnreadable, error.message);
    case ErrorCode::kResourceExhausted:
      return reply_with_error(channel, kOutOfResources, error.message);
    default:
      return reply_with_error(channel, kAccountUnavailable,
                              "The binlog is unavailable: " + error.message);
  }
}

}  // namespace

Response BinlogSender::send_batch(const Request& request, sql::Session& session,
                                  const sql::BinlogPosition& end, ReplyChannel& channel) {
  sql::BinlogDumpSettings settings;
  if (const sql::Reply& reply = session.authorize_binlog_dump(settings);
      reply.outcome != sql::Outcome::kSucceeded) {
    close_reader();
    return report_failure(reply, channel);
  }
  const Result<binlog::Reader::Batch> batch = read_batch(request, end, settings);
  if (!batch || batch->is_last || batch->needs_reader) {
    close_reader();
  }
  if (!batch) {
    return report_binlog_error(batch.error(), channel);
  }
  PacketWriter& writer = channel.get_writer();
  writer.begin_packet().append(batch->is_last ? "" : batch->cursor.encode());
  writer.end_packet();
  for (const std::string& event : batch->events) {
    writer.begin_packet().append(1, kOkMarker).append(event);
    writer.end_packet();
  }
  if (batch->is_last) {
    write_end_of_rows(writer, header_.capabilities, get_status_flags(session.get_status()), 0);
  }
  return {};
}

Result<binlog::Reader::Batch> BinlogSender::read_batch(const Request& request,
                                                       const sql::BinlogPosition& end,
                                                       const sql::BinlogDumpSettings& settings) {
  if (end.sequence == Sequence{0}) {
    return Error{ErrorCode::kNotOwner, "the account has moved"};
  }
  const bool is_first = request.data.empty();
  TDB_ASSIGN(const binlog::Cursor cursor, is_first ? parse_dump_command(request.text, end, settings)
                                                   : binlog::Cursor::decode(request.data));
  TDB_TRY(cursor.check_history(end));
  if (!reader_ || reader_->get_cursor() != cursor) {
    TDB_TRY(open_reader(cursor));
  }
  const std::uint32_t server_id = cursor.source.server_id;
  if (is_first) {
    const auto timestamp =
        static_cast<std::uint32_t>(context_.runtime.get_wall_time().time_since_epoch() / 1s);
    return binlog::Reader::Batch{
        {encode_event(binlog::make_rotate_event(cursor.get_file(), cursor.offset, 0), server_id, 0),
         encode_event(binlog::make_format_event(timestamp), server_id, 0)},
        cursor};
  }
  TDB_ASSIGN(binlog::Reader::Batch batch,
             reader_->read_batch(context_.runtime.now() + kEventTimeout));
  if (batch.events.empty() && settings.needs_heartbeats) {
    batch.events.push_back(encode_event(binlog::make_heartbeat_event(batch.cursor.get_file()),
                                        server_id, batch.cursor.offset));
  }
  return batch;
}

Result<void> BinlogSender::open_reader(const binlog::Cursor& cursor) {
  if (!reservation_.try_resize(BufferReservation::kFreeBytes + Context::kBinlogReaderBytes)) {
    return make_error(ErrorCode::kResourceExhausted,
                      "The account has too many binlog readers: limit={}",
                      Context::kMaxBinlogReaderCount);
  }
  TDB_ASSIGN(auto account,
             context_.router.get_local_account(header_.account_id, context_.runtime.now()));
  reader_.emplace(
      binlog::Reader::Dependencies{
          context_.runtime, std::move(account), context_.archive, {context_.server_name}},
      cursor);
  return {};
}

void BinlogSender::close_reader() {
  reader_.reset();
  reservation_.try_resize(0);
}

}  // namespace tenantdb::mysql
