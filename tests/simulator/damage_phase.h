#pragma once

#include "simulator/world.h"

namespace tenantdb::simulator {

// Damages the change logs of all servers and the tables of one. Checks that the repairs that
// follow, among moves and crashes, leave each account a copy with intact tables. Requires: the
// cluster has converged with two copies. The history is unreadable afterwards.
void run_damage_phase(World& world);

}  // namespace tenantdb::simulator
