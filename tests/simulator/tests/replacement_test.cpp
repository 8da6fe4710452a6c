// A process that has lost its name, and cannot learn that from the directory.

#include <gmock/gmock.h>

#include "cluster/directory/record_codec.h"
#include "cluster/peer_protocol.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

void remove_server(ScriptedCluster& cluster, const std::string& server) {
  cluster.fabric.block_link(server, kDirectoryHost);
  cluster.root.sleep_for(100ms);
  cluster::Registry(cluster.directory.get_contents())
      .remove_server(server, kNoDeadline, /*is_forced=*/true)
      .value();
}

// Starts an image of the server's disk under its name, on another host.
Machine& start_replacement(ScriptedCluster& cluster, const std::string& server) {
  remove_server(cluster, server);
  Machine& machine = cluster.machines.emplace_back(
      "replacement", cluster.scenario, cluster.scheduler, cluster.fabric, cluster.directory);
  machine.set_server_name(server);
  machine.replace_disk(cluster.get_machine(server).get_disk().take_image());
  machine.start();
  EXPECT_TRUE(cluster.wait_until([&] { return machine.is_ready(); }));
  return machine;
}

Machine& replace_server(ScriptedCluster& cluster, const std::string& server) {
  Machine& machine = start_replacement(cluster, server);
  cluster.root.sleep_for(10s);
  EXPECT_TRUE(cluster.is_converged("shop"));
  return machine;
}

bool can_read(ScriptedCluster& cluster, const std::string& host) {
  const auto read_key = [](txn::Account& copy) -> Result<void> {
    TDB_ASSIGN(const auto manager, copy.get_transactions());
    const auto transaction = manager->begin({.is_single_statement = true});
    TDB_TRY(transaction->begin_statement({}));
    std::string buffer;
    TDB_TRY(transaction->get({kSystemDatabase, SpaceId{9}}, "key", buffer));
    return transaction->commit();
  };
  bool has_read = false;
  cluster.get_machine(host).call("script", [&](Server& server) {
    has_read = read_key(*server.store->list_copies().at(0)).ok();
  });
  return has_read;
}

// Starts an image of s0 that claims its machine and address, and cannot reach it.
Machine& start_identical_clone(ScriptedCluster& cluster) {
  Machine& clone =
      cluster.machines.emplace_back("clone", cluster.scenario, cluster.scheduler, cluster.fabric,
                                    cluster.directory, &cluster.objects);
  clone.set_server_name("s0");
  clone.set_advertised_host("s0");
  cluster.fabric.block_link("clone", "s0");
  clone.replace_disk(cluster.get_machine("s0").get_disk().take_image());
  clone.start();
  return clone;
}

// Each seed crashes the clone and the peers at another moment of the clone's start.
TEST(ReplacementTest, IdenticalCloneNeverServesBesideItsOriginal) {
  for (std::uint64_t seed = 0; seed < 18; ++seed) {
    const auto script = [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      const AccountId id = cluster.get_record("shop").id;
      cluster.root.sleep_for(10s);
      cluster.fabric.block_link("s0", kDirectoryHost);
      if (seed % 2 == 1) {
        cluster.isolate_host("s0");
      }
      Machine& clone = start_identical_clone(cluster);
      cluster.root.sleep_for(100us * (1 << seed));
      clone.kill(1ms);
      for (std::size_t index = 1; index + 1 < cluster.machines.size(); ++index) {
        cluster.machines[index].cut_power(1ms);
      }
      ASSERT_TRUE(cluster.wait_until([&] { return clone.is_ready(); })) << seed;
      EXPECT_FALSE(cluster.insert_key_locally("s0", id, "key").ok()) << seed;
      EXPECT_FALSE(can_read(cluster, "s0")) << seed;
      EXPECT_TRUE(cluster.wait_until([&] { return can_read(cluster, "clone"); })) << seed;
    };
    ScriptedCluster::run(make_scripted_scenario(2 + seed % 3, 1), script, seed);
  }
}

// Creates "shop" on s0 with one copy, whatever the servers' default.
AccountId create_single_copy_account(ScriptedCluster& cluster) {
  cluster.create_account("shop", "s0");
  cluster
      .call_node("s0", [](cluster::Node& node,
                          TimePoint deadline) { return node.set_copy_count("shop", 1, deadline); })
      .value();
  cluster.root.sleep_for(10s);
  EXPECT_TRUE(cluster.get_record("shop").standbys.empty());
  return cluster.get_record("shop").id;
}

