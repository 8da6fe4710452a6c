#include <gtest/gtest.h>

#include <set>

#include "archive/layout.h"
#include "cluster/ownership.h"
#include "simulator/tests/local_transactions.h"
#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

using namespace witness_scripts;

TEST(WitnessTest, ReturningMemberTakesOverWithEveryCommit) {
  for (const bool loses_owner_first : {false, true}) {
    ScriptedCluster::run(make_scenario(3), [&](ScriptedCluster& cluster) {
      Machine* first = &create_shop(cluster);
      Machine* second = &cluster.get_machine("s0");
      if (loses_owner_first) {
        std::swap(first, second);
      }
      Writer writer(cluster, "shop");
      cluster.root.sleep_for(200ms);
      first->cut_power(std::nullopt);
      const std::string witness = wait_for_witness(cluster).get_name();
      cluster.root.sleep_for(4s);
      EXPECT_LT(writer.get_longest_stall(), 500ms);
      second->cut_power(std::nullopt);
      first->start();
      ASSERT_TRUE(wait_until_writable(cluster));
      writer.stop();
      EXPECT_EQ(cluster.get_record("shop").owner.server, first->get_name());
      EXPECT_EQ(writer.count_missing_keys(), 0);
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 90s));
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies(witness) == 1; }));
    });
  }
}

TEST(WitnessTest, ReplacedOwnerNeitherCommitsNorReads) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    const AccountId id = cluster.get_record("shop").id;
    standby.kill(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.isolate_host("s0");
    standby.start();
    ASSERT_TRUE(cluster.wait_until(
        [&] { return cluster.insert_key_locally(standby.get_name(), id, "new").ok(); }));
    // Neither the witness's memory nor the new owner is left to tell the former one.
    standby.kill(std::nullopt);
    witness.cut_power(10ms);
    cluster.root.sleep_for(1s);
    cluster.fabric.unblock_all_links();
    cluster.fabric.block_link("s0", kDirectoryHost);
    cluster.root.sleep_for(3s);
    cluster.get_machine("s0").call("read", [](Server& server) {
      const auto manager = server.store->list_copies().at(0)->get_transactions();
      EXPECT_FALSE(manager.ok() && (*manager)->confirm_ownership().ok());
    });
    EXPECT_FALSE(cluster.insert_key_locally("s0", id, "stale").ok());
  });
}

TEST(WitnessTest, CommitThatTheLostOwnerServedWithoutStaysAbsent) {
  for (const bool loses_witness : {false, true}) {
    ScriptedCluster::run(make_scenario(3), [&](ScriptedCluster& cluster) {
      Machine& second_owner = create_shop(cluster);
      Machine& first_owner = cluster.get_machine("s0");
      const AccountId id = cluster.get_record("shop").id;
      cluster.isolate_host("s0");
      TaskGroup tasks(cluster.root);
      tasks.spawn("insert",
                  [&] { std::ignore = cluster.insert_key_locally("s0", id, "in doubt"); });
      cluster.root.sleep_for(100ms);
      first_owner.kill(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      EXPECT_EQ(cluster.count_missing_keys("shop", {"in doubt"}), 1);
      second_owner.kill(std::nullopt);
      cluster.fabric.unblock_all_links();
      first_owner.start();
      if (loses_witness) {
        while (!cluster.get_record("shop").is_owner_incomplete) {
          cluster.root.sleep_for(10us);
        }
        witness.kill(std::nullopt);
        second_owner.start();
        // Its disk may be an old image, which only the witness could show.
        EXPECT_FALSE(wait_until_writable(cluster, 5s));
        witness.start();
      }
      cluster.root.sleep_for(10s);
      EXPECT_EQ(cluster.count_missing_keys("shop", {"in doubt"}), 1);
      EXPECT_EQ(cluster.get_record("shop").owner.server == "s0", !loses_witness);
    });
  }
}

TEST(WitnessTest, RemovedStandbyDoesNotDeposeAnOwnerThatFeedsTheWitness) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    const std::string standby = create_shop(cluster).get_name();
    cluster.fabric.block_link("s0", standby);
    cluster.fabric.block_link(standby, "s0");
    wait_for_witness(cluster);
    const cluster::AccountRecord record = cluster.get_record("shop");
    cluster.root.sleep_for(20s);
    EXPECT_EQ(cluster.get_record("shop"), record);
  });
}

