#include <gtest/gtest.h>

#include "cluster/ownership.h"
#include "simulator/role_check.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

struct HotAccount {
  const char* name;
  double link_share;  // Of its commits, before the move.
  std::size_t commit_bytes;
  int connection_count;
  int copy_count = 2;
};

class HotMoveTest : public testing::TestWithParam<HotAccount> {};

// The account's commits cross the source's link to each standby, and again to the destination.
TEST_P(HotMoveTest, CompletesWithinTwiceTheSendTimeOfTheSnapshot) {
  constexpr std::uint64_t kLinkBytesPerSecond = 12'500'000;
  const HotAccount& hot = GetParam();
  ScriptedCluster::run(
      make_scripted_scenario(hot.copy_count + 1, hot.copy_count), [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0", 25'000'000);
        cluster.create_account("neighbour", "s0");
        std::string destination;
        for (const Machine& machine : cluster.machines) {
          if (!cluster::find_copy_id(cluster.get_record("shop"), machine.get_name())) {
            destination = machine.get_name();
          }
        }
        cluster.fabric.set_link_rate(kLinkBytesPerSecond);
        const RoleCheck role_check;
        Writer neighbour(cluster, "neighbour", 20ms);
        const auto interval =
            std::chrono::duration_cast<Duration>(1.0s * hot.commit_bytes * (hot.copy_count - 1) /
                                                 (hot.link_share * kLinkBytesPerSecond));
        bool is_stopped = false;
        Duration max_latency{};
        std::vector<std::string> keys;
        TaskGroup connections(cluster.root);
        for (int index = 0; index < hot.connection_count; ++index) {
          connections.spawn("connection", [&, index] {
            for (cluster.root.sleep_for(index * interval); !is_stopped;) {
              const TimePoint start_time = cluster.root.now();
              const std::string key = keys.emplace_back(cluster.generate_bytes(8));
              EXPECT_TRUE(cluster.insert_key("shop", key, hot.commit_bytes).ok());
              max_latency = std::max(max_latency, cluster.root.now() - start_time);
              cluster.root.sleep_until(start_time + hot.connection_count * interval);
            }
          });
        }
        cluster.root.sleep_for(1s);
        const auto get_status = [&](Duration timeout) {
          return cluster
              .call_node("s0",
                         [&](cluster::Node& node, TimePoint deadline) {
                           return node.wait_for_move("shop", deadline - 100s + timeout);
                         })
              .value();
        };
        cluster.start_move("shop", destination).value();
        const std::uint64_t snapshot_bytes = get_status(200ms).total_bytes;
        const cluster::MoveStatus status = get_status(60s);
        is_stopped = true;
        connections.join();
        EXPECT_EQ(status.phase, cluster::MovePhase::kCompleted) << status.detail;
        EXPECT_LT(to_seconds(status.duration) * kLinkBytesPerSecond, 2 * snapshot_bytes);
        EXPECT_LT(to_seconds(max_latency), 2);
        EXPECT_LT(to_seconds(neighbour.get_longest_stall()), 0.5);
        EXPECT_EQ(role_check.describe_changes(), "");
        EXPECT_EQ(cluster.count_missing_keys("shop", keys), 0);
      });
}

INSTANTIATE_TEST_SUITE_P(Loads, HotMoveTest,
                         testing::Values(HotAccount{"LargeCommits", 0.72, 200'000, 8},
                                         HotAccount{"SmallCommits", 0.72, 7'000, 64},
                                         HotAccount{"HalfOfTheLink", 0.5, 50'000, 8},
                                         HotAccount{"AllOfTheLink", 1.5, 100'000, 12},
                                         HotAccount{"ThreeCopies", 0.72, 50'000, 8, 3}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace tenantdb::simulator
