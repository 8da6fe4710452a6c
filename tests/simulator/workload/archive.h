#pragma once

#include "simulator/world.h"

namespace tenantdb::simulator {

// Adds one change record to the commit that it belongs to.
Result<void> add_record(const changelog::Record& record, LoggedCommit& commit);

// Extends the account's archive with the commits that its owner has applied, if it is reachable.
void update_archive(World& world, SimulatedAccount& account);

}  // namespace tenantdb::simulator
