#pragma once

#include <cstdint>

namespace tenantdb::simulator {

// Runs the simulation of `seed`, logging to standard error, and returns its fingerprint. A
// violation aborts the process. Call it once per process: it leaks what killed servers held.
std::uint64_t run_simulation(std::uint64_t seed, bool logs_debug_messages);

}  // namespace tenantdb::simulator
