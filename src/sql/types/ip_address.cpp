#include "sql/types/ip_address.h"

#include <arpa/inet.h>

#include <algorithm>

namespace tenantdb::sql {
namespace {

// inet_pton refuses the leading zeros of an IPv4 address such as 192.000.002.001.
std::string remove_octet_padding(std::string_view address) {
  if (address.find('.') == std::string_view::npos) return std::string(address);
  constexpr std::size_t kMaxOctetLength = 3;
  std::string text(address.substr(0, address.rfind(':') + 1));
  for (std::size_t start = text.size(); start <= address.size();) {
    const std::size_t end = std::min(address.find('.', start), address.size());
    std::string_view octet = address.substr(start, end - start);
    while (octet.size() > 1 && octet.size() <= kMaxOctetLength && octet.front() == '0')
      octet.remove_prefix(1);
    text.append(octet).append(address.substr(end, 1));
    start = end + 1;
  }
  return text;
}

}  // namespace

std::string parse_ip_address(std::string_view text) {
  const std::string address = remove_octet_padding(text.substr(0, INET6_ADDRSTRLEN));
  char bytes[sizeof(in6_addr)];
  if (address.find('\0') != std::string::npos) return {};
  if (inet_pton(AF_INET, address.c_str(), bytes) == 1) return {bytes, sizeof(in_addr)};
  if (inet_pton(AF_INET6, address.c_str(), bytes) == 1) return {bytes, sizeof(in6_addr)};
  return {};
}

std::string format_ip_address(std::string_view bytes) {
  char text[INET6_ADDRSTRLEN];
  std::string address = inet_ntop(bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6,
                                  bytes.data(), text, sizeof text);
  // Unlike inet_ntop, MariaDB also abbreviates a single group of zeros.
  const std::size_t zero_offset = (":" + address + ":").find(":0:");
  if (zero_offset != std::string::npos && address.find("::") == std::string::npos) {
    address.replace(zero_offset == 0 ? 0 : zero_offset - 1, zero_offset == 0 ? 2 : 3, "::");
  }
  return address;
}

}  // namespace tenantdb::sql
