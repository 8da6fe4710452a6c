#include <gtest/gtest.h>

#include "cluster/ownership.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

bool wait_until_converged(ScriptedCluster& cluster) {
  return cluster.wait_until([&] { return cluster.is_converged("shop"); }, 60s);
}

std::size_t count_all_copies(ScriptedCluster& cluster) {
  std::size_t copy_count = 0;
  for (const Machine& machine : cluster.machines) {
    copy_count += cluster.count_stored_copies(machine.get_name());
  }
  return copy_count;
}

TEST(ThreeCopiesTest, SurviveTheLossOfAnyTwoMachines) {
  for (std::size_t survivor_index = 0; survivor_index < 3; ++survivor_index) {
    ScriptedCluster::run(make_scripted_scenario(5, 3), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      const auto members = cluster::list_full_members(cluster.get_record("shop"));
      ASSERT_EQ(members.size(), 3);
      Writer writer(cluster, "shop");
      cluster.root.sleep_for(300ms);
      for (const cluster::CopyLocation& member : members) {
        if (member != members[survivor_index]) {
          cluster.get_machine(member.server).cut_power(std::nullopt);
        }
      }
      cluster.root.sleep_for(2s);
      EXPECT_EQ(cluster.get_record("shop").owner, members[survivor_index]);
      EXPECT_TRUE(wait_until_converged(cluster));
      writer.stop();
      EXPECT_LT(writer.get_longest_stall(), 1s);
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST(ThreeCopiesTest, MoveKeepsThreeMembersAndTheSameStandbys) {
  ScriptedCluster::run(make_scripted_scenario(4, 3), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 2 << 20);
    const cluster::AccountRecord before = cluster.get_record("shop");
    const auto destination = std::ranges::find_if(cluster.machines, [&](const Machine& machine) {
      return !cluster::find_copy_id(before, machine.get_name());
    });
    Writer writer(cluster, "shop");
    cluster.start_move("shop", destination->get_name()).value();
    ASSERT_TRUE(cluster.wait_until([&] {
      EXPECT_EQ(cluster.get_record("shop").standbys.size(), 2);
      return cluster.is_converged("shop");
    }));
    EXPECT_TRUE(std::ranges::is_permutation(cluster.get_record("shop").standbys, before.standbys));
    EXPECT_EQ(cluster.move_account("shop", cluster.get_record("shop").standbys.back().server)
                  ->copied_bytes,
              0);
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_LT(writer.get_longest_stall(), 50ms);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(ThreeCopiesTest, CopyCountChangesUnderLoad) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop");
    for (const int copy_count : {3, 2, 1, 3, 1, 0}) {
      cluster
          .call_node("s0",
                     [&](cluster::Node& node, TimePoint deadline) {
                       return node.set_copy_count("shop", copy_count, deadline);
                     })
          .value();
      EXPECT_TRUE(wait_until_converged(cluster));
      const std::size_t expected_count = copy_count > 0 ? copy_count : 2;
      EXPECT_TRUE(cluster.wait_until([&] { return count_all_copies(cluster) == expected_count; }));
    }
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_LT(writer.get_longest_stall(), 100ms);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
