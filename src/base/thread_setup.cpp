#include "base/thread_setup.h"

#include <linux/sched.h>
#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <utility>

#include "base/heap_trimmer.h"
#include "base/sync.h"
#include "base/time.h"

namespace tenantdb {
namespace {

struct SchedulingPolicy {
  int nice_increment;
  // Since Linux 6.12, a waking thread may preempt one that has a longer time slice, or has used its
  // slice up. Older kernels ignore the value. A yield forfeits the rest of a slice.
  Duration time_slice;
  bool is_interactive = false;
};

SchedulingPolicy get_scheduling_policy(ThreadKind kind) {
  switch (kind) {
    case ThreadKind::kTicker:
      return {0, 100us, true};
    case ThreadKind::kInteractive:
      return {0, 300us, true};
    case ThreadKind::kBackground:
      return {0, 400us};
    case ThreadKind::kBulk:
      // A third of an interactive thread's CPU share lets a saturated server still be drained.
      return {5, 400us};
    case ThreadKind::kLongRequest:
      // With a third of a bulk thread's share, long requests do not hold up a move.
      return {10, 100us};
    case ThreadKind::kExtraRequest:
      break;
  }
  return {19, 100us};
}

constexpr Duration kYieldInterval = 300us;
// An overdue thread that has used less CPU time is blocked in a system call.
constexpr Duration kMinBusyTime = 150us;

struct TimeSlice {
  std::atomic<TimePoint> yield_time = kNoDeadline;  // kNoDeadline while the thread waits.
  bool is_limited = false;                          // False on an interactive thread.
  clockid_t cpu_clock{};
  Duration observed_cpu_time{};  // Guarded by the mutex of TimeSliceList.
};

struct TimeSliceList {
  ThreadMutex mutex;
  std::vector<TimeSlice*> slices TDB_GUARDED_BY(mutex);
};

thread_local constinit TimeSlice current_slice;

TimeSliceList& get_limited_slices() {
  static auto& list = *new TimeSliceList;  // Detached threads may end after static destructors.
  return list;
}

// Limits the calling thread's time slices during its lifetime.
class TimeSliceLimit {
 public:
  TimeSliceLimit() {
    current_slice.is_limited = true;
    pthread_getcpuclockid(pthread_self(), &current_slice.cpu_clock);
    const std::lock_guard guard(list_.mutex);
    list_.slices.push_back(&current_slice);
  }
  ~TimeSliceLimit() {
    const std::lock_guard guard(list_.mutex);
    std::erase(list_.slices, &current_slice);
  }

 private:
  TimeSliceList& list_ = get_limited_slices();
};

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The argument of sched_setattr(2), for which the C library has no declaration.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t time_slice_nanoseconds = 0;
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

cpu_set_t get_process_affinity() {
  cpu_set_t cpus{};
  sched_getaffinity(getpid(), sizeof cpus, &cpus);
  return cpus;
}

}  // namespace

Duration read_thread_cpu_time() {
  return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
}

std::vector<int> list_usable_cpus() {
  const cpu_set_t affinity = get_process_affinity();
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &affinity)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

void set_up_thread(const char* name, ThreadKind kind, std::optional<int> cpu) {
  prctl(PR_SET_NAME, name);
  cpu_set_t affinity = get_process_affinity();
  if (cpu.has_value()) {
    CPU_ZERO(&affinity);
    CPU_SET(*cpu, &affinity);
  }
  sched_setaffinity(0, sizeof affinity, &affinity);
  const SchedulingPolicy policy = get_scheduling_policy(kind);
  if (!policy.is_interactive) {
    thread_local const TimeSliceLimit limit;
    restart_time_slice();
  }
  if (runs_requests(kind)) {
    HeapTrimmer::use_request_arena();
  }
  // A SCHED_BATCH thread preempts no other when it wakes.
  const SchedulingAttributes attributes{
      .policy = SCHED_BATCH,
      .flags = policy.nice_increment != 0 ? 0U : SCHED_FLAG_KEEP_POLICY,
      .nice = getpriority(PRIO_PROCESS, getpid()) + policy.nice_increment,
      .time_slice_nanoseconds = static_cast<std::uint64_t>(policy.time_slice.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void yield_thread_if_due() {
  if (current_slice.is_limited &&
      std::chrono::steady_clock::now() >= current_slice.yield_time.load()) {
    sched_yield();
    restart_time_slice();
  }
}

void restart_time_slice() {
  if (current_slice.is_limited) {
    current_slice.yield_time.store(std::chrono::steady_clock::now() + kYieldInterval,
                                   std::memory_order_relaxed);
  }
}

void suspend_time_slice() {
  current_slice.yield_time.store(kNoDeadline, std::memory_order_relaxed);
}

// To read a running thread's CPU clock, the kernel updates that thread's accounts as at a tick, and
// so notices that its time slice has ended. Unlike a signal, this interrupts no system call.
bool end_overdue_time_slices() {
  const TimePoint now = std::chrono::steady_clock::now();
  bool has_running_thread = false;
  TimeSliceList& list = get_limited_slices();
  const std::lock_guard guard(list.mutex);
  for (TimeSlice* slice : list.slices) {
    if (now >= slice->yield_time.load(std::memory_order_relaxed)) {
      const Duration cpu_time = read_cpu_clock(slice->cpu_clock);
      has_running_thread |=
          cpu_time - std::exchange(slice->observed_cpu_time, cpu_time) >= kMinBusyTime;
    }
  }
  return has_running_thread;
}

}  // namespace tenantdb
