#include "net/peer_role.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tenantdb::net {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames = {"none",     "server",  "gateway",
                                                        "operator", "monitor", "etcd"};

}  // namespace

std::string_view get_role_name(PeerRole role) {
  return kRoleNames[static_cast<std::size_t>(role)];
}

Result<PeerRole> parse_role(std::string_view name) {
  const auto* const first = kRoleNames.begin() + 1;
  const auto* const match = std::find(first, kRoleNames.end(), name);
  if (match == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown role={}: expected one of {}", name,
                      fmt::join(first, kRoleNames.end(), ", "));
  }
  return static_cast<PeerRole>(match - kRoleNames.begin());
}

Result<void> require_role(PeerRole role, PeerRole expected_role, std::string_view holder) {
  if (role != expected_role) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the certificate of {} has the wrong role: role={} expected={}", holder,
                      get_role_name(role), get_role_name(expected_role));
  }
  return {};
}

}  // namespace tenantdb::net
