#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "base/sync.h"
#include "base/time.h"

namespace tenantdb::mysql {

// Assigns long-lived connections to event loops. An account's connections share as few loops as an
// even load allows, so that its locks, catalog and recent rows stay in one CPU's caches. This is
// rendezvous hashing with bounded loads, and applies to saturated loops. Below saturation, a loop
// with other work, such as a replication link, sheds connections to the least used. Thread-safe.
class LoopBalancer {
 public:
  // How often an active connection calls update_assignment().
  static constexpr Duration kInterval = 200ms;

  // One connection's part of a loop's load. It expires a few intervals after the last call.
  struct Assignment {
    std::size_t loop_index = 0;
    double load = 0;
    std::int64_t epoch = 0;
  };

  struct Report {
    AccountId account{};
    // The share of the time since the previous report during which a command was in progress.
    double busy_fraction = 0;
    bool may_migrate = true;
    // The share of the same time during which the connection's loop was not idle.
    double loop_utilization = 1;
  };

  explicit LoopBalancer(std::size_t loop_count) : loops_(loop_count) {}

  void update_assignment(Assignment& assignment, const Report& report, TimePoint now);

 private:
  // By the epoch of the assignments.
  struct LoopLoad {
    double current = 0;
    double previous = 0;
    double utilization = 0;  // As last reported.
    TimePoint report_time;
    TimePoint next_shed_time;

    double get_total() const { return current + previous; }
  };

  void advance_epoch(TimePoint now) TDB_REQUIRES(mutex_);
  std::size_t find_best_loop(const Assignment& assignment, AccountId account) const
      TDB_REQUIRES(mutex_);
  void shed_connection(Assignment& assignment, const Report& report, TimePoint now)
      TDB_REQUIRES(mutex_);

  ThreadMutex mutex_;
  std::vector<LoopLoad> loops_ TDB_GUARDED_BY(mutex_);
  std::int64_t epoch_ TDB_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenantdb::mysql
