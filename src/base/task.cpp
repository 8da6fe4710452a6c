#include "base/task.h"

#include <absl/time/time.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <thread>

#include "base/resources/session_meter.h"
#include "base/thread_setup.h"
#include "base/wake_batch.h"

namespace tenantdb {
namespace {

class ThreadTask final : public Task {
 public:
  bool park(TimePoint deadline) override {
    if (SessionMeter* meter = SessionMeter::get_current()) {
      meter->release_slot();
    }
    std::uint32_t expected = kRunning;
    bool timed_out = false;
    if (state_.compare_exchange_strong(expected, kParked)) {
      timed_out = !wait_for_change(deadline);
    }
    state_.exchange(kRunning);
    return !timed_out;
  }

  void unpark() override {
    if (state_.exchange(kNotified) == kParked) {
      WakeBatch::signal_futex(&state_);
    }
  }

  void yield() override { std::this_thread::yield(); }
  void yield_if_due() override { yield_thread_if_due(); }

 private:
  enum State : std::uint32_t { kRunning, kParked, kNotified };

  // Returns false at `deadline`. The kernel gets a relative timeout: if a preloaded library sets
  // the process's clock back, each absolute one would expire at once, and real-time threads spin.
  bool wait_for_change(TimePoint deadline) {
    timespec timeout{};
    if (deadline != kNoDeadline) {
      const TimePoint now = std::chrono::steady_clock::now();
      timeout = absl::ToTimespec(absl::FromChrono(std::max(deadline, now) - now));
    }
    return syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kParked,
                   deadline == kNoDeadline ? nullptr : &timeout) == 0 ||
           errno != ETIMEDOUT;
  }

  std::atomic<std::uint32_t> state_ = kRunning;
};

thread_local constinit ThreadTask thread_task;
thread_local constinit Task* current_task = nullptr;

}  // namespace

Task& get_current_task() {
  return current_task != nullptr ? *current_task : thread_task;
}

void set_current_task(Task* task) {
  current_task = task;
}

}  // namespace tenantdb
