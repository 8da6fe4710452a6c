#include "mysql/owner/kill_table.h"

#include <gtest/gtest.h>

#include "unit/mysql_failover/faulty_account.h"

namespace tenantdb::mysql {
namespace {

constexpr AccountId kAccount{1};
constexpr AccountId kOtherAccount{2};
constexpr txn::SessionId kSession{11};
constexpr txn::SessionId kOtherSession{12};
constexpr std::uint64_t kConnectionId = 7;

// The parameter is whether kills are committed. Otherwise the disk is full.
class KillTableTest : public testing::TestWithParam<bool> {
 protected:
  KillTableTest() { account_.set_disk_full(!GetParam()); }

  // Without `statement_number`, it is a KILL CONNECTION.
  void kill_session(std::optional<std::uint64_t> statement_number) {
    const sql::KillTarget target{kSession, statement_number};
    const Result<void> result = sql::revoke_target(
        *account_.get_owner(),
        {.connection_id = kConnectionId, .is_query_only = statement_number.has_value()}, target,
        std::nullopt);
    ASSERT_EQ(result.ok(), GetParam());
    if (!result.ok()) {
      table_.add_uncommitted_kill(kAccount, target);
    }
  }

  KillOrder find_order(std::uint64_t statement_number, txn::SessionId session = kSession,
                       AccountId account = kAccount) {
    return table_
        .find_order(account, *account_.get_owner(),
                    {.session_id = session,
                     .connection_id = kConnectionId,
                     .login_name = FaultyAccount::kLoginName,
                     .statement_number = statement_number})
        .value();
  }

  FaultyAccount account_;
  KillTable table_{account_.get_runtime()};
};

TEST_P(KillTableTest, KillOfAQueryEndsWithItsStatement) {
  EXPECT_EQ(find_order(2), KillOrder::kNone);
  kill_session(2);
  EXPECT_EQ(find_order(1), KillOrder::kNone);
  EXPECT_EQ(find_order(2), KillOrder::kQuery);
  EXPECT_EQ(find_order(2), KillOrder::kQuery);  // A session may be resumed more than once.
  EXPECT_EQ(find_order(3), KillOrder::kNone);
}

TEST_P(KillTableTest, DelayedKillOfAnEarlierStatementKeepsTheLaterKill) {
  kill_session(5);
  kill_session(4);
  EXPECT_EQ(find_order(5), KillOrder::kQuery);
}

TEST_P(KillTableTest, KillOfAConnectionAppliesToEveryStatement) {
  kill_session(1);
  kill_session(std::nullopt);
  kill_session(2);
  for (const std::uint64_t statement_number : {1, 2, 3}) {
    EXPECT_EQ(find_order(statement_number), KillOrder::kConnection);
  }
}

TEST_P(KillTableTest, KillDoesNotAffectAnotherSession) {
  kill_session(1);
  kill_session(std::nullopt);
  EXPECT_EQ(find_order(1, kOtherSession), KillOrder::kNone);
}

INSTANTIATE_TEST_SUITE_P(Commit, KillTableTest, testing::Bool());

using CommittedKillTest = KillTableTest;

TEST_P(CommittedKillTest, LaterOwnersHaveTheKill) {
  kill_session(1);
  ASSERT_TRUE(account_.try_move());
  EXPECT_EQ(find_order(1), KillOrder::kQuery);
  account_.take_over();
  EXPECT_EQ(find_order(1), KillOrder::kQuery);
  EXPECT_EQ(find_order(2), KillOrder::kNone);
}

TEST_P(CommittedKillTest, StrongerOrderAppliesIfOnlyOneKillIsCommitted) {
  kill_session(1);
  table_.add_uncommitted_kill(kAccount, {kSession, std::nullopt});
  EXPECT_EQ(find_order(1), KillOrder::kConnection);
  EXPECT_EQ(find_order(1, kSession, kOtherAccount), KillOrder::kQuery);
}

INSTANTIATE_TEST_SUITE_P(Commit, CommittedKillTest, testing::Values(true));

}  // namespace
}  // namespace tenantdb::mysql
