#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "simulator/role_check.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

constexpr std::uint64_t kLinkBytesPerSecond = 4'000'000;

Scenario make_scenario(std::size_t server_count = 3, int copy_count = 2) {
  Scenario scenario = make_scripted_scenario(server_count, copy_count);
  scenario.network.bytes_per_second = kLinkBytesPerSecond;
  return scenario;
}

// Connections that each insert again `pause` after their last insert has ended.
class Connections {
 public:
  Connections(ScriptedCluster& cluster, std::string account, int count, std::size_t value_bytes,
              Duration pause = {})
      : cluster_(cluster), account_(std::move(account)), tasks_(cluster.root) {
    for (int index = 0; index < count; ++index) {
      tasks_.spawn("connection", [this, value_bytes, pause] {
        while (!is_stopped_) {
          const std::string key = cluster_.generate_bytes(8);
          const TimePoint start_time = cluster_.root.now();
          if (cluster_.insert_key(account_, key, value_bytes).ok()) {
            keys.push_back(key);
          } else {
            ++error_count;
          }
          max_latency = std::max(max_latency, cluster_.root.now() - start_time);
          if (pause > 0s) {
            cluster_.root.sleep_for(pause);
          }
        }
      });
    }
  }
  ~Connections() { stop(); }

  void stop() {
    is_stopped_ = true;
    tasks_.join();
  }

  std::vector<std::string> keys;  // The acknowledged ones.
  int error_count = 0;
  Duration max_latency{};

 private:
  ScriptedCluster& cluster_;
  const std::string account_;
  bool is_stopped_ = false;
  TaskGroup tasks_;
};

// Creates accounts on s0 whose standbys are all on s1. Requires: three servers.
std::vector<std::string> create_accounts(ScriptedCluster& cluster, int count,
                                         std::size_t byte_count = 0) {
  std::vector<std::string> names;
  for (int index = 0; std::ssize(names) < count; ++index) {
    const std::string name = fmt::format("shop{}", index);
    cluster.create_account(name, "s0");
    if (cluster.get_record(name).standbys.at(0).server == "s1") {
      names.push_back(name);
      if (byte_count > 0) {
        cluster.insert_key(name, "contents", byte_count).value();
      }
    }
  }
  cluster.root.sleep_for(2s);
  return names;
}

TEST(OverloadTest, BurstKeepsTheStandbysAndFillsTheLink) {
  for (const int copy_count : {2, 3}) {
    for (const std::size_t value_bytes : {4'000, 200'000}) {
      ScriptedCluster::run(make_scenario(3, copy_count), [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0");
        ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
        const RoleCheck role_check;
        Connections writers(cluster, "shop", static_cast<int>(6'000'000 / value_bytes),
                            value_bytes);
        cluster.root.sleep_for(4s);
        EXPECT_GT(writers.keys.size() * value_bytes * (copy_count - 1), 3 * kLinkBytesPerSecond);
        writers.stop();
        EXPECT_EQ(role_check.describe_changes(), "");
        EXPECT_EQ(writers.error_count, 0);
      });
    }
  }
}

TEST(OverloadTest, OwnerThatDiesAtThePeakLosesNothing) {
  ScriptedCluster::run(make_scenario(), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Connections writers(cluster, "shop", 60, 200'000);
    cluster.root.sleep_for(4s);
    cluster.get_machine("s0").cut_power(std::nullopt);
    writers.stop();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.insert_key("shop", "last").ok(); }));
    EXPECT_EQ(cluster.count_missing_keys("shop", writers.keys), 0);
  });
}