TEST(WitnessTest, RestartedWitnessServesOnlyAnOperatorsRecovery) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Writer writer(cluster, "shop");
    standby.cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.get_machine("s0").cut_power(std::nullopt);
    witness.cut_power(10ms);
    standby.start();
    writer.stop();
    cluster.root.sleep_for(20s);
    EXPECT_EQ(cluster.get_record("shop").owner.server, "s0");
    recover_shop(cluster, standby);
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(WitnessTest, TakeoverThatARestartOfTheWitnessInterruptsWaitsForAnOperator) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.kill(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.insert_key("shop", "on the witness").value();
    Machine& owner = cluster.get_machine("s0");
    owner.cut_power(std::nullopt);
    owner.replace_disk(std::make_unique<Disk>(cluster.scheduler, cluster.scenario.disk));
    standby.start();
    while (!cluster.get_record("shop").is_owner_incomplete) {
      cluster.root.sleep_for(10us);
    }
    witness.kill(100ms);
    owner.start();
    EXPECT_FALSE(wait_until_writable(cluster, 20s));
    recover_shop(cluster, standby);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"on the witness"}), 0);
  });
}

TEST(WitnessTest, SuccessorOfALostWitnessInheritsItsLog) {
  ScriptedCluster::run(make_scenario(4), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Writer writer(cluster, "shop");
    standby.cut_power(std::nullopt);
    Machine& first_witness = wait_for_witness(cluster);
    first_witness.cut_power(std::nullopt);
    cluster.root.sleep_for(1s);
    EXPECT_NE(&wait_for_witness(cluster), &first_witness);
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    ASSERT_TRUE(wait_until_writable(cluster));
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(WitnessTest, RestartedOwnerRecoversFromAnImageThatNoWatermarkReveals) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    create_shop(cluster).cut_power(std::nullopt);
    wait_for_witness(cluster);
    Machine& owner = cluster.get_machine("s0");
    cluster.fabric.block_link("s0", kDirectoryHost);
    std::unique_ptr<Disk> image = owner.get_disk().take_image();
    cluster.insert_key("shop", "after the image").value();
    owner.cut_power(100ms);
    owner.replace_disk(std::move(image));
    cluster.fabric.unblock_all_links();
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"after the image"}), 0);
  });
}

TEST(WitnessTest, RestartedOwnerWaitsForASilentWitness) {
  for (const bool does_witness_return : {true, false}) {
    ScriptedCluster::run(make_scenario(4), [&](ScriptedCluster& cluster) {
      create_shop(cluster).cut_power(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      Machine& owner = cluster.get_machine("s0");
      cluster.insert_key("shop", "before the image").value();
      cluster.fabric.block_link("s0", kDirectoryHost);
      std::unique_ptr<Disk> image = owner.get_disk().take_image();
      cluster.insert_key("shop", "after the image").value();
      owner.cut_power(100ms);
      witness.cut_power(std::nullopt);
      owner.replace_disk(std::move(image));
      cluster.fabric.unblock_all_links();
      EXPECT_FALSE(wait_until_writable(cluster, 20s));
      if (does_witness_return) {
        witness.start();
      } else {
        recover_shop(cluster, owner);
      }
      ASSERT_TRUE(wait_until_writable(cluster));
      EXPECT_EQ(cluster.count_missing_keys("shop", {"before the image", "after the image"}),
                does_witness_return ? 0 : 1);
    });
  }
}

TEST(WitnessTest, OwnerFromAnImageBeforeTheWitnessLeavesTheAccountToThePredecessor) {
  for (const bool reaches_witness : {true, false}) {
    ScriptedCluster::run(make_scenario(3), [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      Machine& owner = cluster.get_machine("s0");
      std::unique_ptr<Disk> image = owner.get_disk().take_image();
      cluster.insert_key("shop", "on the standby").value();
      standby.kill(std::nullopt);
      const std::string witness = wait_for_witness(cluster).get_name();
      cluster.insert_key("shop", "on the witness").value();
      owner.cut_power(100ms);
      owner.replace_disk(std::move(image));
      if (!reaches_witness) {
        cluster.fabric.block_link("s0", witness);
      }
      EXPECT_FALSE(wait_until_writable(cluster, 5s));
      standby.start();
      ASSERT_TRUE(wait_until_writable(cluster));
      EXPECT_EQ(cluster.count_missing_keys("shop", {"on the standby", "on the witness"}), 0);
    });
  }
}

TEST(WitnessTest, OwnerFromAnImageBeforeItCommittedAloneNeedsRecovery) {
  ScriptedCluster::run(make_scenario(2), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& owner = cluster.get_machine("s0");
    std::unique_ptr<Disk> image = owner.get_disk().take_image();
    cluster.insert_key("shop", "on the standby").value();
    standby.kill(std::nullopt);
    cluster.insert_key("shop", "alone").value();
    owner.cut_power(100ms);
    owner.replace_disk(std::move(image));
    standby.start();
    EXPECT_FALSE(wait_until_writable(cluster, 5s));
    EXPECT_TRUE(cluster.get_record("shop").needs_recovery);
  });
}

