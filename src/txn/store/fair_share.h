#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tenantdb::txn {

// Returns the largest limit for each of `sizes` under which all together fit in `budget_bytes`.
inline std::uint64_t compute_fair_share(std::vector<std::uint64_t> sizes,
                                        std::uint64_t budget_bytes) {
  std::ranges::sort(sizes);
  std::uint64_t share = budget_bytes;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    share = budget_bytes / (sizes.size() - index);
    budget_bytes -= std::min(sizes[index], share);
  }
  return share;
}

}  // namespace tenantdb::txn
