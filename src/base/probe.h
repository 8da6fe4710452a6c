#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace tenantdb {

// Returns the process-wide counter called `name`, which lives until the process ends.
std::atomic<std::uint64_t>& register_probe(const char* name);
// The probes that have fired at least once.
std::map<std::string, std::uint64_t> get_probe_counts();

}  // namespace tenantdb

// Counts a rare branch, so that tests can show that they reached it.
#define TDB_PROBE(name)                                        \
  do {                                                         \
    static auto& tdb_probe = ::tenantdb::register_probe(name); \
    tdb_probe.fetch_add(1, std::memory_order_relaxed);         \
  } while (false)
