#include <gmock/gmock.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

using cluster::LoginLookup;
using cluster::Node;

Result<cluster::AccountRecord> recover_account(ScriptedCluster& cluster,
                                               const std::string& server) {
  return cluster.call_node(server, [](Node& node, TimePoint deadline) {
    return node.recover_account("shop", deadline);
  });
}

TEST(FailoverTest, AllAccountsOfALostServerServeWithinTwoSecondsAndRegainTwoCopies) {
  constexpr int kAccountCount = 250;
  ScriptedCluster::run(make_scripted_scenario(4, 2), [](ScriptedCluster& cluster) {
    const auto for_each_account = [&](const std::function<void(const std::string&)>& function) {
      run_in_parallel(cluster.root, kAccountCount, kAccountCount,
                      [&](std::size_t index) { function(fmt::format("a{}", index)); });
    };
    for_each_account([&](const std::string& account) {
      cluster.create_account(account, "s0");
      cluster.insert_key(account, "before").value();
    });
    cluster.get_machine("s0").cut_power(std::nullopt);
    const TimePoint failure_time = cluster.root.now();
    for_each_account([&](const std::string& account) {
      EXPECT_TRUE(cluster.insert_key(account, "after").ok());
    });
    EXPECT_LT(to_milliseconds(cluster.root.now() - failure_time), 2000);
    for_each_account([&](const std::string& account) {
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(account); }));
      EXPECT_EQ(cluster.count_missing_keys(account, {"before", "after"}), 0);
    });
  });
}

TEST(FailoverTest, LostStandbyIsRemovedAndReturnsWithoutANewCopy) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const auto standby = cluster.get_record("shop").get_first_standby();
    Writer writer(cluster, "shop");
    cluster.get_machine(standby->server).cut_power(3s);
    EXPECT_TRUE(
        cluster.wait_until([&] { return !cluster.get_record("shop").get_first_standby(); }));
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    EXPECT_EQ(cluster.get_record("shop").get_first_standby(), standby);
    EXPECT_LT(writer.get_longest_stall(), 1s);
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

TEST(FailoverTest, CommitsContinueWhileTheDirectoryIsDownEvenAfterAPause) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(100ms);
    cluster.cut_off_directory();
    cluster.root.sleep_for(60s);
    EXPECT_LT(writer.get_longest_stall(), 100ms);
    EXPECT_EQ(writer.get_error_count(), 0);
    for (const char* server : {"s1", "s0"}) {
      cluster.get_machine(server).pause(2s);
      cluster.root.sleep_for(6s);
      EXPECT_TRUE(cluster.insert_key("shop", server).ok());
    }
  });
}

// The standby's own report of its removal could be meant for a process that has replaced the owner.
TEST(FailoverTest, OwnerWaitsForTheDirectoryAfterItsStandbyRemovesItself) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(1s);
    cluster.fabric.block_link("s0", kDirectoryHost);
    Machine& standby = cluster.get_machine("s1");
    standby.kill(100ms);
    standby.replace_disk(std::make_unique<Disk>(cluster.scheduler, cluster.scenario.disk));
    cluster.root.sleep_for(4s);
    EXPECT_FALSE(cluster.get_record("shop").get_first_standby());
    EXPECT_GT(to_seconds(writer.get_longest_stall()), 3.9);
    cluster.fabric.unblock_all_links();
    cluster.root.sleep_for(3s);
    writer.stop();
    EXPECT_LT(to_seconds(writer.get_longest_stall()), 4 + 2);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FailoverTest, OwnerThatCanSendButNotReceiveIsReplaced) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop", 50ms);
    cluster.fabric.block_link("s1", "s0");
    cluster.fabric.block_link(kDirectoryHost, "s0");
    cluster.root.sleep_for(5s);
    EXPECT_LT(to_milliseconds(writer.get_longest_stall()), 2000);
    cluster.fabric.unblock_all_links();
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FailoverTest, OwnerThatResumesWithStoppedClocksGivesNoStaleRead) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const cluster::AccountRecord record = cluster.get_record("shop");
    const auto read_on_first_owner = [&] {
      Result<Sequence> result = Sequence{};
      cluster.get_machine("s0").call("script", [&](Server& server) {
        const auto copy = server.store->find_copy({record.id, record.owner.copy_id});
        const auto transaction = copy->get_transactions().value()->begin();
        transaction->begin_statement({}).value();
        result = transaction->acquire_snapshot();
      });
      return result;
    };
    EXPECT_TRUE(read_on_first_owner().ok());
    cluster.get_machine("s0").pause(3s, /*stops_clocks=*/true);
    cluster.isolate_host("s0");
    cluster.root.sleep_for(2s);
    ASSERT_EQ(cluster.get_record("shop").owner.server, "s1");
    EXPECT_TRUE(read_on_first_owner().has_error(ErrorCode::kNotOwner));
  });
}

