#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>
#include <thread>

#include "base/sync.h"
#include "base/time.h"

// Under the kernel's fair policy, a thread that wakes can wait for milliseconds behind a copy or a
// flush, whatever their nice values. Under SCHED_RR it preempts them, but could also starve them.
// So threads have that policy only while CPUs are spare; see journal/move-stall.md.
namespace tenantdb {

// Offers the calling thread, on which commits wait, to the RealTimeGovernor until it is destroyed.
class RealTimeThread {
 public:
  RealTimeThread();
  RealTimeThread(const RealTimeThread&) = delete;
  ~RealTimeThread();

  // A thread that may never sleep calls these two. If it stays awake for long, it returns to the
  // fair policy at once, because kernel threads that are bound to its CPU could not run.
  void record_sleep(TimePoint wake_time) { wake_time_ = wake_time; }
  void record_activity(TimePoint now) {
    if (is_real_time_.load(std::memory_order_relaxed) && now > wake_time_ + kMaxAwakeTime) {
      set_policy(/*is_real_time=*/false);
    }
  }

 private:
  friend class RealTimeGovernor;
  static constexpr Duration kMaxAwakeTime = 20ms;

  void set_policy(bool is_real_time);

  const pthread_t thread_ = pthread_self();
  std::atomic<bool> is_real_time_ = false;
  TimePoint wake_time_;
  Duration cpu_time_{};  // At the governor's last sample.
};

// Sums over some CPUs, in the kernel's ticks.
struct CpuTicks {
  std::uint64_t spare = 0;  // Idle, or in the user code of a thread with a positive nice value.
  std::uint64_t total = 0;
};

// `statistics` is the text of /proc/stat, and `cpus` is ascending.
CpuTicks parse_cpu_ticks(std::string_view statistics, std::span<const int> cpus);

// `spare_share` is that of the process's CPUs, and `thread_share` the thread's share of one CPU.
bool should_be_real_time(bool is_real_time, double spare_share, double thread_share);

// Sets the policy of every RealTimeThread of the process while it exists. Without CAP_SYS_NICE or
// an RLIMIT_RTPRIO of 2, it logs that and changes nothing.
class RealTimeGovernor {
 public:
  RealTimeGovernor();
  ~RealTimeGovernor();

 private:
  void run_governor();
  static void update_policies(double spare_share, Duration elapsed);

  Event is_stopping_;
  std::thread thread_;
};

}  // namespace tenantdb
