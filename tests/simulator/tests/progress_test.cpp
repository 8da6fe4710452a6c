// Faults under which heartbeats go on, but some other work makes no progress.

#include <gmock/gmock.h>

#include "cluster/ownership.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

using cluster::MovePhase;
using testing::HasSubstr;

constexpr std::size_t kAccountBytes = 4 << 20;

// A copy of kAccountBytes, with its history, takes about a minute.
Scenario make_slow_scenario(std::size_t server_count, int copy_count) {
  Scenario scenario = make_scripted_scenario(server_count, copy_count);
  scenario.cluster.transfer_bytes_per_second = kAccountBytes / 32;
  return scenario;
}

std::string find_unused_server(ScriptedCluster& cluster) {
  return cluster.get_record("shop").get_first_standby().value().server == "s1" ? "s2" : "s1";
}

txn::AccountStatistics get_statistics(ScriptedCluster& cluster, const std::string& server) {
  txn::AccountStatistics statistics;
  cluster.get_machine(server).call("script", [&](Server& process) {
    statistics = process.store->list_copies().at(0)->get_statistics();
  });
  return statistics;
}

TEST(ProgressTest, GatewayRelaysThroughAServerWithoutACopy) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const auto account =
        cluster.gateway->resolve_login("shop", cluster::LoginLookup::kCached, kNoDeadline).value();
    account->get_route(kNoDeadline).value();
    cluster.fabric.block_link("s0", kGatewayHost);
    cluster.root.sleep_for(1s);
    EXPECT_EQ(account->get_route(kNoDeadline).value()->peer_address, "s0:1 via s1:1");
  });
}

TEST(ProgressTest, StandbyTakesOverFromAnOwnerThatAcceptsNoConnection) {
  // A router notices the silence of an established connection 300 ms later than that of this one.
  // Real processes under load need a further margin.
  constexpr Duration kTimeout = 2s - 300ms - 500ms;
  for (const bool uses_gateway : {true, false}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      cluster.fabric.block_connects("s1", "s0");
      cluster.fabric.block_connects(kGatewayHost, "s0");
      cluster.create_account("shop", "s0");
      if (uses_gateway) {
        cluster.insert_key("shop", "key").value();
      } else {
        cluster.insert_key_locally("s0", cluster.get_record("shop").id, "key").value();
        cluster.get_machine("s1").call("script", [](Server& server) {
          const auto account = server.node->get_router().resolve_login(
              "shop", cluster::LoginLookup::kCached, kNoDeadline);
          account.value()->get_route(kNoDeadline).value();
        });
      }
      const auto has_taken_over = [&] { return cluster.get_record("shop").owner.server == "s1"; };
      EXPECT_TRUE(cluster.wait_until(has_taken_over, kTimeout)) << uses_gateway;
      EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 0);
    });
  }
}

TEST(ProgressTest, QueueOfHandshakesIsNotTakenForABlockedPort) {
  for (const std::string host : {"s0", "s1"}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      cluster.fabric.add_handshake_backlog(host);
      cluster.fabric.block_connects("s1", "s0");
      cluster.fabric.block_connects(kGatewayHost, "s0");
      cluster.create_account("shop", "s0");
      cluster.insert_key("shop", "key").value();
      EXPECT_FALSE(
          cluster.wait_until([&] { return cluster.get_record("shop").owner.server != "s0"; }, 5s));
    });
  }
}

TEST(ProgressTest, ReadsAreConfirmedWithoutANewConnection) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.insert_key("shop", "key").value();
    cluster.root.sleep_for(90s);
    cluster.fabric.block_connects("s0", "s1");
    EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 0);
    EXPECT_TRUE(cluster.is_converged("shop"));
  });
}

