// Staged transactions beside small commits, and with a power loss at each of their steps in turn.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

constexpr std::array<txn::Space, 2> kSpaces{
    {{DatabaseId{1}, SpaceId{1}}, {DatabaseId{2}, SpaceId{1}}}};
constexpr std::size_t kRowCount = 8;

Result<void> commit_large(ScriptedCluster& cluster) {
  return cluster.run_transaction("shop", [](txn::Transaction& transaction) -> Result<void> {
    for (const txn::Space space : kSpaces) {
      for (std::size_t index = 0; index < kRowCount; ++index) {
        TDB_TRY(
            transaction.put(space, std::to_string(index), std::nullopt, std::string(3000, 'v')));
      }
    }
    return {};
  });
}

std::size_t count_logged_writes(txn::Account& copy, DatabaseId database) {
  std::size_t write_count = 0;
  const auto reader = copy.open_log(database, LogPosition{1}).value();
  while (const std::optional<changelog::Record> record = reader->read_next().value()) {
    EXPECT_EQ(record->header.position, LogPosition{1});
    record
        ->visit_mutations([&](const changelog::Mutation& mutation) {
          write_count += mutation.kind == changelog::Mutation::Kind::kWrite ? 1 : 0;
          return Result<void>();
        })
        .value();
  }
  return write_count;
}

// The data, both change logs and the fragment files must all have the transaction, or all lack it.
bool check_copy(Server& server, txn::Account& copy) {
  const txn::AccountContents contents = copy.verify_contents().value();
  const bool is_committed = count_logged_writes(copy, kSpaces[0].database) > 0;
  for (const txn::Space space : kSpaces) {
    EXPECT_EQ(count_logged_writes(copy, space.database), is_committed ? kRowCount : 0);
    EXPECT_EQ(std::ranges::count(contents.databases, space.database, &txn::DatabaseStatus::id),
              is_committed);
  }
  server.store->run_checkpoint().value();
  const std::string directory =
      fmt::format("/data/accounts/{:016x}-{:016x}/log", to_number(copy.get_key().account),
                  to_number(copy.get_key().copy));
  EXPECT_EQ(std::ranges::count_if(server.file_system->list_directory(directory).value(),
                                  [](const auto& name) { return name.ends_with(".fragments"); }),
            is_committed);
  return is_committed;
}

void check_outcome(ScriptedCluster& cluster, const Result<void>& reply) {
  const cluster::AccountRecord record = cluster.get_record("shop");
  std::vector<bool> outcomes;
  for (const auto& location : {record.owner, record.get_first_standby().value_or(record.owner)}) {
    cluster.get_machine(location.server).call("check", [&](Server& server) {
      outcomes.push_back(
          check_copy(server, *server.store->find_copy({record.id, location.copy_id})));
    });
  }
  const bool expected = reply.has_error(ErrorCode::kOutcomeUnknown) ? outcomes.at(0) : reply.ok();
  EXPECT_EQ(outcomes, std::vector<bool>(2, expected));
}

struct StagingCase {
  const char* name;
  int copy_count;
  bool moves;
  std::vector<std::string> servers;  // They lose power at a disk change of the first one.
};

// Returns whether the power loss came before the transaction had been ingested.
bool run_with_power_loss(const StagingCase& test_case, std::uint64_t step) {
  Scenario scenario = make_scripted_scenario(2, test_case.copy_count);
  scenario.store.min_staged_bytes = 16 << 10;
  scenario.store.fragment_bytes = 8 << 10;
  scenario.store.account_flush_bytes = 256 << 10;
  bool has_lost_power = false;
  const auto script = [&](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    cluster.insert_key("shop", "before").value();
    if (test_case.moves) {
      cluster.start_move("shop", "s1").value();
    }
    Machine& machine = cluster.get_machine(test_case.servers.front());
    machine.set_trigger(Action::kDiskChange, step, [&] {
      has_lost_power = true;
      // The calling task's own machine comes last, because that call does not return.
      for (auto server = test_case.servers.rbegin(); server != test_case.servers.rend(); ++server) {
        cluster.get_machine(*server).cut_power(step % 2 == 0 ? 50ms : 2s);
      }
    });
    const Result<void> reply = commit_large(cluster);
    cluster.root.sleep_for(500ms);
    machine.clear_trigger();
    ASSERT_TRUE(cluster.wait_until([&] {
      return std::ranges::all_of(cluster.machines, &Machine::is_ready) &&
             cluster.is_converged("shop");
    }));
    cluster.insert_key("shop", "after").value();
    cluster.root.sleep_for(1s);
    check_outcome(cluster, reply);
  };
  ScriptedCluster::run(scenario, script, step);
  return has_lost_power;
}

