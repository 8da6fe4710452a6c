#pragma once

#include "base/result.h"
#include "base/runtime.h"
#include "engine/snapshot.h"
#include "txn/space.h"

namespace tenantdb::txn {

// Loads into the engine's caches what a new owner's first statements will probably read, judging by
// the latest commits: the catalogs of their databases, the ends of their tables, and the blocks
// around their keys. Replay reads none of these. Suspends, and stops at `deadline`.
Result<void> warm_caches(Runtime& runtime, const engine::Snapshot& snapshot, TimePoint deadline);

// Repeats the `reads` of another copy's engine::ReadRecorder, for the same purpose. `has_keys` must
// reject the spaces that were dropped as of `snapshot`.
Result<void> repeat_reads(Runtime& runtime, const engine::Snapshot& snapshot,
                          std::string_view reads, absl::FunctionRef<bool(Space)> has_keys,
                          TimePoint deadline);

}  // namespace tenantdb::txn
