#include "simulator/role_check.h"

#include <fmt/core.h>

#include "base/probe.h"
#include "base/result.h"

namespace tenantdb::simulator {

RoleCheck::RoleCheck() : initial_counts_(get_probe_counts()) {}

std::string RoleCheck::describe_changes() const {
  auto initial_counts = initial_counts_;
  auto counts = get_probe_counts();
  std::string description;
  for (const char* name : {"cluster.failover", "cluster.standby_removed", "cluster.witness_changed",
                           "cluster.peer_excluded", "cluster.replica_too_slow"}) {
    if (const std::uint64_t count = counts[name] - initial_counts[name]; count > 0) {
      description += fmt::format(" {}={}", name, count);
    }
  }
  return description;
}

void RoleCheck::require_no_changes() const {
  const std::string description = describe_changes();
  TDB_CHECK(description.empty(), "roles have changed without a fault:{}", description);
}

}  // namespace tenantdb::simulator
