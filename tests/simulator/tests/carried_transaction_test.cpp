// Moves of an account with an open transaction that takes many probes to send.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "simulator/tests/local_transactions.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

using cluster::MovePhase;
using cluster::MoveStatus;

constexpr txn::Space kSpace{kSystemDatabase, SpaceId{10}};
constexpr std::size_t kKeyCount = 600;
constexpr std::size_t kValueBytes = 10'000;
constexpr Duration kLatency = 500us;

Scenario make_spilling_scenario() {
  Scenario scenario = make_scripted_scenario(2, 1);
  scenario.store.transactions.write_set_memory_bytes = 512 << 10;
  scenario.network.min_latency = scenario.network.max_latency = kLatency;
  scenario.network.bytes_per_second = 20 << 20;
  return scenario;
}

std::string make_value(std::size_t index) {
  return std::string(kValueBytes, static_cast<char>(index));
}

// Opens a spilled transaction on s0, moves its account to s1, and commits it on the owner. It calls
// `inject_fault` once a part of the transaction has been sent.
MoveStatus move_open_transaction(ScriptedCluster& cluster,
                                 const std::function<void()>& inject_fault) {
  const AccountId account_id = cluster.get_record("shop").id;
  TransactionId id{};
  Event has_written;
  Event has_move_ended;
  Result<void> committed;
  TaskGroup session(cluster.root);
  session.spawn("session", [&] {
    cluster.get_machine("s0").call("session", [&](Server& server) {
      const auto transaction = get_transaction_manager(server, account_id)->begin();
      id = transaction->get_id();
      transaction->begin_statement({}).value();
      for (std::size_t index = 0; index < kKeyCount; ++index) {
        transaction->put(kSpace, std::to_string(index), std::nullopt, make_value(index)).value();
      }
      transaction->end_statement().value();
      has_written.set();
      has_move_ended.wait();
      committed = transaction->commit();
    });
  });
  has_written.wait();
  const std::atomic<std::uint64_t>& run_count = register_probe("txn.run_exported");
  const std::uint64_t initial_run_count = run_count;
  cluster.start_move("shop", "s1").value();
  while (run_count < initial_run_count + 3) {
    cluster.root.sleep_for(1ms);
  }
  inject_fault();
  const MoveStatus status =
      cluster
          .call_node("s0", [](cluster::Node& node,
                              TimePoint deadline) { return node.wait_for_move("shop", deadline); })
          .value();
  has_move_ended.set();
  session.join();
  EXPECT_EQ(committed.has_error(ErrorCode::kNotOwner), status.phase == MovePhase::kCompleted);

  EXPECT_TRUE(cluster.get_machine(cluster.get_record("shop").owner.server)
                  .call("session", [&](Server& server) {
                    const auto manager = get_transaction_manager(server, account_id);
                    if (!committed.ok()) {
                      manager->resume({}, id).value()->commit().value();
                    }
                    const auto reader = manager->begin();
                    reader->begin_statement({}).value();
                    std::string buffer;
                    for (std::size_t index = 0; index < kKeyCount; ++index) {
                      ASSERT_TRUE(reader->get(kSpace, std::to_string(index), buffer).value() ==
                                  make_value(index));
                    }
                  }));
  return status;
}

TEST(CarriedTransactionTest, AddsNothingToThePauseThatIsReportedAndExperienced) {
  ScriptedCluster::run(make_spilling_scenario(), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.insert_key("shop", "login").value();
    Writer writer(cluster, "shop", 1ms);
    Duration longest_stall{};
    TaskGroup observer(cluster.root);
    observer.spawn("observer", [&] {
      cluster.wait_until([&] { return cluster.get_record("shop").owner.server == "s1"; });
      writer.stop();
      longest_stall = writer.get_longest_stall();
    });
    const MoveStatus status = move_open_transaction(cluster, [] {});
    observer.join();
    EXPECT_EQ(status.phase, MovePhase::kCompleted) << status.detail;
    EXPECT_EQ(status.fence_count, 1);
    EXPECT_EQ(writer.get_error_count(), 0);
    // Sending the transaction takes 300 ms. A held write needs two round trips after the pause.
    EXPECT_LT(status.write_pause, 3ms);
    EXPECT_LE(longest_stall, status.write_pause + 4 * kLatency + 2ms);
  });
}

TEST(CarriedTransactionTest, IsSentAgainAfterTheDestinationLosesPower) {
  ScriptedCluster::run(make_spilling_scenario(), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const MoveStatus status =
        move_open_transaction(cluster, [&] { cluster.get_machine("s1").cut_power(1s); });
    EXPECT_EQ(status.phase, MovePhase::kCompleted) << status.detail;
  });
}

TEST(CarriedTransactionTest, IsSentAgainAfterAPartition) {
  ScriptedCluster::run(make_spilling_scenario(), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const MoveStatus status = move_open_transaction(cluster, [&] {
      cluster.isolate_host("s1");
      cluster.root.sleep_for(6s);
      cluster.fabric.unblock_all_links();
    });
    EXPECT_EQ(status.phase, MovePhase::kCompleted) << status.detail;
  });
}

TEST(CarriedTransactionTest, StaysOpenOnTheSourceIfTheDestinationHasNoSpaceForIt) {
  ScriptedCluster::run(make_spilling_scenario(), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    std::vector<std::unique_ptr<txn::DiskReservation>> reservations;
    const MoveStatus status = move_open_transaction(cluster, [&] {
      cluster.get_machine("s1").call("fill disk", [&](Server& server) {
        for (std::uint64_t byte_count = std::uint64_t{1} << 50; byte_count > 0; byte_count /= 2) {
          if (auto reservation = server.store->reserve_disk(byte_count, 0)) {
            reservations.push_back(std::move(*reservation));
          }
        }
      });
    });
    EXPECT_EQ(status.phase, MovePhase::kFailed);
    EXPECT_THAT(status.detail, testing::HasSubstr("disk"));
  });
}

TEST(CarriedTransactionTest, RetentionSparesTheHistoryThatIsBeingRead) {
  Scenario scenario = make_scripted_scenario(1, 1);
  scenario.store.log_retention_bytes = 64 << 10;
  scenario.store.log_segment_bytes = 8 << 10;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0", 8 << 20);
    cluster.get_machine("s0").call("script", [](Server& server) {
      const auto copy = server.store->list_copies().at(0);
      server.store->run_checkpoint().value();  // Retention applies only to flushed commits.
      TaskGroup tasks(server.process);
      tasks.spawn("checkpoint", [&] { server.store->run_checkpoint().value(); });
      EXPECT_TRUE(copy->get_transactions().value()->find_session_history({}, {}, Sequence{}).ok());
      tasks.join();
      server.store->run_checkpoint().value();
      EXPECT_TRUE(copy->find_head(Sequence{1}).has_error(ErrorCode::kNotFound));
    });
  });
}

}  // namespace
}  // namespace tenantdb::simulator
