#include "net/proxy_protocol.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

namespace tenantdb::net {
namespace {

constexpr std::string_view kTextSignature = "PROXY ";
constexpr std::size_t kMaxTextBytes = 107;
constexpr std::string_view kBinarySignature("\r\n\r\n\0\r\nQUIT\n", 12);
constexpr std::size_t kBinaryPrefixBytes = 16;
constexpr std::size_t kMaxBinaryBytes = 16 << 10;
constexpr char kLocalCommand = 0x20;
constexpr char kProxyCommand = 0x21;
constexpr char kTcpOverIpv4 = 0x11;
constexpr char kTcpOverIpv6 = 0x21;
constexpr std::string_view kUnixSockets = "localhost";

// In network byte order: 4 or 16 bytes, or none if `text` is no address.
std::string parse_address(const std::string& text) {
  std::string bytes(sizeof(in6_addr), '\0');
  if (inet_pton(AF_INET, text.c_str(), bytes.data()) == 1) return bytes.substr(0, sizeof(in_addr));
  return inet_pton(AF_INET6, text.c_str(), bytes.data()) == 1 ? bytes : "";
}

std::string format_address(std::string_view bytes) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6, bytes.data(), text.data(),
            text.size());
  return text.data();
}

Error make_header_error(std::string_view part) {
  return make_error(ErrorCode::kInvalidArgument, "the PROXY header has an invalid {}", part);
}

Result<ProxyHeader> parse_text_header(std::string_view bytes) {
  const std::size_t end = bytes.substr(0, kMaxTextBytes).find("\r\n");
  if (end == std::string_view::npos) {
    if (bytes.size() >= kMaxTextBytes) return make_header_error("length");
    return ProxyHeader{bytes.size() + 1};
  }
  if (!bytes.starts_with(kTextSignature)) return make_header_error("signature");
  // The signature, the protocol, both addresses and both ports.
  const std::vector<std::string> fields = absl::StrSplit(std::string(bytes.substr(0, end)), ' ');
  if (fields[1] == "UNKNOWN") return ProxyHeader{end + 2};
  if (fields.size() != 6 || (fields[1] != "TCP4" && fields[1] != "TCP6"))
    return make_header_error("protocol or field count");
  const std::string address = parse_address(fields[2]);
  if (address.size() != (fields[1] == "TCP4" ? sizeof(in_addr) : sizeof(in6_addr)))
    return make_header_error("source address");
  return ProxyHeader{end + 2, format_address(address)};
}

Result<ProxyHeader> parse_binary_header(std::string_view bytes) {
  if (bytes.size() < kBinaryPrefixBytes) return ProxyHeader{kBinaryPrefixBytes};
  const char command = bytes[12];
  const char protocol = bytes[13];
  const std::size_t body_bytes =
      static_cast<std::uint8_t>(bytes[14]) << 8 | static_cast<std::uint8_t>(bytes[15]);
  ProxyHeader header{kBinaryPrefixBytes + body_bytes};
  if (!bytes.starts_with(kBinarySignature) ||
      (command != kLocalCommand && command != kProxyCommand))
    return make_header_error("signature or command");
  if (header.byte_count > kMaxBinaryBytes) return make_header_error("length");
  if (bytes.size() < header.byte_count || command == kLocalCommand ||
      (protocol != kTcpOverIpv4 && protocol != kTcpOverIpv6))
    return header;
  const std::size_t address_bytes = protocol == kTcpOverIpv4 ? sizeof(in_addr) : sizeof(in6_addr);
  if (body_bytes < 2 * (address_bytes + sizeof(in_port_t))) return make_header_error("length");
  header.client_host = format_address(bytes.substr(kBinaryPrefixBytes, address_bytes));
  return header;
}

struct IpNetwork {
  std::string address;
  std::size_t prefix_length = 0;

  bool contains(std::string_view other) const {
    if (other.size() != address.size()) return false;
    for (std::size_t bit = 0; bit < prefix_length; ++bit) {
      if (((address[bit / 8] ^ other[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
    }
    return true;
  }
};

std::optional<IpNetwork> parse_network(std::string_view text) {
  const std::size_t slash = text.find('/');
  IpNetwork network{parse_address(std::string(text.substr(0, slash)))};
  network.prefix_length = 8 * network.address.size();
  const bool is_valid =
      !network.address.empty() &&
      (slash == std::string_view::npos ||
       (absl::SimpleAtoi(std::string(text.substr(slash + 1)), &network.prefix_length) &&
        network.prefix_length <= 8 * network.address.size()));
  return is_valid ? std::optional(network) : std::nullopt;
}

}  // namespace

bool starts_with_proxy_header(std::string_view bytes) {
  return bytes.starts_with(kTextSignature.substr(0, 4)) ||
         bytes.starts_with(kBinarySignature.substr(0, 4));
}

Result<ProxyHeader> parse_proxy_header(std::string_view bytes) {
  return bytes.front() == kTextSignature.front() ? parse_text_header(bytes)
                                                 : parse_binary_header(bytes);
}

Result<void> check_network(std::string_view network) {
  if (network == kUnixSockets || parse_network(network)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a network such as 10.0.0.0/24, or localhost: network={}", network);
}

bool is_in_networks(std::string_view host, std::span<const std::string> networks) {
  const std::string address = parse_address(std::string(host));
  return std::ranges::any_of(networks, [&](const std::string& text) {
    const std::optional<IpNetwork> network = parse_network(text);
    return network ? network->contains(address) : text == host;
  });
}

}  // namespace tenantdb::net
