// A library for LD_PRELOAD that sets a process's wall clock five minutes ahead.

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

extern "C" int clock_gettime(clockid_t clock_id, timespec* tp) noexcept {
  constexpr time_t kOffsetSeconds = 300;
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, tp));
  if (result == 0 && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) {
    tp->tv_sec += kOffsetSeconds;
  }
  return result;
}
