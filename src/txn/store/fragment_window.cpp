#include "txn/store/fragment_window.h"

#include <algorithm>

namespace tenantdb::txn {
namespace {

constexpr Duration kTargetDelay = 5ms;
// A smaller window is not the cause of a delay, which then comes from the variation of sync times.
constexpr double kMinWindowBytes = changelog::kPartBytes;
constexpr double kMaxWindowBytes = 32 * changelog::kPartBytes;

}  // namespace

void FragmentWindow::add_fragment(Sequence sequence, std::size_t byte_count, TimePoint now) {
  fragments_.push_back({sequence, static_cast<double>(byte_count), now});
  byte_count_ += fragments_.back().byte_count;
}

// Per round trip, the window halves above the target delay. Below it, a full window grows by half.
void FragmentWindow::record_progress(Sequence applied, TimePoint now) {
  const double growth = find_awaited_fragment() ? 0.5 : 0;
  for (; !fragments_.empty() && fragments_.front().sequence <= applied; fragments_.pop_front()) {
    const Duration latency = now - fragments_.front().time;
    min_latency_ = std::min(min_latency_, latency);
    const double change = latency - min_latency_ > kTargetDelay ? -0.5 : growth;
    const double fragment_bytes = fragments_.front().byte_count;
    max_byte_count_ =
        std::clamp(max_byte_count_ + change * fragment_bytes, kMinWindowBytes, kMaxWindowBytes);
    byte_count_ -= fragment_bytes;
  }
}

std::optional<Sequence> FragmentWindow::find_awaited_fragment() const {
  // This rounds the window to a whole number of fragments.
  if (fragments_.empty() || byte_count_ + fragments_.back().byte_count / 2 < max_byte_count_) {
    return std::nullopt;
  }
  return fragments_.front().sequence;
}

}  // namespace tenantdb::txn