class StagingFaultTest : public testing::TestWithParam<StagingCase> {};

TEST_P(StagingFaultTest, IsAtomicAndLeavesNoAbandonedFragment) {
  std::uint64_t step = 1;
  for (bool has_lost_power = true; has_lost_power && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    has_lost_power = run_with_power_loss(GetParam(), step);
  }
  EXPECT_GT(step, 20);
}

INSTANTIATE_TEST_SUITE_P(Cases, StagingFaultTest,
                         testing::Values(StagingCase{"OnlyCopy", 1, false, {"s0"}},
                                         StagingCase{"Owner", 2, false, {"s0"}},
                                         StagingCase{"Standby", 2, false, {"s1"}},
                                         StagingCase{"Both", 2, false, {"s0", "s1"}},
                                         StagingCase{"MoveSource", 1, true, {"s0"}},
                                         StagingCase{"MoveDestination", 1, true, {"s1"}}),
                         [](const auto& parameter) { return parameter.param.name; });

TEST(StagingTest, AThrottledSmallCommitDoesNotQueueBehindALargeOne) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s0").call("throttle", [](Server& server) {
      server.store->list_copies().front()->set_write_rate_limit(1 << 20);
    });
    Writer writer(cluster, "shop");
    const TimePoint start_time = cluster.root.now();
    for (const char* key : {"a", "b", "c"}) {
      cluster.insert_key("shop", key, 512 << 10).value();
    }
    EXPECT_GE(cluster.root.now() - start_time, 1s);
    writer.stop();
    EXPECT_LT(to_milliseconds(writer.get_longest_stall()), 50);
  });
}

TEST(StagingTest, WritersOfLargeCommitsShareTheRateLimit) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s0").call("throttle", [](Server& server) {
      server.store->list_copies().front()->set_write_rate_limit(4 << 20);
    });
    const TimePoint start_time = cluster.root.now();
    TaskGroup clients(cluster.root);
    for (int index = 0; index < 8; ++index) {
      clients.spawn("client", [&, index] {
        cluster.insert_key("shop", std::to_string(index), 5 << 20).value();
      });
    }
    clients.join();
    EXPECT_NEAR(to_seconds(cluster.root.now() - start_time), 10, 1);
  });
}

TEST(StagingTest, SmallFragmentsShareSyncsOfVaryingDuration) {
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.store.min_staged_bytes = 16 << 10;
  scenario.store.fragment_bytes = 1 << 10;
  scenario.disk.min_sync_time = 2ms;
  scenario.disk.max_sync_time = 30ms;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const TimePoint start_time = cluster.root.now();
    cluster.insert_key("shop", "key", 400 << 10).value();
    EXPECT_LT(to_seconds(cluster.root.now() - start_time), 2);
  });
}

// The row occupies the link for two seconds of virtual time.
TEST(StagingTest, SmallCommitsDoNotWaitForALargeRowOnASlowLink) {
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.network.bytes_per_second = 12'000'000;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    for (const char* account : {"shop", "neighbour"}) {
      cluster.create_account(account, "s0");
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged(account); }));
    }
    const Epoch epoch = cluster.get_record("shop").epoch;
    Writer own_writer(cluster, "shop");
    Writer neighbour_writer(cluster, "neighbour");
    cluster.insert_key("shop", "large", 24'000'000).value();
    for (Writer* writer : {&own_writer, &neighbour_writer}) {
      writer->stop();
      EXPECT_LT(to_milliseconds(writer->get_longest_stall()), 100);
      EXPECT_EQ(writer->get_error_count(), 0);
    }
    EXPECT_EQ(cluster.get_record("shop").epoch, epoch);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
