// The input is a read size and then a client's byte stream. Each packet goes to the decoder that
// its first byte selects.

#include "base/system_runtime.h"
#include "fuzz/fuzz_target.h"
#include "mysql/forwarding.h"
#include "mysql/gateway/statement_table.h"
#include "mysql/protocol/constants.h"
#include "mysql/protocol/handshake.h"
#include "mysql/protocol/packet_reader.h"
#include "unit/mysql/scripted_stream.h"

namespace tenantdb::mysql {
namespace {

constexpr std::size_t kMaxPacketBytes = 20000;

void execute_statement(StatementTable& statements, std::uint32_t id, std::string_view arguments) {
  const sql::PreparedStatement* statement = statements.find_statement(id);
  std::string block;
  if (statement == nullptr || !statements.bind_parameters(id, arguments, block)) {
    return;
  }
  sql::Arena arena;
  std::vector<sql::Value> values;
  TDB_CHECK(
      !decode_parameter_block(block, arena, values) || values.size() == statement->parameter_count,
      "value_count={} parameter_count={}", values.size(), statement->parameter_count);
}

void decode_peer_message(std::string_view message) {
  sql::PreparedStatement statement;
  sql::Arena arena;
  std::vector<sql::Value> values;
  TransportHeader transport;
  static_cast<void>(decode_header(message, transport));
  static_cast<void>(decode_reply(message));
  if (const auto forwarded = decode_request(message, statement)) {
    static_cast<void>(decode_parameter_block(forwarded->request.data, arena, values));
  }
}

void decode_packet(ByteReader packet, StatementTable& statements, LoginPacket& login) {
  const auto command = packet.read_fixed<Command>();
  const std::string_view arguments = packet.get_remaining();
  const auto id = packet.read_fixed<std::uint8_t>();
  switch (command) {
    case Command::kPrepare:
      if (const auto new_id = statements.allocate_id(arguments.size())) {
        statements.add_statement(*new_id, {.text = std::string(arguments), .parameter_count = id});
      }
      return;
    case Command::kExecute:
      return execute_statement(statements, id, packet.get_remaining());
    case Command::kSendLongData: {
      const auto parameter_index = packet.read_fixed<std::uint16_t>();
      return statements.append_long_data(id, parameter_index, packet.get_remaining());
    }
    case Command::kCloseStatement:
      return statements.remove_statement(id);
    case Command::kChangeUser:
      return static_cast<void>(parse_change_user(arguments, login));
    case Command::kQuery:
      return decode_peer_message(arguments);
    default:
      if (auto parsed = parse_handshake_response(arguments); parsed && !is_tls_request(arguments)) {
        login = std::move(*parsed);
      }
  }
}

void decode_stream(ByteReader input) {
  static const SystemRuntime runtime(1);
  const std::size_t read_bytes = input.read_fixed<std::uint8_t>() + 1;
  ScriptedStream stream(input.get_remaining(), read_bytes * read_bytes);
  PacketReader reader(runtime, stream, 1s);
  BufferBudget budget(0);
  StatementTable statements(4, 1000, budget, AccountId{});
  LoginPacket login;
  while (true) {
    const auto packet = reader.read_packet(0, kMaxPacketBytes);
    if (packet) {
      TDB_CHECK(packet->size() <= kMaxPacketBytes, "packet_bytes={}", packet->size());
      decode_packet(ByteReader(*packet), statements, login);
    } else if (!packet.has_error(ErrorCode::kResourceExhausted) ||
               !reader.skip_oversized_packet(kNoDeadline)) {
      return;
    }
  }
}

}  // namespace
}  // namespace tenantdb::mysql

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tenantdb::mysql::decode_stream(tenantdb::ByteReader({reinterpret_cast<const char*>(data), size}));
  return 0;
}
