#pragma once

#include <compare>
#include <cstddef>
#include <string_view>

// The patterns for hosts and databases in logins and grants.
namespace tenantdb::sql {

// Orders patterns as MariaDB does: the one that matches fewer names compares less.
struct PatternGenerality {
  bool matches_any_length = false;
  std::ptrdiff_t negated_minimum_length = 0;  // Zero unless `matches_any_length`.
  std::size_t percent_run_count = 0;
  std::size_t underscore_count = 0;
  std::size_t prefix_length = 0;  // Zero without a wildcard.

  auto operator<=>(const PatternGenerality&) const = default;
};

PatternGenerality compute_generality(std::string_view pattern);

bool matches_pattern(std::string_view text, std::string_view pattern);

// Accepts "localhost", a LIKE pattern for an IP address, and an IPv4 "address/netmask". Client
// addresses are never resolved, so a pattern for host names could not match.
bool is_supported_host(std::string_view pattern);
bool matches_host(std::string_view client_host, std::string_view pattern);

}  // namespace tenantdb::sql
