#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "mysql/protocol/packet_writer.h"

// The packets of the connection phase.
namespace tenantdb::mysql {

inline constexpr std::string_view kNativePasswordPlugin = "mysql_native_password";

struct Greeting {
  std::string_view server_version;
  std::uint32_t connection_id = 0;
  std::string_view challenge;  // From generate_challenge().
  bool offers_tls = false;
};

// A handshake response or a COM_CHANGE_USER.
struct LoginPacket {
  std::uint32_t capabilities = 0;  // Those that both sides have.
  std::uint16_t collation_id = 0;
  std::string user;  // In UTF-8.
  std::string auth_response;
  std::string database;
  bool requests_compression = false;
  bool needs_auth_switch = false;  // `auth_response` is that of another plugin.
};

void write_greeting(PacketWriter& writer, const Greeting& greeting);
// Asks a client that answered with another plugin to use mysql_native_password.
void write_auth_switch_request(PacketWriter& writer, std::string_view challenge);

// Whether `payload` asks to start TLS, over which the handshake response then follows.
bool is_tls_request(std::string_view payload);
Result<LoginPacket> parse_handshake_response(std::string_view payload);
// `arguments` follow the command byte. Values that it omits are taken from `previous`.
Result<LoginPacket> parse_change_user(std::string_view arguments, const LoginPacket& previous);

}  // namespace tenantdb::mysql