TEST(WitnessTest, ArchiveReplacesThePredecessorUnlessItEndsBeforeTheWitnessBegins) {
  for (const bool has_gap : {false, true}) {
    Scenario scenario = make_scenario(4);
    scenario.has_object_store = true;
    scenario.archive.store.url = "simulated";
    scenario.archive.upload_interval = 20s;
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      Writer writer(cluster, "shop", 50ms);
      cluster.root.sleep_for(25s);
      if (has_gap) {
        cluster.objects.set_fault("s0", ObjectService::HostFault::kOutage);
      }
      standby.cut_power(std::nullopt);
      const std::string witness = wait_for_witness(cluster).get_name();
      cluster.get_machine("s0").cut_power(std::nullopt);
      writer.stop();
      cluster.root.sleep_for(20s);
      EXPECT_EQ(cluster.get_record("shop").owner.server, has_gap ? "s0" : witness);
      if (has_gap) {
        standby.start();
      }
      ASSERT_TRUE(wait_until_writable(cluster));
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

// Commits continue between an update's last segment and its snapshot.
Scenario make_frequent_snapshot_scenario() {
  Scenario scenario = make_scenario(4);
  scenario.has_object_store = true;
  scenario.archive.store.url = "simulated";
  scenario.archive.upload_interval = 200ms;
  scenario.archive.segment_bytes = 16 << 10;
  scenario.archive.snapshot_interval = 1ms;
  scenario.cluster.restore_delay = 1s;
  return scenario;
}

// If both disks are lost, a takeover from such a snapshot would have no source for the commits
// between the last segment and the start of the witness's log.
TEST(WitnessTest, NoArchivedSnapshotIsAheadOfTheSegments) {
  ScriptedCluster::run(make_frequent_snapshot_scenario(), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    const AccountId id = cluster.get_record("shop").id;
    Writer writer(cluster, "shop", 2ms);
    std::set<Sequence> snapshot_sequences;
    for (int index = 0; index < 300; ++index) {
      cluster.root.sleep_for(10ms);
      standby.call("inspect", [&](Server& server) {
        const auto objects = server.repository->list_objects(archive::get_account_prefix(id));
        const archive::AccountListing listing = archive::parse_listing(id, objects.value());
        const Sequence segment_end = archive::find_tip({.extents = listing.extents}).head.sequence;
        for (const archive::Snapshot& snapshot : listing.snapshots) {
          snapshot_sequences.insert(snapshot.head.sequence);
          ASSERT_LE(snapshot.head.sequence, segment_end);
        }
      });
    }
    writer.stop();
    EXPECT_GE(snapshot_sequences.size(), 2);
  });
}

TEST(WitnessTest, TakeoverFromTheArchiveLeavesNoGapBeforeItsSnapshot) {
  const Scenario scenario = make_frequent_snapshot_scenario();
  for (Duration delay = 0ms; delay < 1s; delay += 250ms) {
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      Writer writer(cluster, "shop", 2ms);
      standby.cut_power(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      cluster.root.sleep_for(delay);
      cluster.get_machine("s0").cut_power(std::nullopt);
      writer.stop();
      ASSERT_TRUE(wait_until_writable(cluster));
      cluster.root.sleep_for(5s);
      witness.call("inspect", [](Server& server) {
        for (const auto& account : server.archiver->get_status().accounts) {
          EXPECT_EQ(account.problem, "");
        }
      });
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST(WitnessTest, OwnerWithoutAnotherServerRecordsThatOrRefusesCommits) {
  for (const bool allows_commits_alone : {true, false}) {
    Scenario scenario = make_scenario(3);
    scenario.cluster.allows_commits_alone = allows_commits_alone;
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      Machine& third = cluster.get_machine(standby.get_name() == "s1" ? "s2" : "s1");
      cluster.insert_key("shop", "before").value();
      standby.cut_power(std::nullopt);
      third.cut_power(std::nullopt);
      cluster.root.sleep_for(3s);
      EXPECT_EQ(cluster.get_record("shop").commits_alone, allows_commits_alone);
      const Result<void> result = cluster.insert_key("shop", "alone");
      EXPECT_TRUE(allows_commits_alone ? result.ok()
                                       : result.has_error(ErrorCode::kResourceExhausted));
      EXPECT_EQ(cluster.count_missing_keys("shop", {"before"}), 0);
      third.start();
      wait_for_witness(cluster);
      EXPECT_FALSE(cluster.get_record("shop").commits_alone);
      EXPECT_TRUE(cluster.insert_key("shop", "after").ok());
    });
  }
}

TEST(WitnessTest, RestartedOwnerRefusesCommitsFromItsFirstStatementOn) {
  Scenario scenario = make_scenario(2);
  scenario.cluster.allows_commits_alone = false;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    const AccountId id = cluster.get_record("shop").id;
    standby.cut_power(std::nullopt);
    TaskGroup tasks(cluster.root);
    tasks.spawn("insert", [&] { std::ignore = cluster.insert_key_locally("s0", id, "waiting"); });
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_record("shop").standbys.empty(); }));
    Machine& owner = cluster.get_machine("s0");
    owner.kill(1ms);
    ASSERT_TRUE(cluster.wait_until([&] { return owner.is_ready(); }));
    cluster.directory.set_request_delay(100ms);
    std::optional<Result<void>> result;
    tasks.spawn("insert", [&] { result = cluster.insert_key_locally("s0", id, "refused"); });
    EXPECT_TRUE(cluster.wait_until([&] { return result.has_value(); }, 4s));
    EXPECT_TRUE(result && result->has_error(ErrorCode::kResourceExhausted));
    owner.kill(std::nullopt);
  });
}

