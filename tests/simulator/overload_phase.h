#pragma once

#include "simulator/world.h"

namespace tenantdb::simulator {

// Offers the owners several seconds' worth of their links at once, beside moves. Checks that every
// commit succeeds and that no server reacts as to a failure. Requires: the cluster has converged.
// The accounts' histories do not record these commits.
void run_overload_phase(World& world);

}  // namespace tenantdb::simulator