TEST(ProgressTest, LostCandidateReleasesItsSnapshot) {
  ScriptedCluster::run(make_slow_scenario(2, 2), [](ScriptedCluster& cluster) {
    Machine& standby = cluster.get_machine("s1");
    standby.kill(std::nullopt);
    cluster.create_account("shop", "s0", kAccountBytes);
    standby.start();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s1") == 1; }));
    standby.kill(std::nullopt);
    cluster.insert_key("shop", "key").value();
    ASSERT_GT(get_statistics(cluster, "s0").pinned_bytes, 0);
    EXPECT_TRUE(
        cluster.wait_until([&] { return get_statistics(cluster, "s0").pinned_bytes == 0; }));
    standby.start();
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 3min));
  });
}

TEST(ProgressTest, CopyToAFailingDiskIsGivenUp) {
  ScriptedCluster::run(make_scripted_scenario(4, 2), [](ScriptedCluster& cluster) {
    const auto set_draining = [&](const std::string& server, bool draining) {
      cluster.get_machine(server).call("script", [&](Server& process) {
        process.node->set_draining(draining, kNoDeadline).value();
      });
    };
    set_draining("s2", true);
    set_draining("s3", true);
    cluster.create_account("shop", "s0", kAccountBytes);
    set_draining("s2", false);
    cluster.get_machine("s2").get_disk().break_files("/accounts/", ".sst");
    EXPECT_THAT(cluster.move_account("shop", "s2")->detail, HasSubstr("failed 3 times"));

    cluster.get_machine("s1").kill(std::nullopt);
    ASSERT_TRUE(cluster.wait_until(
        [&] { return cluster::find_copy_id(cluster.get_record("shop"), "s2").has_value(); }));
    set_draining("s3", false);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    EXPECT_EQ(cluster::get_role(cluster.get_record("shop"), "s3"), cluster::CopyRole::kStandby);
  });
}

// Restarts `machine` on an empty disk, where the copies from before `end` keep a damaged CURRENT
// file.
void damage_new_copies(ScriptedCluster& cluster, Machine& machine, TimePoint end) {
  machine.cut_power(1ms);
  machine.replace_disk(std::make_unique<Disk>(cluster.scheduler, cluster.scenario.disk));
  machine.get_disk().on_change = [&cluster, &machine, end, copies = Inode::Entries()]() mutable {
    const auto find_child = [](const std::shared_ptr<Inode>& parent, const std::string& name) {
      return parent && parent->entries.contains(name) ? parent->entries.at(name) : nullptr;
    };
    const auto accounts = find_child(find_child(machine.get_disk().get_root(), "data"), "accounts");
    if (accounts && cluster.root.now() < end) {
      copies = accounts->entries;
    }
    for (const auto& [name, copy] : copies) {
      if (const auto file = find_child(find_child(copy, "engine"), "CURRENT");
          file && !file->contents.empty()) {
        file->contents[0] = 'X';
      }
    }
  };
}

TEST(ProgressTest, CandidateThatStaysDamagedIsCopiedAgainWithoutAnotherServer) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 2 << 20);
    Machine& machine = cluster.get_machine("s1");
    damage_new_copies(cluster, machine, cluster.root.now() + 3s);
    cluster.root.sleep_for(2s);
    EXPECT_FALSE(cluster.get_record("shop").get_first_standby());
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 20s));
    machine.get_disk().on_change = [] {};
  });
}

// Each copy takes longer than `rebuild_delay` to fail.
TEST(ProgressTest, CandidateThatStaysDamagedIsReplacedByALaterServer) {
  ScriptedCluster::run(make_slow_scenario(3, 2), [](ScriptedCluster& cluster) {
    const auto set_draining = [&](bool draining) {
      cluster.get_machine("s2").call("script", [&](Server& server) {
        server.node->set_draining(draining, kNoDeadline).value();
      });
    };
    set_draining(true);
    cluster.create_account("shop", "s0", 2 << 20);
    damage_new_copies(cluster, cluster.get_machine("s1"), kNoDeadline);
    cluster.root.sleep_for(5min);
    ASSERT_FALSE(cluster.get_record("shop").get_first_standby());
    set_draining(false);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 5min));
    cluster.get_machine("s1").get_disk().on_change = [] {};
  });
}

