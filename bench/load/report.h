#pragma once

#include <string>

#include "load/traffic.h"

namespace tenantdb::load {

// Returns the JSON report that bench/README.md describes.
std::string format_report(const Scenario& scenario, TrafficLog& log);

// Whether a reply or the final contents were wrong, or an event failed. SQL errors do not count,
// because a run with faults expects some.
bool has_failure(const TrafficLog& log);

}  // namespace tenantdb::load