// Each seed ends the clone's first process at another moment of its wait.
TEST(ReplacementTest, SingleCopyAccountNeverServesOnACloneAndItsOriginal) {
  for (std::uint64_t seed = 0; seed < 18; ++seed) {
    const auto script = [&](ScriptedCluster& cluster) {
      const AccountId id = create_single_copy_account(cluster);
      cluster.fabric.block_link("s0", kDirectoryHost);
      if (seed % 2 == 1) {
        cluster.isolate_host("s0");
      }
      Machine& clone = start_identical_clone(cluster);
      cluster.root.sleep_for(100us * (1 << seed));
      if (seed % 3 == 0 && clone.is_ready()) {
        clone.stop(/*hands_over_accounts=*/false);
        clone.start();
      } else {
        clone.kill(1ms);
      }
      ASSERT_TRUE(cluster.wait_until([&] { return can_read(cluster, "clone"); })) << seed;
      EXPECT_FALSE(cluster.insert_key_locally("s0", id, "key").ok()) << seed;
      EXPECT_FALSE(can_read(cluster, "s0")) << seed;
    };
    ScriptedCluster::run(make_scripted_scenario(2 + seed % 3, 2), script, seed);
  }
}

TEST(ReplacementTest, LeaseOfASingleCopyAccountDelaysNothingElse) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    create_single_copy_account(cluster);
    cluster.create_account("blog", "s0");
    const auto wait_until_writable = [&](const std::string& account) {
      const TimePoint start_time = cluster.root.now();
      EXPECT_TRUE(cluster.wait_until(
          [&] { return cluster.insert_key(account, cluster.generate_bytes(8)).ok(); }));
      return cluster.root.now() - start_time;
    };
    Machine& owner = cluster.get_machine("s0");
    owner.cut_power(1ms);
    EXPECT_LT(wait_until_writable("blog"), 3s);
    EXPECT_LT(wait_until_writable("shop"), 12s);
    cluster.root.sleep_for(1s);
    owner.kill(1ms);
    EXPECT_LT(wait_until_writable("shop"), 3s);
    Writer writer(cluster, "shop", 100ms);
    cluster.cut_off_directory();
    cluster.root.sleep_for(60s);
    EXPECT_LT(writer.get_longest_stall(), 1s);
  });
}

// The delays shift the pause against the renewals.
TEST(ReplacementTest, LeaseSurvivesAShortPauseDuringAnOutageOfTheDirectory) {
  for (const std::string paused_server : {"s0", "s1"}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      create_single_copy_account(cluster);
      cluster.cut_off_directory();
      cluster.root.sleep_for(10s);
      for (Duration delay = 2s; delay < 7s; delay += 130ms) {
        cluster.get_machine(paused_server).pause(5s);
        cluster.root.sleep_for(5s + delay);
        ASSERT_TRUE(can_read(cluster, "s0"))
            << "paused_server=" << paused_server << " delay_ms=" << to_milliseconds(delay);
      }
    });
  }
}

// The original cannot learn of its clone, since no process reaches the directory afterwards.
// `after_resume` runs before its first client.
void expect_fenced_original(
    const std::function<void(Machine&, Duration)>& stop_machine,
    const std::function<void(ScriptedCluster&, AccountId)>& after_resume = [](auto&, auto) {}) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [&](ScriptedCluster& cluster) {
    const AccountId id = create_single_copy_account(cluster);
    stop_machine(cluster.get_machine("s0"), 20s);
    const TimePoint resume_time = cluster.root.now() + 20s;
    start_identical_clone(cluster);
    ASSERT_TRUE(cluster.wait_until([&] { return can_read(cluster, "clone"); }, 19s));
    cluster.cut_off_directory();
    cluster.root.sleep_until(resume_time);
    after_resume(cluster, id);
    EXPECT_FALSE(cluster.insert_key_locally("s0", id, "key").ok()) << "the original has committed";
    EXPECT_FALSE(can_read(cluster, "s0"));
  });
}

TEST(ReplacementTest, SuspendedOriginalDoesNotServeBesideItsClone) {
  expect_fenced_original(&Machine::suspend);
}

void pause_with_clocks(Machine& machine, Duration duration) {
  machine.pause(duration, /*stops_clocks=*/true);
}

TEST(ReplacementTest, PeerEndsTheLeaseOfAnOriginalWithStoppedClocks) {
  expect_fenced_original(pause_with_clocks,
                         [](ScriptedCluster& cluster, AccountId) { cluster.root.sleep_for(5s); });
}

