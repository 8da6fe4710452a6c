// Copies that have missed the message about their removal.

#include <gtest/gtest.h>

#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

using namespace witness_scripts;

// Their polls exceed the ActorScheduler's rate, so their server reports a backlog while they exist.
constexpr std::size_t kAccountCount = 900;

TEST(StaleRoleTest, RemovedStandbysAreDeletedDespiteTheirOwnBacklog) {
  Scenario scenario = make_scripted_scenario(3, 2);
  scenario.cluster.rebuild_delay = 1s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    // Its feed keeps a link, whose heartbeats carry the backlog.
    cluster.get_machine("s2").kill(std::nullopt);
    cluster.create_account("shop", "s0");
    cluster
        .call_node("s0",
                   [](cluster::Node& node, TimePoint deadline) {
                     return node.set_copy_count("shop", 3, deadline);
                   })
        .value();
    std::vector<std::string> names;
    while (names.size() < kAccountCount) {
      cluster.create_account(names.emplace_back(fmt::format("idle{}", names.size())), "s0");
    }
    cluster.get_machine("s2").start();
    cluster.root.sleep_for(70s);
    ASSERT_EQ(cluster.count_stored_copies("s1"), kAccountCount + 1);

    cluster.isolate_host("s1");
    for (const std::string& name : names) {
      ASSERT_TRUE(cluster.wait_until([&] {
        return cluster.is_converged(name) && cluster.get_record(name).standbys[0].server == "s2";
      }));
    }
    cluster.root.sleep_for(15s);
    cluster.fabric.reset_connections("s0", "s1");
    cluster.fabric.unblock_all_links();
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s1") == 1; }, 40s))
        << "copy_count=" << cluster.count_stored_copies("s1");
  });
}

TEST(StaleRoleTest, RestartedOwnerLearnsOfATakeoverWithoutItsStandby) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster).get_name();
    cluster.fabric.block_link(standby, kDirectoryHost);
    cluster.fabric.block_link(standby, "s0");
    cluster.get_machine("s0").kill(10ms);
    cluster.root.sleep_for(1s);
    // The owner has confirmed its record, and waits to compare logs.
    cluster.fabric.unblock_all_links();
    for (const std::string server : {"s1", "s2"}) {
      cluster.fabric.block_link(server, "s0");
      cluster.fabric.block_link("s0", server);
    }
    ASSERT_TRUE(
        cluster.wait_until([&] { return cluster.get_record("shop").owner.server == standby; }));

    const auto claims_ownership = [&] {
      const auto status = cluster.call_node(
          "s0", [](cluster::Node& node, TimePoint) { return node.get_copy_status("shop"); });
      return status.ok() && status->role == cluster::CopyRole::kOwner;
    };
    EXPECT_TRUE(cluster.wait_until(std::not_fn(claims_ownership), 15s));
  });
}

}  // namespace
}  // namespace tenantdb::simulator
