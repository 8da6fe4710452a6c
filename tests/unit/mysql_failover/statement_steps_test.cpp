// Injects each kind of fault at each step of each statement of a script, and compares the replies
// and the stored rows with those of a run without a fault.

#include <absl/strings/str_split.h>

#include <future>

#include "unit/mysql_failover/resuming_client.h"

namespace tenantdb::mysql {
namespace {

enum class OwnerChange { kNone, kMove, kTakeover };

struct Fault {
  std::string_view name;
  OwnerChange owner_change;
  bool loses_reply;
};

struct Script {
  std::string_view name;
  // Separated by "; ". A second client runs those that start with kOtherPrefix, without faults.
  std::string_view statements;
  // Whether a fault other than a plain move may end it with error 1213 or a closed connection.
  bool may_be_lost = false;
};

constexpr std::string_view kOtherPrefix = "other: ";

constexpr Fault kFaults[] = {
    {"Move", OwnerChange::kMove, false},
    {"LostReply", OwnerChange::kNone, true},
    {"MoveAndLostReply", OwnerChange::kMove, true},
    {"Takeover", OwnerChange::kTakeover, false},
    {"TakeoverAndLostReply", OwnerChange::kTakeover, true},
};

constexpr Script kScripts[] = {
    {"AutocommitWrites",
     "INSERT INTO t (id, n) VALUES (3, 3); UPDATE t SET n = LAST_INSERT_ID(@v := n + 1); "
     "UPDATE t SET n = n; INSERT INTO t (id) VALUES (1); DELETE FROM t LIMIT 1 RETURNING n; "
     "INSERT INTO log VALUES (@v), (LAST_INSERT_ID()); UPDATE t SET body = REPEAT('x', 40000)"},
    {"Transactions",
     "BEGIN; INSERT INTO log VALUES (1); UPDATE log SET n = 2; SELECT * FROM log FOR UPDATE; "
     "COMMIT AND CHAIN; DELETE FROM t; ROLLBACK; START TRANSACTION WITH CONSISTENT SNAPSHOT; "
     "UPDATE t SET n = n + 1; INSERT INTO t (id) VALUES (1); BEGIN; SET autocommit = 0; "
     "UPDATE t SET n = n + 1; SET autocommit = 1"},
    {"Savepoints",
     "BEGIN; SAVEPOINT a; UPDATE t SET n = n + 1; RELEASE SAVEPOINT a; SAVEPOINT b; DELETE FROM t; "
     "ROLLBACK TO b; RELEASE SAVEPOINT b; RELEASE SAVEPOINT b; COMMIT"},
    {"EmptyAndFailedCommits",
     "BEGIN; COMMIT; BEGIN; SELECT n FROM t FOR UPDATE; COMMIT; BEGIN; UPDATE t SET n = n + 1; "
     "UPDATE t SET n = n - 1; COMMIT; BEGIN; UPDATE t SET body = REPEAT('x', 40000); COMMIT; "
     "SELECT * FROM t"},
    {"SchemaChanges",
     "BEGIN; UPDATE t SET n = n + 1; CREATE TABLE u SELECT n FROM t; ALTER TABLE t ADD m INT; "
     "CREATE INDEX by_n ON t (n); DROP TABLE log; RENAME TABLE u TO log; TRUNCATE t"},
    {"SessionSettings",
     "SET @v = 1; SET @v = @v + (SELECT MAX(n) FROM t); PREPARE p FROM 'INSERT INTO log VALUES "
     "(?)'; "
     "EXECUTE p USING @v; DEALLOCATE PREPARE p; SHOW COLUMNS FROM t"},
    {"StreamedResults",
     "SELECT REPEAT('x', 20000), IS_FREE_LOCK(a.id + b.id + c.id) FROM t a, t b, t c; "
     "SET autocommit = 0; "
     "SELECT REPEAT('x', 20000), IS_FREE_LOCK(a.id + b.id + c.id) FROM t a, t b, t c"},
    {"NamedLocks",
     "SELECT GET_LOCK('a', 0); INSERT INTO log VALUES (GET_LOCK('b', 0) + RELEASE_LOCK('a')); "
     "BEGIN; "
     "INSERT INTO t (id) VALUES (3), (GET_LOCK('c', 0)); UPDATE t SET n = n + 1; COMMIT; "
     "SELECT RELEASE_ALL_LOCKS()",
     true},
    {"ImplicitCommitUnderNamedLock",
     "DO GET_LOCK('a', 0); BEGIN; UPDATE t SET n = n + 1; CREATE TABLE u (a INT)", true},
    {"TableLocks",
     "SET autocommit = 0; UPDATE t SET n = n + 1; LOCK TABLES t WRITE; UPDATE t SET n = n + 1; "
     "LOCK TABLES log WRITE; INSERT INTO log VALUES (1); UNLOCK TABLES; SELECT * FROM t",
     true},
    {"TemporaryTables",
     "CREATE TEMPORARY TABLE m SELECT n FROM t; BEGIN; INSERT INTO m VALUES (GET_LOCK('a', 0)); "
     "SAVEPOINT a; UPDATE m, t SET m.n = m.n + 1, t.n = t.n + 1; RELEASE SAVEPOINT a; COMMIT; "
     "BEGIN; DELETE FROM m; DELETE FROM t; ROLLBACK; BEGIN; DELETE FROM m; "
     "UPDATE t SET body = REPEAT('x', 40000); COMMIT; INSERT INTO log SELECT n FROM m; "
     "DROP TABLE m; SELECT RELEASE_ALL_LOCKS()",
     true},
    {"DeadlockVictim",
     "CREATE TEMPORARY TABLE m (n INT); BEGIN; INSERT INTO m VALUES (1); "
     "UPDATE t SET n = 7 WHERE id = 1; other: BEGIN; "
     "other: INSERT INTO log SELECT 0 FROM (VALUES (1), (2), (3), (4), (5), (6)) AS v; "
     "other: UPDATE t SET n = 0 WHERE id = 2; other: UPDATE t SET n = 0 WHERE id = 1; "
     "UPDATE t SET n = 7 WHERE id = 2; other: ROLLBACK; INSERT INTO log SELECT n FROM m; COMMIT",
     true},
};

// One run of a script, in a new database.
class ScriptRun {
 public:
  explicit ScriptRun(FaultyAccount& account) : account_(account) {
    observer_.execute("DROP DATABASE IF EXISTS d");
    observer_.execute("CREATE DATABASE d");
    for (ResumingClient* client : {&observer_, &client_, &other_}) {
      client->execute("USE d");
    }
    observer_.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)");
    observer_.execute("CREATE TABLE log (n INT)");
    EXPECT_EQ(observer_.execute("INSERT INTO t (id, n) VALUES (1, 1), (2, 2)").error_code, 0);
  }

