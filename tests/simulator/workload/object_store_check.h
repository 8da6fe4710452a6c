#pragma once

#include "simulator/world.h"

// The checks of Scenario::has_object_store. Requires: the faults have ended.
namespace tenantdb::simulator {

// Waits until no server reports a lag or a pending erasure. Only retention may cause a gap.
void wait_until_archived(World& world);
// P7: the archive alone restores each account's last commit, and has nothing of purged ones.
void check_object_store(World& world);

}  // namespace tenantdb::simulator