TEST(OverloadTest, AccountsShareTheLinkAndSmallCommitsPass) {
  ScriptedCluster::run(make_scenario(), [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts(cluster, 3);
    const Connections heavy(cluster, names[0], 100, 100'000);
    cluster.root.sleep_for(1s);
    const std::size_t initial_count = heavy.keys.size();
    const Connections light(cluster, names[1], 10, 100'000);
    const Connections neighbour(cluster, names[2], 1, 100);
    const Connections own_small(cluster, names[0], 1, 100);
    cluster.root.sleep_for(4s);
    EXPECT_GT(3 * light.keys.size(), 2 * (heavy.keys.size() - initial_count));
    EXPECT_LT(neighbour.max_latency, 400ms);
    EXPECT_LT(own_small.max_latency, 400ms);
  });
}

TEST(OverloadTest, CommitThatTakesLongerThanTheFeedTimeoutKeepsTheStandby) {
  Scenario scenario = make_scenario();
  scenario.network.bytes_per_second = 2'500'000;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const RoleCheck role_check;
    EXPECT_TRUE(cluster.insert_key("shop", "in memory", 3'800'000).ok());
    EXPECT_TRUE(cluster.insert_key("shop", "staged", 8'000'000).ok());
    EXPECT_EQ(role_check.describe_changes(), "");
  });
}

// Small commits pass an empty window together, so the new owner's attach waits behind all of them.
TEST(OverloadTest, StandbyWhoseAttachWaitsBehindABurstIsNotRemoved) {
  ScriptedCluster::run(make_scenario(3, 3), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.create_account("blog", "s1");
    cluster
        .call_node("s1",
                   [](cluster::Node& node, TimePoint deadline) {
                     return node.set_copy_count("blog", 2, deadline);
                   })
        .value();
    cluster.root.sleep_for(5s);
    if (cluster.get_record("blog").standbys.at(0).server != "s2") {
      cluster
          .call_node("s1",
                     [](cluster::Node& node, TimePoint deadline) {
                       return node.move_standby("blog", "s2", deadline);
                     })
          .value();
      cluster.root.sleep_for(5s);
    }
    const RoleCheck role_check;
    TaskGroup tasks(cluster.root);
    for (int index = 0; index < 2000; ++index) {
      tasks.spawn("insert", [&] {
        std::ignore = cluster.insert_key("blog", cluster.generate_bytes(8), 3500);
      });
    }
    cluster.root.sleep_for(50ms);
    EXPECT_EQ(cluster.move_account("shop", "s1")->phase, cluster::MovePhase::kCompleted);
    EXPECT_TRUE(cluster.insert_key("shop", "key").ok());
    tasks.join();
    EXPECT_EQ(role_check.describe_changes(), "");
  });
}

