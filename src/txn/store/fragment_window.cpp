#include "txn/store/fragment_window.h"

#include <algorithm>

namespace tenantdb::txn {
namespace {

constexpr Duration kTargetDelay = 5ms;
constexpr double kMaxFragmentCount = 32;
// Less than this delays no other commit, so smaller fragments share a round trip.
constexpr std::size_t kMinWindowBytes = std::size_t{16} << 10;

}  // namespace

// Per round trip, the window halves above the target delay. Below it, a full window grows by half.
void FragmentWindow::record_progress(Sequence applied, TimePoint now) {
  const double growth = find_awaited_fragment() ? 0.5 : 0;
  for (; !fragments_.empty() && fragments_.front().sequence <= applied; fragments_.pop_front()) {
    const Duration latency = now - fragments_.front().time;
    min_latency_ = std::min(min_latency_, latency);
    const double change = latency - min_latency_ > kTargetDelay ? -0.5 : growth;
    max_fragment_count_ = std::clamp(max_fragment_count_ + change, 1.0, kMaxFragmentCount);
  }
}

std::optional<Sequence> FragmentWindow::find_awaited_fragment() const {
  std::size_t byte_count = 0;
  for (const Fragment& fragment : fragments_) {
    byte_count += fragment.byte_count;
  }
  if (byte_count < kMinWindowBytes ||
      static_cast<double>(fragments_.size()) < max_fragment_count_) {
    return std::nullopt;
  }
  return fragments_.front().sequence;
}

}  // namespace tenantdb::txn
