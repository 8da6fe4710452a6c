#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

// Versions 1 and 2 of the PROXY protocol, with which a load balancer names its client.
namespace tenantdb::net {

struct ProxyHeader {
  // If it exceeds the size of the input, the header is incomplete and has at least this many bytes.
  std::size_t byte_count = 0;
  std::string client_host;  // Empty for the balancer's own connection, such as a health check.
};

// Requires: `bytes` has at least four.
bool starts_with_proxy_header(std::string_view bytes);
// Fails with kInvalidArgument for a malformed header, or one of over 16 KiB.
Result<ProxyHeader> parse_proxy_header(std::string_view bytes);

// A network is an IP address with an optional "/prefix_length", or "localhost" for Unix sockets.
Result<void> check_network(std::string_view network);
bool is_in_networks(std::string_view host, std::span<const std::string> networks);

}  // namespace tenantdb::net
