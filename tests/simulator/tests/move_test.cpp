#include <gmock/gmock.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

using cluster::MovePhase;
using cluster::MoveStatus;
using cluster::Node;

constexpr std::size_t kMebibyte = 1 << 20;
constexpr std::array kServers = {"s1", "s2", "s3"};

Result<MoveStatus> wait_for_move(ScriptedCluster& cluster, const std::string& account,
                                 Duration timeout) {
  return cluster.call_node("s0", [&](Node& node, TimePoint deadline) {
    return node.wait_for_move(account, deadline - 100s + timeout);
  });
}

void wait_for_copied_bytes(ScriptedCluster& cluster, std::uint64_t byte_count) {
  ASSERT_TRUE(cluster.wait_until(
      [&] { return wait_for_move(cluster, "shop", 0s)->copied_bytes >= byte_count; }));
}

class MoveTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(CopyCount, MoveTest, testing::Values(1, 2));

TEST_P(MoveTest, MovesBusyAccountWithoutErrorsAndLeavesNoCopyBehind) {
  ScriptedCluster::run(make_scripted_scenario(3, GetParam()), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 2 * kMebibyte);
    Writer writer(cluster, "shop");
    for (const char* destination : {"s1", "s2", "s0", "s2"}) {
      EXPECT_EQ(cluster.move_account("shop", destination)->phase, MovePhase::kCompleted);
      EXPECT_EQ(cluster.get_record("shop").owner.server, destination);
    }
    EXPECT_TRUE(cluster.wait_until([&] {
      return cluster.is_converged("shop") &&
             cluster.count_stored_copies("s0") + cluster.count_stored_copies("s1") + 1 ==
                 static_cast<std::size_t>(GetParam());
    }));
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_LT(writer.get_longest_stall(), 30ms);
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST_P(MoveTest, CancelLeavesTheSourceServingAndTheDestinationEmpty) {
  Scenario scenario = make_scripted_scenario(3, GetParam());
  scenario.cluster.transfer_bytes_per_second = 4 * kMebibyte;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 2 * kMebibyte);
    const auto standby = cluster.get_record("shop").get_first_standby();
    const std::string destination = standby && standby->server == "s1" ? "s2" : "s1";
    cluster.start_move("shop", destination).value();
    wait_for_copied_bytes(cluster, 1);
    const auto status = cluster.call_node(
        "s0", [](Node& node, TimePoint deadline) { return node.cancel_move("shop", deadline); });
    EXPECT_EQ(status->phase, MovePhase::kCancelled);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies(destination) == 0; }));
    EXPECT_EQ(cluster.get_record("shop").get_first_standby(), standby);
    EXPECT_TRUE(cluster.insert_key("shop", "key").ok());
  });
}

TEST(MoveTest, MoveToTheStandbyCopiesNothingAndAnotherMoveKeepsTheStandby) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 2 * kMebibyte);
    const cluster::AccountRecord original = cluster.get_record("shop");
    EXPECT_EQ(cluster.move_account("shop", original.get_first_standby()->server)->copied_bytes, 0);
    EXPECT_EQ(cluster.get_record("shop").get_first_standby(), original.owner);

    ASSERT_TRUE(
        cluster.start_move("shop", original.get_first_standby()->server == "s1" ? "s2" : "s1")
            .ok());
    EXPECT_TRUE(cluster.wait_until([&] {
      EXPECT_TRUE(cluster.get_record("shop").get_first_standby());
      return cluster.is_converged("shop");
    }));
    EXPECT_EQ(cluster.get_record("shop").get_first_standby(), original.owner);
  });
}

// A server other than s0 that holds no copy of `account`.
std::string find_unused_server(ScriptedCluster& cluster, const std::string& account) {
  return cluster.get_record(account).get_first_standby()->server == "s1" ? "s2" : "s1";
}