constexpr txn::SessionId kWaitingSessionId{7};

// Three servers, on whose links the waiting commit takes about 100 ms.
Scenario make_waiting_commit_scenario(std::uint64_t max_witness_bytes) {
  Scenario scenario = make_scenario(3);
  scenario.cluster.allows_commits_alone = false;
  scenario.cluster.max_witness_bytes = max_witness_bytes;
  scenario.network.bytes_per_second = 2 << 20;
  return scenario;
}

// Restarts s0 while a commit of `byte_count` bytes waits for `standby`. Returns the third machine.
// Both of those stay down.
Machine& restart_owner_with_waiting_commit(ScriptedCluster& cluster, Machine& standby,
                                           std::size_t byte_count) {
  Machine& owner = cluster.get_machine("s0");
  Machine& third = cluster.get_machine(standby.get_name() == "s1" ? "s2" : "s1");
  const AccountId id = cluster.get_record("shop").id;
  third.cut_power(std::nullopt);
  standby.cut_power(std::nullopt);
  TaskGroup tasks(cluster.root);
  tasks.spawn("commit", [&] {
    owner.call("session", [&](Server& server) {
      const auto transaction =
          get_transaction_manager(server, id)->begin({.session_id = kWaitingSessionId});
      transaction->begin_statement({}).value();
      transaction
          ->put({kSystemDatabase, SpaceId{9}}, "waiting", std::nullopt,
                cluster.generate_bytes(byte_count))
          .value();
      transaction->end_statement().value();
      std::ignore = transaction->commit({}, "outcome");
    });
  });
  cluster.root.sleep_for(3s);
  owner.kill(1ms);
  cluster.root.sleep_for(3s);
  return third;
}

TEST(WitnessTest, ResumedSessionLearnsOfItsCommitOnlyOnceASecondDiskHasIt) {
  for (const std::uint64_t max_witness_bytes : {8 << 20, 64 << 10}) {
    const Scenario scenario = make_waiting_commit_scenario(max_witness_bytes);
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      Machine& third = restart_owner_with_waiting_commit(cluster, create_shop(cluster), 200 << 10);
      Machine& owner = cluster.get_machine("s0");
      const AccountId id = cluster.get_record("shop").id;
      const Sequence sequence = owner.list_copies(id).at(0)->get_progress().committed;
      third.start();
      bool has_outcome = false;
      owner.call("resume", [&](Server& server) {
        const auto manager = get_transaction_manager(server, id);
        for (const TimePoint end = server.process.now() + 10s;
             !has_outcome && server.process.now() < end;) {
          server.process.sleep_for(1ms);
          const auto history = manager->find_session_history(kWaitingSessionId, {}, Sequence{});
          has_outcome = history.ok() && history->last_outcome;
        }
      });
      ASSERT_TRUE(has_outcome);
      EXPECT_LT(cluster.get_record("shop").witness.value().start, sequence);
      EXPECT_GE(third.list_copies(id).at(0)->get_progress().durable, sequence);
    });
  }
}

