// A witness's log is limited to `max_witness_bytes` only as far as the archive has its commits.

#include <gtest/gtest.h>

#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

using namespace witness_scripts;

constexpr std::uint64_t kMaxLogBytes = 256 << 10;

Scenario make_full_log_scenario(bool has_archive) {
  Scenario scenario = make_scenario(3);
  scenario.cluster.max_witness_bytes = kMaxLogBytes;
  scenario.has_object_store = has_archive;
  scenario.archive.store.url = "simulated";
  scenario.archive.upload_interval = 500ms;
  return scenario;
}

// Requires: the server holds no full copy.
std::uint64_t get_log_bytes(Machine& witness) {
  std::uint64_t byte_count = 0;
  witness.call("inspect", [&](Server& server) {
    for (const auto& copy : server.store->list_copies()) {
      byte_count += copy->get_statistics().unapplied_bytes;
    }
  });
  return byte_count;
}

TEST(FullWitnessTest, LogIsBoundedWithAnArchive) {
  ScriptedCluster::run(make_full_log_scenario(/*has_archive=*/true), [](ScriptedCluster& cluster) {
    create_shop(cluster).cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    Writer writer(cluster, "shop", 20ms, 4 << 10);
    cluster.root.sleep_for(20s);
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_LT(writer.get_longest_stall(), 100ms);
    cluster.root.sleep_for(3s);
    EXPECT_EQ(cluster.count_stored_copies(witness.get_name()), 1);
    EXPECT_LE(get_log_bytes(witness), kMaxLogBytes);
    cluster.get_machine("s0").cut_power(std::nullopt);
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FullWitnessTest, PredecessorTakesReleasedCommitsFromTheArchive) {
  Scenario scenario = make_full_log_scenario(/*has_archive=*/true);
  scenario.cluster.restore_delay = 600s;  // The witness's server does not take over.
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    wait_for_witness(cluster);
    const Sequence first_start = cluster.get_record("shop").witness.value().start;
    Writer writer(cluster, "shop", 20ms, 4 << 10);
    ASSERT_TRUE(cluster.wait_until([&] {
      const auto record = cluster.get_record("shop");
      return record.witness && record.witness->start > first_start &&
             record.former_witnesses.empty();
    }));
    cluster.root.sleep_for(200ms);
    expect_takeover(cluster, standby, writer);
  });
}

TEST(FullWitnessTest, LogStaysWithoutAnArchive) {
  ScriptedCluster::run(make_full_log_scenario(/*has_archive=*/false), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    wait_for_witness(cluster);
    Writer writer(cluster, "shop", 20ms, 4 << 10);
    EXPECT_FALSE(watch_commits_alone(cluster, 30s));
    EXPECT_LT(writer.get_longest_stall(), 100ms);
    expect_takeover(cluster, standby, writer);
  });
}

// The outage begins `delay` after the replacement of a full witness.
void lose_owner_during_archive_outage(Duration delay, bool returns_standby) {
  SCOPED_TRACE(
      fmt::format("delay_ms={} returns_standby={}", to_milliseconds(delay), returns_standby));
  Scenario scenario = make_full_log_scenario(/*has_archive=*/true);
  scenario.archive.upload_interval = 730ms;  // Not in step with the owner's checks.
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    wait_for_witness(cluster);
    Writer writer(cluster, "shop", 50ms, 8 << 10);
    for (const TimePoint deadline = cluster.root.now() + 10s;
         cluster.get_record("shop").former_witnesses.empty();) {
      ASSERT_LT(cluster.root.now(), deadline);
      cluster.root.sleep_for(1ms);
    }
    cluster.root.sleep_for(delay);
    cluster.objects.set_fault("s0", ObjectService::HostFault::kOutage);
    cluster.root.sleep_for(8s);
    EXPECT_LE(cluster.get_record("shop").former_witnesses.size(), 1);
    cluster.get_machine("s0").cut_power(std::nullopt);
    if (returns_standby) {
      standby.start();
    }
    const bool is_writable = wait_until_writable(cluster);
    writer.stop();
    ASSERT_TRUE(is_writable);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FullWitnessTest, OutageOfTheArchiveLosesNoCommit) {
  for (Duration delay = 0s; delay < 5s; delay += 500ms) {
    lose_owner_during_archive_outage(delay, /*returns_standby=*/true);
  }
}