TEST(FailoverTest, TakeoverWaitsUntilTheOwnersReadLeaseHasEnded) {
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.cluster.read_lease = 2s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const TimePoint read_time = cluster.root.now();
    EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 1);
    cluster.isolate_host("s0");
    EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 1);
    EXPECT_LT(cluster.root.now() - read_time, 100ms);
    cluster.root.sleep_for(1s);
    EXPECT_TRUE(cluster.insert_key("shop", "key").ok());
    EXPECT_GT(cluster.root.now() - read_time, 2s);
  });
}

TEST(FailoverTest, StandbyStaysOpenWhileTheOwnerServesReads) {
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.store.idle_timeout = 30s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.insert_key("shop", "key").value();
    const auto is_standby_open = [&] {
      bool is_open = false;
      cluster.get_machine("s1").call("script", [&](Server& server) {
        is_open = server.store->get_statistics().open_count > 0;
      });
      return is_open;
    };
    for (int count = 0; count < 90; ++count) {
      EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 0);
      cluster.root.sleep_for(1s);
    }
    EXPECT_TRUE(is_standby_open());
    cluster.root.sleep_for(90s);
    EXPECT_FALSE(is_standby_open());
  });
}

TEST(FailoverTest, PlannedStopCausesNoError) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop");
    for (Machine& machine : cluster.machines) {
      machine.stop(/*hands_over_accounts=*/true);
      cluster.root.sleep_for(100ms);
      machine.start();
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    }
    EXPECT_LT(writer.get_longest_stall(), 50ms);
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

// Each sync of the server's disk takes 1 ms times the disk's factor.
Scenario make_fixed_sync_scenario(std::size_t server_count) {
  Scenario scenario = make_scripted_scenario(server_count, 2);
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 1ms;
  return scenario;
}

TEST(FailoverTest, OwnerWhoseDiskHangsIsReplacedAndRejoins) {
  ScriptedCluster::run(make_fixed_sync_scenario(2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.create_account("idle", "s0");
    cluster.create_account("remote", "s1");
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(1s);
    Disk& disk = cluster.get_machine("s0").get_disk();
    disk.set_sync_time_factor(60'000);
    const TimePoint hang_time = cluster.root.now();
    const Duration failover_time = cluster.scenario.cluster.disk_timeout + 2s;
    EXPECT_TRUE(cluster.insert_key("shop", "in flight").has_error(ErrorCode::kOutcomeUnknown));
    EXPECT_LT(cluster.root.now() - hang_time, failover_time);
    cluster.root.sleep_for(20s);
    writer.stop();
    EXPECT_LT(writer.get_longest_stall(), failover_time);
    for (const char* account : {"shop", "idle", "remote"}) {
      EXPECT_EQ(cluster.get_record(account).owner.server, "s1") << account;
      EXPECT_FALSE(cluster.get_record(account).get_first_standby()) << account;
    }
    disk.set_sync_time_factor(1);
    for (const char* account : {"shop", "idle", "remote"}) {
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(account); }, 90s))
          << account;
    }
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

std::string get_disk_problem(ScriptedCluster& cluster, const std::string& server) {
  return cluster
      .call_node(server,
                 [](Node& node, TimePoint) {
                   return Result<std::string>(node.get_statistics().disk_problem);
                 })
      .value();
}

// Expects "shop" to reach two copies elsewhere within `timeout`.
void expect_evacuation(ScriptedCluster& cluster, const std::string& server, Duration timeout) {
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        return cluster.is_converged("shop") &&
               std::ranges::count(get_copy_servers(cluster.get_record("shop")), server) == 0;
      },
      timeout));
}

TEST(FailoverTest, CopyOnASlowDiskIsReplacedAndTheDiskRecovers) {
  for (const bool slows_owner : {true, false}) {
    for (const int sync_milliseconds : {100, 400, 4000}) {
      SCOPED_TRACE(fmt::format("slows_owner={} sync_ms={}", slows_owner, sync_milliseconds));
      Scenario scenario = make_fixed_sync_scenario(3);
      scenario.cluster.slow_standby_delay = 1h;  // The server must find its own disk slow.
      ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0");
        const std::string server =
            slows_owner ? "s0" : cluster.get_record("shop").get_first_standby()->server;
        Writer writer(cluster, "shop", 200ms);
        cluster.get_machine(server).get_disk().set_sync_time_factor(sync_milliseconds);
        expect_evacuation(cluster, server, 18s);
        EXPECT_THAT(get_disk_problem(cluster, server), testing::HasSubstr("slower"));
        writer.stop();
        EXPECT_EQ(writer.count_missing_keys(), 0);
        cluster.root.sleep_for(60s);
        EXPECT_NE(get_disk_problem(cluster, server), "");
        cluster.get_machine(server).get_disk().set_sync_time_factor(1);
        EXPECT_TRUE(
            cluster.wait_until([&] { return get_disk_problem(cluster, server).empty(); }, 60s));
      });
    }
  }
}

