#include <gmock/gmock.h>

#include "simulator/role_check.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

// Returns the standby's server.
std::string create_shop(ScriptedCluster& cluster) {
  cluster.create_account("shop", "s0");
  cluster.root.sleep_for(2s);
  return cluster.get_record("shop").standbys.at(0).server;
}

bool is_standby(ScriptedCluster& cluster, const std::string& server) {
  return std::ranges::count(cluster.get_record("shop").standbys, server,
                            &cluster::CopyLocation::server) != 0;
}

void expect_replacement(const std::function<void(ScriptedCluster&, const std::string&)>& fault) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster);
    Writer writer(cluster, "shop", 20ms);
    cluster.root.sleep_for(2s);
    fault(cluster, standby);
    EXPECT_TRUE(cluster.wait_until([&] { return !is_standby(cluster, standby); }, 3s));
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 3s));
    EXPECT_FALSE(cluster.wait_until([&] { return is_standby(cluster, standby); }, 60s));
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(SlowStandbyTest, StandbyBehindASlowLinkIsReplaced) {
  expect_replacement([](ScriptedCluster& cluster, const std::string& standby) {
    cluster.fabric.set_send_delay(standby, 20ms);
  });
}

TEST(SlowStandbyTest, StandbyWithSlowSyncsIsReplaced) {
  for (Duration offset = 0ms; offset < 1s; offset += 200ms) {
    expect_replacement([&](ScriptedCluster& cluster, const std::string& standby) {
      cluster.root.sleep_for(offset);
      cluster.get_machine(standby).get_disk().set_sync_time_factor(60);
    });
  }
}

TEST(SlowStandbyTest, IdleAccountKeepsItsSlowStandbyUntilItIsUsed) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster);
    cluster.root.sleep_for(70s);
    cluster.fabric.set_send_delay(standby, 20ms);
    EXPECT_FALSE(cluster.wait_until([&] { return !is_standby(cluster, standby); }, 8s));
    EXPECT_TRUE(cluster.insert_key("shop", "key").ok());
    EXPECT_TRUE(cluster.wait_until([&] { return !is_standby(cluster, standby); }, 200ms));
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 3s));
  });
}

TEST(SlowStandbyTest, AccountWithoutClientsDuringASlowdownKeepsItsStandby) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster);
    EXPECT_TRUE(cluster.insert_key("shop", "before").ok());
    cluster.root.sleep_for(1s);
    const cluster::AccountRecord record = cluster.get_record("shop");
    const RoleCheck role_check;
    cluster.fabric.set_send_delay(standby, 20ms);
    cluster.root.sleep_for(5s);
    cluster.fabric.set_send_delay(standby, 0ms);
    cluster.root.sleep_for(2s);
    const Writer writer(cluster, "shop", 20ms);
    cluster.root.sleep_for(2s);
    EXPECT_EQ(role_check.describe_changes(), " cluster.peer_excluded=1");
    EXPECT_EQ(cluster.get_record("shop"), record);
    // The exclusion still lasts, so one slow interval is enough.
    cluster.fabric.set_send_delay(standby, 20ms);
    EXPECT_TRUE(cluster.wait_until([&] { return !is_standby(cluster, standby); }, 1500ms));
  });
}

TEST(SlowStandbyTest, SlowThirdCopyWithoutAReplacementFollowsAsACandidate) {
  ScriptedCluster::run(make_scripted_scenario(3, 3), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster);
    const Writer writer(cluster, "shop", 20ms);
    cluster.fabric.set_send_delay(standby, 20ms);
    ASSERT_TRUE(cluster.wait_until([&] { return !is_standby(cluster, standby); }, 3s));
    cluster.root.sleep_for(10s);
    const auto get_durable = [&](const std::string& server) {
      const AccountId id = cluster.get_record("shop").id;
      return cluster.get_machine(server).list_copies(id).at(0)->get_progress().durable;
    };
    const Sequence durable = get_durable("s0");
    EXPECT_TRUE(cluster.wait_until([&] { return get_durable(standby) >= durable; }, 100ms));
    cluster.fabric.set_send_delay(standby, 0ms);
    EXPECT_TRUE(cluster.wait_until([&] { return is_standby(cluster, standby); }, 10s));
  });
}

TEST(SlowStandbyTest, SharedSlowdownMovesNothing) {
  using Hosts = std::vector<std::string>;
  for (const Hosts& hosts : {Hosts{"s0"}, Hosts{"s1", "s2"}, Hosts{"s0", "s1", "s2"}}) {
    ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
      create_shop(cluster);
      const cluster::AccountRecord record = cluster.get_record("shop");
      const Writer writer(cluster, "shop", 50ms);
      for (const std::string& host : hosts) {
        cluster.fabric.set_send_delay(host, 20ms);
      }
      cluster.root.sleep_for(30s);
      EXPECT_EQ(cluster.get_record("shop"), record);
    });
  }
}

TEST(SlowStandbyTest, SlowStandbyStaysWithoutAnotherServer) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster);
    cluster.fabric.set_send_delay(standby, 20ms);
    EXPECT_FALSE(cluster.wait_until([&] { return !is_standby(cluster, standby); }, 30s));
  });
}

TEST(SlowStandbyTest, SlowStandbyReturnsWhenItsReplacementIsLost) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster);
    const std::string replacement = standby == "s1" ? "s2" : "s1";
    cluster.fabric.set_send_delay(standby, 20ms);
    Writer writer(cluster, "shop", 20ms);
    ASSERT_TRUE(cluster.wait_until([&] { return is_standby(cluster, replacement); }));
    writer.stop();
    cluster.get_machine(replacement).kill(std::nullopt);
    cluster.root.sleep_for(4s);
    const Epoch epoch = cluster.get_record("shop").epoch;
    EXPECT_TRUE(cluster.insert_key("shop", "key").ok());
    EXPECT_TRUE(cluster.wait_until([&] { return is_standby(cluster, standby); }));
    EXPECT_LT(to_number(cluster.get_record("shop").epoch), to_number(epoch) + 5);
  });
}

TEST(SlowStandbyTest, StandbyThatHasAlwaysBeenDistantStays) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.fabric.set_send_delay("s1", 20ms);
    cluster.fabric.set_send_delay("s2", 20ms);
    const std::string standby = create_shop(cluster);
    cluster.fabric.set_send_delay(standby == "s1" ? "s2" : "s1", 0ms);
    EXPECT_FALSE(cluster.wait_until([&] { return !is_standby(cluster, standby); }, 30s));
  });
}

TEST(SlowStandbyTest, FlappingStandbyIsNotReadmitted) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster);
    const Writer writer(cluster, "shop", 20ms);
    for (int pause_count = 0; pause_count < 20; ++pause_count) {
      EXPECT_TRUE(pause_count < 2 || !is_standby(cluster, standby)) << pause_count;
      cluster.get_machine(standby).pause(500ms);
      cluster.root.sleep_for(2s);
    }
    EXPECT_TRUE(cluster.is_converged("shop"));
  });
}

}  // namespace
}  // namespace tenantdb::simulator
