// A library for LD_PRELOAD that imitates a disk with slow syncs. While the file named by
// $SLOW_SYNC_FILE exists, fsync and fdatasync take $SLOW_SYNC_MICROSECONDS longer, plus a random
// part of $SLOW_SYNC_JITTER_MICROSECONDS.

#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <random>
#include <thread>

namespace {

int sync_with_delay(int system_call, int descriptor) {
  static const char* const path = secure_getenv("SLOW_SYNC_FILE");
  static const char* const delay = secure_getenv("SLOW_SYNC_MICROSECONDS");
  if (path != nullptr && delay != nullptr && access(path, F_OK) == 0) {
    std::this_thread::sleep_for(std::chrono::microseconds(std::strtol(delay, nullptr, 10)));
    if (const char* jitter = secure_getenv("SLOW_SYNC_JITTER_MICROSECONDS")) {
      std::this_thread::sleep_for(std::chrono::microseconds(
          std::random_device()() % (std::strtol(jitter, nullptr, 10) + 1)));
    }
  }
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

extern "C" int fsync(int fd) {
  return sync_with_delay(SYS_fsync, fd);
}

extern "C" int fdatasync(int fildes) {
  return sync_with_delay(SYS_fdatasync, fildes);
}
