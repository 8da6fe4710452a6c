#include <gtest/gtest.h>

#include "cluster/ownership.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

bool wait_until_converged(ScriptedCluster& cluster) {
  return cluster.wait_until([&] { return cluster.is_converged("shop"); }, 120s);
}

// Each run loses power on one machine, at another time after the former owner has returned.
TEST(MaintenanceTest, ReusedCopyLosesNoCommitWhicheverMachineFailsMeanwhile) {
  for (const std::string victim : {"", "s0", "s1", "s2"}) {
    for (Duration delay = 0ms; delay < (victim.empty() ? 1ms : 40ms); delay += 4ms) {
      ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0");
        const cluster::CopyLocation copy = cluster.get_record("shop").owner;
        Writer writer(cluster, "shop", 100ms);
        cluster.root.sleep_for(2s);
        cluster.get_machine("s0").cut_power(20s);
        const auto is_named = [&] {
          return cluster::find_copy_id(cluster.get_record("shop"), "s0");
        };
        ASSERT_TRUE(cluster.wait_until([&] { return !is_named(); }));
        ASSERT_TRUE(cluster.wait_until([&] { return is_named() == copy.copy_id; }));
        cluster.root.sleep_for(delay);
        if (!victim.empty()) {
          cluster.get_machine(victim).cut_power(1s);
        }
        cluster.root.sleep_for(3s);
        ASSERT_TRUE(wait_until_converged(cluster));
        if (victim.empty()) {
          EXPECT_EQ(cluster.get_record("shop").standbys, std::vector{copy});
        }
        writer.stop();
        EXPECT_EQ(writer.count_missing_keys(), 0);
      });
    }
  }
}

}  // namespace
}  // namespace tenantdb::simulator