TEST(ReplacementTest, GatewayThatHasUsedTheCloneEndsTheLeaseOfTheOriginal) {
  expect_fenced_original(pause_with_clocks, [](ScriptedCluster& cluster, AccountId id) {
    const auto copy = cluster.get_machine("clone").list_copies(id).at(0);
    cluster
        .call_node("s0",
                   [&](cluster::Node& node, TimePoint) {
                     return node.get_router().check_watermark(
                         id, {copy->get_first_owner_epoch(), copy->get_progress().committed});
                   })
        .value();
  });
}

// A rebuild of the directory may leave a gateway with an epoch that no owner has.
TEST(ReplacementTest, FalseReportOfALaterOwnerCostsOneConfirmation) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [](ScriptedCluster& cluster) {
    const AccountId id = create_single_copy_account(cluster);
    for (const bool has_directory : {true, false}) {
      if (!has_directory) {
        cluster.cut_off_directory();
      }
      cluster
          .call_node("s0",
                     [&](cluster::Node& node, TimePoint) {
                       return node.get_router().check_watermark(id, {Epoch{100}, Sequence{1}});
                     })
          .value();
      EXPECT_TRUE(can_read(cluster, "s0")) << has_directory;
    }
  });
}

// test_open_bugs.py expects this to fail.
TEST(ReplacementTest, DISABLED_OriginalWithStoppedClocksDoesNotServeBesideItsClone) {
  expect_fenced_original(pause_with_clocks);
}

// test_open_bugs.py expects this to fail. The original's lease expires during the commit's sync.
TEST(ReplacementTest, DISABLED_UnacknowledgedCommitOfTheOriginalDoesNotStopItsClone) {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.has_object_store = true;
  scenario.archive.store.url = "simulated";
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    const AccountId id = create_single_copy_account(cluster);
    Machine& original = cluster.get_machine("s0");
    cluster.insert_key("shop", "before the image").value();
    const auto get_committed = [&] {
      return original.list_copies(id).at(0)->get_progress().committed;
    };
    const Sequence sequence = get_committed();
    cluster.isolate_host("s0");
    start_identical_clone(cluster);
    original.set_trigger(Action::kDiskChange, 1, [&] { original.pause(8s); });
    bool is_acknowledged = false;
    TaskGroup tasks(cluster.root);
    tasks.spawn("commit",
                [&] { is_acknowledged = cluster.insert_key_locally("s0", id, "key").ok(); });
    cluster.root.sleep_for(60s);
    EXPECT_GT(get_committed(), sequence);
    original.cut_power(std::nullopt);
    tasks.join();
    ASSERT_FALSE(is_acknowledged);
    EXPECT_FALSE(cluster.get_record("shop").needs_recovery) << "the clone has stopped";
  });
}

// The commit is later than the position in the server's state, and no pack has it.
TEST(ReplacementTest, ArchivedSegmentRevealsAnOldImage) {
  Scenario scenario = make_scripted_scenario(1, 1);
  scenario.has_object_store = true;
  scenario.archive.store.url = "simulated";
  scenario.archive.segment_bytes = 16 << 10;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.root.sleep_for(70s);
    // The state is published at once, and then not for 30 s.
    cluster.insert_key("shop", "before the image").value();
    cluster.root.sleep_for(6s);
    Machine& owner = cluster.get_machine("s0");
    cluster.directory.set_full(true);  // No watermark reveals the image.
    std::unique_ptr<Disk> image = owner.get_disk().take_image();
    cluster.insert_key("shop", "after the image", 1 << 20).value();
    cluster.root.sleep_for(5s);
    owner.cut_power(100ms);
    owner.replace_disk(std::move(image));
    std::erase_if(cluster.objects.get_objects(),
                  [](const auto& object) { return object.first.starts_with("packs/"); });
    cluster.directory.set_full(false);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_record("shop").needs_recovery; }));
  });
}

std::size_t count_head_reports(ScriptedCluster& cluster) {
  return cluster::Registry(cluster.directory.get_contents())
      .list_entries(cluster::kHeadReportPrefix, kNoDeadline)
      ->size();
}

