#include "simulator/tests/scripted_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coding.h"

namespace tenantdb::simulator {
namespace {

constexpr txn::Space kSpace{kSystemDatabase, SpaceId{9}};
constexpr std::size_t kFillValueBytes = 32 << 10;
constexpr Duration kRoutingTimeout = 5s;

Result<void> run_on_owner(Server& server, AccountId account_id,
                          const std::function<Result<void>(txn::Transaction&)>& statement) {
  TDB_ASSIGN(const auto account, server.node->get_router().get_local_account(
                                     account_id, server.process.now() + kRoutingTimeout));
  TDB_ASSIGN(const auto manager, account->get_transactions());
  const auto transaction = manager->begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(statement(*transaction));
  return transaction->commit();
}

}  // namespace

Scenario make_scripted_scenario(std::size_t server_count, int copy_count) {
  Scenario scenario;
  scenario.server_count = server_count;
  scenario.cluster.copy_count = copy_count;
  scenario.store.directory = "/data";
  scenario.store.wal_segment_bytes = 256 << 10;
  scenario.store.min_free_bytes = 8 << 20;
  return scenario;
}

ScriptedCluster::ScriptedCluster(const Scenario& scenario, std::uint64_t seed)
    : scheduler(seed),
      root(scheduler.get_root()),
      scenario(scenario),
      fabric(scheduler, scenario.network),
      directory(scheduler, fabric) {
  for (std::size_t index = 0; index < scenario.server_count; ++index) {
    machines.emplace_back(fmt::format("s{}", index), this->scenario, scheduler, fabric, directory,
                          &objects);
  }
}

void ScriptedCluster::run(const Scenario& scenario,
                          const std::function<void(ScriptedCluster&)>& script, std::uint64_t seed) {
  spdlog::set_level(std::getenv("TENANTDB_TEST_LOG") ? spdlog::level::debug : spdlog::level::off);
  ScriptedCluster cluster(scenario, seed);
  cluster.scheduler.run(
      [&] {
        const Gateway gateway(cluster.root, cluster.fabric, cluster.directory);
        cluster.gateway = gateway.router.get();
        for (Machine& machine : cluster.machines) {
          machine.start();
        }
        TDB_CHECK(cluster.wait_until(
                      [&] { return std::ranges::all_of(cluster.machines, &Machine::is_ready); }),
                  "the servers did not start");
        script(cluster);
        cluster.gateway->stop();
        cluster.fabric.unblock_all_links();
        for (Machine& machine : cluster.machines) {
          machine.clear_trigger();
          machine.stop(/*hands_over_accounts=*/false);
        }
      },
      30min);
}

Machine& ScriptedCluster::get_machine(const std::string& name) {
  return *std::ranges::find(machines, name, &Machine::get_name);
}

cluster::AccountRecord ScriptedCluster::get_record(const std::string& account) {
  return cluster::Registry(directory.get_contents()).get_account(account, kNoDeadline).value();
}

void ScriptedCluster::create_account(const std::string& account, const std::string& server,
                                     std::size_t byte_count) {
  call_node(server, [&](cluster::Node& node, TimePoint deadline) {
    return node.create_account(
        account, [](const auto&) { return Result<void>(); }, deadline);
  }).value();
  for (std::size_t offset = 0; offset < byte_count; offset += kFillValueBytes) {
    insert_key(account, fmt::format("fill{}", offset), kFillValueBytes).value();
  }
}

Result<cluster::MoveStatus> ScriptedCluster::start_move(const std::string& account,
                                                        const std::string& destination) {
  return call_node(get_record(account).owner.server, [&](cluster::Node& node, TimePoint deadline) {
    return node.start_move(account, destination, deadline);
  });
}

Result<cluster::MoveStatus> ScriptedCluster::move_account(const std::string& account,
                                                          const std::string& destination) {
  TDB_ASSIGN(const cluster::MoveStatus status, start_move(account, destination));
  return call_node(status.source, [&](cluster::Node& node, TimePoint deadline) {
    return node.wait_for_move(account, deadline);
  });
}

Result<void> ScriptedCluster::insert_key(const std::string& account, const std::string& key,
                                         std::size_t value_bytes) {
  const std::string value = generate_bytes(value_bytes);
  return run_transaction(account, [&](txn::Transaction& transaction) {
    return transaction.put(kSpace, key, std::nullopt, value);
  });
}

Result<void> ScriptedCluster::insert_key_locally(const std::string& server, AccountId id,
                                                 const std::string& key) {
  Result<void> result = Error{ErrorCode::kUnavailable, "the server is down"};
  get_machine(server).call("session", [&](Server& process) {
    result = run_on_owner(process, id, [&](txn::Transaction& transaction) {
      return transaction.put(kSpace, key, std::nullopt, "value");
    });
  });
  return result;
}

std::size_t ScriptedCluster::count_missing_keys(const std::string& account,
                                                const std::vector<std::string>& keys) {
  std::size_t missing_count = 0;
  run_transaction(account, [&](txn::Transaction& transaction) -> Result<void> {
    missing_count = 0;
    std::string buffer;
    for (const std::string& key : keys) {
      TDB_ASSIGN(const auto value, transaction.get(kSpace, key, buffer));
      missing_count += value ? 0 : 1;
    }
    return {};
  }).value();
  return missing_count;
}

Result<void> ScriptedCluster::run_transaction(
    const std::string& account, const std::function<Result<void>(txn::Transaction&)>& statement) {
  const TimePoint deadline = root.now() + kRoutingTimeout;
  TDB_ASSIGN(const auto routes,
             gateway->resolve_login(account, cluster::LoginLookup::kCached, deadline));
  TDB_ASSIGN(auto route, routes->get_route(deadline));
  for (;;) {
    Machine& machine = get_machine(route->server);
    Result<void> result =
        Error{machine.is_ready() ? ErrorCode::kOutcomeUnknown : ErrorCode::kNotOwner, "no reply"};
    machine.call("session", [&](Server& server) {
      result = run_on_owner(server, routes->get_account_id(), statement);
    });
    if (!result.has_error(ErrorCode::kNotOwner)) {
      return result;
    }
    TDB_ASSIGN(route, routes->get_next_route(*route, deadline));
  }
}

std::size_t ScriptedCluster::count_stored_copies(const std::string& server) {
  std::size_t copy_count = 0;
  get_machine(server).call(
      "script", [&](Server& process) { copy_count = process.store->list_copies().size(); });
  return copy_count;
}

void ScriptedCluster::isolate_host(const std::string& host) {
  std::vector<std::string> others = {kDirectoryHost};
  for (const Machine& machine : machines) {
    others.push_back(machine.get_name());
  }
  for (const std::string& other : others) {
    fabric.block_link(host, other);
    fabric.block_link(other, host);
  }
}

void ScriptedCluster::cut_off_directory() {
  isolate_host(kDirectoryHost);
  fabric.block_link(kGatewayHost, kDirectoryHost);
}

bool ScriptedCluster::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  for (const TimePoint deadline = root.now() + timeout; !predicate(); root.sleep_for(10ms)) {
    if (root.now() >= deadline) {
      return false;
    }
  }
  return true;
}

