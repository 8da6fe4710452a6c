#include <gmock/gmock.h>

#include "cluster/directory/membership.h"
#include "cluster/directory/record_codec.h"
#include "simulator/directory_rebuild.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

cluster::RebuildPlan rebuild(ScriptedCluster& cluster) {
  return rebuild_directory(cluster.root, cluster.fabric, cluster.directory, cluster.machines)
      .value();
}

// The sole owner needs nobody for its commits, so it keeps acknowledging them in the partition. The
// other copy has a label, and in the backup a record, that name it as the owner.
TEST(RebuildTest, PartitionedOwnerStaysTheOnlyOne) {
  for (const bool has_backup : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      const AccountId id = cluster.get_record("shop").id;
      cluster::MemoryDirectory backup;
      if (has_backup) {
        backup.copy_from(cluster.directory.get_contents());
      }
      cluster.get_machine("s0").cut_power(std::nullopt);
      cluster.insert_key("shop", "failover").value();
      cluster.isolate_host("s1");
      cluster.directory.begin_data_loss(backup);
      cluster.get_machine("s0").start();
      cluster.root.sleep_for(1s);

      EXPECT_EQ(rebuild(cluster).undecided_accounts.size(), 1);
      cluster.root.sleep_for(20s);
      EXPECT_FALSE(cluster.insert_key_locally("s0", id, "second owner").ok());
      EXPECT_TRUE(cluster.insert_key_locally("s1", id, "partitioned").ok());

      cluster.fabric.unblock_all_links();
      cluster.root.sleep_for(20s);
      EXPECT_FALSE(cluster.insert_key_locally("s0", id, "second owner").ok());
      // s0 has confirmed the backup's record, which may stop s1 until the next rebuild.
      const bool has_committed = cluster.insert_key_locally("s1", id, "healed").ok();
      EXPECT_TRUE(has_committed || has_backup);
      EXPECT_TRUE(rebuild(cluster).undecided_accounts.empty());
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
      EXPECT_EQ(cluster.count_missing_keys("shop", {"failover", "partitioned", "healed"}),
                has_committed ? 0 : 1);
    });
  }
}

// Both former members lose power at the moment at which the account has left them.
TEST(RebuildTest, LabelsLeadToAnAbsentDestination) {
  for (const int copy_count : {1, 2}) {
    ScriptedCluster::run(make_scripted_scenario(3, copy_count), [](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.root.sleep_for(2s);
      const auto standby = cluster.get_record("shop").get_first_standby();
      const std::string destination = standby && standby->server == "s1" ? "s2" : "s1";
      cluster.move_account("shop", destination).value();
      cluster.insert_key("shop", "moved").value();
      cluster::MemoryDirectory empty_directory;
      cluster.directory.begin_data_loss(empty_directory);
      for (Machine& machine : cluster.machines) {
        machine.cut_power(machine.get_name() == destination ? 5s : 1ms);
      }
      cluster.root.sleep_for(1s);
      for (const auto& [name, record] : rebuild(cluster).contents.accounts) {
        EXPECT_TRUE(record.is_undecided);
      }

      cluster.root.sleep_for(10s);
      EXPECT_EQ(cluster.count_stored_copies(destination), 1);
      EXPECT_TRUE(rebuild(cluster).undecided_accounts.empty());
      EXPECT_EQ(cluster.count_missing_keys("shop", {"moved"}), 0);
    });
  }
}

struct WitnessedAccount {
  Machine& predecessor;
  Machine& witness;
};

// Creates "shop" on s0 of three servers, and stops its standby.
WitnessedAccount create_witnessed_account(ScriptedCluster& cluster) {
  cluster.create_account("shop", "s0");
  Machine& standby = cluster.get_machine(cluster.get_record("shop").standbys.at(0).server);
  standby.cut_power(std::nullopt);
  cluster.insert_key("shop", "on the witness").value();
  cluster.root.sleep_for(2s);
  return {standby, cluster.get_machine(cluster.get_record("shop").witness.value().location.server)};
}

void empty_directory(ScriptedCluster& cluster) {
  cluster::MemoryDirectory contents;
  cluster.directory.begin_data_loss(contents);
}

