#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/ownership.h"
#include "cluster/replication/quorum_window.h"
#include "cluster/replication/transfer_scheduler.h"
#include "simulator/role_check.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

cluster::MoveStatus wait_for_move(ScriptedCluster& cluster, Duration timeout) {
  return cluster
      .call_node("s0",
                 [&](cluster::Node& node, TimePoint deadline) {
                   return node.wait_for_move("shop", deadline - 100s + timeout);
                 })
      .value();
}

std::string find_server_without_copy(ScriptedCluster& cluster) {
  const cluster::AccountRecord record = cluster.get_record("shop");
  return std::ranges::find_if(cluster.machines,
                              [&](const Machine& machine) {
                                return !cluster::find_copy_id(record, machine.get_name());
                              })
      ->get_name();
}

struct HotAccount {
  const char* name;
  double link_share;  // Of its commits, before the move.
  std::size_t commit_bytes;
  int connection_count;
  int copy_count = 2;
  // Of the duration to the snapshot's send time.
  double max_duration_ratio = 2;
};

class HotMoveTest : public testing::TestWithParam<HotAccount> {};

// The account's commits cross the source's link to each standby, and again to the destination.
TEST_P(HotMoveTest, CompletesSoonAndDelaysNoCommitForTwoSeconds) {
  constexpr std::uint64_t kLinkBytesPerSecond = 12'500'000;
  const HotAccount& hot = GetParam();
  ScriptedCluster::run(
      make_scripted_scenario(hot.copy_count + 1, hot.copy_count), [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0", 25'000'000);
        cluster.create_account("neighbour", "s0");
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
        cluster.start_move("shop", find_server_without_copy(cluster)).value();
        const std::uint64_t snapshot_bytes = wait_for_move(cluster, 200ms).total_bytes;
        const cluster::MoveStatus status = wait_for_move(cluster, 60s);
        is_stopped = true;
        connections.join();
        EXPECT_EQ(status.phase, cluster::MovePhase::kCompleted) << status.detail;
        EXPECT_LT(to_seconds(status.duration) * kLinkBytesPerSecond,
                  hot.max_duration_ratio * static_cast<double>(snapshot_bytes));
        EXPECT_LT(to_seconds(max_latency), 2);
        EXPECT_LT(to_seconds(neighbour.get_longest_stall()), 0.5);
        EXPECT_EQ(role_check.describe_changes(), "");
        EXPECT_EQ(cluster.count_missing_keys("shop", keys), 0);
      });
}

