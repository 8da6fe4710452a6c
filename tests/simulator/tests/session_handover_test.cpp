// MySQL sessions that the production gateway carries from one owner to the next.

#include <gtest/gtest.h>

#include "simulator/tests/sql_client.h"

namespace tenantdb::simulator {
namespace {

void create_counters(ScriptedCluster& cluster) {
  create_sql_account(cluster, "shop", "s0");
  SqlClient client(cluster, "s0", "shop");
  client.execute("CREATE DATABASE d").value();
  client.execute("CREATE TABLE d.counters (id INT PRIMARY KEY, value INT)").value();
  client.execute("INSERT INTO d.counters VALUES (0, 0)").value();
}

// Each client counts its commits in its own row, in a user variable and in row 0, which all share.
// A statement that is lost or repeated makes these disagree.
class CountingClients {
 public:
  CountingClients(ScriptedCluster& cluster, const std::vector<std::string>& gateways)
      : cluster_(cluster), gateway_(gateways.front()), tasks_(cluster.root) {
    for (int id = 0; const std::string& gateway : gateways) {
      auto client = std::make_unique<SqlClient>(cluster, gateway, "shop");
      client->execute("USE d").value();
      client->execute(fmt::format("SET @id = {}, @count = 0", ++id)).value();
      client->execute("INSERT INTO counters VALUES (@id, 0)").value();
      tasks_.spawn("client", [this, client = std::move(client)] {
        const Result<void> result = run_client(*client);
        EXPECT_TRUE(result.ok()) << result.error().message;
      });
    }
  }

  ~CountingClients() {
    is_stopped_ = true;
    tasks_.join();
    EXPECT_GT(commit_count_, 0);
    EXPECT_EQ(SqlClient(cluster_, gateway_, "shop")
                  .execute("SELECT value FROM d.counters WHERE id = 0")
                  .value(),
              std::to_string(commit_count_));
  }

  Duration get_longest_wait() const { return longest_wait_; }

  bool tolerates_rollbacks = false;

 private:
  template <typename Function>
  auto retry_rollbacks(Function function) -> decltype(function()) {
    auto result = function();
    while (!result && tolerates_rollbacks && result.error().message.starts_with("1213 ")) {
      result = function();
    }
    return result;
  }

  Result<void> run_client(SqlClient& client) {
    for (int count = 1; !is_stopped_; ++count) {
      TDB_TRY(retry_rollbacks([&] { return increment_counters(client); }));
      ++commit_count_;
      TDB_TRY(retry_rollbacks([&] { return execute(client, "SET @count = @count + 1"); }));
      TDB_ASSIGN(const std::string counts, retry_rollbacks([&] {
                   return execute(client, "SELECT @count, value FROM counters WHERE id = @id");
                 }));
      if (counts != fmt::format("{0},{0}", count)) {
        return make_error(ErrorCode::kInternal, "wrong counts: values={} expected={}", counts,
                          count);
      }
    }
    return {};
  }

  Result<void> increment_counters(SqlClient& client) {
    if (cluster_.scheduler.get_random().draw_chance(0.5)) {
      TDB_TRY(execute(client, "UPDATE counters SET value = value + 1 WHERE id IN (0, @id)"));
    } else {
      for (const char* statement :
           {"BEGIN", "UPDATE counters SET value = value + 1 WHERE id = 0",
            "UPDATE counters SET value = value + 1 WHERE id = @id", "COMMIT"}) {
        TDB_TRY(execute(client, statement));
      }
    }
    return {};
  }

  Result<std::string> execute(SqlClient& client, std::string_view statement) {
    const TimePoint start_time = cluster_.root.now();
    Result<std::string> result = client.execute(statement);
    longest_wait_ = std::max(longest_wait_, cluster_.root.now() - start_time);
    return result;
  }

