#pragma once

#include "simulator/workload/programs.h"
#include "simulator/world.h"

namespace tenantdb::simulator {

// Runs `program` as a gateway would: it enters at a random server, follows that server's routing,
// and resumes the transaction on the new owner after a move. Records everything in the account's
// History. Returns the error that the client would see.
Result<void> run_session(World& world, SimulatedAccount& account, const Program& program);

}  // namespace tenantdb::simulator
