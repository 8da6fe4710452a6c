#include <gtest/gtest.h>

#include "sql/access/logins.h"
#include "sql/error.h"

namespace tenantdb::sql {
namespace {

// A record of `format_version` in which all five limits are 0.
std::string make_zero_limits(char format_version) {
  return {0x08, format_version, 0x10, 0, 0x18, 0, 0x20, 0, 0x28, 0, 0x30, 0};
}

TEST(StoredLimitsTest, ZeroKeepsTheMeaningOfItsFormatVersion) {
  const AccountLimits first = decode_limits(make_zero_limits(1));
  EXPECT_EQ(first.max_connections, 0);
  EXPECT_EQ(first.max_query_memory_bytes, 0);
  EXPECT_EQ(first.max_statement_time, Duration::max());
  EXPECT_EQ(first.max_storage_bytes, txn::CommitLimits::kUnlimited);
  EXPECT_EQ(first.max_commits_per_second, txn::CommitLimits::kUnlimited);

  const AccountLimits second = decode_limits(make_zero_limits(2));
  EXPECT_EQ(second.max_statement_time, Duration::zero());
  EXPECT_EQ(second.max_storage_bytes, 0);
  EXPECT_EQ(second.max_commits_per_second, 0);

  EXPECT_THROW(decode_limits(make_zero_limits(3)), SqlError);
}

}  // namespace
}  // namespace tenantdb::sql
