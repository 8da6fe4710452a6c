// A library for LD_PRELOAD that counts a process's calls of fsync and fdatasync, as a little-endian
// 64-bit integer in the file $SYNC_COUNT_DIRECTORY/<process id>.syncs.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <string>

namespace {

using Counter = std::atomic<std::uint64_t>;

// Aborts on failure, because a missing count would pass for 0.
Counter& map_counter() {
  const char* const directory = secure_getenv("SYNC_COUNT_DIRECTORY");
  if (directory == nullptr) {
    std::abort();
  }
  const std::string path = std::string(directory) + "/" + std::to_string(getpid()) + ".syncs";
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (ftruncate(descriptor, sizeof(Counter)) != 0) {
    std::abort();
  }
  void* const address =
      mmap(nullptr, sizeof(Counter), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
  if (address == MAP_FAILED) {
    std::abort();
  }
  return *static_cast<Counter*>(address);
}

int count_sync(int system_call, int descriptor) {
  static Counter& counter = map_counter();
  ++counter;
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

extern "C" int fsync(int fd) {
  return count_sync(SYS_fsync, fd);
}

extern "C" int fdatasync(int fildes) {
  return count_sync(SYS_fdatasync, fildes);
}