TEST(WitnessTest, NoCommitIsAcknowledgedAfterAGapUnlessCommitsAloneAreAllowed) {
  for (const bool interrupts_inheritance : {false, true}) {
    SCOPED_TRACE(fmt::format("interrupts_inheritance={}", interrupts_inheritance));
    ScriptedCluster::run(make_waiting_commit_scenario(64 << 10), [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      // A commit of `min_staged_bytes` would still be staging when the owner restarts.
      Machine& third = restart_owner_with_waiting_commit(cluster, standby, 2 << 20);
      const AccountId id = cluster.get_record("shop").id;
      const Sequence sequence =
          cluster.get_machine("s0").list_copies(id).at(0)->get_progress().committed;
      third.start();
      Machine& witness = wait_for_witness(cluster);
      ASSERT_LT(cluster.get_record("shop").witness.value().start, sequence);
      if (interrupts_inheritance) {
        ASSERT_LT(witness.list_copies(id).at(0)->get_progress().durable, sequence);
        replace_witness(cluster, [&] { witness.kill(3s); });
      }
      ASSERT_TRUE(wait_until_writable(cluster));
      Writer writer(cluster, "shop", 50ms);
      cluster.root.sleep_for(1s);
      expect_takeover(cluster, standby, writer);
    });
  }
}

TEST(WitnessTest, NoCommitIsAcknowledgedAfterAGapThatFollowsAReleasedLog) {
  Scenario scenario = make_waiting_commit_scenario(256 << 10);
  scenario.cluster.rebuild_delay = 600s;
  scenario.has_object_store = true;
  scenario.archive.store.url = "simulated";
  scenario.archive.upload_interval = 500ms;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    standby.cut_power(std::nullopt);
    wait_for_witness(cluster);
    cluster.insert_key("shop", "released", 300 << 10).value();
    ASSERT_TRUE(cluster.wait_until([&] {
      const cluster::AccountRecord record = cluster.get_record("shop");
      return record.witness && record.former_witnesses.empty() &&
             record.witness->start > record.predecessor.value().sequence;
    }));
    cluster.objects.set_fault("s0", ObjectService::HostFault::kOutage);
    // This exceeds the limit of an optional inheritance, which is half of `max_witness_bytes`.
    cluster.insert_key("shop", "logged", 200 << 10).value();
    restart_owner_with_waiting_commit(cluster, standby, 1 << 10).start();
    ASSERT_TRUE(wait_until_writable(cluster));
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(1s);
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    const bool is_writable = wait_until_writable(cluster);
    writer.stop();
    ASSERT_TRUE(is_writable);
    EXPECT_EQ(writer.count_missing_keys(), 0);
    EXPECT_EQ(cluster.count_missing_keys("shop", {"released", "logged"}), 0);
  });
}

// Removes the commits that only s0 has from its change logs.
void discard_owner_history(ScriptedCluster& cluster) {
  cluster.get_machine("s0").call("discard", [](Server& server) {
    server.store->run_checkpoint().value();
    server.store->list_copies().at(0)->discard_history().value();
  });
}

TEST(WitnessTest, NoCommitIsAcknowledgedAfterAGapThatTheOwnerCannotRead) {
  Scenario scenario = make_waiting_commit_scenario(8 << 20);
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& third = restart_owner_with_waiting_commit(cluster, standby, 200 << 10);
    discard_owner_history(cluster);
    third.start();
    Writer writer(cluster, "shop", 500ms);
    ASSERT_TRUE(wait_until_writable(cluster, 90s));
    cluster.root.sleep_for(1s);
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    const bool is_writable = wait_until_writable(cluster);
    writer.stop();
    ASSERT_TRUE(is_writable);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(WitnessTest, ArchiveClosesAGapThatTheOwnerCannotRead) {
  Scenario scenario = make_waiting_commit_scenario(8 << 20);
  scenario.cluster.rebuild_delay = 600s;
  scenario.has_object_store = true;
  scenario.archive.store.url = "simulated";
  scenario.archive.upload_interval = 500ms;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& third = restart_owner_with_waiting_commit(cluster, standby, 200 << 10);
    cluster.root.sleep_for(10s);
    discard_owner_history(cluster);
    third.start();
    ASSERT_TRUE(wait_until_writable(cluster));
    cluster.insert_key("shop", "after the gap").value();
    cluster.get_machine("s0").cut_power(std::nullopt);
    standby.start();
    ASSERT_TRUE(wait_until_writable(cluster));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"after the gap"}), 0);
  });
}

