#pragma once

#include <cstdint>
#include <string>

namespace tenantdb::sql {

// Distinguishes a login from all others of its name, including later ones for the same host.
struct LoginIdentity {
  std::string host;
  std::uint64_t id = 0;  // CREATE USER draws it at random.
};

}  // namespace tenantdb::sql
