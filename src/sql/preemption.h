#pragma once

#include <cstddef>

#include "base/resources/preemption_tick.h"

// Preemption points for code that has no session at hand (see SessionMeter::admit_work). They may
// suspend, continue on another thread, and throw error 1037.
namespace tenantdb::sql {

void pass_preemption_point(std::size_t input_bytes = 0);

// See SessionMeter::is_preemption_point_due().
void pass_preemption_point_if_due();

// Call it for each of any number of values that a step reads or copies, so that many small ones
// meet the same limits as a large one.
inline void poll_input(std::size_t byte_count) {
  constexpr std::size_t kMinPolledBytes = 64;
  if (byte_count >= kMinPolledBytes) {
    pass_preemption_point_if_due();
  }
}

// Call it before a pass over `byte_count` bytes, or before allocating them.
inline void admit_input(std::size_t byte_count) {
  if (byte_count >= kLargeInputBytes) [[unlikely]] {
    pass_preemption_point(byte_count);
  } else {
    poll_input(byte_count);
  }
}

// A preemption point for each iteration of a loop. It also throws error 1317 once the statement is
// killed or has timed out.
class InterruptPoller {
 public:
  void poll_tick() {
    if (ticks_.has_advanced()) [[unlikely]] {
      check_interrupt();
    }
  }

 private:
  static void check_interrupt();

  TickObserver ticks_;
};

}  // namespace tenantdb::sql
