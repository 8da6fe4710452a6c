// What moves and drains ask of the directory.

#include <gmock/gmock.h>

#include "cluster/move/departure_queue.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

using cluster::AccountRecord;
using cluster::DepartureQueue;
using cluster::Node;

constexpr std::size_t kAccountCount = 600;

std::string make_name(std::size_t index) {
  return fmt::format("idle{:03}", index);
}

void create_idle_accounts(ScriptedCluster& cluster, const std::string& server, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    cluster.create_account(make_name(index), server);
    cluster.insert_key(make_name(index), "key").value();
  }
  cluster.root.sleep_for(70s);
}

void start_drain(ScriptedCluster& cluster, const std::string& server) {
  cluster
      .call_node(server,
                 [](Node& node, TimePoint deadline) { return node.set_draining(true, deadline); })
      .value();
}

bool wait_until_empty(ScriptedCluster& cluster, const std::string& server) {
  return cluster.wait_until(
      [&] {
        return cluster.get_machine(server).is_ready() && cluster.count_stored_copies(server) == 0;
      },
      120s);
}

// Counts from its construction on.
class RequestCounter {
 public:
  explicit RequestCounter(ScriptedCluster& cluster)
      : directory_(cluster.directory),
        request_count_(directory_.get_request_count()),
        read_count_(directory_.get_account_read_count()) {
    directory_.on_account_write = [this](const std::string&, const AccountRecord& before,
                                         const AccountRecord& after) {
      ++write_count;
      move_count_ += static_cast<int>(after.move.has_value()) - before.move.has_value();
      max_move_count = std::max(max_move_count, move_count_);
    };
  }
  ~RequestCounter() { directory_.on_account_write = nullptr; }

  std::size_t get_request_count() const { return directory_.get_request_count() - request_count_; }
  std::size_t get_read_count() const { return directory_.get_account_read_count() - read_count_; }

  std::size_t write_count = 0;  // Of account records, like the reads.
  int max_move_count = 0;       // In the directory at one time.

 private:
  DirectoryService& directory_;
  const std::size_t request_count_;
  const std::size_t read_count_;
  int move_count_ = 0;
};

TEST(DrainTest, IdleAccountTakesThreeWritesAndNoReadInSharedRequests) {
  ScriptedCluster::run(make_scripted_scenario(5, 2), [](ScriptedCluster& cluster) {
    create_idle_accounts(cluster, "s0", kAccountCount);
    const RequestCounter counter(cluster);
    start_drain(cluster, "s0");
    ASSERT_TRUE(wait_until_empty(cluster, "s0"));
    // The first destinations may learn of the drain only after the hand-over.
    EXPECT_LE(counter.write_count, 3 * kAccountCount + DepartureQueue::kMaxOutstandingCount);
    EXPECT_LT(counter.get_read_count(), kAccountCount / 10);
    EXPECT_LT(counter.get_request_count(), kAccountCount / 3);
  });
}

TEST(DrainTest, IdleStandbyTakesTwoWritesAndNoReadInSharedRequests) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    create_idle_accounts(cluster, "s0", kAccountCount);
    const std::size_t standby_count = cluster.count_stored_copies("s1");
    const RequestCounter counter(cluster);
    start_drain(cluster, "s1");
    ASSERT_TRUE(wait_until_empty(cluster, "s1"));
    EXPECT_EQ(counter.write_count, 2 * standby_count);
    EXPECT_LT(counter.get_read_count(), standby_count / 10);
    EXPECT_LT(counter.get_request_count(), standby_count / 5);
  });
}

TEST(DrainTest, SlowDirectoryBoundsTheMovesAndAnAccountInUseOvertakesThem) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    create_idle_accounts(cluster, "s0", kAccountCount);
    cluster.directory.set_request_delay(100ms);
    const RequestCounter counter(cluster);
    start_drain(cluster, "s0");
    cluster.root.sleep_for(10ms);
    const std::string last_name = make_name(kAccountCount - 1);
    Writer writer(cluster, last_name, 20ms);
    ASSERT_TRUE(
        cluster.wait_until([&] { return cluster.get_record(last_name).owner.server != "s0"; }));
    EXPECT_EQ(cluster.get_record(make_name(kAccountCount - 2)).owner.server, "s0");
    ASSERT_TRUE(wait_until_empty(cluster, "s0"));
    writer.stop();
    EXPECT_LE(counter.max_move_count, DepartureQueue::kMaxOutstandingCount + 1);
    EXPECT_EQ(writer.get_error_count() + writer.count_missing_keys(), 0);
  });
}

// A candidate that is required cannot be released while its publication has no answer.
TEST(DrainTest, CandidateThatCatchesUpAfterTheDirectoryHangsIsNotRequired) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    const std::string name = "shop";
    cluster.create_account(name, "s0");
    for (int index = 0; index < 12; ++index) {  // The copy takes 100 to 500 ms.
      cluster.insert_key(name, std::to_string(index), 512 << 10).value();
    }
    cluster.root.sleep_for(5s);
    const std::string standby = cluster.get_record(name).standbys.at(0).server;
    const std::string candidate = standby == "s1" ? "s2" : "s1";
    start_drain(cluster, standby);
    ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_record(name).candidates.empty(); }));
    cluster.root.sleep_for(10ms);
    ASSERT_EQ(cluster.get_record(name).candidates.size(), 1);
    cluster.cut_off_directory();
    cluster.root.sleep_for(1s);
    ASSERT_EQ(cluster.count_stored_copies(candidate), 1);
    cluster.get_machine(candidate).kill(std::nullopt);
    cluster.root.sleep_for(1s);
    EXPECT_TRUE(cluster.insert_key(name, "later").ok());
  });
}

