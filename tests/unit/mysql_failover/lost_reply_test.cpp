// A lost reply must not cost an open transaction its locks, also when a move carries it.

#include <gmock/gmock.h>

#include "unit/mysql_failover/resuming_client.h"

namespace tenantdb::mysql {
namespace {

using LostReplyTest = testing::TestWithParam<std::tuple<std::string_view, bool>>;

// The named lock rules out a replay, so the transaction survives only if it is resumed.
TEST_P(LostReplyTest, TransactionIsResumedAndStatementTakesEffectOnce) {
  const std::string_view statement = std::get<0>(GetParam());
  const bool moves = std::get<1>(GetParam());
  FaultyAccount account;
  ResumingClient client(account, 1);
  client.execute("CREATE DATABASE d; USE d; DO GET_LOCK('job', 0)");
  const auto run_transaction = [&](std::function<void()> on_step) {
    client.execute(
        "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, n INT UNIQUE);"
        "INSERT INTO t VALUES (1, 1), (2, 20); BEGIN; SAVEPOINT s; UPDATE t SET n = n + 1");
    step_callback = std::move(on_step);
    const ClientReply reply = client.execute(statement);
    step_callback = nullptr;
    EXPECT_EQ(reply.error_code, 0);
    EXPECT_EQ(client.execute("COMMIT").error_code, 0);
    return reply.packets + client.execute("SELECT * FROM t FORCE INDEX (n) WHERE n > 0").packets +
           client.execute("SELECT * FROM t FORCE INDEX (PRIMARY)").packets;
  };
  const std::string expected_packets = run_transaction(nullptr);
  bool is_injected = true;
  for (std::size_t step_index = 0; std::exchange(is_injected, false); ++step_index) {
    std::size_t step_count = 0;
    const auto inject_fault = [&] {
      if (step_count++ >= step_index && !is_injected && (!moves || account.try_move())) {
        is_injected = true;
        client.lose_reply();
      }
    };
    ASSERT_EQ(run_transaction(inject_fault), expected_packets) << "step_index=" << step_index;
  }
}

INSTANTIATE_TEST_SUITE_P(, LostReplyTest,
                         testing::Combine(testing::Values("SELECT n FROM t FOR UPDATE",
                                                          "UPDATE t SET n = n + 1",
                                                          "INSERT INTO t VALUES (3, 30), (4, 40)",
                                                          "DELETE FROM t LIMIT 1 RETURNING n"),
                                          testing::Bool()));

TEST(LostSavepointReplyTest, ReleaseRunsAgainAndKeepsWritesAndOuterSavepoints) {
  FaultyAccount account;
  ResumingClient client(account, 1);
  client.execute(
      "CREATE DATABASE d; USE d; DO GET_LOCK('job', 0); CREATE TABLE t (id INT PRIMARY KEY);"
      "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a; INSERT INTO t VALUES (2); SAVEPOINT b;"
      "INSERT INTO t VALUES (3); SAVEPOINT c; INSERT INTO t VALUES (4)");
  const std::string expected_packets = client.execute("SELECT * FROM t").packets;
  bool is_injected = false;
  step_callback = [&] {
    if (!std::exchange(is_injected, true)) {
      client.lose_reply();
    }
  };
  EXPECT_EQ(client.execute("RELEASE SAVEPOINT b").error_code, 0);
  step_callback = nullptr;
  ASSERT_TRUE(is_injected);
  EXPECT_EQ(client.execute("SELECT * FROM t").packets, expected_packets);
  EXPECT_EQ(client.execute("ROLLBACK TO b").error_code, 1305);
  EXPECT_EQ(client.execute("ROLLBACK TO c").error_code, 1305);
  const std::string expected_prefix = client.execute("SELECT * FROM t WHERE id = 1").packets;
  EXPECT_EQ(client.execute("ROLLBACK TO a").error_code, 0);
  EXPECT_EQ(client.execute("SELECT * FROM t").packets, expected_prefix);
}

}  // namespace
}  // namespace tenantdb::mysql
