#include <gtest/gtest.h>

#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

using namespace witness_scripts;

// The new owner serves only once its witness has attached, which is after the archiver's next poll.
TEST(ImmediateUploadTest, ArchiveReachesTheWitnessAfterADelayedTakeover) {
  Scenario scenario = make_scenario(3);
  scenario.has_object_store = true;
  scenario.archive.store.url = "simulated";
  scenario.archive.upload_interval = 60s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& witness = cluster.get_machine(standby.get_name() == "s1" ? "s2" : "s1");
    cluster.root.sleep_for(65s);
    cluster.insert_key("shop", "key").value();
    cluster.root.sleep_for(1s);
    standby.set_trigger(Action::kDirectoryCommit, 1, [&] { witness.pause(180ms); });
    cluster.get_machine("s0").kill(std::nullopt);
    wait_for_witness(cluster);
    cluster.root.sleep_for(2s);
    standby.kill(std::nullopt);

    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 0);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
