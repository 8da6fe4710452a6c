#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace tenantdb::net {

// What the holder of a cluster certificate may do. The role's name is the certificate's common
// name, which etcd also takes as the user name.
enum class PeerRole : std::uint8_t {
  kNone,      // No certificate, or one with another common name.
  kServer,    // Every RPC method.
  kGateway,   // The RPC methods for routes and client sessions.
  kOperator,  // The admin API.
  kMonitor,   // Only metrics and health checks, which every role may read.
  kEtcd,
};

std::string_view get_role_name(PeerRole role);
// Fails with kInvalidArgument for any name but those of the roles after kNone.
Result<PeerRole> parse_role(std::string_view name);
// Fails with kPermissionDenied unless the roles are equal. `holder` describes whose `role` it is.
Result<void> require_role(PeerRole role, PeerRole expected_role, std::string_view holder);

}  // namespace tenantdb::net
