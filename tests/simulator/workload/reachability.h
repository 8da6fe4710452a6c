#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "cluster/directory/records.h"

namespace tenantdb::simulator {

struct World;

// Which servers could have held an owner's commits, judged by the simulated hardware and not by
// what the servers believe.
class Reachability {
 public:
  explicit Reachability(World& world) : world_(world) {}

  // Call it every few milliseconds, and as a shorter fault begins. A gap ends every interval.
  void sample_machines();
  // For a fault that may have hit any pair of machines.
  void record_disturbance() { intervals_.clear(); }
  // P6, for a commit that `owner_process` began at `start_time`, and has acknowledged on one disk.
  void check_commit_alone(const cluster::AccountRecord& record, const std::string& owner_process,
                          TimePoint start_time);
  // P6, for a write by the server on `host` that has just applied.
  void check_write(const std::string& host, const cluster::AccountRecord& before,
                   const cluster::AccountRecord& after);

 private:
  struct Interval {
    std::string server;  // The peer's.
    TimePoint start_time;
    TimePoint undrained_time;  // Since then it has not been draining either.
  };

  // Fails if a process has been able to store the commits of `owner_process` ever since `time`,
  // while that could have named it in the directory. A draining one counts if the record names a
  // former witness's log on it.
  void check_no_peer(const cluster::AccountRecord& record, const std::string& owner_process,
                     TimePoint time);
  bool are_connected(const std::string& host, const std::string& other_host) const;

  World& world_;
  // By the two processes' names, the owner's first.
  std::map<std::pair<std::string, std::string>, Interval> intervals_;
  TimePoint sample_time_ = TimePoint::min();
};

}  // namespace tenantdb::simulator