TEST(RebuildTest, RunningWitnessShowsWhetherItsAbsentPredecessorHasTakenOver) {
  for (const bool has_taken_over : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
      Machine& predecessor = create_witnessed_account(cluster).predecessor;
      const AccountId id = cluster.get_record("shop").id;
      std::vector<std::string> keys{"on the witness", "after the rebuild"};
      if (has_taken_over) {
        cluster.isolate_host("s0");
        predecessor.start();
        ASSERT_TRUE(cluster.wait_until([&] {
          return cluster.insert_key_locally(predecessor.get_name(), id, "taken over").ok();
        }));
        keys.emplace_back("taken over");
        predecessor.cut_power(std::nullopt);
      }
      empty_directory(cluster);
      cluster.fabric.unblock_all_links();
      cluster.root.sleep_for(3s);
      EXPECT_EQ(rebuild(cluster).undecided_accounts.size(), has_taken_over ? 1 : 0);
      if (has_taken_over) {
        predecessor.start();
        cluster.root.sleep_for(3s);
        EXPECT_TRUE(rebuild(cluster).undecided_accounts.empty());
      }
      cluster.directory.end_data_loss();
      cluster.root.sleep_for(3s);
      EXPECT_TRUE(cluster.insert_key("shop", "after the rebuild").ok());
      EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_record("shop").standbys.empty(); }));
      EXPECT_EQ(cluster.count_missing_keys("shop", keys), 0);
    });
  }
}

TEST(RebuildTest, OperatorDecidesWhileTheWitnessIsAbsentOrHasRestarted) {
  for (const bool restarts_witness : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
      Machine& witness = create_witnessed_account(cluster).witness;
      empty_directory(cluster);
      witness.cut_power(restarts_witness ? std::optional<Duration>(10ms) : std::nullopt);
      cluster.root.sleep_for(3s);
      EXPECT_EQ(rebuild(cluster).undecided_accounts.size(), 1);
      cluster.root.sleep_for(3s);
      cluster
          .call_node("s0",
                     [](cluster::Node& node, TimePoint deadline) {
                       return node.recover_account("shop", deadline);
                     })
          .value();
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.insert_key("shop", "recovered").ok(); }));
      EXPECT_EQ(cluster.count_missing_keys("shop", {"on the witness", "recovered"}), 0);
    });
  }
}

TEST(RebuildTest, WitnessSuppliesTheCommitsThatAnImageOfTheOwnerLacks) {
  for (const bool predates_witness : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
      Machine& owner = cluster.get_machine("s0");
      cluster.create_account("shop", "s0");
      Machine& standby = cluster.get_machine(cluster.get_record("shop").standbys.at(0).server);
      cluster.root.sleep_for(2s);
      std::unique_ptr<Disk> image = owner.get_disk().take_image();
      cluster.insert_key("shop", "on the standby").value();
      standby.cut_power(std::nullopt);
      cluster.insert_key("shop", "on the witness").value();
      if (!predates_witness) {
        image = owner.get_disk().take_image();
      }
      cluster.insert_key("shop", "after the image").value();
      empty_directory(cluster);
      owner.cut_power(10ms);
      owner.replace_disk(std::move(image));
      standby.start();
      cluster.root.sleep_for(3s);
      EXPECT_TRUE(rebuild(cluster).undecided_accounts.empty());
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
      EXPECT_EQ(cluster.count_missing_keys("shop",
                                           {"on the standby", "on the witness", "after the image"}),
                0);
    });
  }
}

TEST(RebuildTest, RecoveryOfAnOutdatedCopySurvivesACrashRightAfterIt) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    Machine& owner = cluster.get_machine("s0");
    cluster.create_account("shop", "s0");
    owner.call("script", [](Server& server) {
      cluster::set_label_flag(*server.store->list_copies().at(0),
                              &cluster::CopyLabel::may_be_outdated, true)
          .value();
    });
    owner.kill(1ms);
    ASSERT_TRUE(cluster.wait_until([&] { return owner.is_ready(); }));
    ASSERT_TRUE(cluster.get_record("shop").needs_recovery);
    cluster
        .call_node("s0", [](cluster::Node& node,
                            TimePoint deadline) { return node.recover_account("shop", deadline); })
        .value();
    owner.kill(1ms);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.insert_key("shop", "key").ok(); }));
  });
}

TEST(RebuildTest, CopyCountSurvivesTheLossOfTheDirectoryRightAfterItsChange) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.root.sleep_for(2s);
    cluster
        .call_node("s0",
                   [](cluster::Node& node, TimePoint deadline) {
                     return node.set_copy_count("shop", 3, deadline);
                   })
        .value();
    for (Machine& machine : cluster.machines) {
      machine.cut_power(100ms);
    }
    cluster::MemoryDirectory empty_directory;
    cluster.directory.begin_data_loss(empty_directory);
    cluster.root.sleep_for(1s);
    EXPECT_TRUE(rebuild(cluster).undecided_accounts.empty());
    EXPECT_EQ(cluster.get_record("shop").copy_count, 3);
  });
}

