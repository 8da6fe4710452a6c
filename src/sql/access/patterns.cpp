#include "sql/access/patterns.h"

#include <arpa/inet.h>

#include <cstdint>
#include <optional>
#include <string>

#include "sql/types/collation.h"

namespace tenantdb::sql {
namespace {

struct Subnet {
  std::uint32_t address;
  std::uint32_t netmask;
};

std::optional<std::uint32_t> parse_ipv4_address(std::string_view text) {
  in_addr address{};
  return inet_pton(AF_INET, std::string(text).c_str(), &address) == 1
             ? std::optional(address.s_addr)
             : std::nullopt;
}

std::optional<Subnet> parse_subnet(std::string_view pattern) {
  const std::size_t separator = pattern.find('/');
  if (separator == std::string_view::npos) {
    return std::nullopt;
  }
  const auto address = parse_ipv4_address(pattern.substr(0, separator));
  const auto netmask = parse_ipv4_address(pattern.substr(separator + 1));
  return address && netmask ? std::optional(Subnet{*address, *netmask}) : std::nullopt;
}

// Clients on a Unix socket and on the loopback interface are the same host.
bool is_local_host(std::string_view host) {
  return host == "localhost" || host == "127.0.0.1" || host == "::1";
}

}  // namespace

PatternGenerality compute_generality(std::string_view pattern) {
  PatternGenerality generality;
  std::ptrdiff_t minimum_length = 0;
  bool follows_percent = false;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    const bool is_percent = pattern[index] == '%';
    const bool is_underscore = pattern[index] == '_';
    if ((is_percent || is_underscore) &&
        generality.percent_run_count + generality.underscore_count == 0) {
      generality.prefix_length = minimum_length;
    }
    generality.percent_run_count += is_percent && !follows_percent;
    generality.underscore_count += is_underscore;
    minimum_length += !is_percent;
    follows_percent = is_percent;
    index += pattern[index] == '\\';
  }
  generality.matches_any_length = generality.percent_run_count > 0;
  generality.negated_minimum_length = generality.matches_any_length ? -minimum_length : 0;
  return generality;
}

bool matches_pattern(std::string_view text, std::string_view pattern) {
  return get_bin_collation(Charset::kUtf8mb4).matches_like(text, pattern);
}

bool is_supported_host(std::string_view pattern) {
  const bool is_ipv6 = pattern.find(':') != std::string_view::npos;
  return pattern == "localhost" || parse_subnet(pattern) ||
         pattern.find_first_not_of(is_ipv6 ? "0123456789abcdef:.%_" : "0123456789.%_") ==
             std::string_view::npos;
}

bool matches_host(std::string_view client_host, std::string_view pattern) {
  if (pattern == "%" || pattern == client_host) {
    return true;
  }
  if (const auto subnet = parse_subnet(pattern)) {
    const auto address = parse_ipv4_address(client_host);
    return address && (*address & subnet->netmask) == subnet->address;
  }
  return matches_pattern(client_host, pattern) ||
         (is_local_host(client_host) && is_local_host(pattern));
}

}  // namespace tenantdb::sql
