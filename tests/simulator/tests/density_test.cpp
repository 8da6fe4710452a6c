#include <gmock/gmock.h>

#include "simulator/role_check.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

constexpr std::size_t kIdleAccountCount = 300;

std::string make_name(std::size_t index) {
  return fmt::format("idle{:03}", index);
}

// A window of one request makes these accounts take as long as 256 times as many would.
Scenario make_dense_scenario(std::size_t server_count) {
  Scenario scenario = make_scripted_scenario(server_count, 2);
  scenario.cluster.idle_request_count = 1;
  scenario.network.min_latency = 2ms;
  scenario.network.max_latency = 4ms;
  return scenario;
}

void create_idle_accounts(ScriptedCluster& cluster) {
  for (std::size_t index = 0; index < kIdleAccountCount; ++index) {
    cluster.create_account(make_name(index), "s0");
  }
  cluster.root.sleep_for(70s);
}

std::size_t count_owned_accounts(ScriptedCluster& cluster, const std::string& server) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < kIdleAccountCount; ++index) {
    count += cluster.get_record(make_name(index)).owner.server == server ? 1 : 0;
  }
  return count;
}

bool are_all_converged(ScriptedCluster& cluster) {
  for (std::size_t index = 0; index < kIdleAccountCount; ++index) {
    if (!cluster.is_converged(make_name(index))) {
      return false;
    }
  }
  return true;
}

TEST(DensityTest, AccountsWithClientsFailOverBeforeIdleOnes) {
  for (const bool is_silent : {false, true}) {
    ScriptedCluster::run(make_dense_scenario(2), [&](ScriptedCluster& cluster) {
      create_idle_accounts(cluster);
      cluster.create_account("shop", "s0");
      Writer writer(cluster, "shop", 20ms);
      cluster.root.sleep_for(1s);
      if (is_silent) {
        cluster.get_machine("s0").cut_power(20s);
      } else {
        cluster.get_machine("s0").kill(20s);
      }
      ASSERT_TRUE(cluster.wait_until([&] { return count_owned_accounts(cluster, "s1") > 0; }));
      EXPECT_TRUE(cluster.insert_key(make_name(kIdleAccountCount / 2), "key").ok());
      EXPECT_TRUE(cluster.insert_key("shop", "key").ok());
      EXPECT_LT(count_owned_accounts(cluster, "s1"), kIdleAccountCount / 4);

      EXPECT_TRUE(cluster.wait_until([&] { return count_owned_accounts(cluster, "s0") == 0; }));
      cluster.root.sleep_for(20s);
      EXPECT_TRUE(cluster.wait_until([&] { return are_all_converged(cluster); }, 60s));
      writer.stop();
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST(DensityTest, ShortPausesChangeNoRoleOfAnIdleAccount) {
  for (const std::string server : {"s0", "s1"}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      create_idle_accounts(cluster);
      const RoleCheck role_check;
      for (const Duration pause : {500ms, 2500ms, 1000ms, 1000ms}) {
        cluster.get_machine(server).pause(pause);
        cluster.root.sleep_for(pause + 500ms);
      }
      cluster.root.sleep_for(5s);
      EXPECT_EQ(role_check.describe_changes(), "");
      // A client ends the wait for its own account.
      cluster.get_machine(server).cut_power(std::nullopt);
      cluster.root.sleep_for(1s);
      const TimePoint start_time = cluster.root.now();
      EXPECT_TRUE(cluster.insert_key(make_name(0), "key").ok());
      EXPECT_LT(cluster.root.now() - start_time, 500ms);
      const auto is_replaced = [&] {
        const cluster::AccountRecord record = cluster.get_record(make_name(1));
        return record.owner.server != server && record.standbys.empty();
      };
      EXPECT_FALSE(is_replaced());
      EXPECT_TRUE(cluster.wait_until(is_replaced, 4s));
    });
  }
}

TEST(DensityTest, AccountsWithClientsLoseTheirStandbyBeforeIdleOnes) {
  ScriptedCluster::run(make_dense_scenario(2), [](ScriptedCluster& cluster) {
    create_idle_accounts(cluster);
    cluster.get_machine("s1").kill(std::nullopt);
    cluster.root.sleep_for(50ms);
    EXPECT_TRUE(cluster.insert_key(make_name(kIdleAccountCount / 2), "key").ok());
    std::size_t standby_count = 0;
    for (std::size_t index = 0; index < kIdleAccountCount; ++index) {
      standby_count += cluster.get_record(make_name(index)).standbys.size();
    }
    EXPECT_GT(standby_count, 3 * kIdleAccountCount / 4);
  });
}

TEST(DensityTest, OnlyFrequentWritesOpenTheStandby) {
  for (const Duration interval : {20ms, 500ms}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.root.sleep_for(2s);
      Writer writer(cluster, "shop", interval);
      cluster.root.sleep_for(80 * interval);
      writer.stop();
      std::size_t open_count = 0;
      cluster.get_machine("s1").call("script", [&](Server& server) {
        open_count = server.store->get_statistics().open_count;
      });
      EXPECT_EQ(open_count, interval == 20ms ? 1 : 0);
    });
  }
}

TEST(DensityTest, BacklogOfARestartedOwnerCausesNoTakeover) {
  ScriptedCluster::run(make_dense_scenario(2), [](ScriptedCluster& cluster) {
    create_idle_accounts(cluster);
    // The standbys stay current, but cannot take over while the owner is down.
    cluster.fabric.block_link("s1", kDirectoryHost);
    cluster.get_machine("s0").kill(10ms);
    cluster.root.sleep_for(20ms);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_machine("s0").is_ready(); }));
    cluster.root.sleep_for(200ms);
    cluster.fabric.unblock_all_links();
    const Epoch epoch = cluster.get_record(make_name(kIdleAccountCount - 2)).epoch;
    EXPECT_TRUE(cluster.insert_key(make_name(kIdleAccountCount - 1), "key").ok());
    EXPECT_EQ(cluster.get_record(make_name(kIdleAccountCount - 2)).epoch, epoch);

    EXPECT_TRUE(cluster.wait_until([&] { return are_all_converged(cluster); }, 60s));
    EXPECT_EQ(count_owned_accounts(cluster, "s0"), kIdleAccountCount);
  });
}

TEST(DensityTest, HandoverOfAnIdleAccountOvertakesOtherIdleAccounts) {
  ScriptedCluster::run(make_dense_scenario(3), [](ScriptedCluster& cluster) {
    std::string name;
    do {
      cluster.create_account(name += "a", "s2");
    } while (cluster.get_record(name).standbys.at(0).server != "s1");
    create_idle_accounts(cluster);
    cluster.get_machine("s0").kill(std::nullopt);
    cluster.root.sleep_for(100ms);
    const cluster::MoveStatus status = cluster.move_account(name, "s1").value();
    EXPECT_EQ(status.phase, cluster::MovePhase::kCompleted) << status.detail;
    EXPECT_LT(status.write_pause, 100ms);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