TEST(MoveTest, StandbyThatReturnsDuringALongCopyCatchesUpAndTakesOver) {
  Scenario scenario = make_scripted_scenario(3, 2);
  scenario.cluster.transfer_bytes_per_second = kMebibyte / 8;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 4 * kMebibyte);
    const auto standby = cluster.get_record("shop").get_first_standby();
    Writer writer(cluster, "shop", 50ms);
    cluster.start_move("shop", find_unused_server(cluster, "shop")).value();
    cluster.get_machine(standby->server).pause(2s);
    ASSERT_TRUE(
        cluster.wait_until([&] { return !cluster.get_record("shop").get_first_standby(); }));
    EXPECT_TRUE(cluster.wait_until(
        [&] { return cluster.get_record("shop").get_first_standby() == standby; }, 4s));
    EXPECT_EQ(wait_for_move(cluster, "shop", 1s)->phase, MovePhase::kCopying);
    cluster.get_machine("s0").cut_power(std::nullopt);
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(MoveTest, StandbyThatIsLostDuringAQueuedMoveIsReplacedAheadOfOtherMoves) {
  Scenario scenario = make_scripted_scenario(5, 2);
  scenario.cluster.transfer_bytes_per_second = kMebibyte;
  scenario.cluster.max_transfer_count = 1;
  scenario.cluster.pinned_bytes_budget = 16 * kMebibyte;
  scenario.cluster.rebuild_delay = 2s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("large", "s0", 16 * kMebibyte);
    cluster.create_account("shop", "s0", kMebibyte * 3 / 4);
    const auto lost = cluster.get_record("shop").get_first_standby();
    const std::string destination = *std::ranges::find_if(kServers, [&](const std::string& server) {
      return server != lost->server &&
             server != cluster.get_record("large").get_first_standby()->server;
    });
    cluster.start_move("large", destination).value();
    ASSERT_EQ(wait_for_move(cluster, "large", 1s)->phase, MovePhase::kCopying);
    cluster.start_move("shop", destination).value();
    ASSERT_EQ(wait_for_move(cluster, "shop", 1s)->phase, MovePhase::kQueued);
    cluster.get_machine(lost->server).cut_power(std::nullopt);
    EXPECT_TRUE(cluster.wait_until([&] {
      const auto standby = cluster.get_record("shop").get_first_standby();
      return standby && standby != lost;
    }));
    EXPECT_EQ(wait_for_move(cluster, "large", 0s)->phase, MovePhase::kCopying);
  });
}

TEST(MoveTest, DoesNotFenceUntilTheDestinationReachesTheSource) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    Writer writer(cluster, "shop", 1ms);
    cluster.fabric.block_connects("s1", "s0");
    cluster.start_move("shop", "s1").value();
    EXPECT_EQ(wait_for_move(cluster, "shop", 1500ms)->fence_count, 0);
    cluster.fabric.unblock_all_links();
    EXPECT_EQ(wait_for_move(cluster, "shop", 5s)->phase, MovePhase::kCompleted);
    writer.stop();
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_LT(writer.get_longest_stall(), 30ms);
  });
}

TEST(MoveTest, ResumesAfterEitherSideRestarts) {
  for (const char* target : {"s0", "s1"}) {
    Scenario scenario = make_scripted_scenario(2, 1);
    scenario.cluster.transfer_bytes_per_second = 4 * kMebibyte;
    scenario.store.engine.sst_file_bytes = scenario.store.log_segment_bytes = 3 * kMebibyte / 2;
    ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0", 4 * kMebibyte);
      Writer writer(cluster, "shop");
      cluster.start_move("shop", "s1").value();
      wait_for_copied_bytes(cluster, 6 * kMebibyte);
      const CopyId copy_id = cluster.get_record("shop").candidates.at(0).copy_id;
      cluster.get_machine(target).cut_power(300ms);
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
      const cluster::CopyLocation owner = cluster.get_record("shop").owner;
      EXPECT_EQ(owner.server, "s1");
      // A restarted source has lost its snapshot, and starts a new copy.
      EXPECT_EQ(owner.copy_id == copy_id, target == owner.server);
      writer.stop();
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST_P(MoveTest, FinishesWithDistantServersAndSlowDisks) {
  Scenario scenario = make_scripted_scenario(3, GetParam());
  scenario.network.min_latency = scenario.network.max_latency = 15ms;
  scenario.disk.min_sync_time = 5ms;
  scenario.disk.max_sync_time = 10ms;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", kMebibyte);
    Writer writer(cluster, "shop", 2ms);
    for (const char* destination : {"s1", "s2", "s0"}) {
      const MoveStatus status = cluster.move_account("shop", destination).value();
      EXPECT_EQ(status.phase, MovePhase::kCompleted);
      EXPECT_LT(to_seconds(status.duration), 3);
    }
    EXPECT_EQ(writer.get_error_count(), 0);
    EXPECT_LT(to_milliseconds(writer.get_longest_stall()), 250);
  });
}

TEST(MoveTest, FailsWhenTheDestinationStaysDown) {
  ScriptedCluster::run(make_scripted_scenario(2, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s1").stop(/*hands_over_accounts=*/false);
    const MoveStatus status = cluster.move_account("shop", "s1").value();
    EXPECT_EQ(status.phase, MovePhase::kFailed);
    EXPECT_THAT(status.detail, testing::HasSubstr("no progress for 60 s: s1"));
    EXPECT_TRUE(cluster.is_converged("shop"));
  });
}

