// An account without a standby keeps its predecessor and the logs of its replaced witnesses.

#include <gtest/gtest.h>

#include "cluster/directory/membership.h"
#include "cluster/ownership.h"
#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

using namespace witness_scripts;

// Over half of the `max_witness_bytes` of make_short_log_scenario(), so no successor inherits it.
constexpr std::size_t kLongLogBytes = 600 << 10;

Scenario make_short_log_scenario(std::size_t server_count) {
  Scenario scenario = make_scenario(server_count);
  scenario.cluster.max_witness_bytes = 1 << 20;
  return scenario;
}

bool has_witness_log(Machine& machine) {
  bool result = false;
  machine.call("inspect", [&](Server& server) {
    result = server.node->get_copy_status("shop").value().has_witness_log;
  });
  return result;
}

TEST(FormerMemberTest, PauseOfTheOnlyPossibleWitnessLosesNoCommit) {
  for (const bool allows_commits_alone : {false, true}) {
    for (const std::size_t log_bytes : {std::size_t{8}, kLongLogBytes}) {
      Scenario scenario = make_short_log_scenario(3);
      scenario.cluster.allows_commits_alone = allows_commits_alone;
      ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
        Machine& standby = create_shop(cluster);
        Writer writer(cluster, "shop", 50ms);
        standby.cut_power(std::nullopt);
        Machine& witness = wait_for_witness(cluster);
        cluster.insert_key("shop", "on the first witness", log_bytes).value();
        replace_witness(cluster, [&] { witness.pause(1s); });
        cluster.root.sleep_for(5s);
        EXPECT_EQ(cluster.count_stored_copies(witness.get_name()), log_bytes == 8 ? 1 : 2);
        expect_takeover(cluster, standby, writer);
        EXPECT_EQ(cluster.count_missing_keys("shop", {"on the first witness"}), 0);
        EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 90s));
        EXPECT_TRUE(cluster.wait_until(
            [&] { return cluster.count_stored_copies(witness.get_name()) == 1; }));
      });
    }
  }
}

TEST(FormerMemberTest, LateWitnessReceivesTheCommitsThatWereOnOneDisk) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& third = cluster.get_machine(standby.get_name() == "s1" ? "s2" : "s1");
    Writer writer(cluster, "shop", 50ms);
    third.cut_power(3s);
    standby.cut_power(std::nullopt);
    EXPECT_TRUE(watch_commits_alone(cluster, 3s));
    wait_for_witness(cluster);
    expect_takeover(cluster, standby, writer);
  });
}

TEST(FormerMemberTest, TakeoverWaitsForAFormerWitnessWhoseLogNoSuccessorHas) {
  ScriptedCluster::run(make_short_log_scenario(4), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& former_witness = wait_for_witness(cluster);
    cluster.insert_key("shop", "first", kLongLogBytes).value();
    replace_witness(cluster, [&] { former_witness.cut_power(std::nullopt); });
    cluster.insert_key("shop", "second").value();
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    cluster.root.sleep_for(10s);
    EXPECT_EQ(cluster.get_record("shop").owner.server, "s0");
    former_witness.start();
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"first", "second"}), 0);
  });
}

TEST(FormerMemberTest, RecordKeepsAnyNumberOfLogsWithAcknowledgedCommits) {
  Scenario scenario = make_scenario(4);
  scenario.cluster.max_witness_bytes = 64 << 10;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine* witness = &wait_for_witness(cluster);
    std::vector<std::string> keys;
    for (int index = 0; index < 20; ++index) {
      cluster.insert_key("shop", keys.emplace_back(std::to_string(index)), 40 << 10).value();
      witness = &replace_witness(cluster, [&] { witness->kill(100ms); });
      cluster.root.sleep_for(1s);
    }
    EXPECT_EQ(cluster.get_record("shop").former_witnesses.size(), keys.size());
    Writer writer(cluster, "shop", 50ms);
    expect_takeover(cluster, standby, writer);
    EXPECT_EQ(cluster.count_missing_keys("shop", keys), 0);
  });
}

