// The hand-over while the directory is cut off or full.

#include <gtest/gtest.h>

#include "base/probe.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

using cluster::MovePhase;
using cluster::MoveStatus;
using cluster::Node;

constexpr Duration kSyncTime = 500us;

std::uint64_t get_probe_count(const std::string& name) {
  return get_probe_counts()[name];
}

cluster::CopyStatus get_copy_status(ScriptedCluster& cluster, const std::string& server) {
  return cluster
      .call_node(server, [](Node& node, TimePoint) { return node.get_copy_status("shop"); })
      .value();
}

MoveStatus wait_for_move(ScriptedCluster& cluster) {
  return cluster
      .call_node(
          "s0", [](Node& node, TimePoint deadline) { return node.wait_for_move("shop", deadline); })
      .value();
}

std::string find_server_without_copy(ScriptedCluster& cluster) {
  const auto standby = cluster.get_record("shop").get_first_standby();
  return standby && standby->server == "s1" ? "s2" : "s1";
}

// Moves "shop" from s0 to a server without a copy, and cuts off the directory as soon as the source
// knows that server as its standby. Returns the server's name.
std::string start_move_and_cut_off_directory(ScriptedCluster& cluster) {
  std::string destination = find_server_without_copy(cluster);
  cluster.start_move("shop", destination).value();
  while (!allows_handover(get_copy_status(cluster, "s0").record)) {
    cluster.root.sleep_for(20us);  // The whole cutover can take less than 200 µs.
  }
  cluster.cut_off_directory();
  return destination;
}

class HandoverTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(CopyCount, HandoverTest, testing::Values(1, 2));

TEST_P(HandoverTest, PauseIsHalfARoundTripAndOneSyncWithoutTheDirectory) {
  for (const Duration latency : {Duration(500us), Duration(15ms)}) {
    Scenario scenario = make_scripted_scenario(3, GetParam());
    scenario.network.min_latency = scenario.network.max_latency = latency;
    scenario.disk.min_sync_time = scenario.disk.max_sync_time = kSyncTime;
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.insert_key("shop", "login").value();
      Writer writer(cluster, "shop", 1ms);
      const std::string destination = start_move_and_cut_off_directory(cluster);
      while (!get_copy_status(cluster, destination).serving) {
        cluster.root.sleep_for(100us);
      }
      const TimePoint serving_time = cluster.root.now();
      TaskGroup reader(cluster.root);
      reader.spawn("reader", [&] { EXPECT_EQ(cluster.count_missing_keys("shop", {"login"}), 0); });
      cluster.insert_key("shop", "first").value();
      reader.join();
      EXPECT_LE(cluster.root.now() - serving_time, 2 * latency + 2ms);

      const MoveStatus status = wait_for_move(cluster);
      EXPECT_EQ(status.phase, MovePhase::kCompleted);
      EXPECT_GE(status.write_pause, latency);
      EXPECT_LE(status.write_pause, latency + 2 * kSyncTime);
      EXPECT_EQ(cluster.get_record("shop").owner.server, "s0");
      cluster.fabric.unblock_all_links();
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
      EXPECT_EQ(cluster.get_record("shop").owner.server, destination);
      writer.stop();
      EXPECT_EQ(writer.get_error_count(), 0);
      EXPECT_LE(writer.get_longest_stall(), 3 * latency + 3ms);
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST_P(HandoverTest, DestinationExposesOnlyCommitsThatTheSourceHasSynced) {
  Scenario scenario = make_scripted_scenario(3, GetParam());
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = kSyncTime;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    const auto get_progress = [&](const std::string& server_name) {
      txn::Progress progress;
      cluster.get_machine(server_name).call("script", [&](Server& server) {
        progress = server.store->list_copies().at(0)->get_progress();
      });
      return progress;
    };
    cluster.create_account("shop", "s0");
    cluster.get_machine("s0").get_disk().set_sync_time_factor(40);
    Writer writer(cluster, "shop", 2ms);
    const std::string destination = start_move_and_cut_off_directory(cluster);
    while (!get_copy_status(cluster, destination).serving) {
      cluster.root.sleep_for(100us);
    }
    EXPECT_LE(get_progress(destination).applied, get_progress("s0").durable);
  });
}

