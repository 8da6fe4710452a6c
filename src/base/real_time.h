#pragma once

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <optional>
#include <string_view>
#include <thread>

#include "base/sync.h"
#include "base/time.h"

// Under the kernel's fair policy, a thread that wakes can wait for milliseconds behind a copy, a
// flush or another program, whatever their nice values. Under SCHED_RR it preempts them, but could
// also starve them. So threads have that policy only while they leave CPU time to the others; see
// journal/cpu-shortage.md.
namespace tenantdb {

struct ThreadTimes {
  Duration run_time{};
  Duration queue_time{};  // Runnable, but waiting for a CPU.
};

// `statistics` is the text of a thread's /proc/PID/schedstat.
std::optional<ThreadTimes> parse_thread_times(std::string_view statistics);

// Offers the calling thread, on which commits wait, to the RealTimeGovernor until it is destroyed.
class RealTimeThread {
 public:
  RealTimeThread();
  RealTimeThread(const RealTimeThread&) = delete;
  ~RealTimeThread();

  // A thread that may never sleep calls these two, with kNoDeadline as `wake_time` before it
  // sleeps. If it stays awake for long, it returns to the fair policy at once, because kernel
  // threads that are bound to its CPU could not run.
  void record_sleep(TimePoint wake_time) { wake_time_.store(wake_time, std::memory_order_relaxed); }
  void record_activity(TimePoint now) {
    if (is_real_time_.load(std::memory_order_relaxed) &&
        now - kMaxAwakeTime > wake_time_.load(std::memory_order_relaxed)) {
      set_policy(/*is_real_time=*/false);
    }
  }

 private:
  friend class RealTimeGovernor;
  static constexpr Duration kMaxAwakeTime = 20ms;

  void set_policy(bool is_real_time);

  const pthread_t thread_ = pthread_self();
  const pid_t thread_id_ = gettid();
  std::atomic<bool> is_real_time_ = false;
  std::atomic<TimePoint> wake_time_ = kNoDeadline;
  ThreadTimes times_;  // At the governor's last sample.
};

// Decides which RealTimeThreads have the real-time policy.
class RealTimePolicy {
 public:
  // Sums over the threads, in CPUs, since the previous sample.
  struct Sample {
    double load = 0;
    // Of the threads that had the real-time policy.
    double real_time_load = 0;
    double real_time_queue_length = 0;
  };

  explicit RealTimePolicy(std::size_t cpu_count) : cpu_count_(static_cast<double>(cpu_count)) {}

  void record_sample(const Sample& sample, TimePoint now);
  // `thread_load` is the thread's share of one CPU.
  bool should_be_real_time(bool is_real_time, double thread_load) const;

 private:
  const double cpu_count_;
  bool is_allowed_ = false;
  TimePoint retry_time_;
};

// Sets the policy of every RealTimeThread of the process while it exists. Without CAP_SYS_NICE or
// an RLIMIT_RTPRIO of 2, it logs that and changes nothing.
class RealTimeGovernor {
 public:
  RealTimeGovernor();
  ~RealTimeGovernor();

 private:
  void run_governor();
  // Returns false if the governor stops before `deadline`.
  bool watch_threads_until(TimePoint deadline);
  // Returns the threads' load, in CPUs.
  static double update_policies(RealTimePolicy& policy, TimePoint now, Duration elapsed);

  Event is_stopping_;
  std::thread thread_;
};

}  // namespace tenantdb
