#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/directory/directory.h"

namespace tenantdb::cluster {

// Notices that etcd has restarted, or held an election, during a pause of this process. Like a
// restarted process, this one may then have missed a state that an old copy of etcd's files lacks.
// Thread-safe.
class PauseMonitor {
 public:
  // `on_new_term` receives the first term after such a pause, and may not suspend.
  PauseMonitor(Runtime& runtime, Directory& directory,
               std::function<void(std::uint64_t)> on_new_term);

  // Does nothing if the directory has no terms. Requires: it has answered a read.
  void start(TaskGroup& tasks, Event& stopped);
  // Compares the terms on either side of the latest pause, unless that is done.
  Result<void> compare_terms();
  // Is set after a pause across which the term has changed, or has not been compared yet. A peer
  // that sends a message after this time has outlived the pause, and checks the directory itself.
  // Never suspends.
  std::optional<TimePoint> get_required_contact_time();

 private:
  void record_tick();
  void detect_pause(TimePoint now) TDB_REQUIRES(lock_);

  Runtime& runtime_;
  Directory& directory_;
  const std::function<void(std::uint64_t)> on_new_term_;
  SpinLock lock_;
  TimePoint tick_time_ TDB_GUARDED_BY(lock_) = kNoDeadline;
  std::uint64_t term_ TDB_GUARDED_BY(lock_) = 0;  // From before `pending_pause_end_`.
  std::optional<TimePoint> pending_pause_end_ TDB_GUARDED_BY(lock_);
  std::optional<TimePoint> new_term_pause_end_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
