#pragma once

#include <cstdint>
#include <map>

#include "changelog/record.h"
#include "txn/space.h"

namespace tenantdb::sql {

// The highest counter that a range of commits gives each table, across the statements that move its
// rows to a new space.
class CounterHistory {
 public:
  Result<void> add_record(const changelog::Record& record);
  // Returns 0 if the commits raise no counter of `space` or its successors.
  std::uint64_t get_counter(txn::Space space) const;

 private:
  std::map<txn::Space, std::uint64_t> counters_;
  std::map<txn::Space, SpaceId> successors_;  // Each is greater than its predecessor.
};

}  // namespace tenantdb::sql
