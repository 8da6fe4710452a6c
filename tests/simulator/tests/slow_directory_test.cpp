// Counts the round trips to the directory that a client waits for.

#include <gmock/gmock.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

// Longer than all other steps of an operation together, and shorter than the requests' timeout.
constexpr Duration kRoundTrip = 400ms;

std::int64_t count_round_trips(ScriptedCluster& cluster, const std::function<void()>& operation) {
  cluster.directory.set_request_delay(kRoundTrip);
  const TimePoint start_time = cluster.root.now();
  operation();
  cluster.directory.set_request_delay({});
  return (cluster.root.now() - start_time) / kRoundTrip;
}

TEST(SlowDirectoryTest, ConcurrentFirstLoginsTakeOneRoundTrip) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    constexpr std::size_t kAccountCount = 50;
    for (std::size_t index = 0; index < kAccountCount; ++index) {
      cluster.create_account(fmt::format("site{}", index), "s0");
    }
    const auto resolve_login = [&](std::size_t index) {
      const std::string login = fmt::format("site{}", index);
      EXPECT_TRUE(
          cluster.gateway->resolve_login(login, cluster::LoginLookup::kCached, kNoDeadline).ok());
    };
    EXPECT_EQ(
        count_round_trips(
            cluster,
            [&] { run_in_parallel(cluster.root, kAccountCount, kAccountCount, resolve_login); }),
        1);
  });
}

TEST(SlowDirectoryTest, ReadOfAnAddressOutlivesItsCallersDeadline) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const auto account =
        cluster.gateway->resolve_login("shop", cluster::LoginLookup::kCached, kNoDeadline).value();
    const auto find_route = [&] {
      for (int count = 0; count < 20; ++count) {
        if (account->get_route(cluster.root.now() + kRoundTrip / 4).ok()) {
          return;
        }
      }
    };
    EXPECT_EQ(count_round_trips(cluster, find_route), 1);
  });
}

TEST(SlowDirectoryTest, LostMemberCostsAClientTheProbesReadAndOneWrite) {
  for (const bool is_owner_lost : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(5, 2), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.root.sleep_for(70s);
      cluster.insert_key("shop", "first").value();
      const std::string standby = cluster.get_record("shop").standbys.at(0).server;
      const auto lose_member = [&] {
        cluster.get_machine(is_owner_lost ? "s0" : standby).kill(std::nullopt);
        EXPECT_TRUE(cluster.insert_key("shop", "second").ok());
      };
      EXPECT_EQ(count_round_trips(cluster, lose_member), 2) << is_owner_lost;
      EXPECT_TRUE(cluster.get_record("shop").witness);
    });
  }
}

TEST(SlowDirectoryTest, CreationTakesOneReadAndTwoWrites) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("first", "s0");
    cluster.root.sleep_for(100ms);
    const std::size_t request_count = cluster.directory.get_request_count();
    cluster.create_account("second", "s0");
    EXPECT_EQ(cluster.directory.get_request_count() - request_count, 3);
    EXPECT_EQ(cluster.get_record("second").standbys.size(), 1);
  });
}

// The takeover, the new candidate and its publication.
TEST(SlowDirectoryTest, IdleAccountOfALostServerTakesThreeWritesInSharedRequests) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    constexpr std::size_t kAccountCount = 600;
    for (std::size_t index = 0; index < kAccountCount; ++index) {
      cluster.create_account(fmt::format("site{}", index), "s0");
    }
    cluster.root.sleep_for(70s);
    const std::size_t request_count = cluster.directory.get_request_count();
    const std::size_t read_count = cluster.directory.get_account_read_count();
    std::size_t write_count = 0;
    cluster.directory.on_account_write = [&](auto&&...) { ++write_count; };
    cluster.get_machine("s0").cut_power(std::nullopt);
    EXPECT_TRUE(cluster.wait_until([&] { return write_count >= 3 * kAccountCount; }, 60s));
    cluster.root.sleep_for(2s);
    cluster.directory.on_account_write = nullptr;
    EXPECT_EQ(write_count, 3 * kAccountCount);
    EXPECT_LT(cluster.directory.get_account_read_count() - read_count, kAccountCount / 5);
    EXPECT_LT(cluster.directory.get_request_count() - request_count, kAccountCount);
  });
}

TEST(SlowDirectoryTest, IdleServerSendsAboutOneRequestInTwoSeconds) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.root.sleep_for(200s);
    const std::size_t request_count = cluster.directory.get_request_count();
    cluster.root.sleep_for(200s);
    EXPECT_LE(cluster.directory.get_request_count() - request_count, 2 * 130);
  });
}

TEST(SlowDirectoryTest, StopHandsOverAHundredIdleAccountsPerRoundTrip) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    constexpr std::int64_t kAccountCount = 1200;
    for (std::int64_t index = 0; index < kAccountCount; ++index) {
      cluster.create_account(fmt::format("site{}", index), "s0");
    }
    cluster.root.sleep_for(70s);
    const auto hand_over_accounts = [&] {
      cluster
          .call_node("s0", [](cluster::Node& node,
                              TimePoint deadline) { return node.hand_over_accounts(deadline); })
          .value();
    };
    EXPECT_LE(count_round_trips(cluster, hand_over_accounts), kAccountCount / 100);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
