#include "server/memory_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>

namespace tenantdb::server {
namespace {

// The holder has the thread-local variables of the thread that started it, so it makes only raw
// system calls. It closes every descriptor but the pipe's read end, and waits until the write end
// is closed.
int wait_for_parent_exit(void* read_descriptor) {
  syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  syscall(SYS_dup3, *static_cast<const int*>(read_descriptor), STDIN_FILENO, 0);
  if (syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) == 0) {
    char byte = 0;
    syscall(SYS_read, STDIN_FILENO, &byte, 1);
  }
  return 0;
}

}  // namespace

Result<void> start_memory_holder() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return {};  // The sanitizers take every clone() for a fork.
#endif
  alignas(16) static std::array<char, 64 << 10> stack;
  static std::array<int, 2> descriptors;
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0 ||
      clone(wait_for_parent_exit, stack.end(), CLONE_VM | SIGCHLD, descriptors.data()) < 0) {
    return make_error(ErrorCode::kIoError, "cannot start the memory holder: {}",
                      std::strerror(errno));
  }
  return {};
}

}  // namespace tenantdb::server