  // The fault falls before the step at `step_index`, or else before the first later one at which a
  // fence is possible.
  void schedule_fault(const Fault& fault, std::size_t step_index) {
    fault_ = fault;
    remaining_step_count_ = step_index;
  }

  bool is_fault_pending() const { return fault_.has_value(); }

  ClientReply execute(std::string_view statement) {
    if (statement.starts_with(kOtherPrefix)) {
      other_reply_ = {};
      start_other_statement(statement.substr(kOtherPrefix.size()));
      return {};
    }
    step_callback = [this] { count_step(); };
    ClientReply reply = client_.execute(statement);
    step_callback = nullptr;
    return reply;
  }

  // Ends the script's session first.
  std::string read_stored_rows() {
    client_.close_session();
    other_reply_ = {};
    other_.close_session();
    return observer_.execute("SELECT * FROM t").packets +
           observer_.execute("SELECT * FROM log ORDER BY n").packets;
  }

 private:
  void start_other_statement(std::string_view statement) {
    const std::uint64_t wait_count = account_.get_owner()->get_statistics().lock_wait_count;
    other_reply_ = std::async(std::launch::async, [=, this] { return other_.execute(statement); });
    wait_for_other_client(wait_count);
  }

  // Returns when its statement has ended or waits for a lock.
  void wait_for_other_client(std::uint64_t initial_wait_count) {
    while (other_reply_.valid() && other_reply_.wait_for(1ms) != std::future_status::ready &&
           account_.get_owner()->get_statistics().lock_wait_count == initial_wait_count) {
    }
  }

