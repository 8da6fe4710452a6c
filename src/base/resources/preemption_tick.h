#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace tenantdb {

// One uninterruptible pass over this many bytes can take a millisecond.
inline constexpr std::size_t kLargeInputBytes = std::size_t{256} << 10;

// Advances each millisecond while requests run (see PreemptionTicker).
alignas(64) inline constinit std::atomic<std::uint32_t> preemption_tick = 0;

// Tells a loop that time has passed, for the cost of one load instead of a clock read.
class TickObserver {
 public:
  // Whether the tick has advanced since the construction or the last call.
  bool has_advanced() {
    const std::uint32_t tick = preemption_tick.load(std::memory_order_relaxed);
    if (tick == seen_tick_) [[likely]] {
      return false;
    }
    seen_tick_ = tick;
    return true;
  }

 private:
  std::uint32_t seen_tick_ = preemption_tick.load(std::memory_order_relaxed);
};

}  // namespace tenantdb