TEST(FailoverTest, AccountLeavesAFullDisk) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s0").get_disk().limit_free_bytes(0);
    expect_evacuation(cluster, "s0", 15s);
    EXPECT_TRUE(cluster.insert_key("shop", "key").ok());
  });
}

TEST(FailoverTest, AccountLeavesADiskThatFailsItsCheckpoints) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop", 500ms);
    cluster.get_machine("s0").get_disk().break_files("/checkpoint", "");
    expect_evacuation(cluster, "s0", 100s);
    EXPECT_THAT(get_disk_problem(cluster, "s0"), testing::HasSubstr("writes to the disk fail"));
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

TEST(FailoverTest, NeitherABriefNorAFleetWideSlowdownChangesThePlacement) {
  ScriptedCluster::run(make_fixed_sync_scenario(3), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const cluster::AccountRecord record = cluster.get_record("shop");
    Writer writer(cluster, "shop", 200ms);
    for (int count = 0; count < 10; ++count) {
      cluster.get_machine("s0").get_disk().set_sync_time_factor(count % 2 == 0 ? 400 : 1);
      cluster.root.sleep_for(4s);
    }
    for (const int factor : {400, 4000, 1}) {
      for (Machine& machine : cluster.machines) {
        machine.get_disk().set_sync_time_factor(factor);
      }
      cluster.root.sleep_for(60s);
    }
    writer.stop();
    EXPECT_EQ(cluster.get_record("shop").epoch, record.epoch);
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

TEST(FailoverTest, AccountServesAgainAfterAllDisksHaveHung) {
  ScriptedCluster::run(make_fixed_sync_scenario(2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop", 500ms);
    for (const int factor : {20'000, 1}) {
      for (Machine& machine : cluster.machines) {
        machine.get_disk().set_sync_time_factor(factor);
      }
      cluster.root.sleep_for(15s);
    }
    writer.stop();
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    EXPECT_TRUE(cluster.insert_key("shop", "after").ok());
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FailoverTest, DamagedCopyIsRebuiltFromTheOther) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop");
    for (const bool damages_owner : {true, false}) {
      const cluster::AccountRecord record = cluster.get_record("shop");
      const cluster::CopyLocation damaged =
          damages_owner ? record.owner : *record.get_first_standby();
      cluster.get_machine(damaged.server).call("script", [&](Server& server) {
        server.store->find_copy({record.id, damaged.copy_id})
            ->quarantine({ErrorCode::kCorruption, "injected"});
      });
      EXPECT_TRUE(cluster.wait_until([&] {
        const auto standby = cluster.get_record("shop").get_first_standby();
        return standby && standby->server == damaged.server && standby != damaged;
      }));
    }
    writer.stop();
    EXPECT_LT(writer.get_longest_stall(), 2s);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(FailoverTest, RestartedCopyWaitsForTheOtherOneOrForAnOperator) {
  for (const char* survivor : {"s0", "s1"}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.insert_key("shop", "key").value();
      EXPECT_TRUE(recover_account(cluster, "s1").has_error(ErrorCode::kFailedPrecondition));
      for (Machine& machine : cluster.machines) {
        machine.cut_power(machine.get_name() == survivor ? std::optional(10ms) : std::nullopt);
      }
      cluster.root.sleep_for(20s);
      EXPECT_TRUE(cluster.insert_key("shop", "refused").has_error(ErrorCode::kUnavailable));
      EXPECT_EQ(recover_account(cluster, survivor)->owner.server, survivor);
      EXPECT_EQ(cluster.count_missing_keys("shop", {"key", "refused"}), 1);
    });
  }
}

TEST(FailoverTest, SoleCopyOnAnOldDiskNeedsAnOperatorEvenAfterAnotherRestart) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    Machine& machine = cluster.get_machine("s0");
    cluster.create_account("shop", "s0");
    cluster.insert_key("shop", "old").value();
    std::unique_ptr<Disk> image = machine.get_disk().take_image();
    cluster.insert_key("shop", "lost").value();
    cluster.root.sleep_for(7s);
    machine.cut_power(10ms);
    machine.replace_disk(std::move(image));
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      ASSERT_TRUE(cluster.wait_until([&] { return machine.is_ready(); }));
      EXPECT_THAT(cluster.insert_key("shop", "refused").error().message,
                  testing::HasSubstr("needs an operator"));
      machine.cut_power(10ms);
    }
    ASSERT_TRUE(cluster.wait_until([&] { return machine.is_ready(); }));
    EXPECT_FALSE(recover_account(cluster, "s0")->needs_recovery);
    EXPECT_EQ(cluster.count_missing_keys("shop", {"old", "lost"}), 1);
  });
}

