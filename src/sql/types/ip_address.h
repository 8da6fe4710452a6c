#pragma once

#include <string>
#include <string_view>

namespace tenantdb::sql {

// Returns the 4 or 16 bytes of an address, or none if `text` is malformed.
std::string parse_ip_address(std::string_view text);
// Requires: there are 4 or 16 `bytes`.
std::string format_ip_address(std::string_view bytes);

}  // namespace tenantdb::sql
