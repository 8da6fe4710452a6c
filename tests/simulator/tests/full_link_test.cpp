#include <gtest/gtest.h>

#include "simulator/role_check.h"
#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

// Returns the names of `count` new accounts on s0 whose standbys are on the server `standby`.
std::vector<std::string> create_accounts_with_standby(ScriptedCluster& cluster, std::size_t count,
                                                      const std::string& standby) {
  std::vector<std::string> names;
  for (int index = 0; names.size() < count; ++index) {
    const std::string name = fmt::format("shop_{}_{}", standby, index);
    cluster.create_account(name, "s0");
    if (cluster.get_record(name).standbys.at(0).server == standby) {
      names.push_back(name);
    }
  }
  return names;
}

TEST(FullLinkTest, MovesCompleteWhileANeighbourFillsTheLinkToTheirDestination) {
  Scenario scenario = make_scripted_scenario(3, 2);
  scenario.network.bytes_per_second = 4'000'000;
  scenario.cluster.move_stall_timeout = 10s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts_with_standby(cluster, 12, "s1");
    const std::string neighbour = create_accounts_with_standby(cluster, 1, "s2").front();
    const RoleCheck role_check;
    bool is_stopped = false;
    TaskGroup connections(cluster.root);
    for (int index = 0; index < 8; ++index) {
      connections.spawn("connection", [&] {
        while (!is_stopped) {
          EXPECT_TRUE(cluster.insert_key(neighbour, cluster.generate_bytes(8), 200'000).ok());
        }
      });
    }
    std::deque<Writer> writers;
    for (const std::string& name : names) {
      writers.emplace_back(cluster, name, 200ms, 1'000);
    }
    cluster.root.sleep_for(2s);
    for (const std::string& name : names) {
      EXPECT_TRUE(cluster.start_move(name, "s2").ok());
    }
    std::string move_errors;
    for (const std::string& name : names) {
      const auto status = cluster.call_node("s0", [&](cluster::Node& node, TimePoint deadline) {
        return node.wait_for_move(name, deadline);
      });
      if (status.value().phase != cluster::MovePhase::kCompleted) {
        move_errors += fmt::format("{}: {}\n", name, status->detail);
      }
    }
    is_stopped = true;
    connections.join();
    EXPECT_EQ(role_check.describe_changes(), "");
    EXPECT_EQ(move_errors, "");
  });
}

// The destination answers with an attach, which waits behind a commit that its link is sending.
TEST(FullLinkTest, HandOverCompletesWhileTheStandbyFillsItsLinkToTheSource) {
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.network.bytes_per_second = 2'000'000;
  scenario.network.min_latency = 10ms;
  scenario.network.max_latency = 11ms;
  // Some of these commits begin in the round trip between the last probe and the attach.
  for (Duration delay = 0ms; delay < 200ms; delay += 10ms) {
    SCOPED_TRACE(fmt::format("delay_ms={}", to_milliseconds(delay)));
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.create_account("neighbour", "s1");
      const RoleCheck role_check;
      Writer writer(cluster, "shop", 50ms);
      cluster.root.sleep_for(1s);
      TaskGroup connection(cluster.root);
      connection.spawn("connection", [&] {
        cluster.root.sleep_for(delay);
        EXPECT_TRUE(cluster.insert_key("neighbour", "large", 1'500'000).ok());
      });
      const cluster::MoveStatus status = cluster.move_account("shop", "s1").value();
      EXPECT_EQ(status.phase, cluster::MovePhase::kCompleted) << status.detail;
      connection.join();
      cluster.root.sleep_for(2s);
      writer.stop();
      EXPECT_EQ(role_check.describe_changes(), "");
      EXPECT_EQ(writer.get_error_count(), 0);
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST(FullLinkTest, ReplacementOfManyWitnessesStallsNoWriter) {
  Scenario scenario = witness_scripts::make_scenario(4);
  scenario.network.bytes_per_second = 4'000'000;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts_with_standby(cluster, 7, "s1");
    // While s3 is down, all witnesses are placed on s2.
    cluster.get_machine("s3").kill(std::nullopt);
    cluster.get_machine("s1").kill(std::nullopt);
    for (const std::string& name : names) {
      cluster.insert_key(name, "first").value();
      ASSERT_EQ(cluster.get_record(name).witness.value().location.server, "s2");
    }
    // The first account's witness log stays almost empty.
    for (int index = 0; index < 6 * 40; ++index) {
      cluster.insert_key(names[1 + index % 6], std::to_string(index), 100'000).value();
    }
    cluster.get_machine("s3").start();
    cluster.root.sleep_for(5s);
    std::deque<Writer> writers;
    for (const std::string& name : names) {
      writers.emplace_back(cluster, name, 200ms);
    }
    cluster.get_machine("s2").pause(60s);
    cluster.root.sleep_for(20s);
    for (std::size_t index = 0; index < names.size(); ++index) {
      const cluster::AccountRecord record = cluster.get_record(names[index]);
      EXPECT_EQ(record.witness.value().location.server, "s3");
      // A takeover no longer needs s2.
      EXPECT_TRUE(record.former_witnesses.empty());
      EXPECT_LE(record.witness->start, record.predecessor.value().sequence);
      EXPECT_LT(to_seconds(writers[index].get_longest_stall()), 2);
      EXPECT_EQ(writers[index].get_error_count(), 0);
    }
  });
}

}  // namespace
}  // namespace tenantdb::simulator