TEST(MoveTest, ReachesASlowDiskWhenEveryCommitIsStaged) {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.store.min_staged_bytes = 0;
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 10ms;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s1").get_disk().set_sync_time_factor(3);
    bool is_moving = true;
    int key = 0;
    TaskGroup clients(cluster.root);
    for (int client = 0; client < 16; ++client) {
      clients.spawn("client", [&] {
        while (is_moving) {
          EXPECT_TRUE(cluster.insert_key("shop", std::to_string(++key)).ok());
        }
      });
    }
    cluster.start_move("shop", "s1").value();
    EXPECT_TRUE(
        cluster.wait_until([&] { return cluster.get_record("shop").owner.server == "s1"; }, 90s));
    is_moving = false;
  });
}

TEST(MoveTest, ThrottlesOnlyTheAccountThatOutrunsTheLink) {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.network.bytes_per_second = kMebibyte;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 2 * kMebibyte);
    cluster.create_account("neighbour", "s0");
    Writer neighbour(cluster, "neighbour", 10ms);
    bool is_moving = true;
    TaskGroup clients(cluster.root);
    clients.spawn("client", [&] {
      for (int index = 0; is_moving; ++index, cluster.root.sleep_for(2ms)) {
        EXPECT_TRUE(cluster.insert_key("shop", std::to_string(index), 8 << 10).ok());
      }
    });
    cluster.start_move("shop", "s1").value();
    EXPECT_TRUE(cluster.wait_until(
        [&] { return wait_for_move(cluster, "shop", 0s)->write_rate_limit.has_value(); }));
    const MoveStatus status = wait_for_move(cluster, "shop", 60s).value();
    is_moving = false;
    EXPECT_EQ(status.phase, MovePhase::kCompleted) << status.detail;
    EXPECT_LT(status.write_pause, 100ms);
    EXPECT_LT(neighbour.get_longest_stall(), 30ms);
  });
}

TEST(MoveTest, AThrottledLargeCommitDoesNotStallTheWritersOfItsRows) {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.network.bytes_per_second = 4 * kMebibyte;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const auto write_rows = [&](std::size_t row_count) {
      return cluster.run_transaction("shop", [&](txn::Transaction& transaction) -> Result<void> {
        constexpr txn::Space kSpace{kSystemDatabase, SpaceId{9}};
        std::string buffer;
        TDB_TRY(transaction.get(kSpace, "shared", buffer, {txn::LockMode::kExclusive}));
        for (std::size_t index = 0; index < row_count; ++index) {
          TDB_TRY(transaction.put(kSpace, cluster.generate_bytes(8), std::nullopt,
                                  cluster.generate_bytes(4 << 10)));
        }
        return {};
      });
    };
    bool is_moving = true;
    Duration max_latency{};
    TaskGroup clients(cluster.root);
    clients.spawn("large", [&] {
      for (; is_moving; cluster.root.sleep_for(200ms)) {
        EXPECT_TRUE(write_rows(1100).ok());
      }
    });
    clients.spawn("small", [&] {
      for (; is_moving; cluster.root.sleep_for(100ms)) {
        const TimePoint start_time = cluster.root.now();
        EXPECT_TRUE(write_rows(1).ok());
        max_latency = std::max(max_latency, cluster.root.now() - start_time);
      }
    });
    cluster.start_move("shop", "s1").value();
    const MoveStatus status = wait_for_move(cluster, "shop", 30s).value();
    is_moving = false;
    EXPECT_EQ(status.phase, MovePhase::kCompleted) << status.detail;
    EXPECT_LT(to_seconds(max_latency), 2);
  });
}

// Each session locks the table, commits three times in the lock's group, and unlocks it.
TEST(MoveTest, TheDelaysOfThrottledWritersUnderATableLockDoNotAddUp) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    constexpr txn::Space kSpace{kSystemDatabase, SpaceId{9}};
    constexpr int kSessionCount = 6;
    constexpr int kRoundCount = 5;
    cluster.create_account("shop", "s0");
    Duration max_latency{};
    const TimePoint start_time = cluster.root.now();
    cluster.get_machine("s0").call("sessions", [&](Server& server) {
      const auto account = server.store->list_copies().front();
      account->set_write_rate_limit(16 << 10);
      const auto manager = account->get_transactions().value();
      run_in_parallel(server.process, kSessionCount * kRoundCount, kSessionCount, [&](std::size_t) {
        const TimePoint lock_time = server.process.now();
        const auto holder = manager->begin({});
        holder->begin_statement({}).value();
        holder->lock_space(kSpace, txn::SpaceLockMode::kExclusive).value();
        holder->end_statement().value();
        max_latency = std::max(max_latency, server.process.now() - lock_time);
        for (int index = 0; index < 3; ++index) {
          const auto writer =
              manager->begin({.is_single_statement = true, .lock_group = holder->get_lock_group()});
          writer->begin_statement({}).value();
          writer
              ->put(kSpace, cluster.generate_bytes(8), std::nullopt, cluster.generate_bytes(20000))
              .value();
          writer->commit().value();
        }
        holder->rollback().value();
      });
    });
    EXPECT_LT(to_seconds(max_latency), 2);
    EXPECT_GT(to_seconds(cluster.root.now() - start_time), 0.5 * (kRoundCount - 1));
  });
}

