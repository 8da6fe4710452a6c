#include "mysql/gateway/cursor.h"

#include "base/task.h"
#include "mysql/protocol/constants.h"
#include "mysql/protocol/packet_reader.h"
#include "mysql/protocol/replies.h"

namespace tenantdb::mysql {
namespace {

constexpr std::size_t kEofPacketBytes = 5;

std::size_t get_payload_bytes(std::string_view frame) {
  return ByteReader(frame).read_fixed<std::uint32_t>() & kMaxFramePayloadBytes;
}

}  // namespace

Result<void> Cursor::flush() {
  if (spool_result_) {
    spool_result_ = spool_.append_bytes(get_writer().get_bytes());
  }
  get_writer().clear();
  return {};
}

// The packets after the last flush are whole, and each is a single frame.
std::string Cursor::take_last_packet() {
  const std::string_view packets = get_writer().get_bytes();
  std::string_view frame = packets;
  while (kFrameHeaderBytes + get_payload_bytes(frame) < frame.size()) {
    frame.remove_prefix(kFrameHeaderBytes + get_payload_bytes(frame));
  }
  std::string payload(frame.substr(std::min(kFrameHeaderBytes, frame.size())));
  get_writer().rewind({packets.size() - frame.size()});
  std::ignore = flush();
  return payload;
}

Result<bool> Cursor::open(std::uint16_t status_flags) {
  const std::string last_packet = take_last_packet();
  PacketWriter& writer = client_.get_writer();
  // A CALL sends its result sets before its OK packet. As in MariaDB, it opens no cursor.
  while (last_packet.starts_with(kOkMarker) && spool_result_ && !spool_.is_at_end()) {
    TDB_TRY(send_packet());
  }
  if (!last_packet.starts_with(kEofMarker) &&
      (spool_result_ || !last_packet.starts_with(kOkMarker))) {
    writer.begin_packet().append(last_packet);
    writer.end_packet();
    return false;
  }
  if (!spool_result_) {
    write_error(writer, kOutOfResources,
                "The statement has run, but its cursor could not be stored: " +
                    spool_result_.error().message);
    return false;
  }
  TDB_ASSIGN(const std::string_view header, send_packet());
  ByteReader header_fields(header);
  for (std::uint64_t count = read_length_encoded_integer(header_fields); count > 0; --count) {
    TDB_TRY(send_packet());
  }
  ByteReader end_fields(last_packet);
  if ((capabilities_ & kClientDeprecateEof) == 0) {
    TDB_TRY(spool_.read_bytes(kFrameHeaderBytes + kEofPacketBytes));
    end_fields.read_bytes(1);
  } else {
    end_fields.read_bytes(last_packet.size() - sizeof(std::uint16_t));
  }
  write_end_of_rows(writer, capabilities_, status_flags | kStatusCursorExists,
                    /*warning_count=*/end_fields.read_fixed<std::uint16_t>());
  return true;
}

// As in MariaDB, only a fetch that asks for more rows than are left reports the end.
Result<bool> Cursor::fetch_rows(std::uint32_t max_row_count, std::uint16_t status_flags) {
  for (; max_row_count > 0 && !spool_.is_at_end(); --max_row_count) {
    TDB_TRY(send_packet());
  }
  const bool is_open = max_row_count == 0;
  write_end_of_rows(client_.get_writer(), capabilities_,
                    status_flags | (is_open ? kStatusCursorExists : kStatusLastRowSent), 0);
  return is_open;
}

Result<std::string_view> Cursor::send_packet() {
  PacketWriter& writer = client_.get_writer();
  std::string_view part;
  for (std::size_t payload_bytes = kMaxFramePayloadBytes; payload_bytes == kMaxFramePayloadBytes;) {
    TDB_ASSIGN(part, spool_.read_bytes(kFrameHeaderBytes));
    payload_bytes = get_payload_bytes(part);
    std::string header(part);
    header.back() = static_cast<char>(writer.get_sequence_id());
    writer.append_packets(header, writer.get_sequence_id() + 1);
    for (std::size_t rest = payload_bytes; rest > 0; rest -= part.size()) {
      TDB_ASSIGN(part, spool_.read_bytes(std::min(rest, ResultSpool::kReadBytes)));
      writer.append_packets(part, writer.get_sequence_id());
      if (writer.get_bytes().size() >= kFlushThresholdBytes) {
        TDB_TRY(client_.flush());
        yield_if_due();
      }
    }
  }
  return part;
}

}  // namespace tenantdb::mysql
