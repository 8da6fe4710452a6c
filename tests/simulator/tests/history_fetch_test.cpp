// The change logs in a move, and the fetch of those that an earlier release left behind.

#include <gmock/gmock.h>

#include "archive/account_history.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/survey.h"
#include "cluster/ownership.h"
#include "cluster/peer.pb.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

constexpr std::size_t kAccountBytes = 4 << 20;

// The tables and the history each take about two seconds to copy.
Scenario make_slow_scenario(std::size_t server_count, int copy_count) {
  Scenario scenario = make_scripted_scenario(server_count, copy_count);
  scenario.cluster.transfer_bytes_per_second = kAccountBytes / 2;
  scenario.store.log_segment_bytes = 256 << 10;
  return scenario;
}

// Returns the size of all retained records in the server's first copy.
Result<std::size_t> read_history(ScriptedCluster& cluster, const std::string& server) {
  const auto read_logs = [](txn::Account& copy) -> Result<std::size_t> {
    std::size_t byte_count = 0;
    TDB_ASSIGN(const txn::AccountContents contents, copy.get_contents());
    for (const txn::DatabaseStatus& database : contents.databases) {
      TDB_ASSIGN(const auto reader, copy.open_log(database.id, database.oldest_position));
      for (bool has_record = true; has_record;) {
        TDB_ASSIGN(const auto record, reader->read_next());
        has_record = record.has_value();
        byte_count += has_record ? record->bytes.size() : 0;
      }
    }
    return byte_count;
  };
  Result<std::size_t> result = Error{ErrorCode::kInternal, "no copy: server=" + server};
  cluster.get_machine(server).call("script", [&](Server& process) {
    if (const auto copies = cluster::list_full_copies(*process.store); !copies.empty()) {
      result = read_logs(*copies.front());
    }
  });
  return result;
}

void discard_history(ScriptedCluster& cluster, const std::string& server) {
  cluster.get_machine(server).call("script", [](Server& process) {
    process.store->list_copies().at(0)->discard_history().value();
  });
}

std::string find_unused_server(ScriptedCluster& cluster) {
  return cluster.get_record("shop").get_first_standby().value().server == "s1" ? "s2" : "s1";
}

// Restarts the cluster as an earlier release left it after the switch of a move: the new owner has
// only the tables, and the copy on s0 is retired.
void switch_without_history(ScriptedCluster& cluster, const std::string& destination) {
  cluster.root.sleep_for(1s);
  const cluster::AccountRecord before = cluster.get_record("shop");
  cluster::wire::HistorySources sources;
  for (const auto& location : {before.get_first_standby(), std::optional(before.owner)}) {
    if (location) {
      auto& source = *sources.add_sources();
      source.set_server(location->server);
      source.set_copy_id(to_number(location->copy_id));
    }
  }
  changelog::Head head;
  std::map<std::string, std::string> files;
  cluster.get_machine("s0").call("script", [&](Server& server) {
    const auto snapshot =
        server.store->list_copies().at(0)->create_snapshot(txn::SnapshotScope::kTablesOnly).value();
    head = snapshot->get_contents().head;
    for (const txn::SnapshotFile& file : snapshot->get_files()) {
      const std::string path = snapshot->get_directory() + "/" + file.name;
      files[file.name] = read_file(*server.file_system, path).value().substr(0, file.size);
    }
  });
  cluster::AccountRecord after = before;
  after.owner = {destination, CopyId{1}};
  after.epoch = get_successor(before.epoch);
  cluster.get_machine(destination).call("script", [&](Server& server) {
    const auto copy =
        server.store
            ->create_copy({after.id, CopyId{1}}, {.metadata = "shop", .snapshot_head = head})
            .value();
    for (const auto& [name, bytes] : files) {
      const auto file = copy->open_snapshot_file(name).value();
      file->write_at(0, bytes).value();
      file->sync().value();
    }
    copy->install_snapshot(false, sources.SerializeAsString()).value();
  });
  for (Machine& machine : cluster.machines) {
    machine.kill(1ms);
  }
  cluster.directory.get_contents()
      .commit({.writes = cluster::make_account_writes(&before, &after)}, kNoDeadline)
      .value();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return std::ranges::all_of(cluster.machines, &Machine::is_ready); }));
}