TEST(MoveTest, QueuesMovesBeyondThePinnedBytesBudget) {
  Scenario scenario = make_scripted_scenario(3, 1);
  scenario.cluster.pinned_bytes_budget = 8 * kMebibyte;
  scenario.cluster.transfer_bytes_per_second = 8 * kMebibyte;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    std::deque<Writer> writers;
    for (int index = 0; index < 6; ++index) {
      cluster.create_account(fmt::format("a{}", index), "s0", kMebibyte);
      writers.emplace_back(cluster, fmt::format("a{}", index), 20ms);
    }
    cluster.get_machine("s2").pause(3s);
    for (int index = 0; index < 6; ++index) {
      cluster.start_move(fmt::format("a{}", index), index % 3 == 0 ? "s2" : "s1").value();
    }
    bool has_queued = false;
    EXPECT_TRUE(cluster.wait_until([&] {
      std::vector<MoveStatus> moves;
      cluster.get_machine("s0").call("script",
                                     [&](Server& server) { moves = server.node->list_moves(); });
      std::uint64_t retained_bytes = 0;
      for (const MoveStatus& move : moves) {
        retained_bytes += move.retained_bytes;
        has_queued |= move.detail.find("pinned-bytes budget") != std::string::npos;
      }
      EXPECT_LE(retained_bytes, scenario.cluster.pinned_bytes_budget);
      return moves.empty();
    }));
    EXPECT_TRUE(has_queued);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s0") == 0; }));
    for (const Writer& writer : writers) {
      EXPECT_EQ(writer.get_error_count(), 0);
    }
  });
}

TEST(MoveTest, MovesThatStartTogetherShareDirectoryTransactions) {
  constexpr std::size_t kAccountCount = 64;
  ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
    for (std::size_t index = 0; index < kAccountCount; ++index) {
      cluster.create_account(fmt::format("a{}", index), "s0");
    }
    const std::size_t request_count = cluster.directory.get_request_count();
    cluster
        .call_node("s0",
                   [](Node& node, TimePoint deadline) { return node.hand_over_accounts(deadline); })
        .value();
    // Each move writes its record twice.
    EXPECT_LT(cluster.directory.get_request_count() - request_count, kAccountCount);
    EXPECT_EQ(cluster.get_record("a63").owner.server, "s1");
  });
}

TEST_P(MoveTest, DrainEmptiesTheServerAlsoAcrossItsRestart) {
  ScriptedCluster::run(make_scripted_scenario(3, GetParam()), [](ScriptedCluster& cluster) {
    for (int index = 0; index < 9; ++index) {
      cluster.create_account(fmt::format("a{}", index), fmt::format("s{}", index % 3));
    }
    Writer writer(cluster, "a0");
    cluster
        .call_node("s0",
                   [](Node& node, TimePoint deadline) { return node.set_draining(true, deadline); })
        .value();
    cluster.get_machine("s0").cut_power(100ms);
    EXPECT_TRUE(cluster.wait_until([&] {
      return cluster.get_machine("s0").is_ready() && cluster.count_stored_copies("s0") == 0;
    }));
    for (int index = 0; index < 9; ++index) {
      EXPECT_TRUE(
          cluster.wait_until([&] { return cluster.is_converged(fmt::format("a{}", index)); }));
    }
    EXPECT_TRUE(cluster.start_move("a0", "s0").has_error(ErrorCode::kFailedPrecondition));
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

TEST(DrainTest, ContinuesSoonAfterTheOnlyPossiblePeerBecomesReachable) {
  ScriptedCluster::run(make_scripted_scenario(3, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("a", "s0");
    const std::string standby = cluster.get_record("a").get_first_standby()->server;
    const std::string peer = standby == "s1" ? "s2" : "s1";
    cluster.fabric.block_link("s0", peer);
    cluster
        .call_node(standby,
                   [](Node& node, TimePoint deadline) { return node.set_draining(true, deadline); })
        .value();
    ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_record("a").candidates.empty(); }));
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_record("a").candidates.empty(); }));
    cluster.fabric.unblock_all_links();
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies(standby) == 0; }, 6s));
  });
}

}  // namespace
}  // namespace tenantdb::simulator
