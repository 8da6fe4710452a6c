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

}  // namespace
}  // namespace tenantdb::simulator
