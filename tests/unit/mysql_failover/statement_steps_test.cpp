// Injects each kind of fault at each step of each statement of a script, and compares the replies
// and the stored rows with those of a run without a fault.

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <deque>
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
  // Commands are separated by "; ", and the statements of one by ";". A second client runs those
  // that start with kOtherPrefix, without faults. One that must fail ends with "#" and the error.
  std::string_view statements;
  // Whether a fault other than a plain move may end it with error 1213 or a closed connection.
  bool may_be_lost = false;
  // Whether such a fault may make the other client the deadlock's victim.
  bool may_survive_deadlock = false;
  // Whether the connection may close between the last statement's implicit commit and its own.
  bool may_end_after_implicit_commit = false;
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
     "UPDATE t SET n = n; INSERT INTO t (id) VALUES (1) #1062; DELETE FROM t LIMIT 1 RETURNING n; "
     "INSERT INTO log VALUES (@v), (LAST_INSERT_ID()); UPDATE t SET body = REPEAT('x', 40000) "
     "#1114"},
    {"UpsertsAndJoins",
     "INSERT INTO t (id, n) VALUES (1, 0), (3, 3) ON DUPLICATE KEY UPDATE n = n + 1; "
     "REPLACE INTO t (id, n) SELECT id + 1, n + 1 FROM t; INSERT IGNORE INTO t (id) VALUES (1), "
     "(9); "
     "SHOW WARNINGS; INSERT INTO log SELECT id FROM t; "
     "UPDATE t JOIN log ON log.n = t.id SET t.n = t.n + 1; "
     "DELETE t, log FROM t JOIN log ON log.n = t.id WHERE t.id > 3"},
    {"ForeignKeys",
     "CREATE TABLE u (id INT, FOREIGN KEY (id) REFERENCES t (id) ON UPDATE CASCADE); "
     "INSERT INTO u VALUES (1); BEGIN; UPDATE t SET id = id + 10; INSERT INTO u VALUES (1) #1452; "
     "DELETE FROM t #1451; COMMIT"},
    // A lost attempt may leave a gap, so only the distances between the values are compared.
    {"GeneratedIds",
     "CREATE TABLE g (id INT AUTO_INCREMENT PRIMARY KEY, n INT); "
     "INSERT INTO g (n) SELECT n FROM t RETURNING n; "
     "INSERT INTO log SELECT MAX(id) - LAST_INSERT_ID() FROM g; BEGIN; "
     "INSERT INTO g (n) VALUES (3), (4), (5) RETURNING n; SET @first = LAST_INSERT_ID(); COMMIT; "
     "INSERT INTO log SELECT MAX(id) - @first + 10 * SUM(n) FROM g"},
    {"MultipleStatements",
     "UPDATE t SET n = n + 1;SELECT n FROM t;UPDATE t SET n = n * 2; "
     "BEGIN;UPDATE t SET n = n + 1;DELETE FROM t LIMIT 1 RETURNING n;COMMIT;DO 0; "
     "UPDATE t SET n = n + 1;INSERT INTO t (id) VALUES (2);DELETE FROM t #1062"},
    {"LoadData",
     "LOAD DATA LOCAL INFILE 'rows' INTO TABLE log; BEGIN; "
     "LOAD DATA LOCAL INFILE 'rows' REPLACE INTO TABLE t (id); COMMIT"},
    {"IsolationLevels",
     "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; DELETE FROM t WHERE n = 1; "
     "SELECT id FROM t FOR UPDATE SKIP LOCKED; COMMIT; "
     "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN; SELECT n FROM t; "
     "UPDATE t SET n = n + 1; START TRANSACTION READ ONLY; DELETE FROM t #1792; "
     "ROLLBACK AND CHAIN; DELETE FROM t #1792"},
    {"Transactions",
     "BEGIN; INSERT INTO log VALUES (1); UPDATE log SET n = 2; SELECT * FROM log FOR UPDATE; "
     "COMMIT AND CHAIN; DELETE FROM t; ROLLBACK; START TRANSACTION WITH CONSISTENT SNAPSHOT; "
     "UPDATE t SET n = n + 1; INSERT INTO t (id) VALUES (1) #1062; BEGIN; SET autocommit = 0; "
     "UPDATE t SET n = n + 1; SET autocommit = 1"},
    {"Savepoints",
     "BEGIN; SAVEPOINT a; UPDATE t SET n = n + 1; RELEASE SAVEPOINT a; SAVEPOINT b; DELETE FROM t; "
     "ROLLBACK TO b; RELEASE SAVEPOINT b; RELEASE SAVEPOINT b #1305; COMMIT"},
    {"EmptyAndFailedCommits",
     "BEGIN; COMMIT; BEGIN; SELECT n FROM t FOR UPDATE; COMMIT; BEGIN; UPDATE t SET n = n + 1; "
     "UPDATE t SET n = n - 1; COMMIT; BEGIN; UPDATE t SET body = REPEAT('x', 40000); "
     "COMMIT #1114; SELECT * FROM t"},
    {"SchemaChanges",
     "BEGIN; UPDATE t SET n = n + 1; CREATE TABLE u SELECT n FROM t; ALTER TABLE t ADD m INT; "
     "CREATE INDEX by_n ON t (n); DROP TABLE log; RENAME TABLE u TO log; TRUNCATE t"},
    {"ViewsAndMaintenance",
     "CREATE VIEW u AS SELECT n FROM t; UPDATE u SET n = n + 1; DROP VIEW u; "
     "ALTER TABLE t MODIFY n BIGINT; CHECK TABLE t; ANALYZE TABLE t; OPTIMIZE TABLE t; "
     "CHECKSUM TABLE t; ALTER DATABASE d CHARACTER SET latin1; DROP DATABASE d; "
     "SELECT DATABASE(); CREATE DATABASE d; USE d"},
    {"Logins",
     "BEGIN; UPDATE t SET n = n + 1; CREATE USER reader; GRANT SELECT ON d.* TO reader; "
     "ALTER USER reader IDENTIFIED BY 'secret'; REVOKE SELECT ON d.* FROM reader; "
     "DROP USER reader"},
    {"SessionSettings",
     "SET @v = 1; SET @v = @v + (SELECT MAX(n) FROM t); PREPARE p FROM 'INSERT INTO log VALUES "
     "(?)'; "
     "EXECUTE p USING @v; DEALLOCATE PREPARE p; SHOW COLUMNS FROM t"},
    {"AccountDefaults",
     "SET GLOBAL lock_wait_timeout = 100; "
     "SET GLOBAL lock_wait_timeout = @@global.lock_wait_timeout + 1, "
     "@v = @@global.lock_wait_timeout; SELECT @v, @@global.lock_wait_timeout; "
     "SET autocommit = 0; UPDATE t SET n = n + 1; "
     "SET GLOBAL lock_wait_timeout = @@global.lock_wait_timeout + 1, SESSION autocommit = 1; "
     "SELECT @@global.lock_wait_timeout"},
    {"AccountDefaultsInTransaction",
     "SET GLOBAL lock_wait_timeout = 100; BEGIN; UPDATE t SET n = n + 1; "
     "SET GLOBAL lock_wait_timeout = @@global.lock_wait_timeout + 1; "
     "SELECT @@global.lock_wait_timeout",
     true},
    {"StreamedResults",
     "SELECT REPEAT('x', 20000), IS_FREE_LOCK(a.id + b.id + c.id) FROM t a, t b, t c; "
     "SET autocommit = 0; "
     "SELECT REPEAT('x', 20000), IS_FREE_LOCK(a.id + b.id + c.id) FROM t a, t b, t c"},
    {"NamedLocks",
     "SELECT GET_LOCK('a', 0); INSERT INTO log VALUES (GET_LOCK('b', 0) + RELEASE_LOCK('a')); "
     "BEGIN; "
     "INSERT INTO t (id) VALUES (3), (GET_LOCK('c', 0)) #1062; UPDATE t SET n = n + 1; COMMIT; "
     "SELECT RELEASE_ALL_LOCKS()",
     true},
    {"ImplicitCommitUnderNamedLock",
     "DO GET_LOCK('a', 0); BEGIN; UPDATE t SET n = n + 1; CREATE TABLE u (a INT)", true, false,
     /*may_end_after_implicit_commit=*/true},
    {"NamedLocksInAssignments",
     "SET autocommit = 0; UPDATE t SET n = n + 1; SET autocommit = 1, @a = GET_LOCK('a', 0); "
     "SELECT RELEASE_ALL_LOCKS(); DO GET_LOCK('a', 0); SET autocommit = 0; UPDATE t SET n = n + 1; "
     "SET autocommit = 1, @a = RELEASE_LOCK('a') + (SELECT MAX(n) FROM t); SELECT @a",
     true},
    {"NamedLocksInPrefixesAndArguments",
     "SET STATEMENT div_precision_increment = GET_LOCK('a', 0) FOR UPDATE t SET n = n + 1; "
     "SELECT RELEASE_ALL_LOCKS(); "
     "EXECUTE IMMEDIATE 'UPDATE t SET n = n + ?' USING GET_LOCK('a', 0); "
     "SELECT RELEASE_ALL_LOCKS(); CREATE TABLE u SELECT GET_LOCK('a', 0) AS n; "
     "SELECT RELEASE_ALL_LOCKS()",
     true},
    {"TableLocks",
     "SET autocommit = 0; UPDATE t SET n = n + 1; LOCK TABLES t WRITE; UPDATE t SET n = n + 1; "
     "LOCK TABLES log WRITE; INSERT INTO log VALUES (1); UNLOCK TABLES; SELECT * FROM t",
     true},
    {"TemporaryTables",
     "CREATE TEMPORARY TABLE m SELECT n FROM t; BEGIN; INSERT INTO m VALUES (GET_LOCK('a', 0)); "
     "SAVEPOINT a; UPDATE m, t SET m.n = m.n + 1, t.n = t.n + 1; RELEASE SAVEPOINT a; COMMIT; "
     "BEGIN; DELETE FROM m; DELETE FROM t; ROLLBACK; BEGIN; DELETE FROM m; "
     "UPDATE t SET body = REPEAT('x', 40000); COMMIT #1114; INSERT INTO log SELECT n FROM m; "
     "DROP TABLE m; SELECT RELEASE_ALL_LOCKS()",
     true},
    {"Triggers",
     "CREATE TRIGGER b BEFORE UPDATE ON t FOR EACH ROW "
     "SET NEW.body = @v := NEW.n + IFNULL(@v, 0), div_precision_increment = "
     "@@div_precision_increment + 1; "
     "CREATE TRIGGER a AFTER UPDATE ON t FOR EACH ROW BEGIN INSERT INTO log VALUES (NEW.n);"
     "IF NEW.n = 9 THEN SIGNAL SQLSTATE '45000';END IF;END; "
     "UPDATE t SET n = n + 1; BEGIN; UPDATE t SET n = n + 1; UPDATE t SET n = n + 5 #1644; COMMIT; "
     "SELECT @v, @@div_precision_increment; DROP TRIGGER a"},
    {"Functions",
     "CREATE FUNCTION f() RETURNS INT BEGIN UPDATE t SET n = n + 1;RETURN (SELECT SUM(n) FROM "
     "t);END; "
     "SELECT f(); DO f(); SET @v = f(); SELECT f() + @v INTO @v; BEGIN; SELECT f(), @v; "
     "SET @v = f(); COMMIT; SET @v = f(), sql_notes = 0 #1235; SELECT @v"},
    {"FunctionWithSessionState",
     "CREATE FUNCTION f() RETURNS INT BEGIN DO GET_LOCK('a', 0);"
     "CREATE TEMPORARY TABLE m (n INT);INSERT INTO m VALUES (1);UPDATE t SET n = n + 1;RETURN "
     "1;END; "
     "BEGIN; SET @v = f(); COMMIT; SELECT RELEASE_ALL_LOCKS(), COUNT(*) FROM m",
     true},
    {"CommittingProcedure",
     "CREATE PROCEDURE p(INOUT total INT) BEGIN DECLARE v INT;"
     "DECLARE c CURSOR FOR SELECT id, REPEAT('x', 1000) FROM t;DECLARE EXIT HANDLER FOR NOT FOUND "
     "SELECT total;"
     "DECLARE CONTINUE HANDLER FOR 1062 SET total = total + 100;OPEN c;LOOP FETCH c INTO v, "
     "@padding;"
     "INSERT INTO log VALUES (v + total);START TRANSACTION;UPDATE t SET n = n + v;"
     "SELECT SUM(n) + total INTO total FROM t;INSERT INTO t (id) VALUES (1);SELECT n FROM t;"
     "IF v = 1 THEN COMMIT;ELSE ROLLBACK;END IF;END LOOP;END; "
     "SET @v = 0;CALL p(@v);SELECT @v, ROW_COUNT()"},
    {"CallWithWritingFunctions",
     "CREATE FUNCTION f() RETURNS INT BEGIN UPDATE t SET n = n + 1;RETURN (SELECT SUM(n) FROM "
     "t);END; "
     "CREATE PROCEDURE p(v INT) INSERT INTO log VALUES (v); "
     "BEGIN NOT ATOMIC DECLARE v INT DEFAULT (SELECT MAX(n) FROM t);DECLARE c CURSOR FOR SELECT "
     "f();"
     "SET v = v + f();SET @v = f();IF f() > v THEN CALL p(f());END IF;OPEN c;FETCH c INTO v;"
     "SELECT f(), v, @v;END"},
    {"CallWithSchemaChangesAndDynamicSql",
     "CREATE PROCEDURE p(v INT, OUT w INT) BEGIN INSERT INTO log VALUES (v);SET w = v + 1;END; "
     "BEGIN NOT ATOMIC START TRANSACTION;UPDATE t SET n = n + 1;CREATE TABLE u SELECT n FROM t;"
     "PREPARE q FROM 'CALL p(?, ?)';EXECUTE q USING 1, @v;ALTER TABLE u ADD m INT;"
     "EXECUTE IMMEDIATE 'UPDATE u SET m = ?' USING @v;"
     "FOR i IN 1..2 DO SET GLOBAL lock_wait_timeout = 100 * i, @v = @v + "
     "@@global.lock_wait_timeout;END FOR;"
     "SELECT @v;INSERT INTO t (id) VALUES (1);END #1062"},
    {"CallWithinTransaction",
     "SET autocommit = 0; UPDATE t SET n = n + 1; "
     "FOR i IN 1..2 DO SAVEPOINT s;INSERT INTO log VALUES (i);SET @v = (SELECT SUM(n) FROM log);"
     "IF i = 1 THEN ROLLBACK TO s;END IF;SELECT REPEAT('x', 20000) FROM t a, t b;END FOR; "
     "BEGIN NOT ATOMIC UPDATE t SET n = n + @v;COMMIT AND CHAIN;DELETE FROM log;END; ROLLBACK"},
    {"DeadlockVictim",
     "CREATE TEMPORARY TABLE m (n INT); BEGIN; INSERT INTO m VALUES (1); "
     "UPDATE t SET n = 7 WHERE id = 1; other: BEGIN; "
     "other: INSERT INTO log SELECT 0 FROM (VALUES (1), (2), (3), (4), (5), (6)) AS v; "
     "other: UPDATE t SET n = 0 WHERE id = 2; other: UPDATE t SET n = 0 WHERE id = 1; "
     "UPDATE t SET n = 7 WHERE id = 2 #1213; other: ROLLBACK; "
     "INSERT INTO log SELECT n FROM m; COMMIT",
     true},
    {"DeadlockVictimWithoutSessionState",
     "BEGIN; UPDATE t SET n = 7 WHERE id = 1; other: BEGIN; "
     "other: INSERT INTO log SELECT 0 FROM (VALUES (1), (2), (3), (4), (5), (6)) AS v; "
     "other: UPDATE t SET n = 0 WHERE id = 2; other: UPDATE t SET n = 0 WHERE id = 1;ROLLBACK; "
     "UPDATE t SET n = 7 WHERE id = 2 #1213; INSERT INTO log VALUES (1); COMMIT",
     true, /*may_survive_deadlock=*/true},
};

