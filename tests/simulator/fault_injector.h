#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/task_group.h"
#include "simulator/server_replacement.h"
#include "simulator/workload/clients.h"
#include "simulator/world.h"

namespace tenantdb::simulator {

// Injects the scenario's faults, and starts and cancels moves.
class FaultInjector {
 public:
  FaultInjector(World& world, Clients& clients)
      : world_(world), random_(world.random), clients_(clients), tasks_(world.root) {}

  // Returns once `end` has passed and every fault has been undone.
  void run(TimePoint end);

 private:
  void run_overlapping_faults(TimePoint end);
  void run_isolated_faults(TimePoint end);
  void run_moves(TimePoint end);
  // Returns the source or the destination, or null if no move has started.
  Machine* start_move();
  void cancel_move(Machine& source, const SimulatedAccount& account);
  void disturb_move(Machine& machine);
  void step_wall_clock(Machine& machine);
  void disturb_archive(Machine& machine);
  void drain_machine(Machine& machine);
  void inject_fault(Fault fault, Machine& machine);
  // Runs `fault` now, or at one of the machine's next actions.
  void schedule_fault(Machine& machine, std::function<void()> fault);
  void schedule_undo(Duration delay, std::function<void()> undo);
  Duration draw_outage();
  Duration draw_condition_time();  // Of a drain or a wrong clock, which further faults should meet.

  void crash_machine(Machine& machine);
  void cut_all_power();
  void cut_zone_power(const std::string& zone);
  void partition_machine(Machine& machine);
  // Runs `replacement` as a task, unless another one is running.
  void start_replacement(Machine& machine, std::function<void()> replacement);
  void start_on_empty_disks();
  void lose_directory();
  void damage_file(Machine& machine);
  void verify_all_copies();
  void discard_displaced_accounts();
  void undo_faults();

  World& world_;
  Random& random_;
  Clients& clients_;
  std::map<std::string, DiskImage> old_images_;  // By machine name.
  bool is_replacing_ = false;
  bool has_damaged_file_ = false;
  std::set<std::string> reused_names_;  // As rebuilds have reported them.
  TaskGroup tasks_;
};

}  // namespace tenantdb::simulator
