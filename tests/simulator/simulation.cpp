#include "simulator/simulation.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "base/log.h"
#include "base/probe.h"
#include "simulator/damage_phase.h"
#include "simulator/fault_injector.h"
#include "simulator/overload_phase.h"
#include "simulator/role_check.h"
#include "simulator/workload/archive.h"
#include "simulator/workload/clients.h"
#include "simulator/workload/final_state.h"
#include "simulator/workload/object_store_check.h"

namespace tenantdb::simulator {
namespace {

constexpr Duration kConvergenceTimeout = 120s;
constexpr Duration kRouteTimeout = 10s;

// Prefixes each message with the virtual time and the simulated process.
class SimulationSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulationSink(Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:10.6f} {:<6} {}\n", to_seconds(scheduler_.now().time_since_epoch()),
               scheduler_.get_current_process().get_name(), message.payload);
  }
  void flush_() override {}

  Scheduler& scheduler_;
};

void require_converged(World& world) {
  const std::string description = world.wait_until_converged(kConvergenceTimeout);
  TDB_CHECK(description.empty(), "cluster does not recover without faults: {}", description);
}

void create_accounts(World& world) {
  for (std::size_t index = 0; index < world.scenario.account_count; ++index) {
    const std::string name = fmt::format("a{}", index);
    world.random.pick(world.machines).call("create_account", [&](Server& server) {
      const auto record = server.node->create_account(
          name, [](const auto&) { return Result<void>(); }, server.process.now() + 10s);
      world.accounts.push_back({name, record->id});
    });
  }
}

Result<void> check_account(World& world, SimulatedAccount& account) {
  TDB_ASSIGN(const FinalState state, read_final_state(world, account));
  if (!state.has_whole_log) {
    TDB_PROBE("workload.history_not_checked");
    return check_unique_writes(account.history, state.contents);
  }
  TDB_PROBE("workload.history_checked");
  return check_history(account.history, state);
}

void wait_for_final_state(World& world) {
  require_converged(world);
  if (world.scenario.has_object_store) {
    wait_until_archived(world);
  }
}

void check_accounts(World& world) {
  wait_for_final_state(world);
  for (SimulatedAccount& account : world.accounts) {
    const Epoch epoch = world.get_record(account).epoch;
    Result<void> status = check_account(world, account);
    // Delays from the last fault can still remove a standby, whose copy is then deleted.
    if (status.has_error(ErrorCode::kNotOwner) && world.get_record(account).epoch != epoch) {
      wait_for_final_state(world);
      status = check_account(world, account);
    }
    TDB_CHECK(status.ok(), "{} account={}", status.error().message, account.name);
  }
}

// No session fails here, so the gateway depends on what servers push and on its own lookups.
void check_routes(World& world) {
  const TimePoint deadline = world.root.now() + kRouteTimeout;
  for (const SimulatedAccount& account : world.accounts) {
    const auto routes =
        world.gateway->router->resolve_login(account.name, cluster::LoginLookup::kCached, deadline);
    while ((*routes)->get_route(deadline).value()->server !=
           world.get_record(account).owner.server) {
      TDB_CHECK(world.root.now() < deadline, "the gateway's route is stale: account={}",
                account.name);
      world.root.sleep_for(100ms);
    }
  }
}

void run_phases(World& world) {
  log_info("scenario: {}", world.scenario.describe());
  for (Machine& machine : world.machines) {
    machine.start();
  }
  require_converged(world);
  create_accounts(world);
  world.gateway.emplace(world.root, world.fabric, world.directory);

  const TimePoint end = world.root.now() + world.scenario.duration;
  std::optional<Archiver> archiver(world);
  const RoleCheck role_check;
  Clients clients(world);
  clients.start(end);
  FaultInjector(world, clients).run(end);
  log_info("faults have ended");
  clients.join();
  require_converged(world);
  clients.check_recovery();
  world.commit_holders.check_archived_commits();
  archiver.reset();
  if (world.scenario.faults.empty()) {
    role_check.require_no_changes();
  }

  if (world.random.draw_chance(0.5)) {
    for (Machine& machine : world.machines) {
      machine.cut_power(1ms);
    }
  }
  check_accounts(world);
  if (world.scenario.has_object_store) {
    check_object_store(world);
  }
  check_routes(world);
  world.gateway.reset();
  if (world.scenario.faults.empty() && world.scenario.cluster.copy_count > 1) {
    run_overload_phase(world);
  }
  if (world.scenario.cluster.copy_count > 1 && world.random.draw_chance(0.3)) {
    run_damage_phase(world);
  }
  for (Machine& machine : world.machines) {
    machine.stop(/*hands_over_accounts=*/false);
  }
}

}  // namespace

std::uint64_t run_simulation(std::uint64_t seed, const Variation& variation,
                             bool logs_debug_messages) {
  World& world = *new World(seed, variation);
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<SimulationSink>(world.scheduler)));
  spdlog::set_level(logs_debug_messages ? spdlog::level::debug : spdlog::level::info);
  world.scheduler.run([&] { run_phases(world); }, 3 * kConvergenceTimeout);
  return world.scheduler.get_fingerprint();
}

}  // namespace tenantdb::simulator