// A follower's first position is ahead of a copy that has not applied all commits yet.
TEST(HistoryReaderTest, RemovalOfRecordsBeforeTheFirstPositionIsNoError) {
  for (const bool has_object_store : {false, true}) {
    Scenario scenario = make_scripted_scenario(1, 1);
    scenario.has_object_store = has_object_store;
    ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      cluster.insert_key("shop", "earlier").value();
      cluster.root.sleep_for(1s);
      Machine& machine = cluster.get_machine("s0");
      std::optional<archive::AccountHistory> history;
      std::unique_ptr<changelog::Reader> reader;
      LogPosition first{};
      machine.call("script", [&](Server& server) {
        txn::Account& copy = *server.store->list_copies().at(0);
        const txn::DatabaseStatus database = copy.get_contents().value().databases.back();
        first = LogPosition{to_number(database.position) + 2};
        history.emplace(server.repository.get(), copy, std::set<std::string>());
        reader = history->open_log(database.id, first).value();
      });
      cluster.insert_key("shop", "removed").value();
      cluster.root.sleep_for(1s);
      discard_history(cluster, "s0");
      cluster.insert_key("shop", "retained").value();
      cluster.root.sleep_for(1s);
      machine.call("script", [&](Server&) {
        const auto record = reader->read_next();
        ASSERT_TRUE(record.ok()) << record.error().message;
        EXPECT_EQ(record->value().header.position, first);
      });
      machine.call("script", [&](Server&) { reader.reset(); });
    });
  }
}

TEST(HistoryFetchTest, DestinationHasTheHistoryBeforeItIsPublished) {
  for (const int copy_count : {1, 2}) {
    ScriptedCluster::run(make_slow_scenario(3, copy_count), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0", 5 * kAccountBytes);
      const std::string destination = copy_count == 1 ? "s1" : find_unused_server(cluster);
      cluster.start_move("shop", destination).value();
      ASSERT_TRUE(cluster.wait_until([&] {
        return cluster::get_role(cluster.get_record("shop"), destination) !=
               cluster::CopyRole::kCandidate;
      }));
      cluster.isolate_host(destination);
      EXPECT_GT(read_history(cluster, destination).value(), 5 * kAccountBytes);
    });
  }
}

TEST(HistoryFetchTest, SourceIsNeededWhileTheOwnerCannotBeAsked) {
  ScriptedCluster::run(make_slow_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kAccountBytes);
    switch_without_history(cluster, "s1");
    cluster.get_machine("s1").kill(std::nullopt);
    cluster.get_machine("s0").kill(1ms);
    cluster.root.sleep_for(10s);
    const auto status = cluster.call_node(
        "s0", [](cluster::Node& node, TimePoint) { return node.get_copy_status("shop"); });
    EXPECT_TRUE(status.value().supplies_history);
  });
}

TEST(HistoryFetchTest, SurveyDoesNotWaitForTheHistory) {
  ScriptedCluster::run(make_slow_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kAccountBytes);
    cluster.fabric.block_link("s0", "s1");
    switch_without_history(cluster, "s1");
    const TimePoint start_time = cluster.root.now();
    cluster.get_machine("s1").call("script", [](Server& server) {
      EXPECT_FALSE(cluster::survey_copy(*server.store->list_copies().at(0), "s1").last_epoch);
    });
    EXPECT_LT(cluster.root.now() - start_time, 1s);
  });
}

TEST(HistoryFetchTest, ReadersWaitForTheHistory) {
  for (const std::uint64_t min_staged_bytes : {1 << 10, 1 << 30}) {
    Scenario scenario = make_slow_scenario(2, 1);
    scenario.store.min_staged_bytes = min_staged_bytes;
    ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0", kAccountBytes);
      const std::size_t history_bytes = read_history(cluster, "s0").value();
      switch_without_history(cluster, "s1");
      cluster.root.sleep_for(1s);
      EXPECT_EQ(cluster.count_stored_copies("s0"), 1);
      EXPECT_EQ(read_history(cluster, "s1").value(), history_bytes);
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s0") == 0; }));
    });
  }
}

TEST(HistoryFetchTest, ResumesAfterAPowerLossAtAnyTime) {
  for (Duration delay{}; delay < 3s; delay += 350ms) {
    ScriptedCluster::run(
        make_slow_scenario(2, 1),
        [&](ScriptedCluster& cluster) {
          cluster.create_account("shop", "s0", kAccountBytes);
          switch_without_history(cluster, "s1");
          cluster.insert_key("shop", "later").value();
          cluster.root.sleep_for(delay);
          for (Machine& machine : cluster.machines) {
            machine.cut_power(10ms);
          }
          cluster.root.sleep_for(15s);
          EXPECT_EQ(cluster.count_stored_copies("s0"), 0);
          EXPECT_GT(read_history(cluster, "s1").value(), kAccountBytes);
        },
        delay.count());
  }
}

