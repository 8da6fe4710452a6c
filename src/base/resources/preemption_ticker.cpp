#include "base/resources/preemption_ticker.h"

#include <utility>

#include "base/resources/preemption_tick.h"
#include "base/thread_setup.h"

namespace tenantdb {
namespace {

constexpr Duration kTickInterval = 1ms;
constexpr int kTicksPerRequest = 50;
constexpr int kSliceChecksPerTick = 4;
// The kernel's default timer slack, by which each sleep ends late.
constexpr Duration kTimerSlack = 50us;

// Wakes several times only if `has_overdue_thread`, and returns that value for the next tick.
bool sleep_for_tick(bool has_overdue_thread) {
  const int check_count = std::exchange(has_overdue_thread, false) ? kSliceChecksPerTick : 1;
  for (int index = 0; index < check_count; ++index) {
    std::this_thread::sleep_for(kTickInterval / check_count - kTimerSlack);
    has_overdue_thread |= end_overdue_time_slices();
  }
  return has_overdue_thread;
}

}  // namespace

PreemptionTicker::~PreemptionTicker() {
  is_stopping_ = true;
  wake_up_.set();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void PreemptionTicker::run_thread() {
  set_up_thread("ticker", ThreadKind::kTicker);
  for (bool has_overdue_thread = false; !is_stopping_;) {
    wake_up_.wait();
    wake_up_.reset();
    is_requested_ = false;
    for (int count = 0; count < kTicksPerRequest && !is_stopping_; ++count) {
      has_overdue_thread = sleep_for_tick(has_overdue_thread);
      preemption_tick.fetch_add(1, std::memory_order_relaxed);
    }
  }
}

}  // namespace tenantdb