TEST(WitnessTest, WitnessesThatFailWhileTheyInheritAGapDoNotGrowTheRecord) {
  Scenario scenario = make_waiting_commit_scenario(8 << 20);
  scenario.cluster.rebuild_delay = 600s;
  scenario.network.bytes_per_second = 256 << 10;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    restart_owner_with_waiting_commit(cluster, standby, 200 << 10).start();
    Machine& witness = wait_for_witness(cluster);
    for (int index = 0; index < 20; ++index) {
      replace_witness(cluster, [&] { witness.kill(3s); });
    }
    EXPECT_LE(cluster.get_record("shop").former_witnesses.size(), 16);
    Writer writer(cluster, "shop", 50ms);
    cluster.root.sleep_for(10s);
    expect_takeover(cluster, standby, writer);
  });
}

TEST(WitnessTest, ServerThatHasReturnedIsEligibleAtOnce) {
  // After a minute, its registration is out of date too.
  for (const Duration downtime :
       {2000ms, 2100ms, 2300ms, 2600ms, 3000ms, 9000ms, 18000ms, 70000ms}) {
    ScriptedCluster::run(make_scenario(3), [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      Machine& third = cluster.get_machine(standby.get_name() == "s1" ? "s2" : "s1");
      standby.kill(std::nullopt);
      third.cut_power(std::nullopt);
      cluster.root.sleep_for(downtime);
      standby.start();
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
      third.start();
      ASSERT_TRUE(cluster.wait_until([&] { return third.is_ready(); }));
      cluster.root.sleep_for(100ms);
      standby.kill(std::nullopt);
      EXPECT_FALSE(watch_commits_alone(cluster, 3s));
      EXPECT_TRUE(cluster.get_record("shop").witness);
    });
  }
}

TEST(WitnessTest, OwnZoneHoldsTheWitnessIfNoOtherAnswers) {
  Scenario scenario = make_scenario(5);
  scenario.cluster.peer_count = 1;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    for (const char* server : {"s0", "s1"}) {
      cluster.get_machine(server).set_zone("near");
      cluster.get_machine(server).kill(1ms);
    }
    cluster.root.sleep_for(3s);
    create_shop(cluster);
    for (const char* server : {"s2", "s3", "s4"}) {
      cluster.get_machine(server).cut_power(std::nullopt);
    }
    EXPECT_FALSE(watch_commits_alone(cluster, 5s));
    EXPECT_EQ(wait_for_witness(cluster).get_name(), "s1");
  });
}

TEST(WitnessTest, AgeOfARegistrationExcludesNoServer) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    cluster.get_machine("s0").call("step_wall_clock",
                                   [](Server& server) { server.process.set_wall_clock_error(1h); });
    standby.kill(std::nullopt);
    EXPECT_FALSE(watch_commits_alone(cluster, 3s));
    EXPECT_TRUE(cluster.get_record("shop").witness);
  });
}

TEST(WitnessTest, StandbyReplacesTheWitnessAlthoughAClockIsWrong) {
  for (const bool is_owner_ahead : {true, false}) {
    Scenario scenario = make_scenario(3);
    scenario.cluster.rebuild_delay = 1s;
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      const std::string third = standby.get_name() == "s1" ? "s2" : "s1";
      cluster.get_machine(is_owner_ahead ? "s0" : third)
          .call("step_wall_clock", [&](Server& server) {
            server.process.set_wall_clock_error(is_owner_ahead ? 1h : -1h);
          });
      cluster.root.sleep_for(90s);
      standby.kill(std::nullopt);
      EXPECT_TRUE(cluster.wait_until(
          [&] {
            return cluster::get_role(cluster.get_record("shop"), third) ==
                   cluster::CopyRole::kStandby;
          },
          50s));
    });
  }
}

