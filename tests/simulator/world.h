#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "cluster/directory/registry.h"
#include "simulator/gateway.h"
#include "simulator/machine.h"
#include "simulator/workload/commit_holders.h"
#include "simulator/workload/history.h"
#include "simulator/workload/reachability.h"

namespace tenantdb::simulator {

struct SimulatedAccount {
  std::string name;
  AccountId id{};
  History history;
  std::vector<LoggedCommit> archive;  // Under Scenario::has_retention, a copy of the log.
};

// All state of one simulation.
struct World {
  World(std::uint64_t seed, const Variation& variation);

  // The machine at the server's registered address, or else any that has its name.
  Machine& get_machine(const std::string& server);
  // One that is not decommissioned. With `server`, one that has this name.
  Machine& pick_machine(std::string_view server = {});
  // Without delays or faults.
  cluster::Registry get_registry() { return cluster::Registry(directory.get_contents()); }
  // Opens the store on `disk`, which changes the disk.
  Result<txn::StoreIdentity> read_store_identity(Disk& disk);
  // The directory's current record.
  cluster::AccountRecord get_record(const SimulatedAccount& account);
  // Returns why the cluster has not settled, or "" if every account serves from exactly the copies
  // that it should have.
  std::string describe_unconverged_state();
  // Returns the last result of describe_unconverged_state().
  std::string wait_until_converged(Duration timeout);

  Scheduler scheduler;
  Process& root;
  Random& random;
  const Scenario scenario;
  Fabric fabric;
  DirectoryService directory;
  ObjectService objects{scheduler};
  std::deque<Machine> machines;  // Fault::kDuplicateServer appends to it.
  std::optional<Gateway> gateway;
  std::deque<SimulatedAccount> accounts;
  std::set<std::string> servers_with_new_disks;
  Reachability reachability{*this};
  CommitHolders commit_holders{*this};
};

}  // namespace tenantdb::simulator