TEST(FormerMemberTest, WitnessesThatFailBeforeAnyCommitDoNotGrowTheRecord) {
  Scenario scenario = make_scenario(3);
  scenario.cluster.allows_commits_alone = false;
  scenario.cluster.rebuild_delay = 600s;
  scenario.network.bytes_per_second = 1 << 20;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.insert_key("shop", "acknowledged").value();
    TaskGroup tasks(cluster.root);
    tasks.spawn("commit", [&] { std::ignore = cluster.insert_key("shop", "waiting", 4 << 20); });
    cluster.root.sleep_for(100ms);
    for (int index = 0; index < 20; ++index) {
      replace_witness(cluster, [&] { witness.kill(3s); });
    }
    EXPECT_LE(cluster.get_record("shop").former_witnesses.size(), 16);
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(10s);
    expect_takeover(cluster, standby, writer);
    EXPECT_EQ(cluster.count_missing_keys("shop", {"acknowledged"}), 0);
  });
}

TEST(FormerMemberTest, FormerWitnessAloneServesOnlyAnOperatorsRecovery) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.insert_key("shop", "on the witness").value();
    witness.cut_power(std::nullopt);
    cluster.insert_key("shop", "alone").value();
    cluster.get_machine("s0").cut_power(std::nullopt);
    witness.start();
    standby.start();
    EXPECT_FALSE(wait_until_writable(cluster, 10s));
    recover_shop(cluster, standby);
    EXPECT_FALSE(has_witness_log(standby));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"on the witness"}), 0);
  });
}

TEST(FormerMemberTest, LogThatARecoveryHasLeftOutIsSetAside) {
  for (const bool recovers_owner : {false, true}) {
    ScriptedCluster::run(make_scenario(3), [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      Machine& owner = cluster.get_machine("s0");
      standby.cut_power(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      cluster.insert_key("shop", "on the witness").value();
      owner.cut_power(std::nullopt);
      witness.kill(std::nullopt);
      Machine& survivor = recovers_owner ? owner : standby;
      survivor.start();
      cluster.root.sleep_for(3s);
      recover_shop(cluster, survivor);
      witness.start();
      // The next standby's first server may be the lost one, which takes `rebuild_delay`.
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 90s));
      cluster.root.sleep_for(20s);
      EXPECT_EQ(cluster.count_stored_copies(witness.get_name()), recovers_owner ? 1 : 2);
      witness.call("discard", [&](Server& server) {
        cluster::Membership& membership = server.node->get_membership();
        EXPECT_EQ(membership.list_unexplained_copies().size(), recovers_owner ? 0 : 1);
        EXPECT_EQ(membership.discard_copies("shop").ok(), !recovers_owner);
      });
      EXPECT_EQ(cluster.count_stored_copies(witness.get_name()), 1);
      cluster.root.sleep_for(3s);
      witness.call("inspect", [](Server& server) {
        EXPECT_EQ(server.node->get_statistics().witness_count, 0);
      });
    });
  }
}

TEST(FormerMemberTest, SuccessorOfAWitnessWithADamagedLogInheritsIt) {
  Scenario scenario = make_scenario(3);
  scenario.store.checkpoint_interval = 200ms;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(1s);
    replace_witness(cluster, [&] { EXPECT_TRUE(witness.get_disk().flip_bit(".parts")); });
    expect_takeover(cluster, standby, writer);
  });
}

