#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/status.h"

namespace tenantdb::cluster {

// The status of each account's current or latest move from this server. Thread-safe.
class MoveTable {
 public:
  explicit MoveTable(Runtime& runtime) : runtime_(runtime) {}

  // Fills in the duration, counted from the first update for the move.
  void update_move(MoveStatus status);
  // As Node::wait_for_move().
  Result<MoveStatus> wait_for_move(const std::string& account_name, TimePoint deadline);
  std::vector<MoveStatus> list_running_moves() const;
  MoveTotals get_totals() const;
  // Forgets the moves that ended more than a few minutes ago.
  void remove_expired_moves();
  // Later updates are ignored, and waits fail with kUnavailable: the moves resume after a restart.
  void stop();

 private:
  struct Entry {
    MoveStatus status;
    TimePoint start_time;
  };

  MoveStatus get_status(const Entry& entry) const;

  Runtime& runtime_;
  mutable Mutex mutex_;
  ConditionVariable ended_;
  std::map<std::string, Entry> entries_ TDB_GUARDED_BY(mutex_);
  MoveTotals totals_ TDB_GUARDED_BY(mutex_);
  bool is_stopped_ TDB_GUARDED_BY(mutex_) = false;
};

}  // namespace tenantdb::cluster