// The only server and its clone both commit to "shop". Only the clone commits to "blog".
Machine& diverge_from_clone(ScriptedCluster& cluster) {
  cluster.create_account("shop", "s0");
  cluster.create_account("blog", "s0");
  cluster.root.sleep_for(10s);
  cluster.fabric.block_link("s0", kDirectoryHost);
  Machine& clone = start_identical_clone(cluster);
  EXPECT_TRUE(cluster.wait_until([&] { return clone.is_ready(); }));
  cluster.root.sleep_for(5s);
  const AccountId id = cluster.get_record("shop").id;
  cluster.insert_key_locally("s0", id, "original").value();
  cluster.insert_key_locally("clone", id, "clone").value();
  cluster.insert_key_locally("clone", cluster.get_record("blog").id, "clone").value();
  return clone;
}

// Each seed cuts the power of the original or the clone at another directory write or moment.
TEST(ReplacementTest, AccountStopsOnceTheOriginalReportsACommitThatItsCloneLacks) {
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    const auto script = [&](ScriptedCluster& cluster) {
      Machine& clone = diverge_from_clone(cluster);
      Machine& original = cluster.get_machine("s0");
      original.has_duplicate = clone.has_duplicate = true;
      const AccountId id = cluster.get_record("shop").id;
      Machine& victim = seed % 4 < 2 ? original : clone;
      if (seed < 16) {
        victim.set_trigger(Action::kDirectoryCommit, 1 + seed / 4, [&] { victim.kill(1ms); });
      }
      // The original's next start is refused, rather than taking the name back.
      original.set_advertised_host("elsewhere");
      cluster.fabric.unblock_all_links();
      cluster.fabric.block_link("clone", "s0");
      if (seed >= 16) {
        cluster.root.sleep_for(1500ms * ((seed - 16) / 4));
        victim.cut_power(1ms);
      }
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_record("shop").needs_recovery; }))
          << seed;
      victim.clear_trigger();
      original.decommission();
      cluster.root.sleep_for(20s);
      EXPECT_FALSE(cluster.insert_key_locally("clone", id, "stopped").ok()) << seed;
      EXPECT_TRUE(cluster.insert_key_locally("clone", cluster.get_record("blog").id, "key").ok())
          << seed;
      cluster
          .call_node("clone",
                     [](cluster::Node& node, TimePoint deadline) {
                       return node.recover_account("shop", deadline);
                     })
          .value();
      EXPECT_TRUE(cluster.wait_until([&] { return count_head_reports(cluster) == 0; })) << seed;
      EXPECT_TRUE(cluster.insert_key_locally("clone", id, "recovered").ok()) << seed;
    };
    ScriptedCluster::run(make_scripted_scenario(1, 1 + seed % 2), script, seed);
  }
}

TEST(ReplacementTest, ReportStopsAnAccountThatHasGainedAStandbyAndFailedOver) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.get_machine("s1").kill(std::nullopt);
    Machine& clone = diverge_from_clone(cluster);
    cluster.fabric.block_link("s1", "s0");
    cluster.fabric.block_link("s0", "s1");
    cluster.get_machine("s1").start();
    ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_record("shop").standbys.empty(); }));
    clone.kill(std::nullopt);
    ASSERT_TRUE(
        cluster.wait_until([&] { return cluster.get_record("shop").owner.server == "s1"; }));
    cluster.fabric.unblock_all_links();
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_record("shop").needs_recovery; }));
    cluster.get_machine("s0").decommission();
    clone.start();
    cluster.root.sleep_for(60s);
    EXPECT_TRUE(cluster.get_record("shop").needs_recovery);
    EXPECT_FALSE(cluster.get_record("blog").needs_recovery);
  });
}

TEST(ReplacementTest, LeaseLastsWithoutTheDirectoryAndOneServer) {
  for (const std::size_t server_count : {1, 3, 4}) {
    ScriptedCluster::run(make_scripted_scenario(server_count, 1), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      Writer writer(cluster, "shop", 50ms);
      cluster.root.sleep_for(10s);
      cluster.cut_off_directory();
      if (server_count > 1) {
        cluster.get_machine("s1").cut_power(std::nullopt);
      }
      cluster.root.sleep_for(60s);
      writer.stop();
      EXPECT_EQ(writer.get_error_count(), 0);
      EXPECT_LT(writer.get_longest_stall(), 100ms);
    });
  }
}

TEST(ReplacementTest, PeersRenewTheLeaseOfAServerThatIsCutOffFromTheDirectory) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.root.sleep_for(10s);
    cluster.fabric.block_link("s0", kDirectoryHost);
    cluster.fabric.block_link("s0", "s1");
    cluster.root.sleep_for(10s);
    EXPECT_FALSE(can_read(cluster, "s0"));
    cluster.fabric.unblock_all_links();
    cluster.fabric.block_link("s0", kDirectoryHost);
    cluster.root.sleep_for(30s);
    EXPECT_TRUE(can_read(cluster, "s0"));
  });
}