TEST(FormerMemberTest, DamagedBacklogFileStopsTheTakeoverAndIsReportedAsALoss) {
  Scenario scenario = make_scenario(3);
  scenario.store.account_queue_bytes = 16 << 10;
  scenario.store.checkpoint_interval = 200ms;
  scenario.store.account_flush_bytes = 32 << 10;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    for (int index = 0; index < 32; ++index) {
      cluster.insert_key("shop", std::to_string(index), 16 << 10).value();
    }
    cluster.root.sleep_for(1s);
    // The first file in `spool/` that has not been removed.
    for (int number = 1; !witness.get_disk().flip_bit(fmt::format("-{}", number)); ++number) {
      ASSERT_LT(number, 100);
    }
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    EXPECT_FALSE(wait_until_writable(cluster, 10s));
    recover_shop(cluster, standby);
    EXPECT_FALSE(has_witness_log(standby));
  });
}

TEST(FormerMemberTest, DestinationOfACancelledMoveStaysThePredecessor) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Writer writer(cluster, "shop", 50ms);
    standby.cut_power(std::nullopt);
    cluster.start_move("shop", standby.get_name()).value();
    wait_for_witness(cluster);
    cluster
        .call_node("s0", [](cluster::Node& node,
                            TimePoint deadline) { return node.cancel_move("shop", deadline); })
        .value();
    expect_takeover(cluster, standby, writer);
  });
}

TEST(FormerMemberTest, RemovedSecondStandbyIsThePredecessorAfterTheOwnerLosesItsDisk) {
  Scenario scenario = make_scenario(3);
  scenario.cluster.copy_count = 3;
  scenario.cluster.transfer_bytes_per_second = 64 << 10;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 4 << 20);
    Machine& removed = cluster.get_machine("s2");
    Machine& first_owner = cluster.get_machine("s0");
    removed.cut_power(std::nullopt);
    cluster.insert_key("shop", "with one standby").value();
    cluster.start_move("shop", "s2").value();
    first_owner.kill(std::nullopt);
    first_owner.replace_disk(std::make_unique<Disk>(cluster.scheduler, cluster.scenario.disk));
    cluster.fabric.block_link("s1", kDirectoryHost);  // So s0 itself gives up the account.
    first_owner.start();
    ASSERT_TRUE(
        cluster.wait_until([&] { return cluster.get_record("shop").owner.server == "s1"; }));
    cluster.fabric.unblock_all_links();
    wait_for_witness(cluster);
    cluster.insert_key("shop", "with a witness").value();
    cluster.get_machine("s1").cut_power(std::nullopt);
    removed.start();
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"with one standby", "with a witness"}), 0);
  });
}

// Returns the predecessor's machine, while the record names a new copy there.
Machine& begin_replacing_predecessor(ScriptedCluster& cluster) {
  cluster.create_account("shop", "s0", 4 << 20);
  const cluster::AccountRecord record = cluster.get_record("shop");
  const cluster::CopyLocation predecessor = record.standbys.at(0);
  Machine& standby = cluster.get_machine(predecessor.server);
  standby.cut_power(std::nullopt);
  wait_for_witness(cluster);
  for (int index = 0; index < 8; ++index) {
    cluster.insert_key("shop", fmt::format("discarded {}", index), 16 << 10).value();
  }
  cluster.root.sleep_for(2s);
  cluster.get_machine("s0").call("discard", [&](Server& server) {
    server.store->find_copy({record.id, record.owner.copy_id})->discard_history().value();
  });
  standby.start();
  EXPECT_TRUE(cluster.wait_until([&] {
    return cluster::find_copy_id(cluster.get_record("shop"), predecessor.server) !=
           predecessor.copy_id;
  }));
  cluster.root.sleep_for(500ms);
  return standby;
}

TEST(FormerMemberTest, PredecessorThatIsBeingCopiedAgainTakesOverOrIsRecovered) {
  Scenario scenario = make_scenario(3);
  scenario.cluster.transfer_bytes_per_second = 64 << 10;
  scenario.store.log_segment_bytes = 16 << 10;
  scenario.store.checkpoint_interval = 500ms;
  for (const bool restarts_witness : {false, true}) {
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      Machine& standby = begin_replacing_predecessor(cluster);
      cluster.insert_key("shop", "last").value();
      cluster.get_machine("s0").cut_power(std::nullopt);
      if (restarts_witness) {
        cluster.get_machine(cluster.get_record("shop").witness->location.server).kill(1ms);
        cluster.root.sleep_for(3s);
        recover_shop(cluster, standby);
        EXPECT_TRUE(has_witness_log(standby));
      }
      ASSERT_TRUE(wait_until_writable(cluster));
      EXPECT_EQ(cluster.count_missing_keys("shop", {"discarded 0", "last"}), 0);
    });
  }
}