TEST(RebuildTest, NewOwnerSavesItsLabelBeforeItRetiresTheFormerOwner) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    cluster.get_machine("s0").call("script", [](Server& server) {
      const txn::CopyKey key{AccountId{1}, CopyId{2}};
      const auto copy = server.store->create_copy(key, {.metadata = "shop"}).value();
      const cluster::AccountRecord after{.name = "shop",
                                         .id = key.account,
                                         .owner = {"s0", key.copy},
                                         .revision = cluster::Revision{5}};
      cluster::AccountRecord before = after;
      before.candidates.push_back({"s1", CopyId{3}});
      server.node->get_membership().get_local_records().prepare_write(before, after).value();
      EXPECT_EQ(cluster::get_label(*copy).record, before);
    });
  });
}

TEST(RebuildTest, NoNameIsClaimedInADirectoryWithAnOutdatedRegistration) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    cluster.directory.get_contents()
        .commit({.writes = {{cluster::make_server_key("s0"), std::nullopt}}}, kNoDeadline)
        .value();
    const auto record = cluster.call_node("s0", [&](cluster::Node& node, TimePoint deadline) {
      return node.create_account(
          "shop", [](const auto&) { return Result<void>(); }, deadline);
    });
    EXPECT_FALSE(record.ok());
  });
}

TEST(RebuildTest, FormerOwnerDoesNotServeFromABackupOfBeforeItsMove) {
  for (const bool restarts_destination : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(2, 1), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      const AccountId id = cluster.get_record("shop").id;
      cluster.get_machine("s1").pause(8s);
      cluster.start_move("shop", "s1").value();
      cluster.root.sleep_for(7s);
      cluster::MemoryDirectory backup;
      backup.copy_from(cluster.directory.get_contents());
      while (cluster.get_record("shop").owner.server != "s1") {
        cluster.root.sleep_for(1ms);
      }
      cluster.get_machine("s0").kill(std::nullopt);
      if (restarts_destination) {
        cluster.insert_key_locally("s1", id, "moved").value();
        cluster.get_machine("s1").kill(1ms);
      }
      cluster.fabric.block_link("s1", kDirectoryHost);
      cluster.directory.begin_data_loss(backup);
      cluster.get_machine("s0").start();
      cluster.root.sleep_for(5s);
      EXPECT_FALSE(cluster.insert_key_locally("s0", id, "key").ok()) << restarts_destination;
    });
  }
}

// Moves "shop" from s0, and kills `former_members` before they have noted the result. `backup` gets
// the record from before the destination's publication.
void move_and_kill(ScriptedCluster& cluster, const std::string& destination,
                   const std::vector<std::string>& former_members,
                   cluster::MemoryDirectory& backup) {
  cluster.get_machine("s0").set_trigger(
      Action::kDirectoryCommit, 2, [&] { backup.copy_from(cluster.directory.get_contents()); });
  cluster.start_move("shop", destination).value();
  while (cluster.get_record("shop").owner.server != destination) {
    cluster.root.sleep_for(1ms);
  }
  for (const std::string& server : former_members) {
    cluster.get_machine(server).kill(std::nullopt);
  }
  cluster.insert_key("shop", "moved").value();
}

// The second owner deletes its copy, and with it the only label that contradicts the backup.
TEST(RebuildTest, FormerOwnerDoesNotServeFromABackupOfBeforeTwoMoves) {
  ScriptedCluster::run(make_scripted_scenario(3, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const AccountId id = cluster.get_record("shop").id;
    cluster::MemoryDirectory backup;
    move_and_kill(cluster, "s1", {"s0"}, backup);
    cluster.move_account("shop", "s2").value();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s1") == 0; }));
    cluster.root.sleep_for(100ms);
    cluster.isolate_host("s2");
    cluster.get_machine("s1").kill(1ms);
    cluster.directory.begin_data_loss(backup);
    cluster.get_machine("s0").start();
    cluster.root.sleep_for(5s);
    for (const std::string server : {"s0", "s1", "s2"}) {
      EXPECT_EQ(cluster.insert_key_locally(server, id, "key").ok(), server == "s2") << server;
    }
  });
}

// The former standby's confirmation gives the backup's record a new revision.
TEST(RebuildTest, FormerPairDoesNotServeFromABackupOfBeforeItsMove) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const cluster::AccountRecord record = cluster.get_record("shop");
    const std::string destination = record.get_first_standby()->server == "s1" ? "s2" : "s1";
    cluster::MemoryDirectory backup;
    move_and_kill(cluster, destination, {"s0", record.get_first_standby()->server}, backup);
    cluster.isolate_host(destination);
    cluster.directory.begin_data_loss(backup);
    for (const std::string& server : {record.get_first_standby()->server, record.owner.server}) {
      cluster.get_machine(server).start();
      cluster.root.sleep_for(3s);
    }
    EXPECT_TRUE(cluster.insert_key_locally(destination, record.id, "key").ok());
    EXPECT_FALSE(cluster.insert_key_locally("s0", record.id, "key").ok());
  });
}

