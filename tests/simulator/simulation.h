#pragma once

#include <cstdint>
#include <string_view>

#include "simulator/scenario.h"

namespace tenantdb::simulator {

inline constexpr std::string_view kStallMessage = "P3: transaction stalled";

// Runs the simulation of `seed`, logging to standard error, and returns its fingerprint. A
// violation aborts the process. Call it once per process: it leaks what killed servers held.
std::uint64_t run_simulation(std::uint64_t seed, const Variation& variation,
                             bool logs_debug_messages);

}  // namespace tenantdb::simulator
