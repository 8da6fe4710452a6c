#include "base/real_time.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <mutex>
#include <sstream>
#include <vector>

#include "base/log.h"
#include "base/thread_setup.h"

namespace tenantdb {
namespace {

// Among equal priorities, the kernel moves an unpinned thread out of the way of a pinned one.
constexpr int kThreadPriority = 1;
constexpr int kGovernorPriority = 2;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kIdleSampleInterval = 500ms;
constexpr Duration kWatchInterval = 25ms;
constexpr double kMaxIdleLoad = 0.05;
// Shares of the process's CPUs, and of one CPU. The policy is gained only with a margin to both.
constexpr double kMaxProcessShare = 0.8;
constexpr double kMaxThreadShare = 0.9;
constexpr double kPromotionMargin = 0.1;
// A real-time thread queues only behind others. A long queue shows that another process has some on
// these CPUs, and that their sum may starve the fair threads.
constexpr double kMaxQueueLengthPerLoad = 0.5;
constexpr double kMaxIgnoredQueueLength = 0.05;
constexpr Duration kRetryDelay = 5s;

struct Registry {
  std::mutex mutex;
  std::vector<RealTimeThread*> threads;
};

// Never destroyed, since detached threads may outlive the exit handlers.
Registry& get_registry() {
  static auto& registry = *new Registry;
  return registry;
}

// `priority` 0 selects the fair policy. Threads that `thread` creates always start with that.
bool set_thread_priority(pthread_t thread, int priority) {
  const sched_param parameters{.sched_priority = priority};
  const int policy = (priority > 0 ? SCHED_RR : SCHED_OTHER) | SCHED_RESET_ON_FORK;
  return pthread_setschedparam(thread, policy, &parameters) == 0;
}

std::optional<ThreadTimes> read_thread_times(pid_t thread_id) {
  std::string statistics;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)), statistics);
  return parse_thread_times(statistics);
}

}  // namespace

RealTimeThread::RealTimeThread() {
  const std::lock_guard guard(get_registry().mutex);
  get_registry().threads.push_back(this);
}

RealTimeThread::~RealTimeThread() {
  const std::lock_guard guard(get_registry().mutex);
  std::erase(get_registry().threads, this);
}

void RealTimeThread::set_policy(bool is_real_time) {
  const bool is_set = set_thread_priority(thread_, is_real_time ? kThreadPriority : 0);
  is_real_time_ = is_real_time && is_set;
}

// A kernel that does not collect these times reports zeros.
std::optional<ThreadTimes> parse_thread_times(std::string_view statistics) {
  std::int64_t run_nanoseconds = 0;
  std::int64_t queue_nanoseconds = 0;
  if (!(std::istringstream(std::string(statistics)) >> run_nanoseconds >> queue_nanoseconds) ||
      run_nanoseconds == 0) {
    return std::nullopt;
  }
  return ThreadTimes{Duration(run_nanoseconds), Duration(queue_nanoseconds)};
}

void RealTimePolicy::record_sample(const Sample& sample, TimePoint now) {
  if (sample.real_time_queue_length >
      kMaxIgnoredQueueLength + kMaxQueueLengthPerLoad * sample.real_time_load) {
    retry_time_ = now + kRetryDelay;
  }
  is_allowed_ = now >= retry_time_ &&
                sample.load / cpu_count_ <= kMaxProcessShare - (is_allowed_ ? 0 : kPromotionMargin);
}

bool RealTimePolicy::should_be_real_time(bool is_real_time, double thread_load) const {
  return is_allowed_ && thread_load <= kMaxThreadShare - (is_real_time ? 0 : kPromotionMargin);
}

RealTimeGovernor::RealTimeGovernor() : thread_([this] { run_governor(); }) {}

RealTimeGovernor::~RealTimeGovernor() {
  is_stopping_.set();
  thread_.join();
}

void RealTimeGovernor::run_governor() {
  set_up_thread("governor", ThreadKind::kInteractive);
  if (!set_thread_priority(pthread_self(), kGovernorPriority)) {
    log_info("event loops keep the fair scheduling policy: RLIMIT_RTPRIO is below {}",
             kGovernorPriority);
    return;
  }
  RealTimePolicy policy(list_usable_cpus().size());
  TimePoint sample_time = std::chrono::steady_clock::now();
  for (Duration interval = kSampleInterval; watch_threads_until(sample_time + interval);) {
    const TimePoint now = std::chrono::steady_clock::now();
    const double load = update_policies(policy, now, now - std::exchange(sample_time, now));
    interval = load < kMaxIdleLoad ? kIdleSampleInterval : kSampleInterval;
  }
  const std::lock_guard guard(get_registry().mutex);
  for (RealTimeThread* thread : get_registry().threads) {
    thread->set_policy(/*is_real_time=*/false);
  }
}

// A thread that spins in a library, as in pthread_rwlock_wrlock(), cannot call record_activity(),
// and may keep the fair thread that it waits for from its CPU.
bool RealTimeGovernor::watch_threads_until(TimePoint deadline) {
  for (TimePoint now = std::chrono::steady_clock::now(); now < deadline;) {
    if (is_stopping_.wait_until(std::min(deadline, now + kWatchInterval))) {
      return false;
    }
    now = std::chrono::steady_clock::now();
    const std::lock_guard guard(get_registry().mutex);
    for (RealTimeThread* thread : get_registry().threads) {
      thread->record_activity(now);
    }
  }
  return !is_stopping_.is_set();
}

double RealTimeGovernor::update_policies(RealTimePolicy& policy, TimePoint now, Duration elapsed) {
  const std::lock_guard guard(get_registry().mutex);
  RealTimePolicy::Sample sample;
  std::vector<std::pair<RealTimeThread*, double>> thread_loads;
  for (RealTimeThread* thread : get_registry().threads) {
    // A thread whose times are unknown counts as saturated.
    const ThreadTimes previous = thread->times_;
    thread->times_ = read_thread_times(thread->thread_id_)
                         .value_or(ThreadTimes{previous.run_time + elapsed, previous.queue_time});
    const double load =
        to_seconds(thread->times_.run_time - previous.run_time) / to_seconds(elapsed);
    thread_loads.emplace_back(thread, load);
    sample.load += load;
    if (thread->is_real_time_) {
      sample.real_time_load += load;
      sample.real_time_queue_length +=
          to_seconds(thread->times_.queue_time - previous.queue_time) / to_seconds(elapsed);
    }
  }
  policy.record_sample(sample, now);
  for (const auto& [thread, load] : thread_loads) {
    const bool was_real_time = thread->is_real_time_;
    if (policy.should_be_real_time(was_real_time, load) != was_real_time) {
      thread->set_policy(!was_real_time);
    }
  }
  return sample.load;
}

}  // namespace tenantdb