// One run of a script, in a new database.
class ScriptRun {
 public:
  explicit ScriptRun(FaultyAccount& account) : account_(account) {
    observer_.execute("DROP DATABASE IF EXISTS d");
    observer_.execute("DROP USER IF EXISTS reader");
    observer_.execute("CREATE DATABASE d");
    for (ResumingClient* client : {&observer_, &client_, &other_}) {
      client->execute("USE d");
    }
    observer_.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)");
    observer_.execute("CREATE TABLE log (n INT)");
    EXPECT_EQ(observer_.execute("INSERT INTO t (id, n) VALUES (1, 1), (2, 2)").error_code, 0);
  }

  // The fault falls before the step at `step_index`, or else before the first later one at which a
  // fence is possible. The steps of a second fault count from the first, within that command.
  void schedule_fault(const Fault& fault, std::size_t step_index) {
    faults_.push_back({fault, step_index});
  }

  std::size_t get_injected_count() const { return injected_count_; }
  // Whether a fault other than a plain move has been injected.
  bool has_failure() const { return has_failure_; }

  ClientReply execute(std::string_view statement) {
    if (statement.starts_with(kOtherPrefix)) {
      other_reply_ = {};
      start_other_statement(statement.substr(kOtherPrefix.size()));
      return {};
    }
    step_callback = [this] { count_step(); };
    ClientReply reply = client_.execute(statement);
    step_callback = nullptr;
    if (injected_count_ > 0) {
      faults_.clear();
    }
    return reply;
  }

  // Ends the script's session first.
  std::string read_stored_rows() {
    client_.close_session();
    other_reply_ = {};
    other_.close_session();
    std::string rows;
    for (const char* query : {"SELECT * FROM t", "SELECT * FROM log ORDER BY n", "SELECT * FROM u",
                              "SHOW TABLES", "SHOW CREATE TABLE t", "SHOW GRANTS FOR reader"}) {
      rows += observer_.execute(query).packets;
    }
    return rows;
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
    if (faults_.empty()) {
      return;
    }
    auto& [fault, remaining_step_count] = faults_.front();
    if (remaining_step_count > 0) {
      --remaining_step_count;
    } else if (fault.owner_change != OwnerChange::kMove || account_.try_move()) {
      inject_fault(fault);
      faults_.pop_front();
      ++injected_count_;
    }
  }

  void inject_fault(const Fault& fault) {
    has_failure_ |= fault.loses_reply || fault.owner_change != OwnerChange::kMove;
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
  std::deque<std::pair<Fault, std::size_t>> faults_;
  std::size_t injected_count_ = 0;
  bool has_failure_ = false;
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
    for (std::size_t index = 0; index < statements_.size(); ++index) {
      const std::string& statement = statements_[index];
      const std::size_t offset = statement.find('#');
      EXPECT_EQ(expected_replies_[index].error_code,
                offset == std::string::npos ? 0 : std::stoi(statement.substr(offset + 1)))
          << statement;
    }
  }

  void check_run(ScriptRun& run) {
    for (std::size_t index = 0; index < statements_.size(); ++index) {
      const ClientReply reply = run.execute(statements_[index]);
      if (script_.may_survive_deadlock && allows_loss(run) && !reply.is_closed &&
          reply.error_code == 0 && expected_replies_[index].error_code == kTransactionLost.code) {
        return check_deadlock_survivor(run, index);
      }
      // A loss can coincide with a deadlock, and takes the temporary tables too.
      const bool may_be_loss = allows_loss(run) && reply.error_code == kTransactionLost.code;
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
  bool allows_loss(const ScriptRun& run) const { return script_.may_be_lost && run.has_failure(); }

  // All of the survivor's writes must be stored.
  void check_deadlock_survivor(ScriptRun& run, std::size_t index) {
    for (const std::string& statement : std::span(statements_).subspan(index + 1)) {
      EXPECT_EQ(run.execute(statement).error_code, 0) << statement;
    }
    const std::string rows = run.read_stored_rows();
    ScriptRun control(account_);
    for (const std::string& statement : statements_) {
      if (!statement.starts_with(kOtherPrefix)) {
        control.execute(statement);
      }
    }
    EXPECT_EQ(rows, control.read_stored_rows());
  }

  void check_loss(ScriptRun& run, std::size_t index, const ClientReply& reply) {
    SCOPED_TRACE(statements_[index]);
    ASSERT_TRUE(allows_loss(run)) << "error_code=" << reply.error_code
                                  << " is_closed=" << reply.is_closed;
    const std::string rows = run.read_stored_rows();
    if (!reply.is_closed) {
      EXPECT_EQ(reply.error_code, kTransactionLost.code);
    }
    if (!reply.is_closed || expected_rows_[index] == expected_rows_[index + 1]) {
      EXPECT_EQ(rows, expected_rows_[index]);
    } else if (rows != expected_rows_[index] && rows != expected_rows_[index + 1]) {
      ASSERT_TRUE(script_.may_end_after_implicit_commit && index + 1 == statements_.size());
      EXPECT_EQ(rows, read_rows_after_implicit_commit(index));
    }
  }

  std::string read_rows_after_implicit_commit(std::size_t index) {
    ScriptRun run(account_);
    for (const std::string& statement : std::span(statements_).first(index)) {
      run.execute(statement);
    }
    run.execute("COMMIT");
    return run.read_stored_rows();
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
    if (run.get_injected_count() == 0) {
      break;
    }
  }
}

// The second fault hits the resumption, the replay or the repeated statement. All combinations
// would take minutes, so its kind rotates and its steps are sampled.
TEST_P(StatementStepsTest, RepliesAndRowsAreTrueAfterASecondFault) {
  constexpr std::size_t kStride = 4;
  for (std::size_t step_index = 0, distance = 0; !HasFailure();) {
    SCOPED_TRACE(fmt::format("step_index={} distance={}", step_index, distance));
    ScriptRun run(account_);
    run.schedule_fault(fault_, step_index);
    run.schedule_fault(kFaults[(step_index + distance) % std::size(kFaults)], distance);
    distance += kStride;
    check_run(run);
    if (run.get_injected_count() == 0) {
      break;
    }
    if (run.get_injected_count() == 1) {
      distance = ++step_index % kStride;
    }
  }
}

TEST(RestartedStatementTest, InsertSelectGetsConsecutiveIds) {
  FaultyAccount account;
  ResumingClient other(account, UINT32_MAX);
  ResumingClient client(account, UINT32_MAX - 1);
  other.execute("CREATE DATABASE d");
  bool has_moved = true;
  for (std::size_t step_index = 0; std::exchange(has_moved, false); ++step_index) {
    SCOPED_TRACE(fmt::format("step_index={}", step_index));
    other.execute("CREATE OR REPLACE TABLE d.g (id INT AUTO_INCREMENT PRIMARY KEY, n INT)");
    std::size_t step_count = 0;
    step_callback = [&] {
      if (step_count++ >= step_index && !has_moved && account.try_move()) {
        has_moved = true;
        EXPECT_EQ(other.execute("INSERT INTO d.g (n) VALUES (0)").error_code, 0);
      }
    };
    EXPECT_EQ(client.execute("INSERT INTO d.g (n) SELECT 1 FROM (VALUES (1), (2), (3), (4)) AS v")
                  .error_code,
              0);
    step_callback = nullptr;
    const ClientReply reply = client.execute(
        "SELECT GROUP_CONCAT(id - LAST_INSERT_ID() ORDER BY id) FROM d.g WHERE n = 1");
    ASSERT_THAT(reply.packets, testing::HasSubstr("0,1,2,3"));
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
