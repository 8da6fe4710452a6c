#include "base/thread_setup.h"

#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/time.h"

namespace tenantdb {
namespace {

// A third of an interactive thread's CPU share, so that a saturated server can still be drained.
constexpr int kBulkNiceIncrement = 5;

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

}  // namespace

// Since Linux 6.12, a thread with a shorter time slice runs sooner, with the same share of the CPU.
// Older kernels ignore the value.
void set_up_thread(const char* name, ThreadKind kind) {
  prctl(PR_SET_NAME, name);
  const Duration time_slice = kind == ThreadKind::kInteractive ? 300us : 3ms;
  const bool is_bulk = kind == ThreadKind::kBulk;
  // A SCHED_BATCH thread preempts no other when it wakes.
  const SchedulingAttributes attributes{
      .policy = SCHED_BATCH,
      .flags = is_bulk ? 0U : SCHED_FLAG_KEEP_POLICY,
      .nice = getpriority(PRIO_PROCESS, getpid()) + (is_bulk ? kBulkNiceIncrement : 0),
      .time_slice_nanoseconds = static_cast<std::uint64_t>(time_slice.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace tenantdb