TEST(DrainTest, CancelledDrainLeavesItsWaitingAccountsAndCanBeRepeated) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    create_idle_accounts(cluster, "s0", kAccountCount);
    start_drain(cluster, "s0");
    cluster.root.sleep_for(10ms);
    cluster
        .call_node(
            "s0", [](Node& node, TimePoint deadline) { return node.set_draining(false, deadline); })
        .value();
    cluster.root.sleep_for(5s);
    EXPECT_EQ(cluster.get_record(make_name(kAccountCount - 1)).owner.server, "s0");
    start_drain(cluster, "s0");
    EXPECT_TRUE(wait_until_empty(cluster, "s0"));
  });
}

TEST(DrainTest, MoveToAServerThatBeginsToDrainIsRepeatedAtOnce) {
  const Scenario scenario = make_scripted_scenario(4, 2);
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const std::string standby = cluster.get_record("shop").standbys.at(0).server;
    start_drain(cluster, "s0");
    start_drain(cluster, standby);
    EXPECT_TRUE(cluster.wait_until(
        [&] {
          const std::string owner = cluster.get_record("shop").owner.server;
          return owner != "s0" && owner != standby;
        },
        scenario.cluster.placement_interval / 2));
  });
}

TEST(DrainTest, LostDestinationIsReplacedUnlessAnOperatorHasChosenIt) {
  for (const bool is_chosen_by_operator : {false, true}) {
    const Scenario scenario = make_scripted_scenario(3, 1);
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0", 8 << 20);
      if (is_chosen_by_operator) {
        cluster.start_move("shop", "s1").value();
      }
      start_drain(cluster, "s0");
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_record("shop").move.has_value(); }));
      ASSERT_TRUE(cluster.get_record("shop").standbys.empty());
      cluster.get_machine(cluster.get_record("shop").move->destination).cut_power(std::nullopt);
      const auto has_left = [&] { return cluster.get_record("shop").owner.server != "s0"; };
      EXPECT_NE(cluster.wait_until(has_left, 2 * scenario.cluster.rebuild_delay),
                is_chosen_by_operator);
      EXPECT_TRUE(cluster.wait_until(has_left, scenario.cluster.move_stall_timeout));
    });
  }
}

TEST(DrainTest, IdleAccountsSurviveAPowerLossAtAnyWriteOfAnyServer) {
  constexpr std::size_t kCount = 6;
  for (const char* server : {"s0", "s1", "s2"}) {
    for (std::uint64_t step = 1; step <= 4; ++step) {
      SCOPED_TRACE(fmt::format("server={} step={}", server, step));
      ScriptedCluster::run(make_scripted_scenario(3, 2), [&](ScriptedCluster& cluster) {
        create_idle_accounts(cluster, "s0", kCount);
        start_drain(cluster, "s0");
        Machine& machine = cluster.get_machine(server);
        machine.set_trigger(Action::kDirectoryCommit, step, [&] { machine.cut_power(1s); });
        cluster.root.sleep_for(2s);
        machine.clear_trigger();
        EXPECT_TRUE(wait_until_empty(cluster, "s0"));
        for (std::size_t index = 0; index < kCount; ++index) {
          EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(make_name(index)); }));
          EXPECT_EQ(cluster.count_missing_keys(make_name(index), {"key"}), 0);
        }
      });
    }
  }
}

TEST(MoveRequestTest, SmallMoveTakesFourWritesOrTwoToTheStandby) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop", 10ms);
    const std::string standby = cluster.get_record("shop").standbys.at(0).server;
    for (const auto& [destination, write_count] :
         {std::pair<std::string, std::size_t>{standby == "s1" ? "s2" : "s1", 4}, {standby, 2}}) {
      const RequestCounter counter(cluster);
      EXPECT_EQ(cluster.move_account("shop", destination)->phase, cluster::MovePhase::kCompleted);
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
      EXPECT_EQ(counter.write_count, write_count);
      EXPECT_LE(counter.get_read_count(), 1);
    }
  });
}

TEST(MoveRequestTest, ReplacedOwnerCannotRecreateADeletedCandidate) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const std::string standby = cluster.get_record("shop").standbys.at(0).server;
    const std::string destination = standby == "s1" ? "s2" : "s1";
    cluster.start_move("shop", destination).value();
    while (cluster.count_stored_copies(destination) == 0) {
      cluster.root.sleep_for(100us);
    }
    cluster.isolate_host("s0");
    ASSERT_TRUE(
        cluster.wait_until([&] { return cluster.get_record("shop").owner.server == standby; }));
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    cluster
        .call_node(standby, [](Node& node,
                               TimePoint deadline) { return node.purge_account("shop", deadline); })
        .value();
    ASSERT_TRUE(wait_until_empty(cluster, destination));
    cluster.root.sleep_for(2s);

    cluster.fabric.unblock_all_links();
    for (const std::string& host : {standby, kDirectoryHost}) {
      cluster.fabric.block_link("s0", host);
      cluster.fabric.block_link(host, "s0");
    }
    EXPECT_FALSE(
        cluster.wait_until([&] { return cluster.count_stored_copies(destination) > 0; }, 10s));
  });
}

}  // namespace
}  // namespace tenantdb::simulator
