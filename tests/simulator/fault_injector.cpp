#include "simulator/fault_injector.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/membership.h"
#include "simulator/directory_rebuild.h"
#include "simulator/file_damage.h"

namespace tenantdb::simulator {
namespace {

// Longer than the permitted stall, so that only a failover can meet it.
constexpr Duration kIsolatedOutage = 2500ms;

}  // namespace

void FaultInjector::run(TimePoint end) {
  world_.scenario.has_isolated_faults ? run_isolated_faults(end) : run_overlapping_faults(end);
  for (Machine& machine : world_.machines) {
    machine.clear_trigger();
  }
  tasks_.join();
  undo_faults();
}

void FaultInjector::run_isolated_faults(TimePoint end) {
  while (world_.root.now() < end) {
    if (world_.wait_until_converged(1s).empty()) {
      Machine* participant = random_.draw_chance(0.7) ? start_move() : nullptr;
      Machine& machine = participant != nullptr ? *participant : world_.pick_machine();
      inject_fault(random_.pick(world_.scenario.faults), machine);
      world_.root.sleep_for(500ms);
      machine.clear_trigger();
      world_.root.sleep_for(kIsolatedOutage + 500ms);
    }
  }
}

void FaultInjector::run_overlapping_faults(TimePoint end) {
  const Scenario& scenario = world_.scenario;
  if (scenario.has_moves) {
    tasks_.spawn("moves", [this, end] { run_moves(end); });
  }
  Machine* const stopped_machine = scenario.has_long_outage ? &world_.pick_machine() : nullptr;
  if (stopped_machine != nullptr) {
    TDB_PROBE("fault.long_outage");
    clients_.record_fault(Fault::kCrash);
    stopped_machine->cut_power(std::nullopt);
  }
  const auto pick_target = [&]() -> Machine& {
    Machine* target = stopped_machine;
    while (target == stopped_machine) {
      target = &world_.pick_machine();
    }
    return *target;
  };
  while (world_.root.now() < end) {
    world_.root.sleep_for(Duration(random_.draw_below(2 * scenario.fault_interval.count())));
    Machine& machine = world_.pick_machine();
    if (scenario.has_fault(Fault::kDiskReplacement) && random_.draw_chance(0.5)) {
      old_images_[machine.get_name()] = take_image(world_, machine);
    }
    if (scenario.has_clock_steps) {
      step_wall_clock(machine);
    }
    if (random_.draw_chance(0.4)) {
      clients_.start_burst();
      world_.root.sleep_for(random_.draw_duration(2ms, 30ms));
    }
    if (!scenario.faults.empty()) {
      inject_fault(random_.pick(scenario.faults), pick_target());
    }
  }
}

void FaultInjector::run_moves(TimePoint end) {
  while (world_.root.now() < end) {
    tasks_.spawn("move", [this] {
      if (Machine* participant = start_move()) {
        disturb_move(*participant);
      }
    });
    world_.root.sleep_for(Duration(random_.draw_below(2 * world_.scenario.move_interval.count())));
  }
}

Machine* FaultInjector::start_move() {
  const SimulatedAccount& account = random_.pick(world_.accounts);
  Machine& source = world_.get_machine(world_.get_record(account).owner.server);
  Machine& destination = world_.pick_machine();
  bool has_started = false;
  source.call("move", [&](Server& server) {
    log_info("move: account={} destination={}", account.name, destination.get_server_name());
    has_started =
        server.node
            ->start_move(account.name, destination.get_server_name(), server.process.now() + 2s)
            .ok();
  });
  if (!has_started || &source == &destination) {
    return nullptr;
  }
  if (random_.draw_chance(0.1)) {
    tasks_.spawn("cancel_move", [this, &source, &account] { cancel_move(source, account); });
  }
  return random_.draw_chance(0.5) ? &source : &destination;
}

void FaultInjector::cancel_move(Machine& source, const SimulatedAccount& account) {
  world_.root.sleep_for(random_.draw_duration(100us, 100ms));
  source.call("cancel_move", [&](Server& server) {
    log_info("cancel move: account={}", account.name);
    std::ignore = server.node->cancel_move(account.name, server.process.now() + 2s);
  });
}

// Faults at random times would rarely hit the few milliseconds of a cutover.
void FaultInjector::disturb_move(Machine& machine) {
  const std::vector<Fault>& faults = world_.scenario.faults;
  if (!faults.empty() && random_.draw_chance(0.3)) {
    if (const Fault fault = random_.pick(faults);
        fault != Fault::kEmptyStart && fault != Fault::kBitFlip) {
      inject_fault(fault, machine);
    }
  }
}

// The step exceeds the default retention age.
void FaultInjector::step_wall_clock(Machine& machine) {
  TDB_PROBE("fault.wall_clock_step");
  const auto set_error = [&machine](Duration error) {
    machine.call("step_wall_clock", [&](Server& server) {
      log_info("wall clock step: error_seconds={:.0f}", to_seconds(error));
      server.process.set_wall_clock_error(error);
    });
  };
  tasks_.spawn("step_wall_clock", [this, set_error] {
    set_error((random_.draw_chance(0.5) ? 10 : -10) * 24h);
    world_.root.sleep_for(draw_condition_time());
    set_error(Duration::zero());
  });
}

void FaultInjector::drain_machine(Machine& machine) {
  TDB_PROBE("fault.drain");
  const auto set_draining = [this, &machine](bool is_draining) {
    bool has_succeeded = false;
    world_.get_machine(machine.get_server_name()).call("set_draining", [&](Server& server) {
      log_info("draining={}", is_draining);
      has_succeeded = server.node->set_draining(is_draining, server.process.now() + 1s).ok();
    });
    return has_succeeded;
  };
  tasks_.spawn("drain", [this, set_draining] {
    set_draining(true);
    for (world_.root.sleep_for(draw_condition_time()); !set_draining(false);) {
      world_.root.sleep_for(100ms);
    }
  });
}

// Around the timeouts, which are 0.25 to 1.3 s.
Duration FaultInjector::draw_outage() {
  if (world_.scenario.has_isolated_faults) {
    return kIsolatedOutage;
  }
  return random_.draw_chance(0.3) ? random_.draw_duration(1ms, 300ms)
                                  : random_.draw_duration(300ms, 3s);
}

Duration FaultInjector::draw_condition_time() {
  return draw_outage() * (world_.scenario.has_long_outage ? 6 : 1);
}

void FaultInjector::schedule_undo(Duration delay, std::function<void()> undo) {
  tasks_.spawn("undo_fault", [this, delay, undo = std::move(undo)] {
    world_.root.sleep_for(delay);
    undo();
  });
}

void FaultInjector::disturb_archive(Machine& machine) {
  const auto fault = static_cast<ObjectService::HostFault>(random_.draw_between(1, 4));
  const bool affects_all = random_.draw_chance(0.5);
  log_info("archive fault: kind={} machine={}", to_number(fault),
           affects_all ? "all" : machine.get_name());
  for (Machine& affected : world_.machines) {
    if (affects_all || &affected == &machine) {
      world_.objects.set_fault(affected.get_name(), fault);
      schedule_undo(draw_outage(), [this, &affected] {
        world_.objects.set_fault(affected.get_name(), ObjectService::HostFault::kNone);
      });
    }
  }
}

void FaultInjector::schedule_fault(Machine& machine, std::function<void()> fault) {
  if (world_.scenario.has_object_store && random_.draw_chance(0.4)) {
    return machine.set_trigger(Action::kArchiveRequest, random_.draw_scale(1, 100), fault);
  }
  switch (random_.draw_below(world_.scenario.server_count > 1 ? 4 : 2)) {
    case 0:
      return fault();
    case 1:
      return machine.set_trigger(Action::kDiskChange, random_.draw_scale(1, 300), fault);
    case 2:
      return machine.set_trigger(Action::kNetworkSend, random_.draw_scale(1, 60), fault);
    default:
      return machine.set_trigger(Action::kDirectoryCommit, random_.draw_between(1, 2), fault);
  }
}

void FaultInjector::inject_fault(Fault fault, Machine& machine) {
  clients_.record_fault(fault);
  switch (fault) {
    case Fault::kCrash:
      return schedule_fault(machine, [this, &machine] { crash_machine(machine); });
    case Fault::kArchiveFaults:
      return disturb_archive(machine);
    case Fault::kClusterPowerLoss:
      return world_.scenario.zone_count > 0 && random_.draw_chance(0.7)
                 ? cut_zone_power(machine.get_zone())
                 : cut_all_power();
    case Fault::kRestart:
      TDB_PROBE("fault.restart");
      machine.stop(/*hands_over_accounts=*/random_.draw_chance(0.5));
      return machine.start();
    case Fault::kDiskErrors:
      machine.get_disk().set_error_probability(1.0 / random_.draw_scale(5, 200));
      world_.reachability.sample_machines();
      return schedule_undo(draw_outage(), [&] { machine.get_disk().set_error_probability(0); });
    case Fault::kDiskFull:
      log_info("disk full: machine={}", machine.get_name());
      machine.get_disk().limit_free_bytes(random_.draw_scale(1, 10 << 20));
      world_.reachability.sample_machines();
      return schedule_undo(draw_outage(),
                           [&] { machine.get_disk().limit_free_bytes(std::nullopt); });
    case Fault::kSlowDisk:
      log_info("slow disk: machine={}", machine.get_name());
      machine.get_disk().set_sync_time_factor(static_cast<int>(random_.draw_scale(5, 500)));
      return schedule_undo(draw_outage(), [&] { machine.get_disk().set_sync_time_factor(1); });
    case Fault::kPause:
      TDB_PROBE("fault.pause");
      return schedule_fault(machine, [this, &machine] {
        const bool stops_clocks = random_.draw_chance(0.5);
        machine.pause(draw_outage(), stops_clocks);
      });
    case Fault::kPartition:
      return schedule_fault(machine, [this, &machine] { partition_machine(machine); });
    case Fault::kConnectionReset:
      return schedule_fault(machine, [this] {
        TDB_PROBE("fault.connection_reset");
        log_info("connection reset");
        world_.reachability.record_disturbance();
        for (std::uint64_t count = random_.draw_scale(1, 10); count > 0; --count) {
          world_.fabric.reset_random_connection();
        }
      });
    case Fault::kDirectoryFaults:
      log_info("directory faults");
      world_.directory.set_fault_probability(random_.draw_fraction());
      world_.reachability.record_disturbance();
      return schedule_undo(draw_outage(), [this] { world_.directory.set_fault_probability(0); });
    case Fault::kDrain:
      return drain_machine(machine);
    case Fault::kDiskReplacement:
      return start_replacement(machine, [this, &machine] {
        replace_disk(world_, machine, std::move(old_images_[machine.get_name()]));
      });
    case Fault::kDuplicateServer:
      return start_replacement(machine, [this, &machine] {
        duplicate_server(world_, machine, [&] {
          random_.draw_chance(0.5) ? machine.pause(2 * draw_outage()) : partition_machine(machine);
        });
      });
    case Fault::kDirectoryLoss:
      return schedule_fault(machine, [this] { lose_directory(); });
    case Fault::kEmptyStart:
      return start_on_empty_disks();
    case Fault::kBitFlip:
      return damage_file(machine);
  }
}

void FaultInjector::crash_machine(Machine& machine) {
  TDB_PROBE("fault.crash");
  if (!world_.scenario.has_isolated_faults && random_.draw_chance(0.35)) {
    // The next crash comes during recovery, or soon after it.
    machine.set_trigger(Action::kDiskChange, random_.draw_scale(1, 60),
                        [this, &machine] { crash_machine(machine); });
  }
  const Duration downtime = draw_outage() / (world_.scenario.server_count == 1 ? 10 : 1);
  random_.draw_chance(0.6) ? machine.cut_power(downtime) : machine.kill(downtime);
}

void FaultInjector::cut_all_power() {
  TDB_PROBE("fault.cluster_power_loss");
  for (Machine& machine : world_.machines) {
    machine.cut_power(draw_outage() / 2);
  }
}

void FaultInjector::cut_zone_power(const std::string& zone) {
  TDB_PROBE("fault.zone_power_loss");
  const Duration downtime = 2 * draw_outage();
  for (Machine& machine : world_.machines) {
    if (machine.get_zone() == zone) {
      machine.cut_power(downtime);
    }
  }
}

void FaultInjector::partition_machine(Machine& machine) {
  TDB_PROBE("fault.partition");
  std::vector<std::string> hosts = {kDirectoryHost, kGatewayHost};
  for (const Machine& other : world_.machines) {
    hosts.push_back(other.get_name());
  }
  std::erase(hosts, machine.get_name());
  const double probability = random_.draw_chance(0.4) ? 1 : 0.5;
  for (const std::string& host : hosts) {
    for (const auto& [source, destination] :
         {std::pair(host, machine.get_name()), std::pair(machine.get_name(), host)}) {
      if (random_.draw_chance(probability)) {
        log_info("link blocked: source={} destination={}", source, destination);
        world_.fabric.block_link(source, destination);
      }
    }
  }
  schedule_undo(draw_outage(), [this] {
    log_info("links unblocked");
    world_.fabric.unblock_all_links();
  });
}

void FaultInjector::start_replacement(Machine& machine, std::function<void()> replacement) {
  if (!machine.is_decommissioned() && !std::exchange(is_replacing_, true)) {
    tasks_.spawn("replacement", [this, replacement = std::move(replacement)] {
      replacement();
      is_replacing_ = false;
    });
  }
}

// The other servers stay down meanwhile, or an account could move to a disk that is then removed.
void FaultInjector::start_on_empty_disks() {
  if (!world_.wait_until_converged(3s).empty()) {
    return;
  }
  TDB_PROBE("fault.empty_start");
  std::map<std::string, std::unique_ptr<Disk>> real_disks;
  for (Machine& machine : world_.machines) {
    machine.clear_trigger();
    machine.cut_power(std::nullopt);
    if (random_.draw_chance(0.7)) {
      log_info("empty start: machine={}", machine.get_name());
      real_disks[machine.get_name()] =
          machine.replace_disk(std::make_unique<Disk>(world_.scheduler, world_.scenario.disk));
      machine.start();
    }
  }
  world_.root.sleep_for(draw_outage());
  for (Machine& machine : world_.machines) {
    machine.cut_power(draw_outage() / 4);
    if (std::unique_ptr<Disk>& disk = real_disks[machine.get_name()]) {
      machine.replace_disk(std::move(disk));
    }
  }
}

void FaultInjector::lose_directory() {
  if (world_.directory.has_lost_data()) {
    return;
  }
  TDB_PROBE("fault.directory_loss");
  log_info("directory emptied");
  cluster::MemoryDirectory empty_directory;
  world_.directory.begin_data_loss(empty_directory);
  tasks_.spawn("rebuild", [this] {
    if (random_.draw_chance(0.4)) {
      world_.root.sleep_for(draw_outage() / 4);
      cut_all_power();
    }
    while (world_.directory.has_lost_data()) {
      world_.root.sleep_for(draw_outage());
      if (const auto plan =
              rebuild_directory(world_.root, world_.fabric, world_.directory, world_.machines);
          plan.ok()) {
        for (const cluster::RebuildProblem& warning : plan->warnings) {
          if (warning.reason.starts_with("another account has had this name")) {
            reused_names_.insert(warning.account_name);
          }
        }
      }
    }
  });
}

void FaultInjector::damage_file(Machine& machine) {
  if (!has_damaged_file_ && damage_one_file(world_, machine)) {
    TDB_PROBE("fault.bit_flip");
    log_info("file damaged: machine={}", machine.get_name());
    has_damaged_file_ = true;
  }
}

// As an operator's periodic `verify`, which finds damage that no read has reached.
void FaultInjector::verify_all_copies() {
  std::ignore = world_.wait_until_converged(10s);
  for (Machine& machine : world_.machines) {
    machine.call("verify", [](Server& server) {
      for (const auto& copy : server.store->list_copies()) {
        std::ignore = copy->verify_contents();
      }
    });
  }
  // Lets the quarantines become durable before the next power loss.
  world_.root.sleep_for(1s);
}

// A name is free while all servers of its account miss a rebuild. If it is then used again, the
// next rebuild reports that, and an operator has to remove one of the two accounts.
void FaultInjector::discard_displaced_accounts() {
  for (const std::string& name : reused_names_) {
    TDB_PROBE("fault.name_reused");
    for (Machine& machine : world_.machines) {
      machine.clear_trigger();
      machine.kill(1ms);
      for (bool is_done = false; !is_done; world_.root.sleep_for(100ms)) {
        machine.call("discard", [&](Server& server) {
          is_done =
              server.node->get_membership().discard_copies(name).has_error(ErrorCode::kNotFound);
        });
      }
    }
  }
}

void FaultInjector::undo_faults() {
  discard_displaced_accounts();
  if (has_damaged_file_) {
    verify_all_copies();
  }
  for (Machine& machine : world_.machines) {
    machine.clear_trigger();
    machine.get_disk().set_error_probability(
        0);  // It may have been detached when its errors ended.
    machine.start();
  }
  if (world_.scenario.has_fault(Fault::kDiskReplacement) ||
      world_.scenario.has_fault(Fault::kDuplicateServer)) {
    std::ignore = world_.wait_until_converged(5s);
    confirm_disks(world_);
  }
  if (world_.scenario.has_fault(Fault::kDiskFull)) {
    world_.root.sleep_for(2s);  // Until the stores have measured their free space again.
  }
}

}  // namespace tenantdb::simulator
