#include "base/thread_setup.h"

#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <memory>

#include "base/time.h"

namespace tenantdb {
namespace {

// A third of an interactive thread's CPU share, so that a saturated server can still be drained.
constexpr int kBulkNiceIncrement = 5;
// A third of a bulk thread's share, so that long requests do not hold up a move.
constexpr int kLongRequestNiceIncrement = 10;

constexpr Duration kYieldInterval = 300us;

// kNoDeadline on an interactive thread.
thread_local constinit TimePoint yield_time = kNoDeadline;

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

// Lets a signal handler run after a stack overflow. A sanitizer's own stack stays in place.
class SignalStack {
 public:
  SignalStack() {
    sigaltstack(nullptr, &previous_);
    const stack_t stack{.ss_sp = memory_.get(), .ss_flags = 0, .ss_size = kStackBytes};
    if ((previous_.ss_flags & SS_DISABLE) != 0) {
      sigaltstack(&stack, nullptr);
    }
  }
  ~SignalStack() { sigaltstack(&previous_, nullptr); }

 private:
  static constexpr std::size_t kStackBytes = 64 << 10;

  const std::unique_ptr<char[]> memory_ = std::make_unique_for_overwrite<char[]>(kStackBytes);
  stack_t previous_{};
};

cpu_set_t get_process_affinity() {
  cpu_set_t cpus{};
  sched_getaffinity(getpid(), sizeof cpus, &cpus);
  return cpus;
}

}  // namespace

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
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

// Since Linux 6.12, a thread with a shorter time slice runs sooner, with the same share of the CPU.
// Older kernels ignore the value. A yield forfeits the rest of a slice, so the others' is short
// too.
void set_up_thread(const char* name, ThreadKind kind, std::optional<int> cpu) {
  thread_local const SignalStack signal_stack;
  prctl(PR_SET_NAME, name);
  cpu_set_t affinity = get_process_affinity();
  if (cpu.has_value()) {
    CPU_ZERO(&affinity);
    CPU_SET(*cpu, &affinity);
  }
  sched_setaffinity(0, sizeof affinity, &affinity);
  yield_time = kind == ThreadKind::kInteractive ? kNoDeadline : TimePoint();
  const Duration time_slice = kind == ThreadKind::kInteractive ? 300us : 400us;
  const int nice_increment = kind == ThreadKind::kLongRequest ? kLongRequestNiceIncrement
                             : kind == ThreadKind::kBulk      ? kBulkNiceIncrement
                                                              : 0;
  // A SCHED_BATCH thread preempts no other when it wakes.
  const SchedulingAttributes attributes{
      .policy = SCHED_BATCH,
      .flags = nice_increment != 0 ? 0U : SCHED_FLAG_KEEP_POLICY,
      .nice = getpriority(PRIO_PROCESS, getpid()) + nice_increment,
      .time_slice_nanoseconds = static_cast<std::uint64_t>(time_slice.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void yield_thread_if_due() {
  if (yield_time != kNoDeadline && std::chrono::steady_clock::now() >= yield_time) {
    sched_yield();
    restart_time_slice();
  }
}

void restart_time_slice() {
  if (yield_time != kNoDeadline) {
    yield_time = std::chrono::steady_clock::now() + kYieldInterval;
  }
}

}  // namespace tenantdb
