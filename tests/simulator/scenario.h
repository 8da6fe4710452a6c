#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "archive/options.h"
#include "cluster/options.h"
#include "simulator/environment/disk.h"
#include "simulator/environment/network.h"
#include "simulator/environment/random.h"
#include "txn/store.h"

namespace tenantdb::simulator {

enum class Fault : std::uint8_t {
  kCrash,             // Of one server: kill -9 or a power loss, now or at one of its next actions.
  kClusterPowerLoss,  // Of all servers at once, or of one zone's.
  kRestart,           // An orderly stop.
  kDiskErrors,
  kDiskFull,
  kSlowDisk,
  // The rest need several servers.
  kPause,  // Half of them also stop the clocks.
  kPartition,
  kConnectionReset,
  kDirectoryFaults,
  kDrain,
  kDiskReplacement,  // With an empty disk or an old image.
  kDuplicateServer,  // A second process under one name, with or without `remove-server --force`.
  kBitFlip,          // In one file, once. Needs two copies, and comes with no other fault.
  // These two come with no fault that destroys a copy.
  kDirectoryLoss,  // The directory comes back empty, and an operator rebuilds it.
  kEmptyStart,     // Servers run on empty disks for a while, and then get their own back.
  kArchiveFaults,  // See ObjectService::HostFault. Every scenario with an archive has it.
};

// Changes to a seed's run, which tell an overload from a stall that a move causes.
struct Variation {
  int index = 0;  // Each value gives other transactions and timing.
  bool omits_moves = false;
  bool halves_load = false;
};

// Everything about a simulation that its seed decides in advance. Sizes and intervals are far below
// the production defaults, so that a few seconds reach the rare paths.
struct Scenario {
  static Scenario draw(Random& random, const Variation& variation = {});

  bool has_fault(Fault fault) const;
  std::string describe() const;

  std::size_t server_count = 1;
  std::size_t zone_count = 0;  // The servers take these zones in turn. 0 for none.
  std::size_t account_count = 1;
  Duration duration{};
  Duration transaction_interval{};  // The mean time between arrivals.
  // Commits that start at one instant, a few times in a run. 0 for no bursts.
  std::size_t burst_size = 0;
  bool has_moves = false;
  Duration move_interval{};
  Duration fault_interval{};
  // A random subset, so that no kind of fault always masks another. With none, moves must cause no
  // error and no long stall.
  std::vector<Fault> faults;
  // One fault at a time hits a cluster with two copies, whose writes must resume within 2 s.
  bool has_isolated_faults = false;
  // One server is down for the whole run, and no copy is rebuilt, so the faults hit witnesses.
  bool has_long_outage = false;
  // Wall clocks step by days in both directions, which must remove no history.
  bool has_clock_steps = false;
  bool has_retention = false;  // Change logs lose their start.
  // The archive pins what it has yet to read. It then has no gap, but may hide a missing pin.
  bool has_archive_pins = false;
  // Servers upload to an object store, and trim and omit what it holds. Under `has_retention`, it
  // also expires, and an operator erases it.
  bool has_object_store = false;

  DiskOptions disk;
  NetworkOptions network;
  txn::StoreOptions store;
  cluster::ClusterOptions cluster;
  archive::ArchiveOptions archive;
};

}  // namespace tenantdb::simulator
