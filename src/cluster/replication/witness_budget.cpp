#include "cluster/replication/witness_budget.h"

#include <algorithm>
#include <numeric>

#include "txn/store/fair_share.h"

namespace tenantdb::cluster {
namespace {

// A log goes on growing until the archive has it, and its successor grows until it is deleted. So
// the shares are only this fraction of the space that the logs have or could take.
constexpr std::uint64_t kBudgetDivisor = 8;
// Replacing a smaller log would free too little for its writes to the directory.
constexpr std::uint64_t kMinShareBytes = std::uint64_t{1} << 20;
// At their limit, the logs would need this long for the usable space. A replacement takes less.
constexpr std::uint64_t kMinFillSeconds = 20;
constexpr std::uint64_t kMinWriteRate = std::uint64_t{256} << 10;

}  // namespace

void WitnessBudget::update_shares(const std::vector<std::uint64_t>& log_sizes,
                                  std::uint64_t usable_bytes) {
  const std::uint64_t total_bytes = std::reduce(log_sizes.begin(), log_sizes.end());
  const std::uint64_t share_bytes =
      std::max(kMinShareBytes,
               txn::compute_fair_share(log_sizes, (total_bytes + usable_bytes) / kBudgetDivisor));
  const std::uint64_t excess_count =
      std::ranges::count_if(log_sizes, [&](std::uint64_t size) { return size > share_bytes; });
  share_bytes_ = share_bytes;
  write_rate_ = std::max(kMinWriteRate,
                         usable_bytes / kMinFillSeconds / std::max<std::uint64_t>(excess_count, 1));
  is_any_share_exceeded_ = excess_count > 0;
  do_logs_exceed_usable_space_ = total_bytes > usable_bytes;
}

}  // namespace tenantdb::cluster
