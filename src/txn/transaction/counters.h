#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "base/coding.h"
#include "base/sync.h"
#include "txn/commit_pipeline.h"

namespace tenantdb::txn {

// The current values of spaces' counters, which run ahead of the stored ones. Thread-safe.
class Counters {
 public:
  // Without a `pipeline`, all counters start at 0.
  explicit Counters(CommitPipeline* pipeline) : pipeline_(pipeline) {}

  // Raises the counter to `minimum` and then adds `count`, saturating. Returns the value between.
  std::uint64_t advance(Space space, std::uint64_t minimum, std::uint64_t count);
  std::uint64_t get_value(Space space) { return advance(space, 0, 0); }
  void forget(Space space);

  void export_values(std::string& output);
  void import_values(ByteReader& input);

 private:
  CommitPipeline* const pipeline_;
  SpinLock lock_;
  absl::btree_map<Space, std::uint64_t> values_;
};

}  // namespace tenantdb::txn