TEST(ProgressTest, MoveFailsIfItsProbesStaySlow) {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 1ms;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    ScriptedCluster::run(
        scenario,
        [](ScriptedCluster& cluster) {
          cluster.create_account("shop", "s0", kAccountBytes);
          cluster.get_machine("s1").get_disk().set_sync_time_factor(400);
          Writer writer(cluster, "shop", 20ms, 3000);
          EXPECT_EQ(cluster.move_account("shop", "s1")->phase, MovePhase::kFailed);
          EXPECT_EQ(writer.get_error_count(), 0);
        },
        seed);
  }
}

TEST(ProgressTest, MoveEndsAlthoughTheDestinationsSlowSyncsVary) {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.disk.min_sync_time = 750us;
  scenario.disk.max_sync_time = 2ms;
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    ScriptedCluster::run(
        scenario,
        [](ScriptedCluster& cluster) {
          cluster.create_account("shop", "s0", kAccountBytes);
          cluster.get_machine("s1").get_disk().set_sync_time_factor(400);
          Writer writer(cluster, "shop", 20ms, 3000);
          cluster.start_move("shop", "s1").value();
          EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_record("shop").move; }, 150s));
          EXPECT_EQ(writer.get_error_count(), 0);
        },
        seed);
  }
}

TEST(ProgressTest, PlannedStopEndsAMoveToAThirdServer) {
  ScriptedCluster::run(make_slow_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kAccountBytes);
    const std::string standby = cluster.get_record("shop").get_first_standby()->server;
    cluster.start_move("shop", find_unused_server(cluster)).value();
    const Result<void> result = cluster.call_node(
        "s0",
        [&](cluster::Node& node, TimePoint deadline) { return node.hand_over_accounts(deadline); });
    EXPECT_TRUE(result.ok());
    EXPECT_EQ(cluster.get_record("shop").owner.server, standby);
  });
}

TEST(ProgressTest, OtherPinsDoNotCountAsTheTailOfAMove) {
  Scenario scenario = make_slow_scenario(2, 1);
  scenario.cluster.pinned_bytes_budget = kAccountBytes;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kAccountBytes);
    cluster.get_machine("s0").call("script", [&](Server& server) {
      const auto copy = server.store->list_copies().at(0);
      const auto pin = copy->pin_history(Sequence{});
      EXPECT_EQ(cluster.move_account("shop", "s1")->phase, MovePhase::kCompleted);
    });
  });
}

TEST(ProgressTest, TailThatRetentionKeepsAnywayDoesNotSlowTheAccount) {
  Scenario scenario = make_slow_scenario(2, 1);
  scenario.cluster.pinned_bytes_budget = kAccountBytes;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kAccountBytes);
    Writer writer(cluster, "shop", 50ms, 8 << 10);
    EXPECT_EQ(cluster.move_account("shop", "s1")->phase, MovePhase::kCompleted);
    writer.stop();
    EXPECT_LT(writer.get_longest_stall(), 100ms);
  });
}

TEST(ProgressTest, StandbyReturnsToTheOtherZone) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    for (Machine& machine : cluster.machines) {
      machine.set_zone(machine.get_name() == "s2" ? "b" : "a");
      machine.kill(1ms);
    }
    cluster.root.sleep_for(2s);
    cluster.create_account("shop", "s0");
    cluster.get_machine("s2").kill(2min);
    for (const std::string server : {"s1", "s2"}) {
      const auto is_standby = [&] {
        return cluster::get_role(cluster.get_record("shop"), server) == cluster::CopyRole::kStandby;
      };
      EXPECT_TRUE(cluster.wait_until(is_standby, 3min)) << server;
    }
  });
}

}  // namespace
}  // namespace tenantdb::simulator
