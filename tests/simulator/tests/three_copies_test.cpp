#include <gtest/gtest.h>

#include <array>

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

TEST(ThreeCopiesTest, TwoRestartedCopiesWaitForTheThird) {
  for (const bool has_old_images : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(3, 3), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.insert_key("shop", "before the images").value();
      const AccountId id = cluster.get_record("shop").id;
      cluster.cut_off_directory();  // No watermark reveals the images.
      std::array images = {cluster.machines[0].get_disk().take_image(),
                           cluster.machines[1].get_disk().take_image()};
      cluster.insert_key_locally("s0", id, "after the images").value();
      for (Machine& machine : cluster.machines) {
        machine.cut_power(std::nullopt);
      }
      cluster.root.sleep_for(6s);  // Until the directory's delayed requests are lost.
      cluster.fabric.unblock_all_links();
      for (std::size_t index = 0; index < images.size(); ++index) {
        if (has_old_images) {
          cluster.machines[index].replace_disk(std::move(images[index]));
        }
        cluster.machines[index].start();
      }
      cluster.root.sleep_for(3s);
      // The standby must not count as current for having answered the restarted owner.
      cluster.machines[0].kill(2s);
      cluster.root.sleep_for(5s);
      EXPECT_EQ(cluster.get_record("shop").standbys.size(), 2);
      cluster.machines[2].start();
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.insert_key("shop", "last").ok(); }));
      EXPECT_EQ(cluster.count_missing_keys("shop", {"before the images", "after the images"}), 0);
      EXPECT_TRUE(wait_until_converged(cluster));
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
