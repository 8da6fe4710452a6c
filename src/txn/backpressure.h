#pragma once

#include <cstdint>

namespace tenantdb::txn {

// A write of at least this size waits for a lagging checkpoint sooner than a smaller one.
inline constexpr std::uint64_t kLargeWriteBytes = std::uint64_t{64} << 10;

// The commits that owners must not sequence for now, because a replica's store receives records
// faster than it writes them to its files. Heartbeats carry the values.
enum class Backpressure : std::uint8_t { kNone = 0, kLargeCommits = 1, kAllCommits = 2 };

}  // namespace tenantdb::txn