TEST(AccountNameTest, LoginBelongsToOneAccountUntilItIsReleasedOrTheAccountIsDropped) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("first", "s0");
    cluster.create_account("second", "s0");
    const auto claim_login = [&](const std::string& account, const std::string& login) {
      return cluster.call_node("s0", [&](Node& node, TimePoint deadline) {
        return node.claim_login(cluster.get_record(account).id, login, deadline);
      });
    };
    const auto resolve_login = [&](LoginLookup lookup) {
      const auto routes = cluster.gateway->resolve_login("web", lookup, cluster.root.now() + 1s);
      return routes.ok() ? (*routes)->get_account_name() : "";
    };
    EXPECT_EQ(resolve_login(LoginLookup::kCached), "");
    EXPECT_TRUE(claim_login("first", "web").ok());
    EXPECT_TRUE(claim_login("first", "web").ok());
    EXPECT_TRUE(claim_login("second", "web").has_error(ErrorCode::kAlreadyExists));
    EXPECT_TRUE(claim_login("second", "first").has_error(ErrorCode::kAlreadyExists));
    EXPECT_EQ(resolve_login(LoginLookup::kCached), "first");

    cluster
        .call_node("s0", [](Node& node,
                            TimePoint deadline) { return node.purge_account("first", deadline); })
        .value();
    EXPECT_TRUE(cluster.insert_key("first", "key").has_error(ErrorCode::kNotFound));
    EXPECT_TRUE(claim_login("second", "web").ok());
    EXPECT_EQ(resolve_login(LoginLookup::kRefreshed), "second");
    cluster.create_account("first", "s1");
    EXPECT_TRUE(cluster.insert_key("first", "key").ok());
    EXPECT_TRUE(cluster.wait_until([&] {
      return cluster.count_stored_copies("s0") + cluster.count_stored_copies("s1") == 4;
    }));
  });
}

TEST(FailoverTest, WritesResumeInAPartialPartitionDuringAPublication) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const std::uint64_t write_count = 1 + seed % 3;
    const auto script = [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      const std::string standby = cluster.get_record("shop").get_first_standby()->server;
      const std::string destination = standby == "s1" ? "s2" : "s1";
      Writer writer(cluster, "shop");
      cluster.get_machine("s0").set_trigger(Action::kDirectoryCommit, write_count, [&] {
        seed / 3 % 2 == 0 ? cluster.fabric.block_link("s0", kDirectoryHost)
                          : cluster.fabric.block_link(kDirectoryHost, "s0");
        cluster.fabric.block_link("s0", seed / 6 % 2 == 0 ? destination : standby);
      });
      cluster.get_machine("s0").call("move", [&](Server& server) {
        std::ignore = server.node->start_move("shop", destination, server.process.now() + 1s);
      });
      cluster.root.sleep_for(4s);
      cluster.get_machine("s0").clear_trigger();
      cluster.fabric.unblock_all_links();
      writer.stop();
      EXPECT_LE(to_seconds(writer.get_longest_stall()), 2) << "seed=" << seed;
      EXPECT_EQ(writer.count_missing_keys(), 0);
    };
    ScriptedCluster::run(make_scripted_scenario(3, 2), script, 1 + seed / 3);
  }
}

// Some pauses end while the takeover's write is pending, so the owner attaches once more. No
// message on a connection of the new owner reaches it.
TEST(FailoverTest, OwnerThatAttachesDuringATakeoverLearnsOfIt) {
  for (Duration pause = 700ms; pause <= 1400ms; pause += 25ms) {
    ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.root.sleep_for(2s);
      const std::string standby = cluster.get_record("shop").get_first_standby()->server;
      cluster.fabric.block_connects(standby, "s0");
      cluster.directory.set_request_delay(100ms);
      cluster.get_machine("s0").pause(pause);
      cluster.root.sleep_for(10s);
      bool is_serving = false;
      cluster.get_machine("s0").call("script", [&](Server& server) {
        is_serving = std::ranges::any_of(server.node->list_copies(), &cluster::CopyStatus::serving);
      });
      EXPECT_EQ(is_serving, cluster.get_record("shop").owner.server == "s0")
          << "pause_ms=" << to_milliseconds(pause);
    });
  }
}

}  // namespace
}  // namespace tenantdb::simulator
