#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace tenantdb::cli {

// A background process with the files `directory`/pid and `directory`/log. It inherits a lock on
// the pid file, so a recorded pid counts only while that very process lives.
class BackgroundProcess {
 public:
  explicit BackgroundProcess(const std::string& directory)
      : pid_path_(directory + "/pid"), log_path_(directory + "/log") {}

  // Starts `command` in a new session, unless the pid file is locked. Returns whether it did.
  Result<bool> try_start(const std::vector<std::string>& command) const;
  // A paused process counts as running.
  bool is_running() const;
  // Also resumes a paused process, so that it handles the signal. Does nothing if it has ended.
  void send_signal(int signal_number) const;

  const std::string& get_log_path() const { return log_path_; }
  std::string read_last_log_line() const;

 private:
  std::string pid_path_;
  std::string log_path_;
};

}  // namespace tenantdb::cli