TEST(WitnessTest, CancelledDrainEndsCommitsAlone) {
  ScriptedCluster::run(make_scenario(2), [](ScriptedCluster& cluster) {
    create_shop(cluster);
    for (const bool is_draining : {true, false}) {
      cluster.insert_key("shop", fmt::format("is_draining={}", is_draining)).value();
      cluster.root.sleep_for(3s);  // No client wakes the owner after a search without a result.
      cluster
          .call_node("s1",
                     [&](cluster::Node& node, TimePoint deadline) {
                       return node.set_draining(is_draining, deadline);
                     })
          .value();
      EXPECT_TRUE(cluster.wait_until(
          [&] { return cluster.get_record("shop").commits_alone == is_draining; }, 3500ms));
    }
  });
}

TEST(WitnessTest, ServersThatAnswerButStoreNothingAreTriedOnce) {
  ScriptedCluster::run(make_scenario(4), [](ScriptedCluster& cluster) {
    create_shop(cluster);
    Writer writer(cluster, "shop", 20ms);
    for (const char* server : {"s1", "s2", "s3"}) {
      cluster.get_machine(server).get_disk().set_sync_time_factor(20'000);
    }
    EXPECT_TRUE(watch_commits_alone(cluster, 5s));
  });
}

enum class Phase : std::uint8_t { kJoining, kLeaving, kMove, kTakeover };
enum class Member : std::uint8_t { kOwner, kPredecessor, kWitness };

// Cuts the power of `member` at the `step`-th `action` of its machine during `phase`. Returns
// whether there was such a step.
bool run_with_power_loss(Phase phase, Member member, Action action, std::uint64_t step) {
  bool has_lost_power = false;
  Scenario scenario = make_scenario(3);
  const auto script = [&](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& owner = cluster.get_machine("s0");
    Machine& third = cluster.get_machine(standby.get_name() == "s1" ? "s2" : "s1");
    Machine& target = member == Member::kOwner     ? owner
                      : member == Member::kWitness ? third
                                                   : standby;
    Writer writer(cluster, "shop", 100ms);
    cluster.root.sleep_for(200ms);
    standby.kill(std::nullopt);
    if (phase != Phase::kJoining) {
      wait_for_witness(cluster);
    }
    target.set_trigger(action, step, [&] {
      has_lost_power = true;
      target.cut_power(step % 2 == 0 ? 50ms : 1s);
    });
    if (phase == Phase::kTakeover) {
      owner.kill(std::nullopt);
    }
    if (phase == Phase::kMove) {
      std::ignore = cluster.start_move("shop", third.get_name());
    } else if (phase != Phase::kJoining) {
      standby.start();
    }
    cluster.wait_until(
        [&] {
          const cluster::AccountRecord record = cluster.get_record("shop");
          return has_lost_power || (phase == Phase::kJoining   ? record.witness.has_value()
                                    : phase == Phase::kLeaving ? !record.witness
                                                               : record.owner.server != "s0" &&
                                                                     !record.is_owner_incomplete);
        },
        5s);
    cluster.root.sleep_for(30ms);
    target.clear_trigger();
    cluster.root.sleep_for(1500ms);
    owner.start();
    standby.start();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }, 120s));
    ASSERT_TRUE(wait_until_writable(cluster));
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
  };
  ScriptedCluster::run(scenario, script, step);
  return has_lost_power;
}

class WitnessFaultTest : public testing::TestWithParam<Phase> {};

TEST_P(WitnessFaultTest, PowerLossAtEachStepLosesNoCommit) {
  std::uint64_t fault_count = 0;
  for (const Member member : {Member::kOwner, Member::kPredecessor, Member::kWitness}) {
    for (const Action action :
         {Action::kDiskChange, Action::kNetworkSend, Action::kDirectoryCommit}) {
      for (std::uint64_t step = 1; !HasFailure(); ++step, ++fault_count) {
        SCOPED_TRACE(
            fmt::format("member={} action={} step={}", to_number(member), to_number(action), step));
        if (!run_with_power_loss(GetParam(), member, action, step)) {
          break;
        }
      }
    }
  }
  EXPECT_GT(fault_count, 10);
}

INSTANTIATE_TEST_SUITE_P(Phases, WitnessFaultTest,
                         testing::Values(Phase::kJoining, Phase::kLeaving, Phase::kMove,
                                         Phase::kTakeover));

}  // namespace
}  // namespace tenantdb::simulator
