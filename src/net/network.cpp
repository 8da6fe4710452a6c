#include "net/network.h"

#include <system_error>

#include <absl/strings/numbers.h>

namespace tenantdb::net {

bool is_connection_refused(const Error& error) {
  return error.message.ends_with(std::make_error_code(std::errc::connection_refused).message());
}

Result<void> read_exactly(Stream& stream, std::span<char> buffer, TimePoint deadline) {
  while (!buffer.empty()) {
    TDB_ASSIGN(const std::size_t byte_count, stream.read_some(buffer, deadline));
    buffer = buffer.subspan(byte_count);
  }
  return {};
}

Result<void> require_peer_role(Stream& stream, PeerRole expected_role, TimePoint deadline) {
  TDB_ASSIGN(const PeerRole role, stream.authenticate_peer(deadline));
  return require_role(role, expected_role, "peer=" + stream.get_peer_address());
}

Result<HostAndPort> split_address(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  unsigned port = 0;
  if (colon == std::string::npos || colon == 0 ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > 65535) {
    return make_error(ErrorCode::kInvalidArgument, "address is not host:port: address={}", address);
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return HostAndPort{std::move(host), std::to_string(port)};
}

}  // namespace tenantdb::net
