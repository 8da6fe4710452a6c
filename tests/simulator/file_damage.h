#pragma once

#include "simulator/world.h"

namespace tenantdb::simulator {

// Damages one SST, MANIFEST, CURRENT or WAL file of `machine`. If its server then refuses to start,
// it gets an empty disk. Returns false if nothing was damaged. Requires: two copies.
bool damage_one_file(World& world, Machine& machine);

}  // namespace tenantdb::simulator