TEST(ReplacementTest, RemovedMemberLosesItsRole) {
  for (const std::string server : {"s0", "s1"}) {
    ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      remove_server(cluster, server);
      cluster.root.sleep_for(8s);
      const cluster::AccountRecord record = cluster.get_record("shop");
      EXPECT_NE(record.owner.server, server);
      EXPECT_FALSE(record.get_first_standby());
    });
  }
}

TEST(ReplacementTest, ReplacedStandbyAcknowledgesNothing) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.create_account("other", "s1");
    Machine& replacement = replace_server(cluster, "s1");
    Writer writer(cluster, "shop");
    cluster.fabric.block_link("s0", kDirectoryHost);
    cluster.fabric.block_link("replacement", kDirectoryHost);
    replacement.pause(1s);
    cluster.root.sleep_for(4s);
    writer.stop();
    const auto get_durable_sequence = [&](Machine& machine) {
      Sequence sequence{};
      machine.call("script", [&](Server& server) {
        for (const auto& copy : server.store->list_copies()) {
          sequence = std::max(sequence, copy->get_progress().durable);
        }
      });
      return sequence;
    };
    EXPECT_GT(get_durable_sequence(replacement), Sequence{100});
    EXPECT_EQ(get_durable_sequence(replacement), get_durable_sequence(cluster.get_machine("s0")));
  });
}

TEST(ReplacementTest, ReplacedStandbyIsNotPublishedForItsSuccessor) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    start_replacement(cluster, "s1");
    ASSERT_TRUE(cluster.wait_until(
        [&] { return cluster.get_record("shop").get_first_standby().has_value(); }));
    cluster.insert_key("shop", "key").value();
    Machine& owner = cluster.get_machine("s0");
    owner.cut_power(1ms);
    owner.replace_disk(std::make_unique<Disk>(cluster.scheduler, cluster.scenario.disk));
    cluster.root.sleep_for(20s);
    cluster
        .call_node("replacement",
                   [](cluster::Node& node, TimePoint deadline) {
                     return node.start_move("shop", "s0", deadline);
                   })
        .value();
    cluster.root.sleep_for(5s);
    EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 0);
  });
}

// The restarted standby has forgotten which process has the name, and meets the replaced one first.
TEST(ReplacementTest, ReplacedOwnerIsRefusedAfterItsStandbyRestarts) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s0").pause(20s);
    Machine& replacement = replace_server(cluster, "s0");
    cluster.get_machine("s1").kill(15s);
    ASSERT_TRUE(cluster.wait_until([&] { return can_read(cluster, "replacement"); }));
    replacement.pause(40s);
    cluster.root.sleep_for(14s);
    EXPECT_FALSE(cluster.wait_until(
        [&] {
          bool is_admitted = false;
          cluster.get_machine("s1").call("script", [&](Server& server) {
            is_admitted = server.node->find_peer_address("s0") == "s0:1";
          });
          return is_admitted;
        },
        5s));
    EXPECT_FALSE(can_read(cluster, "s0"));
  });
}

// A peer may send a record to an address that it has cached for too long.
TEST(ReplacementTest, ReplacedOwnerIgnoresTheRecordOfItsSuccessor) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s0").pause(20s);
    Machine& replacement = replace_server(cluster, "s0");
    cluster.get_machine("s1").kill(std::nullopt);
    cluster.root.sleep_for(15s);
    replacement.call("script", [&](Server& server) {
      const auto stream =
          server.rpc->open_stream("s0:1", net::Lane::kReplication, cluster::kRecordHintMethod);
      cluster::send_message(*stream, cluster::to_wire(cluster.get_record("shop"))).value();
    });
    cluster.root.sleep_for(1s);
    EXPECT_TRUE(can_read(cluster, "replacement"));
    EXPECT_FALSE(can_read(cluster, "s0"));
  });
}

