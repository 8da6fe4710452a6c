#include "base/task.h"

#include <absl/time/time.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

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
      suspend_time_slice();
      const timespec time = absl::ToTimespec(absl::FromChrono(deadline.time_since_epoch()));
      timed_out = syscall(SYS_futex, &state_, FUTEX_WAIT_BITSET_PRIVATE, kParked,
                          deadline == kNoDeadline ? nullptr : &time, nullptr,
                          FUTEX_BITSET_MATCH_ANY) != 0 &&
                  (errno == ETIMEDOUT || errno == EINVAL);  // EINVAL: a negative deadline.
      restart_time_slice();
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
