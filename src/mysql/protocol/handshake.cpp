#include "mysql/protocol/handshake.h"

#include "mysql/protocol/constants.h"
#include "mysql/protocol/packet_reader.h"
#include "sql/types/ascii.h"
#include "sql/types/collation.h"

namespace tenantdb::mysql {
namespace {

constexpr char kProtocolVersion = 10;
constexpr char kUtf8mb4GeneralCollationId = 45;
constexpr std::size_t kChallengePrefixBytes = 8;
constexpr std::size_t kGreetingReservedBytes = 6;
constexpr std::size_t kResponseReservedBytes = 19;
constexpr std::uint32_t kMariaDbExtendedMetadata = 1U << 3;
constexpr std::size_t kTlsRequestBytes = 32;

constexpr std::uint32_t kServerCapabilities =
    kClientFoundRows | kClientLongFlag | kClientConnectWithDatabase | kClientLocalFiles |
    kClientIgnoreSpace | kClientProtocol41 | kClientInteractive | kClientTransactions |
    kClientSecureConnection | kClientMultiStatements | kClientMultiResults |
    kClientPreparedMultiResults | kClientPluginAuth | kClientConnectAttributes |
    kClientLengthEncodedAuthData | kClientSessionTrack | kClientDeprecateEof;

std::string_view read_short_string(ByteReader& reader) {
  return reader.read_bytes(reader.read_fixed<std::uint8_t>());
}

// Some clients announce the field and omit it.
void read_auth_plugin(ByteReader& reader, LoginPacket& login) {
  if ((login.capabilities & kClientPluginAuth) != 0 && !reader.empty()) {
    login.needs_auth_switch =
        !sql::ascii::equals_ignoring_case(read_null_terminated(reader), kNativePasswordPlugin);
  }
}

// The name arrives in the client's character set, and may be quoted.
void decode_user_name(LoginPacket& login) {
  if (login.user.size() > 1 && login.user.starts_with('\'') && login.user.ends_with('\'')) {
    login.user = login.user.substr(1, login.user.size() - 2);
  }
  if (const sql::Collation* collation = sql::find_collation(login.collation_id)) {
    sql::Arena arena;
    login.user = std::string(sql::convert_code_page_to_utf8(login.user, collation->charset, arena));
  }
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
  append_fixed(output, kMariaDbExtendedMetadata);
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
  return payload.size() >= kTlsRequestBytes &&
         (load_fixed<std::uint32_t>(payload.data()) & kClientSsl) != 0;
}

Result<LoginPacket> parse_handshake_response(std::string_view payload) {
  ByteReader reader(payload);
  LoginPacket login;
  const auto client_capabilities = reader.read_fixed<std::uint32_t>();
  login.capabilities = client_capabilities & kServerCapabilities;
  login.requests_compression = (client_capabilities & kClientCompress) != 0;
  constexpr std::uint32_t kRequired = kClientProtocol41 | kClientSecureConnection;
  if ((login.capabilities & kRequired) != kRequired) {
    return Error{ErrorCode::kInvalidArgument, "the client does not support protocol 4.1"};
  }
  reader.read_fixed<std::uint32_t>();  // The client's own packet size limit.
  login.collation_id = reader.read_fixed<std::uint8_t>();
  reader.read_bytes(kResponseReservedBytes);
  if ((reader.read_fixed<std::uint32_t>() & kMariaDbExtendedMetadata) != 0 &&
      (client_capabilities & kClientLongPassword) == 0) {
    login.capabilities |= kClientExtendedMetadata;
  }
  login.user = read_null_terminated(reader);
  login.auth_response = (login.capabilities & kClientLengthEncodedAuthData) != 0
                            ? read_length_encoded_string(reader)
                            : read_short_string(reader);
  if ((login.capabilities & kClientConnectWithDatabase) != 0) {
    login.database = read_null_terminated(reader);
  }
  read_auth_plugin(reader, login);
  decode_user_name(login);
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
  read_auth_plugin(reader, login);
  decode_user_name(login);
  if (!reader.ok()) {
    return Error{ErrorCode::kInvalidArgument, "the COM_CHANGE_USER packet is truncated"};
  }
  return login;
}

}  // namespace tenantdb::mysql
