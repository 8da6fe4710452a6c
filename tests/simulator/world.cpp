#include "simulator/world.h"

#include <algorithm>

namespace tenantdb::simulator {
namespace {

std::string describe_unconverged_record(const cluster::AccountRecord& record, int copy_count) {
  const auto member_count = std::ssize(record.standbys) + 1;
  const char* problem = record.needs_recovery                    ? "needs recovery"
                        : record.move                            ? "has a move"
                        : !record.candidates.empty()             ? "has a candidate"
                        : member_count < copy_count              ? "lacks a standby"
                        : member_count > copy_count              ? "has too many standbys"
                        : record.witness || record.commits_alone ? "has a witness, or commits alone"
                                                                 : nullptr;
  return problem == nullptr ? "" : fmt::format("[{} {}]", record.name, problem);
}

std::string describe_unconverged_copies(Server& server, const cluster::AccountPage& page) {
  std::string description;
  const std::vector<cluster::CopyStatus> copies = server.node->list_copies();
  for (const cluster::CopyStatus& copy : copies) {
    const bool is_converged = copy.role == cluster::CopyRole::kOwner
                                  ? copy.serving
                                  : copy.role == cluster::CopyRole::kStandby;
    // After a switch whose reply was lost, both servers still report their former roles.
    const auto record =
        std::ranges::find(page.accounts, copy.record.id, &cluster::AccountRecord::id);
    if (record != page.accounts.end() && record->epoch != copy.record.epoch) {
      description +=
          fmt::format("[{} on {} has another epoch]", copy.record.name, server.process.get_name());
    }
    if (!is_converged || !copy.detail.empty()) {
      description += fmt::format("[{} on {}: {}, {}]", copy.record.name, server.process.get_name(),
                                 cluster::get_role_name(copy.role), copy.detail);
    }
  }
  if (server.store->list_copies().size() != copies.size()) {
    description += fmt::format("[{} stores other copies]", server.process.get_name());
  }
  return description;
}

}  // namespace

World::World(std::uint64_t seed, const Variation& variation)
    : scheduler(seed),
      root(scheduler.get_root()),
      random(scheduler.get_random()),
      scenario(Scenario::draw(random, variation)),
      fabric(scheduler, scenario.network),
      directory(scheduler, fabric) {
  directory.on_account_write = [this](const std::string& host, const auto& before,
                                      const auto& after) {
    commit_holders.check_write(host, before, after);
    reachability.check_write(host, before, after);
  };
  for (std::size_t index = 0; index < scenario.server_count; ++index) {
    machines.emplace_back(fmt::format("s{}", index), scenario, scheduler, fabric, directory,
                          &objects);
    if (scenario.zone_count > 0) {
      machines.back().set_zone(fmt::format("z{}", index % scenario.zone_count));
    }
  }
}

Machine& World::get_machine(const std::string& server) {
  const auto record = get_registry().get_server(server, kNoDeadline);
  for (Machine& machine : machines) {
    if (record.ok() && record->identity.peer_address.starts_with(machine.get_name() + ":")) {
      return machine;
    }
  }
  return pick_machine(server);
}

Machine& World::pick_machine(std::string_view server) {
  std::vector<Machine*> matches;
  for (Machine& machine : machines) {
    if (!machine.is_decommissioned() && (server.empty() || machine.get_server_name() == server)) {
      matches.push_back(&machine);
    }
  }
  TDB_CHECK(!matches.empty(), "unknown server: name={}", server);
  return *random.pick(matches);
}

Result<txn::StoreIdentity> World::read_store_identity(Disk& disk) {
  Result<txn::StoreIdentity> identity = txn::StoreIdentity{};
  Process& process = scheduler.create_process("check");
  process.call("open", [&] {
    const auto file_system = make_file_system(disk);
    const auto store = txn::Store::open(process, *file_system, scenario.store);
    identity = store.ok() ? Result<txn::StoreIdentity>((*store)->get_identity()) : store.error();
  });
  return identity;
}

cluster::AccountRecord World::get_record(const SimulatedAccount& account) {
  return get_registry().get_account(account.name, kNoDeadline).value();
}

std::string World::describe_unconverged_state() {
  const auto list_accounts = [this] {
    return get_registry().list_accounts("", 100, kNoDeadline).value();
  };
  std::string description;
  std::size_t copy_count = 0;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    Machine& machine = machines[index];
    if (!machine.is_decommissioned() && !machine.call("inspect", [&](Server& server) {
          description += describe_unconverged_copies(server, list_accounts());
          copy_count += server.node->list_copies().size();
        })) {
      description += fmt::format("[{} is not ready]", machine.get_name());
    }
  }
  const cluster::AccountPage page = list_accounts();
  for (const cluster::AccountRecord& record : page.accounts) {
    description += describe_unconverged_record(record, scenario.cluster.copy_count);
  }
  if (copy_count != page.accounts.size() * scenario.cluster.copy_count) {
    description += fmt::format("[{} copies exist]", copy_count);
  }
  if (directory.get_pending_commit_count() > 0) {
    description += "[directory requests are in flight]";
  }
  return description;
}

std::string World::wait_until_converged(Duration timeout) {
  const TimePoint deadline = root.now() + timeout;
  std::string description;
  while (!(description = describe_unconverged_state()).empty() && root.now() < deadline) {
    root.sleep_for(random.draw_duration(50ms, 200ms));
  }
  return description;
}

}  // namespace tenantdb::simulator