TEST(HistoryFetchTest, BothCopiesGetTheHistoryAfterAnyServerIsLost) {
  for (const std::size_t lost_index : {0, 1, 2}) {
    ScriptedCluster::run(make_slow_scenario(4, 2), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0", kAccountBytes);
      const std::vector<std::string> servers{"s0",
                                             cluster.get_record("shop").get_first_standby()->server,
                                             find_unused_server(cluster)};
      switch_without_history(cluster, servers.back());
      cluster.root.sleep_for(500ms);
      cluster.get_machine(servers[lost_index]).cut_power(std::nullopt);
      cluster.root.sleep_for(40s);
      const cluster::AccountRecord record = cluster.get_record("shop");
      EXPECT_GT(read_history(cluster, record.owner.server).value(), kAccountBytes);
      EXPECT_GT(read_history(cluster, record.get_first_standby().value().server).value(),
                kAccountBytes);
    });
  }
}

TEST(HistoryFetchTest, MoveWaitsWhileTheHistoryIsUnreachable) {
  ScriptedCluster::run(make_slow_scenario(3, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kAccountBytes);
    switch_without_history(cluster, "s1");
    cluster.root.sleep_for(1s);
    cluster.get_machine("s0").kill(std::nullopt);
    EXPECT_TRUE(read_history(cluster, "s1").has_error(ErrorCode::kUnavailable));
    cluster.start_move("shop", "s2").value();
    EXPECT_TRUE(cluster.insert_key("shop", "later").ok());
    cluster.root.sleep_for(20s);
    EXPECT_EQ(cluster.get_record("shop").owner.server, "s1");

    cluster.get_machine("s0").start();
    cluster.root.sleep_for(20s);
    EXPECT_EQ(cluster.count_stored_copies("s0"), 0);
    EXPECT_EQ(cluster.count_stored_copies("s1"), 0);
    EXPECT_GT(read_history(cluster, "s2").value(), kAccountBytes);
  });
}

TEST(HistoryFetchTest, AccountWithoutItsStandbySendsTheHistoryBeforeTheSwitch) {
  ScriptedCluster::run(make_slow_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kAccountBytes);
    const std::string destination = find_unused_server(cluster);
    cluster.get_machine(cluster.get_record("shop").get_first_standby()->server)
        .cut_power(std::nullopt);
    ASSERT_TRUE(
        cluster.wait_until([&] { return !cluster.get_record("shop").get_first_standby(); }));
    cluster.move_account("shop", destination).value();
    cluster.get_machine("s0").cut_power(std::nullopt);
    EXPECT_GT(read_history(cluster, destination).value(), kAccountBytes);
  });
}

TEST(HistoryFetchTest, OnlyTheOwnerCanDiscardTheHistory) {
  for (const std::string server : {"s0", "s1"}) {
    ScriptedCluster::run(make_slow_scenario(2, 1), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0", kAccountBytes);
      switch_without_history(cluster, "s1");
      cluster.root.sleep_for(500ms);
      discard_history(cluster, server);
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s0") == 0; }));
      cluster.get_machine("s1").cut_power(10ms);
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_machine("s1").is_ready(); }));
      cluster.root.sleep_for(5s);
      EXPECT_EQ(read_history(cluster, "s1").value() < kAccountBytes, server == "s1");
    });
  }
}

TEST(HistoryFetchTest, TakesADamagedFileOnlyIfNoSourceHasItIntact) {
  for (const int copy_count : {1, 2}) {
    ScriptedCluster::run(make_slow_scenario(3, copy_count), [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0", kAccountBytes);
      cluster.root.sleep_for(1s);
      const cluster::AccountRecord record = cluster.get_record("shop");
      Machine& first_source =
          cluster.get_machine(record.get_first_standby().value_or(record.owner).server);
      first_source.call("script", [](Server& server) { server.store->run_checkpoint().value(); });
      ASSERT_TRUE(first_source.get_disk().flip_bit(".log"));
      const std::string destination = copy_count == 1 ? "s1" : find_unused_server(cluster);
      switch_without_history(cluster, destination);
      const Result<std::size_t> result = read_history(cluster, destination);
      EXPECT_TRUE(copy_count == 1 ? result.has_error(ErrorCode::kCorruption) : result.ok());
    });
  }
}

}  // namespace
}  // namespace tenantdb::simulator
