// A library for LD_PRELOAD that sets a process's wall clock five minutes ahead. With
// SETS_MONOTONIC_CLOCK_BACK in the environment, it also sets that clock back by five seconds.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock_id, timespec* tp) noexcept {
  constexpr time_t kOffsetSeconds = 300;
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, tp));
  if (result == 0 && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) {
    tp->tv_sec += kOffsetSeconds;
  }
  static const bool sets_monotonic_clock_back = std::getenv("SETS_MONOTONIC_CLOCK_BACK") != nullptr;
  if (result == 0 && sets_monotonic_clock_back &&
      (clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_BOOTTIME)) {
    tp->tv_sec -= 5;
  }
  return result;
}