  ScriptedCluster& cluster_;
  const std::string gateway_;
  int commit_count_ = 0;
  Duration longest_wait_{};
  bool is_stopped_ = false;
  TaskGroup tasks_;
};

// Returns the virtual time at the end.
TimePoint move_under_sessions(int copy_count, std::uint64_t seed) {
  TimePoint end_time;
  const auto script = [&](ScriptedCluster& cluster) {
    create_counters(cluster);
    const CountingClients clients(cluster, {"s0", "s1", "s2", "s3", "s3"});
    for (const char* destination : {"s1", "s2", "s1", "s0"}) {
      EXPECT_EQ(cluster.move_account("shop", destination).value().phase,
                cluster::MovePhase::kCompleted);
    }
    cluster.root.sleep_for(150ms);
    EXPECT_LT(clients.get_longest_wait(), 100ms);
    end_time = cluster.root.now();
  };
  ScriptedCluster::run(make_sql_scenario(4, copy_count), script, seed);
  return end_time;
}

TEST(SessionHandoverTest, SessionsFollowMovesThroughAnyGateway) {
  for (std::uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    move_under_sessions(seed % 3 == 0 ? 1 : 2, seed);
  }
}

TEST(SessionHandoverTest, SimulationIsReproducible) {
  EXPECT_EQ(move_under_sessions(2, 1), move_under_sessions(2, 1));
}

TEST(SessionHandoverTest, HeldStatementsFollowTheHandover) {
  constexpr Duration kLatency = 15ms;
  Scenario scenario = make_sql_scenario(3, 2);
  scenario.network.min_latency = scenario.network.max_latency = kLatency;
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 500us;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    create_counters(cluster);
    const std::string destination = cluster.get_record("shop").standby->server;
    const TimePoint start_time = cluster.root.now() + 1s;
    int insert_count = 0;
    Duration longest_wait{};
    TaskGroup tasks(cluster.root);
    for (int index = 0; index < 60; ++index) {
      tasks.spawn("client", [&, index] {
        SqlClient client(cluster, destination == "s1" ? "s2" : "s1", "shop");
        cluster.root.sleep_until(start_time + index * 1ms);
        for (TimePoint now = cluster.root.now(); now < start_time + 1s; now = cluster.root.now()) {
          client.execute(fmt::format("INSERT INTO d.counters VALUES ({}, 1)", ++insert_count))
              .value();
          longest_wait = std::max(longest_wait, cluster.root.now() - now);
        }
      });
    }
    cluster.root.sleep_until(start_time);
    cluster.move_account("shop", destination).value();
    tasks.join();
    // To the source, to the destination, to the source and back for the commit, and to the gateway.
    // The client's own link adds two. A redirection would add one more.
    EXPECT_GT(longest_wait, 7 * kLatency);
    EXPECT_LT(longest_wait, 7 * kLatency + 5ms);
    EXPECT_EQ(SqlClient(cluster, "s0", "shop").execute("SELECT SUM(value) FROM d.counters").value(),
              std::to_string(insert_count));
  });
}

TEST(SessionHandoverTest, StatementsRunOnceWhileMovesMeetDelaysAndResets) {
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const auto script = [](ScriptedCluster& cluster) {
      create_counters(cluster);
      CountingClients clients(cluster, {"s0", "s1", "s2", "s3", "s3", "s3"});
      clients.tolerates_rollbacks = true;
      Random& random = cluster.scheduler.get_random();
      const auto draw_server = [&] { return random.pick(cluster.machines).get_name(); };
      const TimePoint end_time = cluster.root.now() + 500ms;
      TaskGroup tasks(cluster.root);
      tasks.spawn("moves", [&] {
        for (; cluster.root.now() < end_time; cluster.root.sleep_for(5ms)) {
          std::ignore = cluster.start_move("shop", draw_server());
        }
      });
      while (cluster.root.now() < end_time) {
        const std::string server = draw_server();
        cluster.fabric.block_link(server, draw_server());
        cluster.root.sleep_for(random.draw_duration(1ms, 30ms));
        cluster.fabric.reset_connections("s3", draw_server());
        cluster.root.sleep_for(random.draw_duration(1ms, 30ms));
        cluster.fabric.unblock_all_links();
      }
    };
    ScriptedCluster::run(make_sql_scenario(4, 2), script, seed);
  }
}

enum class CutoverFault : std::uint8_t { kResetLink, kResetGateway, kKillProcess, kCutPower };

class SessionFaultTest : public testing::TestWithParam<std::tuple<CutoverFault, bool>> {};
INSTANTIATE_TEST_SUITE_P(
    FaultAndHitsSource, SessionFaultTest,
    testing::Combine(testing::Values(CutoverFault::kResetLink, CutoverFault::kResetGateway,
                                     CutoverFault::kKillProcess, CutoverFault::kCutPower),
                     testing::Bool()));

TEST_P(SessionFaultTest, StatementsRunOnceAfterAFaultAtAnyMessageOfAMove) {
  const CutoverFault fault = std::get<CutoverFault>(GetParam());
  bool was_moving = true;
  for (std::uint64_t step = 1; was_moving && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    ScriptedCluster::run(make_sql_scenario(3, 2), [&](ScriptedCluster& cluster) {
      create_counters(cluster);
      const std::string destination = cluster.get_record("shop").standby->server;
      const std::string gateway = destination == "s1" ? "s2" : "s1";
      Machine& victim = cluster.get_machine(std::get<bool>(GetParam()) ? "s0" : destination);
      const CountingClients clients(cluster, {gateway, gateway, gateway});
      cluster.start_move("shop", destination).value();
      bool has_fired = false;
      victim.set_trigger(Action::kNetworkSend, step, [&] {
        has_fired = true;
        was_moving = cluster.get_record("shop").move.has_value();
        if (fault == CutoverFault::kResetLink) {
          cluster.fabric.reset_connections("s0", destination);
        } else if (fault == CutoverFault::kResetGateway) {
          cluster.fabric.reset_connections(gateway, victim.get_name());
        } else if (fault == CutoverFault::kKillProcess) {
          victim.kill(std::nullopt);
        } else {
          victim.cut_power(std::nullopt);
        }
      });
      ASSERT_TRUE(cluster.wait_until([&] { return has_fired; }));
      cluster.root.sleep_for(30ms);
    });
  }
}

}  // namespace
}  // namespace tenantdb::simulator