  void count_step() {
    if (remaining_step_count_ > 0) {
      --remaining_step_count_;
    } else if (fault_ && (fault_->owner_change != OwnerChange::kMove || account_.try_move())) {
      inject_fault(*std::exchange(fault_, std::nullopt));
    }
  }

  void inject_fault(const Fault& fault) {
    if (fault.owner_change == OwnerChange::kTakeover) {
      account_.take_over();
    }
    if (fault.loses_reply) {
      client_.lose_reply();
    }
    if (fault.owner_change == OwnerChange::kNone) {
      client_.cancel_attempt();
    } else {
      wait_for_other_client(0);
    }
  }

  static inline std::uint64_t last_id_ = 0;
  FaultyAccount& account_;
  ResumingClient observer_{account_, ++last_id_};
  ResumingClient other_{account_, ++last_id_};
  std::future<ClientReply> other_reply_;
  ResumingClient client_{account_, ++last_id_};
  std::optional<Fault> fault_;
  std::size_t remaining_step_count_ = 0;
};

class StatementStepsTest : public testing::TestWithParam<std::tuple<Script, Fault>> {
 protected:
  void SetUp() override {
    for (std::size_t count = 0; count <= statements_.size(); ++count) {
      ScriptRun run(account_);
      expected_replies_.clear();
      for (const std::string& statement : std::span(statements_).first(count)) {
        expected_replies_.push_back(run.execute(statement));
      }
      expected_rows_.push_back(run.read_stored_rows());
    }
  }

  void check_run(ScriptRun& run) {
    for (std::size_t index = 0; index < statements_.size(); ++index) {
      const ClientReply reply = run.execute(statements_[index]);
      // A loss can coincide with a deadlock, and takes the temporary tables too.
      const bool may_be_loss =
          allows_loss() && !run.is_fault_pending() && reply.error_code == kTransactionLost.code;
      if (may_be_loss || reply != expected_replies_[index]) {
        return check_loss(run, index, reply);
      }
    }
    EXPECT_EQ(run.read_stored_rows(), expected_rows_.back());
  }

  const Script script_ = std::get<0>(GetParam());
  const Fault fault_ = std::get<1>(GetParam());
  FaultyAccount account_;

 private:
  bool allows_loss() const {
    return script_.may_be_lost && (fault_.loses_reply || fault_.owner_change != OwnerChange::kMove);
  }

  void check_loss(ScriptRun& run, std::size_t index, const ClientReply& reply) {
    SCOPED_TRACE(statements_[index]);
    ASSERT_TRUE(allows_loss()) << "error_code=" << reply.error_code
                               << " is_closed=" << reply.is_closed;
    const std::string rows = run.read_stored_rows();
    if (!reply.is_closed) {
      EXPECT_EQ(reply.error_code, kTransactionLost.code);
    }
    if (!reply.is_closed || rows != expected_rows_[index + 1]) {
      EXPECT_EQ(rows, expected_rows_[index]);
    }
  }

  const std::vector<std::string> statements_ =
      absl::StrSplit(std::string(script_.statements), "; ");
  std::vector<ClientReply> expected_replies_;
  std::vector<std::string> expected_rows_;  // By the number of statements that have run.
};

TEST_P(StatementStepsTest, RepliesAndRowsAreTrue) {
  for (std::size_t step_index = 0; !HasFailure(); ++step_index) {
    SCOPED_TRACE(fmt::format("step_index={}", step_index));
    ScriptRun run(account_);
    run.schedule_fault(fault_, step_index);
    check_run(run);
    if (run.is_fault_pending()) {
      break;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, StatementStepsTest,
                         testing::Combine(testing::ValuesIn(kScripts), testing::ValuesIn(kFaults)),
                         [](const auto& test) {
                           return fmt::format("{}_{}", std::get<0>(test.param).name,
                                              std::get<1>(test.param).name);
                         });

}  // namespace
}  // namespace tenantdb::mysql
