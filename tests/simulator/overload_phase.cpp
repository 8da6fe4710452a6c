#include "simulator/overload_phase.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/task_group.h"
#include "simulator/role_check.h"

namespace tenantdb::simulator {
namespace {

constexpr txn::Space kSpace{kSystemDatabase, SpaceId{9}};
constexpr Duration kCommitTimeout = 60s;

Result<void> insert_value(Server& server, AccountId id, const std::string& key,
                          const std::string& value) {
  TDB_ASSIGN(const auto account,
             server.node->get_router().get_local_account(id, server.process.now() + 5s));
  TDB_ASSIGN(const auto manager, account->get_transactions());
  const auto transaction = manager->begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(transaction->put(kSpace, key, std::nullopt, value));
  return transaction->commit();
}

void commit_on_owner(World& world, const SimulatedAccount& account, const std::string& key,
                     const std::string& value) {
  for (const TimePoint deadline = world.root.now() + kCommitTimeout;; world.root.sleep_for(20ms)) {
    Result<void> result;
    world.get_machine(world.get_record(account).owner.server).call("burst", [&](Server& server) {
      result = insert_value(server, account.id, key, value);
    });
    if (result.ok()) {
      return;
    }
    TDB_CHECK(result.has_error(ErrorCode::kNotOwner) && world.root.now() < deadline,
              "a commit has failed under overload: {}", result.error().message);
  }
}

}  // namespace

void run_overload_phase(World& world) {
  TDB_PROBE("workload.link_overloaded");
  Random& random = world.random;
  const std::uint64_t bytes_per_second = random.draw_scale(2'000'000, 4'000'000);
  const std::size_t value_bytes = random.draw_scale(2 << 10, 256 << 10);
  const std::size_t commit_count = random.draw_between(2, 4) * bytes_per_second / value_bytes;
  log_info("overload: bytes_per_second={} value_bytes={} commit_count={}", bytes_per_second,
           value_bytes, commit_count);
  world.fabric.set_link_rate(bytes_per_second);
  const RoleCheck role_check;
  const std::string value(value_bytes, 'v');
  TaskGroup tasks(world.root);
  for (std::size_t index = 0; index < commit_count; ++index) {
    tasks.spawn("burst client", [&, index] {
      const SimulatedAccount& account =
          random.draw_chance(0.5) ? world.accounts.front() : random.pick(world.accounts);
      commit_on_owner(world, account, fmt::format("burst{}", index), value);
    });
  }
  for (const SimulatedAccount& account : world.accounts) {
    if (world.scenario.has_moves && random.draw_chance(0.5)) {
      world.root.sleep_for(random.draw_duration(1ms, 500ms));
      const std::string destination = world.pick_machine().get_server_name();
      world.get_machine(world.get_record(account).owner.server).call("move", [&](Server& server) {
        std::ignore = server.node->start_move(account.name, destination, server.process.now() + 1s);
      });
    }
  }
  tasks.join();
  const std::string description = world.wait_until_converged(120s);
  TDB_CHECK(description.empty(), "cluster does not recover from overload: {}", description);
  role_check.require_no_changes();
}

}  // namespace tenantdb::simulator
