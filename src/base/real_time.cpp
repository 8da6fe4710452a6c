#include "base/real_time.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <sched.h>

#include <algorithm>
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
constexpr double kIdleSpareShare = 0.9;
// A thread gains the policy only with this margin to both limits.
constexpr double kMinSpareShare = 0.15;
constexpr double kMaxThreadShare = 0.9;
constexpr double kPromotionMargin = 0.1;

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

Duration read_cpu_time(pthread_t thread) {
  clockid_t clock{};
  timespec time{};
  if (pthread_getcpuclockid(thread, &clock) == 0) {
    clock_gettime(clock, &time);
  }
  return absl::ToChronoNanoseconds(absl::DurationFromTimespec(time));
}

CpuTicks read_cpu_ticks() {
  std::ostringstream text;
  text << std::ifstream("/proc/stat").rdbuf();
  return parse_cpu_ticks(text.str(), list_usable_cpus());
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

CpuTicks parse_cpu_ticks(std::string_view statistics, std::span<const int> cpus) {
  // The columns after a CPU's number are user, nice, system, idle, iowait, irq and softirq.
  constexpr std::size_t kColumnCount = 7;
  CpuTicks ticks;
  for (absl::string_view line :
       absl::StrSplit(absl::string_view(statistics.data(), statistics.size()), '\n')) {
    if (!absl::ConsumePrefix(&line, "cpu")) {
      break;
    }
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
    int cpu = 0;
    if (fields.size() <= kColumnCount || !absl::SimpleAtoi(fields[0], &cpu) ||
        !std::ranges::binary_search(cpus, cpu)) {
      continue;
    }
    for (std::size_t column = 1; column <= kColumnCount; ++column) {
      if (std::uint64_t count = 0; absl::SimpleAtoi(fields[column], &count)) {
        ticks.total += count;
        ticks.spare += column == 2 || column == 4 || column == 5 ? count : 0;
      }
    }
  }
  return ticks;
}

bool should_be_real_time(bool is_real_time, double spare_share, double thread_share) {
  const double margin = is_real_time ? 0 : kPromotionMargin;
  return spare_share >= kMinSpareShare + margin && thread_share <= kMaxThreadShare - margin;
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
  CpuTicks previous = read_cpu_ticks();
  TimePoint sample_time = std::chrono::steady_clock::now();
  for (Duration interval = kSampleInterval; !is_stopping_.wait_until(sample_time + interval);) {
    const CpuTicks ticks = read_cpu_ticks();
    const TimePoint now = std::chrono::steady_clock::now();
    // Without two samples, no CPU counts as spare. The kernel's iowait can run backwards.
    const double spare_share =
        previous.total > 0 && ticks.total > previous.total && ticks.spare > previous.spare
            ? static_cast<double>(ticks.spare - previous.spare) /
                  static_cast<double>(ticks.total - previous.total)
            : 0;
    previous = ticks;
    update_policies(spare_share, now - std::exchange(sample_time, now));
    interval = spare_share > kIdleSpareShare ? kIdleSampleInterval : kSampleInterval;
  }
  update_policies(/*spare_share=*/0, kSampleInterval);
}

void RealTimeGovernor::update_policies(double spare_share, Duration elapsed) {
  const std::lock_guard guard(get_registry().mutex);
  for (RealTimeThread* thread : get_registry().threads) {
    const Duration cpu_time = read_cpu_time(thread->thread_);
    const double thread_share =
        to_seconds(cpu_time - std::exchange(thread->cpu_time_, cpu_time)) / to_seconds(elapsed);
    const bool was_real_time = thread->is_real_time_;
    if (should_be_real_time(was_real_time, spare_share, thread_share) != was_real_time) {
      thread->set_policy(!was_real_time);
    }
  }
}

}  // namespace tenantdb
