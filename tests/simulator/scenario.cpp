#include "simulator/scenario.h"

#include <algorithm>
#include <array>

namespace tenantdb::simulator {
namespace {

// Indexed by Fault.
constexpr std::array kFaultNames = {"crash",
                                    "cluster_power_loss",
                                    "restart",
                                    "disk_errors",
                                    "disk_full",
                                    "slow_disk",
                                    "pause",
                                    "partition",
                                    "connection_reset",
                                    "directory_faults",
                                    "drain",
                                    "disk_replacement",
                                    "duplicate_server",
                                    "bit_flip",
                                    "directory_loss",
                                    "empty_start",
                                    "archive_faults"};

std::vector<Fault> draw_faults(Random& random, const Scenario& scenario) {
  if (scenario.server_count > 1 && !scenario.has_isolated_faults && random.draw_chance(0.1)) {
    return {};
  }
  if (scenario.has_isolated_faults) {
    return {Fault::kCrash,     Fault::kRestart,         Fault::kPause,
            Fault::kPartition, Fault::kConnectionReset, Fault::kDirectoryFaults};
  }
  if (scenario.cluster.copy_count > 1 && random.draw_chance(0.15)) {
    return {Fault::kBitFlip};
  }
  if (random.draw_chance(0.2)) {
    std::vector<Fault> faults{random.draw_chance(0.7) ? Fault::kDirectoryLoss : Fault::kEmptyStart};
    for (const Fault fault : {Fault::kCrash, Fault::kDiskErrors, Fault::kPause, Fault::kPartition,
                              Fault::kDirectoryFaults}) {
      if (random.draw_chance(fault == Fault::kDiskErrors ? 0.2 : 0.5)) {
        faults.push_back(fault);
      }
    }
    return faults;
  }
  const Fault last = scenario.server_count == 1 ? Fault::kSlowDisk : Fault::kDuplicateServer;
  std::vector<Fault> faults;
  while (faults.empty()) {
    for (int number = 0; number <= to_number(last); ++number) {
      const auto fault = static_cast<Fault>(number);
      const bool breaks_disk = fault == Fault::kDiskErrors || fault == Fault::kDiskFull;
      if (random.draw_chance(fault == Fault::kCrash ? 0.8 : breaks_disk ? 0.2 : 0.4)) {
        faults.push_back(fault);
      }
    }
  }
  return faults;
}

txn::StoreOptions draw_store_options(Random& random) {
  txn::StoreOptions options;
  options.directory = "/data";
  options.wal_segment_bytes = std::uint64_t{64} << 10 << random.draw_below(5);
  options.checkpoint_wal_bytes = random.draw_scale(64 << 10, 8 << 20);
  options.checkpoint_interval = random.draw_duration(200ms, 10s);
  options.account_flush_bytes = random.draw_scale(32 << 10, 4 << 20);
  options.account_queue_bytes = random.draw_scale(4 << 10, 1 << 20);
  options.idle_timeout = random.draw_duration(50ms, 10s);
  options.log_segment_bytes = random.draw_scale(4 << 10, 1 << 20);
  options.min_free_bytes = 8 << 20;
  // Evictions would depend on the allocator and on RocksDB's random cache keys.
  options.engine.block_cache_bytes = random.draw_chance(0.3) ? 0 : 256 << 20;
  options.engine.row_cache_bytes = random.draw_scale(1 << 10, 1 << 20);
  options.engine.range_cache_bytes = random.draw_scale(1 << 10, 1 << 20);
  options.engine.sst_file_bytes = random.draw_scale(16 << 10, 1 << 20);
  options.transactions.write_set_memory_bytes = random.draw_scale(16 << 10, 256 << 10);
  options.min_staged_bytes = options.account_queue_bytes;
  options.queue_memory_bytes = 2 * options.account_flush_bytes;
  options.fragment_bytes = options.log_segment_bytes / 4;
  options.transactions.snapshot_memory_bytes = random.draw_scale(1 << 10, 1 << 20);
  options.transactions.lock_escalation_count = random.draw_scale(20, 2000);
  options.transactions.lock_escalation_bytes = 0;
  options.account_min_flush_bytes =
      random.draw_chance(0.1) ? 0 : random.draw_scale(4 << 10, 4 << 20);
  options.open_memory_bytes = random.draw_scale(64 << 10, 16 << 20);
  return options;
}

void draw_resource_limits(Random& random, Scenario& scenario) {
  const double retention_choice = random.draw_fraction();
  scenario.has_retention = retention_choice < 0.3;
  scenario.has_archive_pins = scenario.has_retention && retention_choice >= 0.2;
  if (scenario.has_retention) {
    scenario.store.log_retention_bytes = random.draw_scale(32 << 10, 256 << 10);
    scenario.store.log_segment_bytes = scenario.store.log_retention_bytes / 8;
  }
  if (random.draw_chance(0.15)) {
    scenario.cluster.pinned_bytes_budget = random.draw_scale(256 << 10, 8 << 20);
    scenario.cluster.transfer_bytes_per_second = random.draw_scale(1 << 20, 8 << 20);
  }
}

void draw_archive_options(Random& random, Scenario& scenario) {
  archive::ArchiveOptions& options = scenario.archive;
  scenario.has_object_store = true;
  scenario.cluster.restore_delay = scenario.cluster.rebuild_delay / 4;
  options.upload_interval = random.draw_duration(50ms, 500ms);
  options.segment_bytes = random.draw_scale(8 << 10, 256 << 10);
  options.pack_age = random.draw_duration(500ms, 5s);
  options.check_interval = random.draw_duration(2s, 20s);
  options.snapshot_interval = random.draw_duration(1s, 20s);
  options.local_history_bytes = random.draw_scale(1 << 10, 1 << 20);
  options.local_history_age = random.draw_duration(400ms, 4s);
  options.min_omitted_age = random.draw_duration(1ms, 500ms);
  if (scenario.has_retention) {
    options.retention_age = random.draw_duration(2s, 8s);
    scenario.store.log_min_age = options.retention_age / 2;
  }
  if (!scenario.faults.empty()) {
    scenario.faults.push_back(Fault::kArchiveFaults);
  }
}

// These are derived from earlier draws, so that they change no other scenario.
void derive_witness_options(Scenario& scenario) {
  if (scenario.cluster.copy_count == 1 || scenario.faults.empty() || scenario.has_isolated_faults) {
    return;
  }
  // A search for a witness must then go beyond the peers, to the ring's 12 successors.
  if (scenario.server_count == 4 && scenario.store.account_queue_bytes % 2 == 0) {
    scenario.server_count = 6 + scenario.store.account_flush_bytes % 7;
    scenario.zone_count = 2;
    scenario.cluster.peer_count = 2;
  }
  if (scenario.server_count == 3 && scenario.cluster.copy_count == 2 &&
      scenario.store.account_queue_bytes % 2 == 0) {
    scenario.has_long_outage = true;
    scenario.server_count += scenario.store.account_flush_bytes % 3 == 0 ? 1 : 0;
    scenario.cluster.rebuild_delay = 30s;
    scenario.transaction_interval =
        Duration(25s) / (scenario.duration / scenario.transaction_interval);
    scenario.duration = 25s;
    scenario.fault_interval = 2500ms;
    scenario.faults = {Fault::kCrash, Fault::kRestart, Fault::kPause, Fault::kDrain};
    if (scenario.has_object_store) {
      scenario.faults.push_back(Fault::kArchiveFaults);
    }
  }
  if (scenario.store.engine.row_cache_bytes % 2 == 0) {
    scenario.cluster.max_witness_bytes = scenario.store.engine.sst_file_bytes / 16;
  }
}

}  // namespace

Scenario Scenario::draw(Random& random, const Variation& variation) {
  Scenario scenario;
  scenario.server_count = random.draw_chance(0.25) ? 1 : random.draw_between(2, 4);
  scenario.account_count = random.draw_between(1, 4);
  scenario.cluster.copy_count = scenario.server_count > 1 && random.draw_chance(0.65) ? 2 : 1;
  if (scenario.cluster.copy_count == 2 && scenario.server_count > 2 && random.draw_chance(0.35)) {
    scenario.cluster.copy_count = 3;
  }
  scenario.cluster.drop_grace_period = 3s;
  scenario.cluster.rebuild_delay = random.draw_duration(200ms, 3s);
  scenario.cluster.max_transfer_count = random.draw_between(1, 4);
  // With 1, a server starts without waiting for its records, as a dense one does.
  scenario.cluster.idle_request_count = scenario.cluster.max_transfer_count == 2 ? 1 : 256;
  scenario.duration =
      scenario.server_count == 1 ? random.draw_duration(1s, 4s) : random.draw_duration(4s, 15s);
  scenario.transaction_interval = scenario.duration / random.draw_scale(300, 3000);
  scenario.burst_size = random.draw_chance(0.15) ? random.draw_between(1000, 3000) : 0;
  scenario.move_interval = random.draw_duration(100ms, 2s);
  scenario.fault_interval = scenario.duration / random.draw_between(3, 12);
  scenario.has_isolated_faults = scenario.cluster.copy_count > 1 && random.draw_chance(0.25);
  scenario.faults = draw_faults(random, scenario);
  scenario.disk.min_sync_time = random.draw_duration(20us, 2ms);
  scenario.disk.max_sync_time = scenario.disk.min_sync_time * random.draw_between(1, 5);
  scenario.network.min_latency = random.draw_duration(10us, 1ms);
  scenario.network.max_latency = scenario.network.min_latency * random.draw_between(1, 10);
  scenario.network.bytes_per_second = random.draw_scale(2'000'000, 1'000'000'000);
  scenario.store = draw_store_options(random);
  scenario.store.guards_wal_end = scenario.cluster.copy_count == 1;
  scenario.store.keeps_last_copy_serving = scenario.cluster.copy_count > 1;
  if (!scenario.faults.empty() && !scenario.has_isolated_faults) {
    draw_resource_limits(random, scenario);
    // Derived from an earlier draw, so that it changes no other scenario.
    scenario.has_clock_steps = scenario.cluster.max_transfer_count == 1;
  }
  // Derived from an earlier draw, so that it changes no other scenario.
  if (scenario.store.checkpoint_wal_bytes % 3 == 0) {
    draw_archive_options(random, scenario);
  }
  derive_witness_options(scenario);
  scenario.has_moves =
      scenario.server_count > 1 && !variation.omits_moves && !scenario.has_long_outage;
  scenario.transaction_interval *= variation.halves_load ? 2 : 1;
  for (int index = 0; index < variation.index; ++index) {
    random.draw();
  }
  return scenario;
}

bool Scenario::has_fault(Fault fault) const {
  return std::ranges::count(faults, fault) > 0;
}

std::string Scenario::describe() const {
  std::string description = fmt::format(
      "servers={} copies={} accounts={} seconds={:.1f} burst_size={} faults=", server_count,
      cluster.copy_count, account_count, to_seconds(duration), burst_size);
  for (const Fault fault : faults) {
    description.append(kFaultNames.at(to_number(fault))).append(fault == faults.back() ? "" : ",");
  }
  return description + (faults.empty() ? "none" : "") + (has_isolated_faults ? " isolated" : "") +
         (has_retention ? " retention" : "") + (has_archive_pins ? " archive_pins" : "") +
         (has_clock_steps ? " clock_steps" : "") + (has_object_store ? " object_store" : "") +
         (zone_count > 0 ? " zones" : "") + (has_long_outage ? " long_outage" : "");
}

}  // namespace tenantdb::simulator