TEST(RebuildTest, RestartedOwnerDoesNotWaitForAStandbyThatItHasRemoved) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s1").kill(std::nullopt);
    cluster.insert_key("shop", "alone").value();
    cluster.get_machine("s0").cut_power(1ms);
    EXPECT_TRUE(cluster.insert_key("shop", "restarted").ok());
  });
}

// As `etcdutl snapshot restore --bump-revision` does.
void bump_revision(cluster::MemoryDirectory& backup) {
  for (int count = 0; count < 1000; ++count) {
    backup.commit({.writes = {{"unused", ""}}}, kNoDeadline).value();
  }
}

// The backup has the latest registration of each server.
TEST(RebuildTest, RestoreWithABumpedRevisionIsDetectedByAnAccountsRecord) {
  for (const bool is_moved : {false, true}) {
    ScriptedCluster::run(make_scripted_scenario(2, 1), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster::MemoryDirectory backup;
      backup.copy_from(cluster.directory.get_contents());
      bump_revision(backup);
      if (is_moved) {
        cluster.move_account("shop", "s1").value();
      } else {
        cluster.create_account("blog", "s1");
      }
      cluster.directory.begin_data_loss(backup);
      cluster.root.sleep_for(3s);
      cluster.get_machine("s1").call("script", [&](Server& server) {
        EXPECT_TRUE(server.node->get_membership().get_registration().get_rebuild_reason())
            << is_moved;
      });
    });
  }
}

TEST(RebuildTest, RestoreJustAfterAMoveLeavesNoAccountUndecided) {
  for (std::uint64_t seed = 0; seed < 48; ++seed) {
    const auto script = [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster::MemoryDirectory backup;
      backup.copy_from(cluster.directory.get_contents());
      if (seed / 2 % 2 == 1) {
        bump_revision(backup);
      }
      Writer writer(cluster, "shop", 50ms);
      cluster.move_account("shop", "s2").value();
      cluster.root.sleep_for(1ms * (1 << (seed / 4)));
      cluster.directory.begin_data_loss(backup);
      cluster.root.sleep_for(1500ms * (seed % 3));
      for (const auto& [name, reason] : rebuild(cluster).undecided_accounts) {
        ADD_FAILURE() << "seed=" << seed << ": " << reason;
      }
      writer.stop();
      EXPECT_EQ(writer.count_missing_keys(), 0);
    };
    ScriptedCluster::run(make_scripted_scenario(3, seed % 2 == 0 ? 1 : 2), script, seed);
  }
}

TEST(RebuildTest, LoginIsNotDeniedWhileARebuildEnds) {
  for (Duration delay{}; delay < 6ms; delay += 500us) {
    ScriptedCluster::run(make_scripted_scenario(1, 1), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster::Directory& contents = cluster.directory.get_contents();
      const std::string key = cluster::make_login_key("shop");
      const std::string login = contents.get_entries({key}, kNoDeadline)->front().value;
      const auto set_login = [&](const std::optional<std::string>& value) {
        const std::string generation =
            encode_record(cluster::GenerationRecord{.may_lack_accounts = !value});
        contents
            .commit({.writes = {{key, value}, {std::string(cluster::kGenerationKey), generation}}},
                    kNoDeadline)
            .value();
      };
      set_login(std::nullopt);
      TaskGroup tasks(cluster.root);
      tasks.spawn("rebuild", [&] {
        cluster.root.sleep_for(delay);
        set_login(login);
      });
      EXPECT_FALSE(cluster.insert_key("shop", "key").has_error(ErrorCode::kNotFound));
    });
  }
}

TEST(RebuildTest, RunningPairCommitsThroughARebuildFromABackup) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster::MemoryDirectory backup;
    backup.copy_from(cluster.directory.get_contents());
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop");
    cluster.root.sleep_for(100ms);
    cluster.directory.begin_data_loss(backup);
    cluster.root.sleep_for(25s);
    EXPECT_TRUE(rebuild(cluster).undecided_accounts.empty());
    cluster.root.sleep_for(3s);
    cluster.move_account("shop", "s2").value();
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_LT(to_milliseconds(writer.get_longest_stall()), 100);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