TEST(ReplacementTest, DivergedCopyIsDeletedOnceARecoveredOwnerHasItsCommits) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Machine& source = cluster.get_machine("s0");
    Machine& destination = cluster.get_machine("s1");
    std::unique_ptr<Disk> other_disk;
    source.set_trigger(Action::kDirectoryCommit, 2,
                       [&] { other_disk = destination.get_disk().take_image(); });
    Writer writer(cluster, "shop", 200us);
    cluster.start_move("shop", "s1").value();
    while (cluster.get_record("shop").owner.server != "s1") {
      cluster.root.sleep_for(100us);
    }
    cluster.isolate_host("s0");
    writer.stop();
    cluster.root.sleep_for(7s);  // Until the registration's watermark reveals the image.
    const auto swap_disks = [&] {
      destination.cut_power(1ms);
      other_disk = destination.replace_disk(std::move(other_disk));
    };
    swap_disks();
    cluster.fabric.unblock_all_links();
    cluster.root.sleep_for(20s);
    source.call("script", [](Server& server) {
      EXPECT_TRUE(server.node->get_copy_status("shop")->has_diverged_copy);
    });
    swap_disks();
    ASSERT_TRUE(cluster.wait_until([&] { return destination.is_ready(); }));
    destination.call("script", [](Server& server) {
      server.node->recover_account("shop", kNoDeadline).value();
    });
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s0") == 0; }));
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(ReplacementTest, DivergedCopyIsDeletedOnceTheStandbyReplacesAnOldImage) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Machine& owner = cluster.get_machine("s0");
    Machine& retired = cluster.get_machine(cluster.get_record("shop").get_first_standby()->server);
    std::unique_ptr<Disk> image = owner.get_disk().take_image();
    cluster.insert_key("shop", "key").value();
    cluster.root.sleep_for(1s);
    retired.pause(21s);
    cluster.root.sleep_for(20s);
    cluster.fabric.block_link(cluster.get_record("shop").get_first_standby()->server,
                              kDirectoryHost);
    cluster.fabric.block_link("s0", kDirectoryHost);
    owner.cut_power(1ms);
    owner.replace_disk(std::move(image));
    cluster.root.sleep_for(8s);
    retired.call("script", [](Server& server) {
      EXPECT_TRUE(server.node->get_copy_status("shop")->has_diverged_copy);
    });
    cluster.fabric.unblock_all_links();
    EXPECT_TRUE(
        cluster.wait_until([&] { return cluster.count_stored_copies(retired.get_name()) == 0; }));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"key"}), 0);
  });
}

TEST(ReplacementTest, ReplacedOwnerGivesNoStaleRead) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const auto can_original_read = [&] { return can_read(cluster, "s0"); };
    ASSERT_TRUE(can_original_read());
    cluster.get_machine("s0").pause(20s);
    replace_server(cluster, "s0");
    ASSERT_EQ(cluster.move_account("shop", "s0")->phase, cluster::MovePhase::kCompleted);
    cluster.insert_key_locally("replacement", cluster.get_record("shop").id, "key").value();
    cluster.fabric.unblock_all_links();
    EXPECT_FALSE(cluster.wait_until(can_original_read));
  });
}

TEST(ReplacementTest, ReplacedStandbyNeverTakesOver) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s1").pause(20s);
    Machine& replacement = replace_server(cluster, "s1");
    cluster.insert_key("shop", "key").value();
    replacement.kill(std::nullopt);
    cluster.get_machine("s0").kill(std::nullopt);
    cluster.fabric.unblock_all_links();
    cluster.root.sleep_for(30s);
    EXPECT_EQ(cluster.get_record("shop").owner.server, "s0");
  });
}

// The owner has no replica from which it could learn of the recovery.
TEST(ReplacementTest, SoleOwnerStopsAfterARecoveryDuringItsPartition) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.start_move("shop", "s1").value();
    while (!cluster.is_converged("shop")) {
      cluster.root.sleep_for(100us);
    }
    cluster.fabric.block_link("s0", "s1");
    cluster.root.sleep_for(1s);
    cluster.isolate_host("s1");
    cluster.root.sleep_for(10s);
    const auto record = cluster.call_node("s0", [](cluster::Node& node, TimePoint deadline) {
      return node.recover_account("shop", deadline);
    });
    cluster.get_machine("s0").cut_power(1s);  // Discards its unsent messages.
    cluster.root.sleep_for(30s);
    cluster.fabric.unblock_all_links();
    cluster.root.sleep_for(5s);
    EXPECT_TRUE(cluster.insert_key_locally("s0", record.value().id, "key").ok());
    EXPECT_FALSE(cluster.insert_key_locally("s1", record->id, "key").ok());
  });
}

}  // namespace
}  // namespace tenantdb::simulator
