// Changes the owner at each step of an event's run, and compares the stored rows with those of a
// run without a fault. A takeover during a commit leaves its outcome unknown, as a lost reply
// would.

#include <gmock/gmock.h>

#include "sql/programs/event_runner.h"
#include "unit/mysql_failover/resuming_client.h"

namespace tenantdb::mysql {
namespace {

constexpr std::string_view kSetup[] = {
    "DROP DATABASE IF EXISTS d",
    "CREATE DATABASE d",
    "USE d",
    "CREATE TABLE t (id INT PRIMARY KEY, n INT) SELECT 1 AS id, 1 AS n UNION SELECT 2, 2",
    "CREATE TABLE log (n INT)",
    "CREATE TRIGGER a AFTER UPDATE ON t FOR EACH ROW INSERT INTO log VALUES (NEW.n)",
    "CREATE FUNCTION f() RETURNS INT BEGIN UPDATE t SET n = n + 1; RETURN 10; END",
    "SET timestamp = 1000000000",
    R"(CREATE EVENT e ON SCHEDULE AT NOW() DO BEGIN
         DECLARE v, total INT DEFAULT 0;
         DECLARE c CURSOR FOR SELECT id, REPEAT('x', 1000) FROM t;
         DECLARE EXIT HANDLER FOR NOT FOUND CREATE TABLE u SELECT total, @v AS v;
         OPEN c;
         LOOP
           FETCH c INTO v, @padding;
           SET total = total + f(), @v = IFNULL(@v, 0) + f();
           START TRANSACTION;
           UPDATE t SET n = n + v;
           SELECT SUM(n) + total INTO total FROM t;
           IF v = 1 THEN COMMIT; ELSE ROLLBACK; END IF;
           SELECT f();
         END LOOP;
       END)",
};

class EventStepsTest : public testing::TestWithParam<bool>, private sql::SessionHost {
 protected:
  void create_event() {
    for (const std::string_view statement : kSetup) {
      ASSERT_EQ(client_.execute(statement).error_code, 0) << statement;
    }
  }

  // Does what the scheduler of each owner would do.
  void run_events() {
    while (true) {
      const std::shared_ptr<txn::TransactionManager> owner = account_.get_owner();
      const auto events = sql::list_pending_events(*owner);
      if (events && events->empty()) {
        return;
      }
      const Result<void> result = events ? run_event(owner, events->front()) : events.error();
      ASSERT_TRUE(result || owner != account_.get_owner()) << result.error().message;
    }
  }

  std::string read_stored_rows() {
    const ClientReply reply = client_.execute(
        "SELECT * FROM t; SELECT * FROM log ORDER BY n; SELECT * FROM u; SHOW EVENTS");
    EXPECT_EQ(reply.error_code, 0);
    return reply.packets;
  }

  FaultyAccount account_;

 private:
  Result<void> run_event(const std::shared_ptr<txn::TransactionManager>& owner,
                         const sql::PendingEvent& event) {
    sql::EventRunner runner(account_.get_runtime(), *owner, event);
    TDB_ASSIGN(const bool is_claimed, runner.claim_run());
    EXPECT_TRUE(is_claimed);
    auto session = sql::Session::create(
        {account_.get_runtime(), options_, *this, owner},
        {.login_name = runner.get_login_name(), .session_id = runner.get_run().session_id});
    TDB_TRY(runner.prepare_session(*session));
    sql::Outcome outcome = sql::Outcome::kSuspended;
    while (outcome == sql::Outcome::kSuspended) {
      outcome = runner.run_request(*session).outcome;
    }
    if (outcome == sql::Outcome::kNotOwner || outcome == sql::Outcome::kUnknown) {
      return txn::make_not_owner_error();
    }
    EXPECT_EQ(outcome, sql::Outcome::kSucceeded);
    session.reset();
    return runner.finish_run();
  }

  Result<void> claim_login_name(std::string_view) override { return {}; }
  Result<void> release_login_name(std::string_view) override { return {}; }
  std::vector<sql::ProcessInfo> list_processes() override { return {}; }
  Result<void> kill_connection(const sql::KillRequest&, absl::FunctionRef<bool()>) override {
    return Error{ErrorCode::kNotFound, "there is no process list"};
  }

  const sql::SqlOptions options_{};
  ResumingClient client_{account_, 1};
};

TEST_P(EventStepsTest, RunTakesEffectOnce) {
  const bool is_takeover = GetParam();
  create_event();
  run_events();
  const std::string expected_rows = read_stored_rows();
  std::size_t step_index = 0;
  for (bool has_fault = true; std::exchange(has_fault, false) && !HasFailure(); ++step_index) {
    SCOPED_TRACE(fmt::format("step_index={}", step_index));
    create_event();
    step_callback = [&, step_count = std::size_t{0}]() mutable {
      if (step_count++ >= step_index && !has_fault) {
        if (is_takeover) {
          account_.take_over();
        }
        has_fault = is_takeover || account_.try_move();
      }
    };
    run_events();
    step_callback = nullptr;
    EXPECT_EQ(read_stored_rows(), expected_rows);
  }
  EXPECT_GT(step_index, 50);
}

INSTANTIATE_TEST_SUITE_P(, EventStepsTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Takeover" : "Move"; });

}  // namespace
}  // namespace tenantdb::mysql
