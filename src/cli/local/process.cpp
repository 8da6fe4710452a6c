#include "cli/local/process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <fstream>

namespace tenantdb::cli {
namespace {

constexpr int kInheritedLockDescriptor = 3;

Result<pid_t> spawn_process(const std::vector<std::string>& command, const std::string& log_path,
                            int lock_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, lock_descriptor, kInheritedLockDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kInheritedLockDescriptor + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);

  sigset_t no_signals;
  sigset_t all_signals;
  sigemptyset(&no_signals);
  sigfillset(&all_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> arguments;
  for (const std::string& argument : command) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot run program={}: {}", command[0],
                      std::strerror(error));
  }
  return pid;
}

}  // namespace

Result<bool> BackgroundProcess::try_start(const std::vector<std::string>& command) const {
  const int descriptor = open(pid_path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  if (descriptor < 0) {
    return make_error(ErrorCode::kIoError, "cannot open {}: {}", pid_path_, std::strerror(errno));
  }
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    return false;
  }
  if (ftruncate(descriptor, 0) != 0) {
    return make_error(ErrorCode::kIoError, "cannot empty {}: {}", pid_path_, std::strerror(errno));
  }
  TDB_ASSIGN(const pid_t pid, spawn_process(command, log_path_, descriptor));
  if (dprintf(descriptor, "%d\n", pid) < 0) {
    const int error = errno;
    kill(pid, SIGKILL);  // Nothing could find it later.
    return make_error(ErrorCode::kIoError, "cannot write {}: {}", pid_path_, std::strerror(error));
  }
  return true;
}

bool BackgroundProcess::is_running() const {
  const int descriptor = open(pid_path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return false;
  }
  const bool is_locked = flock(descriptor, LOCK_SH | LOCK_NB) != 0;
  close(descriptor);
  return is_locked;
}

void BackgroundProcess::send_signal(int signal_number) const {
  pid_t pid = 0;
  if (is_running() && std::ifstream(pid_path_) >> pid && pid > 0) {
    kill(pid, signal_number);
    kill(pid, SIGCONT);
  }
}

std::string BackgroundProcess::read_last_log_line() const {
  std::ifstream log(log_path_);
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    last_line = line;
  }
  return last_line;
}

}  // namespace tenantdb::cli