TEST(FullWitnessTest, TakeoverFromTheArchiveUsesTheFormerLog) {
  lose_owner_during_archive_outage(0s, /*returns_standby=*/false);
}

TEST(FullWitnessTest, LogBeyondTheLimitLeavesTheHeadroomToOtherAccounts) {
  Scenario scenario = make_full_log_scenario(/*has_archive=*/false);
  scenario.disk.capacity_bytes = 256 << 20;
  scenario.store.checkpoint_wal_bytes = 1 << 20;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    create_shop(cluster).cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.create_account("blog", witness.get_name());
    witness.get_disk().limit_free_bytes(48 << 20);
    Writer neighbour(cluster, "blog", 100ms);
    Writer writer(cluster, "shop", 50ms, 32 << 10);
    cluster.root.sleep_for(80s);
    writer.stop();
    neighbour.stop();
    EXPECT_EQ(neighbour.get_error_count(), 0);
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_FALSE(cluster.get_record("shop").former_witnesses.empty());
  });
}

TEST(FullWitnessTest, FullLogIsReplacedOnAServerWithoutSpareSpace) {
  Scenario scenario = make_full_log_scenario(/*has_archive=*/true);
  scenario.cluster.max_witness_bytes = 1 << 30;
  scenario.cluster.rebuild_delay = 600s;
  scenario.disk.capacity_bytes = 256 << 20;
  scenario.store.checkpoint_wal_bytes = 1 << 20;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    create_shop(cluster).cut_power(std::nullopt);
    wait_for_witness(cluster).get_disk().limit_free_bytes(32 << 20);
    Writer writer(cluster, "shop", 50ms, 32 << 10);
    EXPECT_FALSE(watch_commits_alone(cluster, 60s));
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

TEST(FullWitnessTest, LogsWithinTheLimitLeaveTheDiskToOtherAccounts) {
  for (const bool has_archive : {true, false}) {
    SCOPED_TRACE(fmt::format("has_archive={}", has_archive));
    Scenario scenario = make_full_log_scenario(has_archive);
    scenario.cluster.max_witness_bytes = 1 << 30;
    scenario.cluster.rebuild_delay = 600s;
    scenario.disk.capacity_bytes = 256 << 20;
    scenario.store.checkpoint_wal_bytes = 1 << 20;
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      create_shop(cluster).cut_power(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      cluster.create_account("blog", witness.get_name());
      witness.get_disk().limit_free_bytes(64 << 20);
      Writer neighbour(cluster, "blog", 100ms);
      Writer writer(cluster, "shop", 50ms, 32 << 10);
      const bool has_committed_alone = watch_commits_alone(cluster, 80s);
      writer.stop();
      neighbour.stop();
      EXPECT_EQ(has_committed_alone, !has_archive);
      EXPECT_EQ(neighbour.get_error_count(), 0);
      EXPECT_EQ(writer.get_error_count(), 0);
      // Only the archive can take the place of a log.
      EXPECT_TRUE(has_archive || !cluster.get_record("shop").former_witnesses.empty());
    });
  }
}

Scenario make_small_disk_scenario(bool allows_commits_alone) {
  Scenario scenario = make_full_log_scenario(/*has_archive=*/true);
  scenario.cluster.allows_commits_alone = allows_commits_alone;
  scenario.cluster.rebuild_delay = 600s;
  scenario.disk.capacity_bytes = 256 << 20;
  scenario.store.checkpoint_wal_bytes = 1 << 20;
  return scenario;
}

// Begins an outage of the archive, and stops `writer` once the log leaves no space for a witness.
void fill_witness_disk(ScriptedCluster& cluster, Machine& witness, Writer& writer) {
  witness.get_disk().limit_free_bytes(80 << 20);
  cluster.objects.set_fault("s0", ObjectService::HostFault::kOutage);
  EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_record("shop").witness; }, 120s));
  writer.stop();
  cluster.root.sleep_for(5s);
  EXPECT_FALSE(cluster.get_record("shop").former_witnesses.empty());
}