TEST(FormerMemberTest, RetiredPredecessorTakesOver) {
  Scenario scenario = make_scenario(3);
  scenario.cluster.rebuild_delay = 6s;
  scenario.cluster.transfer_bytes_per_second = 64 << 10;
  scenario.store.log_segment_bytes = 16 << 10;
  scenario.store.checkpoint_interval = 500ms;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = begin_replacing_predecessor(cluster);
    Writer writer(cluster, "shop", 50ms);
    standby.cut_power(std::nullopt);
    ASSERT_TRUE(cluster.wait_until(
        [&] { return !cluster::find_copy_id(cluster.get_record("shop"), standby.get_name()); }));
    expect_takeover(cluster, standby, writer);
  });
}

TEST(FormerMemberTest, RecoveryReplacesALongerTailInDoubtWithTheWitnessesLog) {
  for (const int acknowledged_count : {0, 3}) {
    ScriptedCluster::run(make_scenario(3), [&](ScriptedCluster& cluster) {
      Machine& second_owner = create_shop(cluster);
      Machine& first_owner = cluster.get_machine("s0");
      const AccountId id = cluster.get_record("shop").id;
      cluster.insert_key("shop", "before").value();
      cluster.isolate_host("s0");
      std::vector<std::string> keys_in_doubt;
      TaskGroup tasks(cluster.root);
      for (int index = 0; index < 20; ++index) {
        tasks.spawn("insert", [&, key = keys_in_doubt.emplace_back(std::to_string(index))] {
          std::ignore = cluster.insert_key_locally("s0", id, key);
        });
      }
      cluster.root.sleep_for(100ms);
      first_owner.kill(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      std::vector<std::string> acknowledged_keys = {"before"};
      for (int index = 0; index < acknowledged_count; ++index) {
        cluster.insert_key("shop", acknowledged_keys.emplace_back(fmt::format("after {}", index)))
            .value();
      }
      second_owner.kill(std::nullopt);
      witness.kill(1ms);
      cluster.fabric.unblock_all_links();
      first_owner.start();
      cluster.root.sleep_for(3s);
      recover_shop(cluster, first_owner);
      EXPECT_TRUE(has_witness_log(first_owner));
      EXPECT_EQ(cluster.count_missing_keys("shop", acknowledged_keys), 0);
      EXPECT_EQ(cluster.count_missing_keys("shop", keys_in_doubt), keys_in_doubt.size());
    });
  }
}

TEST(FormerMemberTest, WitnessThatHasNotCaughtUpProvesNoRecoveryComplete) {
  Scenario scenario = make_scenario(4);
  scenario.network.bytes_per_second = 4 << 20;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    Machine& former_witness = wait_for_witness(cluster);
    for (int index = 0; index < 32; ++index) {
      cluster.insert_key("shop", std::to_string(index), 64 << 10).value();
    }
    former_witness.kill(std::nullopt);
    ASSERT_TRUE(cluster.wait_until([&] {
      return cluster.get_record("shop").witness->location.server != former_witness.get_name();
    }));
    cluster.root.sleep_for(150ms);
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    cluster.root.sleep_for(3s);
    recover_shop(cluster, standby);
    EXPECT_EQ(cluster.count_missing_keys("shop", {"0", "31"}), 1);
    EXPECT_FALSE(has_witness_log(standby));
  });
}

}  // namespace
}  // namespace tenantdb::simulator
