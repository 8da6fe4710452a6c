// A draining witness stays while it answers and has no successor.

#include <gtest/gtest.h>

#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

using namespace witness_scripts;

void start_drain(ScriptedCluster& cluster, const Machine& machine) {
  cluster
      .call_node(
          machine.get_name(),
          [](cluster::Node& node, TimePoint deadline) { return node.set_draining(true, deadline); })
      .value();
}

struct DrainSetup {
  Machine& standby;  // It is down.
  Machine& witness;  // It is draining.
};

DrainSetup start_witness_drain(ScriptedCluster& cluster) {
  Machine& standby = create_shop(cluster);
  standby.cut_power(std::nullopt);
  EXPECT_TRUE(wait_until_writable(cluster));
  Machine& witness = wait_for_witness(cluster);
  start_drain(cluster, witness);
  return {standby, witness};
}

TEST(WitnessDrainTest, WitnessStaysUntilTheStandbyReturns) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    const DrainSetup setup = start_witness_drain(cluster);
    EXPECT_FALSE(watch_commits_alone(cluster, 5s));
    EXPECT_TRUE(cluster.insert_key("shop", "during the drain").ok());
    setup.standby.start();
    EXPECT_TRUE(cluster.wait_until([&] {
      const cluster::AccountRecord record = cluster.get_record("shop");
      return !record.standbys.empty() && !record.witness && record.former_witnesses.empty();
    }));
  });
}

TEST(WitnessDrainTest, AnotherServerSucceedsTheWitness) {
  ScriptedCluster::run(make_scenario(4), [](ScriptedCluster& cluster) {
    const DrainSetup setup = start_witness_drain(cluster);
    EXPECT_FALSE(watch_commits_alone(cluster, 5s));
    const cluster::AccountRecord record = cluster.get_record("shop");
    EXPECT_NE(record.witness.value().location.server, setup.witness.get_name());
    EXPECT_TRUE(record.former_witnesses.empty());
  });
}

TEST(WitnessDrainTest, StoppedWitnessIsRemovedWithoutASuccessor) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    const DrainSetup setup = start_witness_drain(cluster);
    EXPECT_FALSE(watch_commits_alone(cluster, 3s));
    setup.witness.stop(/*hands_over_accounts=*/true);
    EXPECT_TRUE(wait_until_writable(cluster, 5s));
    EXPECT_FALSE(cluster.get_record("shop").witness);
  });
}

TEST(WitnessDrainTest, WitnessIsNamedAgainAfterAPause) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    const DrainSetup setup = start_witness_drain(cluster);
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(3s);
    setup.witness.pause(1s);
    cluster.root.sleep_for(5s);
    EXPECT_FALSE(watch_commits_alone(cluster, 10s));
    expect_takeover(cluster, setup.standby, writer);
  });
}

TEST(WitnessDrainTest, WitnessIsNamedAgainIfItsSuccessorStoresNothing) {
  ScriptedCluster::run(make_scenario(4), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    EXPECT_TRUE(wait_until_writable(cluster));
    Machine& witness = wait_for_witness(cluster);
    EXPECT_TRUE(cluster.insert_key("shop", "on the witness").ok());
    for (Machine& machine : cluster.machines) {
      if (machine.get_name() != "s0" && &machine != &witness) {
        machine.get_disk().set_sync_time_factor(20'000);
      }
    }
    start_drain(cluster, witness);
    EXPECT_FALSE(watch_commits_alone(cluster, 10s));
  });
}

TEST(WitnessDrainTest, DrainOfAllOtherServersReleasesTheWitness) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    EXPECT_TRUE(wait_until_writable(cluster));
    start_drain(cluster, wait_for_witness(cluster));
    standby.start();
    EXPECT_TRUE(cluster.wait_until([&] { return standby.is_ready(); }));
    start_drain(cluster, standby);
    EXPECT_TRUE(cluster.wait_until([&] {
      const cluster::AccountRecord record = cluster.get_record("shop");
      return record.standbys.empty() && !record.witness && record.former_witnesses.empty();
    }));
    EXPECT_TRUE(wait_until_writable(cluster));
  });
}

}  // namespace
}  // namespace tenantdb::simulator