INSTANTIATE_TEST_SUITE_P(
    Loads, HotMoveTest,
    testing::Values(HotAccount{"LargeCommits", 0.72, 200'000, 8},
                    HotAccount{"SmallCommits", 0.72, 7'000, 64},
                    HotAccount{"HalfOfTheLink", 0.5, 50'000, 8},
                    HotAccount{"AllOfTheLink", 1.5, 100'000, 12},
                    HotAccount{"ThreeCopies", 0.72, 50'000, 8, 3},
                    // Each must commit within 2 s, so the account keeps a third of the link.
                    HotAccount{"ManyConnections", 0.72, 200'000, 32, 2, 6}),
    [](const auto& test) { return test.param.name; });

// The last check is expected to fail: journal/bugs/throttled_move_sends_long_backlog.md.
TEST(ThrottledMoveTest, AWriterOfFiveTimesTheLinkRateBuildsNoLongBacklog) {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.network.bytes_per_second = 4'000'000;
  std::uint64_t copied_bytes = 0;
  const auto script = [&](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    bool is_stopped = false;
    TaskGroup connections(cluster.root);
    connections.spawn("connection", [&] {
      for (; !is_stopped; cluster.root.sleep_for(50ms)) {
        EXPECT_TRUE(cluster.insert_key("shop", cluster.generate_bytes(8), 1'000'000).ok());
      }
    });
    cluster.start_move("shop", "s1").value();
    const cluster::MoveStatus status = wait_for_move(cluster, 60s);
    is_stopped = true;
    EXPECT_EQ(status.phase, cluster::MovePhase::kCompleted) << status.detail;
    EXPECT_LT(status.copied_bytes, 65'000'000);  // The open bug's backlog is 62 MB.
    copied_bytes = status.copied_bytes;
  };
  for (std::uint64_t seed = 1; seed <= 24 && copied_bytes < 60'000'000; ++seed) {
    ScriptedCluster::run(scenario, script, seed);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copied_bytes, 60'000'000), "copied_bytes");
}

TEST(ThrottledMoveTest, TheQueueOfANeighboursCommitsStartsNoLimit) {
  Scenario scenario = make_scripted_scenario(3, 2);
  scenario.network.bytes_per_second = 4'000'000;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.create_account("neighbour", "s0");
    bool is_stopped = false;
    TaskGroup connections(cluster.root);
    for (int index = 0; index < 8; ++index) {
      connections.spawn("connection", [&] {
        while (!is_stopped) {
          EXPECT_TRUE(cluster.insert_key("neighbour", cluster.generate_bytes(8), 200'000).ok());
        }
      });
    }
    const Writer writer(cluster, "shop", 20ms, 1'000);
    cluster.root.sleep_for(2s);
    cluster::MoveStatus status =
        cluster.start_move("shop", find_server_without_copy(cluster)).value();
    while (status.phase < cluster::MovePhase::kCompleted && !status.write_rate_limit) {
      status = wait_for_move(cluster, 100ms);
    }
    is_stopped = true;
    EXPECT_EQ(status.write_rate_limit, std::nullopt);
    EXPECT_EQ(status.phase, cluster::MovePhase::kCompleted) << status.detail;
  });
}

// The last check is expected to fail: journal/bugs/copy_stalls_writers_of_one_row.md.
TEST(ThrottledMoveTest, LargeTransactionsThatLockOneRowTakeUnderTwoSeconds) {
  constexpr int kConnectionCount = 32;
  constexpr Duration kThinkTime = 800ms;
  Duration max_latency{};
  ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 50'000'000);
    cluster.fabric.set_link_rate(12'500'000);
    const auto write_row = [&](txn::Transaction& transaction) -> Result<void> {
      constexpr txn::Space kSpace{kSystemDatabase, SpaceId{9}};
      std::string buffer;
      TDB_ASSIGN(const auto old_value,
                 transaction.get(kSpace, "shared", buffer, {txn::LockMode::kExclusive}));
      return transaction.put(kSpace, "shared", old_value, cluster.generate_bytes(200'000));
    };
    bool is_stopped = false;
    TaskGroup connections(cluster.root);
    for (int index = 0; index < kConnectionCount; ++index) {
      connections.spawn("connection", [&, index] {
        for (cluster.root.sleep_for(index * kThinkTime / kConnectionCount); !is_stopped;
             cluster.root.sleep_for(kThinkTime)) {
          const TimePoint start_time = cluster.root.now();
          EXPECT_TRUE(cluster.run_transaction("shop", write_row).ok());
          max_latency = std::max(max_latency, cluster.root.now() - start_time);
        }
      });
    }
    cluster.root.sleep_for(3s);
    EXPECT_LT(to_seconds(max_latency), 1);
    cluster.start_move("shop", find_server_without_copy(cluster)).value();
    wait_for_move(cluster, 15s);
    is_stopped = true;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(to_seconds(max_latency), 2), "max_latency");
}

// The simulated link serves its senders in order, so no copy starves a commit on it.
TEST(ThrottledMoveTest, ACopyGetsNoReleasedRateAfterACommitsLongWait) {
  constexpr std::size_t kCommitBytes = 2'000'000;  // It fills the initial window.
  constexpr std::size_t kChunkBytes = 10'000;
  constexpr std::uint64_t kReleasedBytesPerSecond = 10'000'000;
  ScriptedCluster::run(make_scripted_scenario(1, 1), [&](ScriptedCluster& cluster) {
    cluster.get_machine("s0").call("script", [&](Server& server) {
      Process& runtime = server.process;
      cluster::TransferScheduler scheduler(runtime, *server.store, {});
      cluster::TransferScheduler::ReleasedRate released_rate(scheduler);
      released_rate.set_size(kReleasedBytesPerSecond);
      const auto& pressure = scheduler.get_commit_pressure();
      const auto share = std::make_shared<cluster::LinkWindow::Share>(
          std::make_shared<cluster::LinkWindow>(runtime, cluster::LinkId{1}, pressure), [] {});
      share->open({}, {});
      cluster::QuorumWindow window(runtime, pressure);
      window.set_shares({share});

      // Returns the bytes per second that a copy may send after a commit has waited `wait_time`.
      const auto measure_copy_rate = [&](Duration wait_time) {
        const std::uint64_t generation = share->reserve_bytes(kCommitBytes);
        TaskGroup commits(runtime);
        commits.spawn("commit", [&] { window.reserve_bytes(kCommitBytes); });
        runtime.sleep_for(wait_time);
        share->release_bytes(kCommitBytes, generation);
        share->record_send({}, 0, /*is_at_end=*/true);
        commits.join();
        share->record_send({}, 0, /*is_at_end=*/true);
        std::size_t byte_count = 0;
        for (const TimePoint deadline = runtime.now() + 250ms; runtime.now() < deadline;) {
          scheduler.yield_to_commits(kChunkBytes);
          byte_count += kChunkBytes;
        }
        return 4 * byte_count;
      };
      EXPECT_GT(measure_copy_rate(200ms), kReleasedBytesPerSecond * 9 / 10);
      EXPECT_LT(measure_copy_rate(500ms), kReleasedBytesPerSecond / 10);
      EXPECT_GT(measure_copy_rate(200ms), kReleasedBytesPerSecond * 9 / 10);
      share->close();
    });
  });
}

}  // namespace
}  // namespace tenantdb::simulator
