#include <gtest/gtest.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

constexpr std::size_t kValueBytes = 50'000;

std::uint64_t get_queue_memory_bytes(ScriptedCluster& cluster) {
  std::uint64_t byte_count = 0;
  for (Machine& machine : cluster.machines) {
    machine.call("inspect", [&](Server& server) {
      byte_count = std::max(byte_count, server.store->get_statistics().queue_memory_bytes);
    });
  }
  return byte_count;
}

// Creates accounts on s0 whose standby s1 is down, and whose witness is s2.
std::vector<std::string> create_witnessed_accounts(ScriptedCluster& cluster, int count) {
  std::vector<std::string> names;
  for (int index = 0; std::ssize(names) < count; ++index) {
    const std::string name = fmt::format("shop{}", index);
    cluster.create_account(name, "s0");
    if (cluster.get_record(name).standbys.at(0).server == "s1") {
      names.push_back(name);
    }
  }
  cluster.get_machine("s1").kill(std::nullopt);
  for (const std::string& name : names) {
    EXPECT_TRUE(cluster.insert_key(name, "first").ok());
    EXPECT_TRUE(cluster.get_record(name).witness.has_value());
  }
  return names;
}

// Requires: the witnesses' logs hold `keys`.
void expect_takeover_from_witnesses(ScriptedCluster& cluster, const std::vector<std::string>& names,
                                    const std::vector<std::string>& keys) {
  cluster.get_machine("s0").kill(std::nullopt);
  cluster.get_machine("s1").start();
  for (const std::string& name : names) {
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.insert_key(name, "last").ok(); }));
    EXPECT_EQ(cluster.count_missing_keys(name, keys), 0);
  }
}

std::vector<std::string> insert_keys(ScriptedCluster& cluster,
                                     const std::vector<std::string>& names, int count,
                                     std::uint64_t max_memory_bytes) {
  std::vector<std::string> keys;
  for (int index = 0; index < count; ++index) {
    keys.push_back(fmt::format("key{}", index));
    for (const std::string& name : names) {
      EXPECT_TRUE(cluster.insert_key(name, keys.back(), kValueBytes).ok());
    }
    EXPECT_LE(get_queue_memory_bytes(cluster), max_memory_bytes);
  }
  return keys;
}

Scenario make_scenario() {
  Scenario scenario = make_scripted_scenario(3, 2);
  scenario.cluster.rebuild_delay = 60s;
  return scenario;
}

TEST(QueueMemoryTest, WitnessLogsOfAllAccountsShareOneBudget) {
  constexpr std::uint64_t kBudgetBytes = 1 << 20;
  Scenario scenario = make_scenario();
  scenario.store.queue_memory_bytes = kBudgetBytes;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_witnessed_accounts(cluster, 6);
    const std::vector<std::string> keys = insert_keys(cluster, names, 20, 3 * kBudgetBytes);
    cluster.root.sleep_for(500ms);
    EXPECT_LE(get_queue_memory_bytes(cluster), kBudgetBytes);
    expect_takeover_from_witnesses(cluster, names, keys);
  });
}

TEST(QueueMemoryTest, CheckpointReleasesTheWitnessLogThatItHasWritten) {
  ScriptedCluster::run(make_scenario(), [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_witnessed_accounts(cluster, 1);
    const std::vector<std::string> keys = insert_keys(cluster, names, 20, 2 << 20);
    EXPECT_GT(get_queue_memory_bytes(cluster), 19 * kValueBytes);
    cluster.get_machine("s2").call("checkpoint",
                                   [](Server& server) { server.store->run_checkpoint().value(); });
    EXPECT_EQ(get_queue_memory_bytes(cluster), 0);
    expect_takeover_from_witnesses(cluster, names, keys);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