TEST_P(HandoverTest, WritesResumeWithoutTheDirectoryAfterConnectionsResetAtAnyMessage) {
  const std::uint64_t unanswered_count = get_probe_count("cluster.handover_unanswered");
  for (const bool counts_source_messages : {true, false}) {
    bool was_in_time = true;
    for (std::uint64_t step = 1; was_in_time && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("counts_source_messages={} step={}", counts_source_messages, step));
      const auto script = [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0");
        Writer writer(cluster, "shop", 3ms);
        const std::string destination = start_move_and_cut_off_directory(cluster);
        const TimePoint publication_time = cluster.root.now();
        cluster.get_machine(counts_source_messages ? "s0" : destination)
            .set_trigger(Action::kNetworkSend, step, [&] {
              was_in_time = cluster.root.now() < publication_time + 15ms;
              cluster.fabric.reset_connections("s0", destination);
            });
        cluster.root.sleep_for(1s);
        writer.stop();
        EXPECT_LT(writer.get_longest_stall(), 500ms);
        EXPECT_TRUE(get_copy_status(cluster, destination).serving);
        EXPECT_EQ(wait_for_move(cluster).phase, MovePhase::kCompleted);
        EXPECT_EQ(writer.count_missing_keys(), 0);
      };
      ScriptedCluster::run(make_scripted_scenario(3, GetParam()), script);
    }
  }
  EXPECT_GT(get_probe_count("cluster.handover_unanswered"), unanswered_count);
}

TEST_P(HandoverTest, AccountServesIfTheDirectoryFillsUpAfterAnyWriteOfAMove) {
  for (const char* writer_name : {"s0", "s1", "s2"}) {
    for (const std::uint64_t write_count : {1, 2}) {
      SCOPED_TRACE(fmt::format("server={} write_count={}", writer_name, write_count));
      ScriptedCluster::run(make_scripted_scenario(3, GetParam()), [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0");
        const std::string destination = find_server_without_copy(cluster);
        Writer writer(cluster, "shop", 10ms);
        cluster.get_machine(writer_name).set_trigger(Action::kDirectoryCommit, write_count, [&] {
          cluster.directory.set_full(true);
        });
        cluster.start_move("shop", destination).value();
        cluster.root.sleep_for(2s);
        writer.stop();
        EXPECT_LT(writer.get_longest_stall(), 30ms);
        EXPECT_EQ(writer.get_error_count(), 0);
        // Each pause leaves the other member with an unanswered removal.
        for (const std::string& server : {std::string("s0"), destination}) {
          cluster.get_machine(server).pause(1s);
          cluster.root.sleep_for(3s);
          EXPECT_TRUE(cluster.insert_key("shop", server).ok());
        }
        cluster.get_machine(writer_name).clear_trigger();
        cluster.directory.set_full(false);
        EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
        EXPECT_EQ(writer.count_missing_keys(), 0);
      });
    }
  }
}

TEST_P(HandoverTest, LateStoreDoesNotUndoATakeoverByTheSource) {
  // The partition ends at different points of the destination's retries.
  for (Duration outage = 1s; outage < 2s; outage += 250ms) {
    ScriptedCluster::run(make_scripted_scenario(3, GetParam()), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.insert_key("shop", "before").value();
      const std::string destination = start_move_and_cut_off_directory(cluster);
      ASSERT_EQ(wait_for_move(cluster).phase, MovePhase::kCompleted);
      cluster.fabric.unblock_all_links();
      cluster.isolate_host(destination);
      ASSERT_TRUE(cluster.wait_until([&] { return get_copy_status(cluster, "s0").serving; }));
      cluster.root.sleep_for(outage);
      cluster.insert_key("shop", "after").value();
      cluster.fabric.unblock_all_links();
      for (const Machine& machine : cluster.machines) {
        cluster.fabric.block_link(machine.get_name(), destination);
      }
      const cluster::Revision revision = cluster.get_record("shop").revision;
      cluster.root.sleep_for(2s);
      EXPECT_EQ(cluster.get_record("shop").revision, revision);
      cluster.fabric.unblock_all_links();
      EXPECT_EQ(cluster.count_missing_keys("shop", {"before", "after"}), 0);
    });
  }
}

TEST_P(HandoverTest, NoCommitIsLostIfAServerRestartsBeforeTheHandoverIsStored) {
  for (const char* restarted_server : {"s0", "s1", "s2"}) {
    for (const bool restarted_server_writes_first : {true, false}) {
      ScriptedCluster::run(make_scripted_scenario(3, GetParam()), [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0");
        Writer writer(cluster, "shop", 10ms);
        start_move_and_cut_off_directory(cluster);
        ASSERT_EQ(wait_for_move(cluster).phase, MovePhase::kCompleted);
        cluster.get_machine(restarted_server).cut_power(10ms);
        cluster.fabric.unblock_all_links();
        for (const Machine& machine : cluster.machines) {
          if ((machine.get_name() == restarted_server) != restarted_server_writes_first) {
            cluster.fabric.block_link(machine.get_name(), kDirectoryHost);
          }
        }
        cluster.root.sleep_for(1s);
        cluster.fabric.unblock_all_links();
        EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
        EXPECT_TRUE(cluster.insert_key("shop", "last").ok());
        writer.stop();
        EXPECT_EQ(writer.count_missing_keys(), 0);
      });
    }
  }
}

}  // namespace
}  // namespace tenantdb::simulator
