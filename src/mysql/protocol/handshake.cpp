#include "mysql/protocol/handshake.h"

#include "mysql/protocol/constants.h"
#include "mysql/protocol/packet_reader.h"

namespace tenantdb::mysql {
namespace {

constexpr char kProtocolVersion = 10;
constexpr char kUtf8mb4GeneralCollationId = 45;
constexpr std::size_t kChallengePrefixBytes = 8;
constexpr std::size_t kGreetingReservedBytes = 10;
constexpr std::size_t kResponseReservedBytes = 23;
constexpr std::size_t kTlsRequestBytes = 32;

constexpr std::uint32_t kServerCapabilities =
    kClientFoundRows | kClientLongFlag | kClientConnectWithDatabase | kClientProtocol41 |
    kClientInteractive | kClientTransactions | kClientSecureConnection | kClientMultiStatements |
    kClientMultiResults | kClientPreparedMultiResults | kClientPluginAuth |
    kClientConnectAttributes | kClientLengthEncodedAuthData | kClientDeprecateEof;

std::string_view read_short_string(ByteReader& reader) {
  return reader.read_bytes(reader.read_fixed<std::uint8_t>());
}

}  // namespace

void write_greeting(PacketWriter& writer, const Greeting& greeting) {
  const std::uint32_t capabilities = kServerCapabilities | (greeting.offers_tls ? kClientSsl : 0U);
  std::string& output = writer.begin_packet();
  output.push_back(kProtocolVersion);
  // MariaDB's prefix, which its clients remove. It keeps old clients from reading "10." as "1.".
  output.append("5.5.5-");
  append_null_terminated(output, greeting.server_version);
  append_fixed(output, greeting.connection_id);
  append_null_terminated(output, greeting.challenge.substr(0, kChallengePrefixBytes));
  append_fixed(output, static_cast<std::uint16_t>(capabilities));
  output.push_back(kUtf8mb4GeneralCollationId);
  append_fixed(output, kStatusAutocommit);
  append_fixed(output, static_cast<std::uint16_t>(capabilities >> 16));
  output.push_back(static_cast<char>(greeting.challenge.size() + 1));
  output.append(kGreetingReservedBytes, '\0');
  append_null_terminated(output, greeting.challenge.substr(kChallengePrefixBytes));
  append_null_terminated(output, kNativePasswordPlugin);
  writer.end_packet();
}

void write_auth_switch_request(PacketWriter& writer, std::string_view challenge) {
  std::string& output = writer.begin_packet();
  output.push_back(kEofMarker);
  append_null_terminated(output, kNativePasswordPlugin);
  append_null_terminated(output, challenge);
  writer.end_packet();
}

bool is_tls_request(std::string_view payload) {
  return payload.size() == kTlsRequestBytes &&
         (load_fixed<std::uint32_t>(payload.data()) & kClientSsl) != 0;
}

Result<LoginPacket> parse_handshake_response(std::string_view payload) {
  ByteReader reader(payload);
  LoginPacket login;
  login.capabilities = reader.read_fixed<std::uint32_t>() & kServerCapabilities;
  constexpr std::uint32_t kRequired = kClientProtocol41 | kClientSecureConnection;
  if ((login.capabilities & kRequired) != kRequired) {
    return Error{ErrorCode::kInvalidArgument, "the client does not support protocol 4.1"};
  }
  reader.read_fixed<std::uint32_t>();  // The client's own packet size limit.
  login.collation_id = reader.read_fixed<std::uint8_t>();
  reader.read_bytes(kResponseReservedBytes);
  login.user = read_null_terminated(reader);
  login.auth_response = (login.capabilities & kClientLengthEncodedAuthData) != 0
                            ? read_length_encoded_string(reader)
                            : read_short_string(reader);
  if ((login.capabilities & kClientConnectWithDatabase) != 0) {
    login.database = read_null_terminated(reader);
  }
  if ((login.capabilities & kClientPluginAuth) != 0) {
    login.auth_plugin = read_null_terminated(reader);
  }
  if (!reader.ok()) {
    return Error{ErrorCode::kInvalidArgument, "the handshake response is truncated"};
  }
  return login;
}

Result<LoginPacket> parse_change_user(std::string_view arguments, const LoginPacket& previous) {
  ByteReader reader(arguments);
  LoginPacket login;
  login.capabilities = previous.capabilities;
  login.user = read_null_terminated(reader);
  login.auth_response = read_short_string(reader);
  login.database = read_null_terminated(reader);
  login.collation_id = reader.empty() ? previous.collation_id : reader.read_fixed<std::uint16_t>();
  if ((login.capabilities & kClientPluginAuth) != 0) {
    login.auth_plugin = read_null_terminated(reader);
  }
  if (!reader.ok()) {
    return Error{ErrorCode::kInvalidArgument, "the COM_CHANGE_USER packet is truncated"};
  }
  return login;
}

}  // namespace tenantdb::mysql
