#pragma once

#include <atomic>

#include "base/sync.h"
#include "base/task_group.h"

namespace tenantdb::cluster {

// Notices a client loop or the role loop that has stopped, although the control loop runs and would
// go on sending heartbeats. Thread-safe.
class LoopWatchdog {
 public:
  explicit LoopWatchdog(Runtime& runtime) : runtime_(runtime) {}

  // Runs on the control loop until `stopped` is set.
  void run(Event& stopped);
  // How long some loop has not run a new fiber, without the time for which the process was paused.
  Duration get_stall_duration() const { return stall_duration_; }

 private:
  Runtime& runtime_;
  std::atomic<Duration> stall_duration_{};
};

}  // namespace tenantdb::cluster