TEST(FullWitnessTest, LogThatFilledItsDiskIsReleasedAfterTheOutageOfTheArchive) {
  for (const bool allows_commits_alone : {true, false}) {
    SCOPED_TRACE(fmt::format("allows_commits_alone={}", allows_commits_alone));
    const Scenario scenario = make_small_disk_scenario(allows_commits_alone);
    ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
      create_shop(cluster).cut_power(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      Writer writer(cluster, "shop", 20ms, 32 << 10);
      fill_witness_disk(cluster, witness, writer);
      cluster.objects.set_fault("s0", ObjectService::HostFault::kNone);
      ASSERT_TRUE(cluster.wait_until(
          [&] {
            const cluster::AccountRecord record = cluster.get_record("shop");
            return wait_until_writable(cluster, 1s) && record.witness && !record.commits_alone &&
                   record.former_witnesses.empty();
          },
          60s));
      witness.get_disk().limit_free_bytes(std::nullopt);  // For the restore.
      cluster.root.sleep_for(2s);
      cluster.get_machine("s0").cut_power(std::nullopt);
      ASSERT_TRUE(cluster.wait_until(
          [&] { return cluster.get_record("shop").owner.server == witness.get_name(); }, 30s));
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST(FullWitnessTest, LogThatFilledItsDiskIsReleasedAfterARestartOfTheOwner) {
  const Scenario scenario = make_small_disk_scenario(/*allows_commits_alone=*/true);
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    create_shop(cluster).cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    Writer writer(cluster, "shop", 20ms, 32 << 10);
    fill_witness_disk(cluster, witness, writer);
    cluster.get_machine("s0").kill(100ms);
    cluster.objects.set_fault("s0", ObjectService::HostFault::kNone);
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_TRUE(cluster.wait_until(
        [&] { return cluster.get_record("shop").former_witnesses.empty(); }, 60s));
  });
}

// No log reaches the limit by itself, and each is too long for its successor to inherit.
TEST(FullWitnessTest, LogsThatExceedTheLimitOnlyTogetherAreReleased) {
  ScriptedCluster::run(make_small_disk_scenario(true), [](ScriptedCluster& cluster) {
    create_shop(cluster).cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    const auto replace_log = [&](const std::string& key) {
      cluster.insert_key("shop", key, kMaxLogBytes * 3 / 4).value();
      replace_witness(cluster, [&] { witness.kill(3s); });
      cluster.root.sleep_for(30s);
      return cluster.get_record("shop").former_witnesses.size();
    };
    EXPECT_EQ(replace_log("first"), 1);
    EXPECT_EQ(replace_log("second"), 0);
    cluster.get_machine("s0").cut_power(std::nullopt);
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"first", "second"}), 0);
  });
}

TEST(FullWitnessTest, RecoveryWithoutAnyLogTakesTheCommitsFromTheArchive) {
  const Scenario scenario = make_small_disk_scenario(/*allows_commits_alone=*/false);
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    Writer writer(cluster, "shop", 20ms, 32 << 10);
    fill_witness_disk(cluster, witness, writer);
    cluster.objects.set_fault("s0", ObjectService::HostFault::kNone);
    ASSERT_TRUE(cluster.wait_until(
        [&] { return cluster.get_record("shop").former_witnesses.empty(); }, 60s));
    ASSERT_FALSE(cluster.get_record("shop").witness);
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    cluster.root.sleep_for(5s);
    recover_shop(cluster, standby);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FullWitnessTest, RecoveryTakesTheReleasedLogsFromTheArchive) {
  ScriptedCluster::run(make_full_log_scenario(/*has_archive=*/true), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Writer writer(cluster, "shop", 20ms, 4 << 10);
    cluster.root.sleep_for(1s);
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.root.sleep_for(10s);
    cluster.get_machine("s0").cut_power(std::nullopt);
    witness.cut_power(1s);
    standby.start();
    cluster.root.sleep_for(5s);
    recover_shop(cluster, standby);
    const bool is_writable = wait_until_writable(cluster);
    writer.stop();
    ASSERT_TRUE(is_writable);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FullWitnessTest, RecoveryTakesTheCommitsFromTheArchiveIfTheWitnessIsDown) {
  ScriptedCluster::run(make_full_log_scenario(/*has_archive=*/true), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    Writer writer(cluster, "shop", 20ms, 4 << 10);
    cluster.root.sleep_for(10s);
    writer.stop();
    cluster.root.sleep_for(5s);
    ASSERT_TRUE(cluster.get_record("shop").witness);
    cluster.get_machine("s0").cut_power(std::nullopt);
    witness.cut_power(std::nullopt);
    standby.start();
    cluster.root.sleep_for(5s);
    recover_shop(cluster, standby);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