bool ScriptedCluster::is_converged(const std::string& account) {
  const cluster::AccountRecord record = get_record(account);
  return !record.move && record.candidates.empty() &&
         std::ssize(record.standbys) + 1 ==
             cluster::get_copy_count(record, scenario.cluster.copy_count);
}

std::string ScriptedCluster::generate_bytes(std::size_t byte_count) {
  std::string bytes;
  while (bytes.size() < byte_count) {
    append_fixed(bytes, root.generate_random());
  }
  return bytes;
}

Writer::Writer(ScriptedCluster& cluster, std::string account, Duration interval,
               std::size_t value_bytes)
    : cluster_(cluster),
      account_(std::move(account)),
      acknowledgement_time_(cluster.root.now()),
      tasks_(cluster.root) {
  const auto insert_key = [this, value_bytes] {
    const std::string key = fmt::format("{:016x}", cluster_.root.generate_random());
    if (!cluster_.insert_key(account_, key, value_bytes).ok()) {
      ++error_count_;
      return;
    }
    keys_.push_back(key);
    longest_stall_ = get_longest_stall();
    acknowledgement_time_ = cluster_.root.now();
  };
  tasks_.spawn("writer", [this, interval, insert_key] {
    for (; !is_stopped_; cluster_.root.sleep_for(interval)) {
      tasks_.spawn("insert", insert_key);
    }
  });
}

void Writer::stop() {
  longest_stall_ = get_longest_stall();
  is_stopped_ = true;
  tasks_.join();
}

Duration Writer::get_longest_stall() const {
  return is_stopped_ ? longest_stall_
                     : std::max(longest_stall_, cluster_.root.now() - acknowledgement_time_);
}

}  // namespace tenantdb::simulator
