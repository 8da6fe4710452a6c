#pragma once

#include <set>

#include "base/task_group.h"
#include "simulator/workload/programs.h"
#include "simulator/world.h"

namespace tenantdb::simulator {

// The load: transactions that arrive at random times, readers of the change logs, and an operator
// who creates and drops an account.
class Clients {
 public:
  explicit Clients(World& world) : world_(world), tasks_(world.root) {}

  void start(TimePoint end);
  // Starts Scenario::burst_size commits at once, unless the run has had its bursts.
  void start_burst();
  // Waits for all sessions, also those that go on after their gateway has died.
  void join();
  // From now on, sessions may stall and get the errors that `fault` can cause.
  void record_fault(Fault fault) { faults_.insert(fault); }
  // Runs sessions on every account, which no earlier fault may disturb. Requires: join() has
  // returned.
  void check_recovery();

 private:
  void start_session(SimulatedAccount& account, Program program);
  void check_outcome(const Result<void>& status, Duration stall) const;
  void probe_writes(SimulatedAccount& account, TimePoint end);
  void create_and_drop_accounts(TimePoint end);
  void erase_archived_history(TimePoint end);
  void read_change_log(Server& server);

  World& world_;
  std::uint64_t program_count_ = 0;
  int burst_count_ = 0;
  std::set<Fault> faults_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::simulator