TEST(OverloadTest, MovesOnAFullLinkChangeNoRoleAndComplete) {
  ScriptedCluster::run(make_scenario(), [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts(cluster, 8, 1'100'000);
    const RoleCheck role_check;
    std::deque<Connections> writers;
    for (const std::string& name : names) {
      writers.emplace_back(cluster, name, 8, 100'000);
    }
    const auto count_commits = [&] {
      std::size_t count = 0;
      for (const Connections& connections : writers) {
        count += connections.keys.size();
      }
      return count;
    };
    cluster.root.sleep_for(1s);
    for (const std::string& name : names) {
      ASSERT_TRUE(cluster.start_move(name, "s2").ok());
    }
    const std::size_t initial_count = count_commits();
    cluster.root.sleep_for(4s);
    EXPECT_GT((count_commits() - initial_count) * 100'000, 2 * kLinkBytesPerSecond);
    writers.clear();
    for (const std::string& name : names) {
      const auto status = cluster.call_node("s0", [&](cluster::Node& node, TimePoint deadline) {
        return node.wait_for_move(name, deadline);
      });
      EXPECT_EQ(status->phase, cluster::MovePhase::kCompleted) << status->detail;
      EXPECT_LT(status->write_pause, 2s);
    }
    EXPECT_EQ(role_check.describe_changes(), "");
  });
}

TEST(OverloadTest, SmallAccountsMoveWhileANeighbourFillsTheLink) {
  ScriptedCluster::run(make_scenario(), [](ScriptedCluster& cluster) {
    std::vector<std::string> names = create_accounts(cluster, 21);
    const Connections neighbour(cluster, names.back(), 8, 200'000);
    names.pop_back();
    std::deque<Connections> writers;
    for (const std::string& name : names) {
      writers.emplace_back(cluster, name, 1, 10'000, 200ms);
    }
    cluster.root.sleep_for(2s);
    for (const std::string& name : names) {
      ASSERT_TRUE(cluster.start_move(name, "s2").ok());
    }
    const auto has_moved = [&](const std::string& name) {
      return cluster.get_record(name).owner.server == "s2";
    };
    EXPECT_TRUE(cluster.wait_until([&] { return std::ranges::all_of(names, has_moved); }, 50s));
  });
}

TEST(OverloadTest, ServerThatReturnsToAccountsThatCommitAloneStallsNoWriter) {
  ScriptedCluster::run(make_scenario(2), [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts(cluster, 7);
    cluster.get_machine("s1").kill(std::nullopt);
    for (int index = 0; index < 6 * 30; ++index) {
      cluster.insert_key(names[1 + index % 6], std::to_string(index), 100'000).value();
    }
    const Connections writer(cluster, names[0], 1, 100, 50ms);
    cluster.get_machine("s1").start();
    cluster.root.sleep_for(12s);
    EXPECT_LT(writer.max_latency, 2s);
  });
}

TEST(OverloadTest, StandbyWithAHungDiskIsRemovedForAllWaitingAccountsAtOnce) {
  ScriptedCluster::run(make_scenario(), [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts(cluster, 16);
    cluster.get_machine("s1").get_disk().set_sync_time_factor(20'000);
    std::deque<Connections> writers;
    for (const std::string& name : names) {
      writers.emplace_back(cluster, name, 1, 200'000);
    }
    const auto has_lost_standby = [&](const std::string& name) {
      const cluster::AccountRecord record = cluster.get_record(name);
      return record.standbys.empty() || record.standbys[0].server != "s1";
    };
    EXPECT_TRUE(
        cluster.wait_until([&] { return std::ranges::all_of(names, has_lost_standby); }, 2s));
    cluster.get_machine("s1").get_disk().set_sync_time_factor(1);
  });
}

// The last check is expected to fail: journal/bugs/replicas_records_delay_own_commits.md.
TEST(OverloadTest, StandbyAcceptsRecordsWhileItsOwnCommitsWaitForACheckpoint) {
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.store.checkpoint_wal_bytes = 100 << 10;
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 20ms;
  constexpr Duration kLatencyLimit = 2s;    // Two checkpoints of s0.
  Duration best_latency = Duration::max();  // Each seed contributes its slowest commit.
  Duration max_latency{};
  const auto script = [&](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    std::vector<std::string> names;
    while (names.size() < 40) {
      cluster.create_account(names.emplace_back(fmt::format("neighbour{}", names.size())), "s1");
    }
    const RoleCheck role_check;
    const Connections writer(cluster, "shop", 1, 100);
    std::deque<Connections> neighbours;
    for (const std::string& name : names) {
      neighbours.emplace_back(cluster, name, 1, 30'000);
    }
    cluster.root.sleep_for(4s);
    neighbours.clear();
    EXPECT_EQ(role_check.describe_changes(), "");
    best_latency = std::min(best_latency, writer.max_latency);
    max_latency = std::max(max_latency, writer.max_latency);
  };
  for (std::uint64_t seed = 1;
       seed <= 24 && (best_latency >= kLatencyLimit || max_latency < kLatencyLimit); ++seed) {
    ScriptedCluster::run(scenario, script, seed);
  }
  EXPECT_LT(best_latency, kLatencyLimit);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency, kLatencyLimit), "max_latency");
}

// The checkpoints of s1 flush 60 accounts, which takes longer than the feed timeout.
TEST(OverloadTest, LargeCommitsWaitAtTheOwnerForTheCheckpointOfItsStandby) {
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.store.checkpoint_wal_bytes = 4 << 20;
  scenario.store.account_min_flush_bytes = 0;
  scenario.store.large_commit_rate = 1 << 30;
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 1ms;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts(cluster, 60);
    cluster.get_machine("s1").get_disk().set_sync_time_factor(30);
    const RoleCheck role_check;
    const std::uint64_t initial_wait_count =
        get_probe_counts()["cluster.commit_waited_for_replica"];
    const Connections importer(cluster, names[0], 4, 100'000);
    std::deque<Connections> neighbours;
    for (const std::string& name : names) {
      neighbours.emplace_back(cluster, name, 1, 100, 200ms);
    }
    std::uint64_t max_wal_bytes = 0;
    for (int sample = 0; sample < 100; ++sample) {
      cluster.root.sleep_for(100ms);
      cluster.get_machine("s1").call("sample", [&](Server& server) {
        max_wal_bytes =
            std::max(max_wal_bytes, server.store->get_disk_statistics().wal_bytes_since_checkpoint);
      });
    }
    EXPECT_EQ(role_check.describe_changes(), "");
    EXPECT_GT(get_probe_counts()["cluster.commit_waited_for_replica"], initial_wait_count);
    EXPECT_LT(max_wal_bytes, 3 * scenario.store.checkpoint_wal_bytes);
    EXPECT_GT(importer.keys.size() * 100'000, 3 * scenario.store.checkpoint_wal_bytes);
    EXPECT_EQ(importer.error_count, 0);
    for (const Connections& neighbour : neighbours) {
      EXPECT_LT(neighbour.max_latency, 500ms);
    }
  });
}

Scenario make_checkpoint_scenario(std::size_t server_count) {
  Scenario scenario = make_scripted_scenario(server_count, 2);
  scenario.store.checkpoint_wal_bytes = 1 << 20;
  scenario.store.account_min_flush_bytes = 0;
  scenario.store.large_commit_rate = 1 << 30;
  return scenario;
}

TEST(OverloadTest, BackpressureDoesNotSlowAMoveToAnotherServer) {
  ScriptedCluster::run(make_checkpoint_scenario(3), [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts(cluster, 2, 1'100'000);
    cluster.get_machine("s1").get_disk().set_data_sync_delay(50ms);
    auto initial_counts = get_probe_counts();
    const Connections writer(cluster, names[0], 1, 200'000, 20ms);
    cluster.root.sleep_for(3s);
    ASSERT_TRUE(cluster.start_move(names[1], "s2").ok());
    EXPECT_TRUE(
        cluster.wait_until([&] { return cluster.get_record(names[1]).owner.server == "s2"; }));
    auto counts = get_probe_counts();
    EXPECT_GT(counts["cluster.commit_waited_for_replica"],
              initial_counts["cluster.commit_waited_for_replica"]);
    EXPECT_EQ(counts["cluster.transfer_yielded_to_commits"],
              initial_counts["cluster.transfer_yielded_to_commits"]);
  });
}

// The commits of 30 kB are not large, so they fill the WAL until the backpressure covers them too.
TEST(OverloadTest, SmallNeighbourDoesNotWaitForTheCheckpointOfItsStandby) {
  for (const std::size_t value_bytes : {30'000, 4'000}) {
    ScriptedCluster::run(make_checkpoint_scenario(2), [&](ScriptedCluster& cluster) {
      const std::vector<std::string> names = create_accounts(cluster, 2);
      cluster.get_machine("s1").get_disk().set_data_sync_delay(300ms);
      const RoleCheck role_check;
      const Connections importer(cluster, names[0], 8, value_bytes, 10ms);
      const Connections neighbour(cluster, names[1], 1, 10, 20ms);
      cluster.root.sleep_for(8s);
      EXPECT_EQ(role_check.describe_changes(), "");
      EXPECT_LT(neighbour.max_latency, 100ms);
      cluster.get_machine("s1").call("sample", [&](Server& server) {
        EXPECT_LT(server.store->get_disk_statistics().wal_bytes_since_checkpoint, 6 << 20);
      });
    });
  }
}

TEST(OverloadTest, StandbyWithASlowDataDiskIsReplaced) {
  for (const Duration delay : {700ms, 20'000ms}) {
    ScriptedCluster::run(make_checkpoint_scenario(3), [&](ScriptedCluster& cluster) {
      const std::string name = create_accounts(cluster, 1).front();
      cluster.get_machine("s1").get_disk().set_data_sync_delay(delay);
      Connections writer(cluster, name, 1, 100'000, 20ms);
      cluster.root.sleep_for(5s);
      writer.stop();
      EXPECT_LT(writer.max_latency, 3s);
      EXPECT_EQ(writer.error_count, 0);
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged(name); }));
      EXPECT_EQ(cluster.get_record(name).standbys.at(0).server, "s2");
      EXPECT_EQ(cluster.count_missing_keys(name, writer.keys), 0);
      cluster.get_machine("s1").get_disk().set_data_sync_delay({});
    });
  }
}

// Returns the longest commit of an importer whose standby's checkpoints take seconds, since they
// flush 60 accounts with syncs of 60 ms. Those are below ClusterOptions::slow_sync_time.
Duration import_beside_long_checkpoints(ScriptedCluster& cluster,
                                        const std::vector<std::string>& names) {
  cluster.get_machine("s1").get_disk().set_data_sync_delay(60ms);
  std::deque<Connections> neighbours;
  for (const std::string& name : names) {
    neighbours.emplace_back(cluster, name, 1, 100, 200ms);
  }
  Connections importer(cluster, names[0], 1, 100'000, 20ms);
  cluster.root.sleep_for(8s);
  importer.stop();
  return importer.max_latency;
}

TEST(OverloadTest, StandbyWithLongCheckpointsStaysIfTheSpareIsNoFaster) {
  ScriptedCluster::run(make_checkpoint_scenario(3), [](ScriptedCluster& cluster) {
    const std::vector<std::string> names = create_accounts(cluster, 60);
    cluster.get_machine("s2").get_disk().set_data_sync_delay(60ms);
    const RoleCheck role_check;
    EXPECT_GT(import_beside_long_checkpoints(cluster, names), 2500ms);
    EXPECT_EQ(role_check.describe_changes(), "");
  });
}

// Expected to fail: journal/bugs/moderately_slow_data_disk_delays_large_commits.md.
TEST(OverloadTest, StandbyWithAModeratelySlowDataDiskIsReplaced) {
  Duration max_latency{};
  ScriptedCluster::run(make_checkpoint_scenario(3), [&](ScriptedCluster& cluster) {
    max_latency = import_beside_long_checkpoints(cluster, create_accounts(cluster, 60));
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency, 3s), "max_latency");
}

TEST(OverloadTest, StandbyWhoseCheckpointsFailDelaysNoCommitForLong) {
  Scenario scenario = make_scripted_scenario(3, 2);
  scenario.store.checkpoint_wal_bytes = 1 << 20;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    const std::string name = create_accounts(cluster, 1).front();
    cluster.get_machine("s1").get_disk().break_files("/data/checkpoint", "");
    const Connections writer(cluster, name, 1, 100'000, 20ms);
    EXPECT_TRUE(
        cluster.wait_until([&] { return cluster.get_record(name).witness.has_value(); }, 3s));
    cluster.root.sleep_for(1s);
    EXPECT_LT(writer.max_latency, 2s);
  });
}

TEST(OverloadTest, WitnessReceivesABacklogOfSeveralSeconds) {
  Scenario scenario = make_scenario();
  scenario.cluster.rebuild_delay = 60s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    const std::string name = create_accounts(cluster, 1).front();
    Connections writers(cluster, name, 60, 200'000);
    cluster.root.sleep_for(500ms);
    cluster.get_machine("s1").kill(std::nullopt);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_record(name).witness.has_value(); }));
    const cluster::AccountRecord record = cluster.get_record(name);
    EXPECT_FALSE(cluster.wait_until([&] { return cluster.get_record(name) != record; }, 4s));
    writers.stop();
    EXPECT_EQ(writers.error_count, 0);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
