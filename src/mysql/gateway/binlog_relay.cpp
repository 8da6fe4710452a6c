#include "mysql/gateway/binlog_relay.h"

#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {
namespace {

// Keeps a whole reply, so that a lost owner leaves the client without any part of it.
class ReplyBuffer final : public ReplyChannel {
 public:
  Result<void> flush() override { return {}; }
};

std::string_view take_short_packet(std::string_view& packets) {
  ByteReader reader(packets);
  const std::string_view payload =
      reader.read_bytes(reader.read_fixed<std::uint32_t>() & kMaxFramePayloadBytes);
  packets = reader.get_remaining();
  return payload;
}

}  // namespace

bool relay_binlog(const Context& context, RoutedSession& session, ClientChannel& client,
                  std::string_view arguments) {
  PacketWriter& output = client.get_writer();
  ReplyBuffer buffer;
  PacketWriter& reply = buffer.get_writer();
  std::string cursor;
  do {
    if (context.is_stopping || client.get_socket().is_closed()) {
      return false;
    }
    reply.clear();
    reply.set_sequence_id(output.get_sequence_id() - 1);  // The first packet is the gateway's.
    const Response response =
        session.execute({RequestKind::kReadBinlog, arguments, cursor}, buffer);
    std::string_view packets = reply.get_bytes();
    const std::string_view first_packet = take_short_packet(packets);
    if (first_packet.starts_with(kErrorMarker)) {
      output.begin_packet().append(first_packet);
      output.end_packet();
      return response.completion == Completion::kAnswered;
    }
    if (response.completion != Completion::kAnswered) {
      return false;
    }
    cursor = first_packet;
    output.append_packets(packets, reply.get_sequence_id());
    if (!client.flush()) {
      return false;
    }
    yield_if_due();
  } while (!cursor.empty());
  return true;
}

}  // namespace tenantdb::mysql
