// Statements that lock rows on a new owner which cannot commit the receipt of its aborts.

#include <gtest/gtest.h>

#include "unit/mysql_failover/resuming_client.h"

namespace tenantdb::mysql {
namespace {

constexpr std::uint16_t kRolledBack = 1213;

class AbortReceiptTest : public testing::TestWithParam<const char*> {};

TEST_P(AbortReceiptTest, FailureLeavesNoWriteOrLock) {
  FaultyAccount account;
  ResumingClient client(account, 1);
  ResumingClient other(account, 2);
  for (const char* text : {"CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
                           "INSERT INTO d.t VALUES (1)"}) {
    ASSERT_EQ(other.execute(text).error_code, 0) << text;
  }
  const ClientReply expected_rows = other.execute("SELECT * FROM d.t");
  account.take_over();
  account.set_disk_full(true);
  ASSERT_EQ(client.execute("DO GET_LOCK('name', 0)").error_code, 0);
  ASSERT_EQ(client.execute("BEGIN").error_code, 0);
  EXPECT_EQ(client.execute(GetParam()).error_code, kRolledBack);
  account.set_disk_full(false);
  EXPECT_EQ(other.execute("SELECT * FROM d.t FOR UPDATE NOWAIT").error_code, 0);
  EXPECT_EQ(client.execute("COMMIT").error_code, 0);
  EXPECT_EQ(other.execute("SELECT * FROM d.t"), expected_rows);
}

INSTANTIATE_TEST_SUITE_P(Statements, AbortReceiptTest,
                         testing::Values("SELECT * FROM d.t FOR UPDATE", "DELETE FROM d.t",
                                         "INSERT INTO d.t VALUES (2), (1)",
                                         "LOCK TABLES d.t READ"));

}  // namespace
}  // namespace tenantdb::mysql
