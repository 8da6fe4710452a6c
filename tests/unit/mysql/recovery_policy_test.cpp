#include "mysql/gateway/recovery_policy.h"

#include <gtest/gtest.h>

namespace tenantdb::mysql {
namespace {

constexpr Recovery kRetry = Recovery::kRetry;
constexpr Recovery kAbort = Recovery::kAbort;
constexpr Recovery kDisconnect = Recovery::kDisconnect;

struct Case {
  std::string text;
  Recovery with_autocommit;
  Recovery without_autocommit;
  Recovery in_transaction;
};

TEST(RecoveryPolicy, NeverRepeatsWhatMayHaveTakenEffect) {
  const Case cases[] = {
      {"/* UPDATE */ (SELECT 1 FROM t FOR UPDATE);", kRetry, kRetry, kRetry},
      {"SET NAMES utf8, @autocommit = 1", kRetry, kRetry, kRetry},
      {"ROLLBACK", kRetry, kRetry, kRetry},
      {"COMMIT", kRetry, kRetry, kDisconnect},
      {"START TRANSACTION", kRetry, kRetry, kDisconnect},
      {"SET @a = 1, @@SESSION.AutoCommit = 1", kRetry, kRetry, kDisconnect},
      {"ROLLBACK TO a", kRetry, kRetry, kAbort},
      {"REPLACE t VALUES (1)", kDisconnect, kRetry, kAbort},
      {"/*!40101 DELETE FROM t */", kDisconnect, kRetry, kAbort},
      {"SELECT 1; COMMIT", kDisconnect, kDisconnect, kDisconnect},
      {"DROP TABLE t", kDisconnect, kDisconnect, kDisconnect},
      {"LOCK TABLES t READ", kDisconnect, kDisconnect, kDisconnect},
      {"SET PASSWORD = PASSWORD('a')", kDisconnect, kDisconnect, kDisconnect},
      {"EXECUTE statement", kDisconnect, kDisconnect, kDisconnect},
  };
  for (const Case& expected : cases) {
    SCOPED_TRACE(expected.text);
    sql::PreparedStatement statement{expected.text};
    for (const Request& request :
         {Request{.kind = RequestKind::kQuery, .text = expected.text},
          Request{.kind = RequestKind::kExecute, .statement = &statement}}) {
      EXPECT_EQ(choose_recovery(request, {}, false), expected.with_autocommit);
      EXPECT_EQ(choose_recovery(request, {.is_autocommit = false}, false),
                expected.without_autocommit);
      EXPECT_EQ(choose_recovery(request, {.is_in_transaction = true}, false),
                expected.in_transaction);
    }
  }
}

TEST(RecoveryPolicy, DoesNotRestartAResultThatTheClientIsReading) {
  EXPECT_EQ(choose_recovery({.text = "SELECT * FROM t"}, {}, true), kAbort);
}

TEST(RecoveryPolicy, FindsStatementBoundariesInTheSessionsDialect) {
  const Request request{.text = R"(SELECT '\'; DELETE FROM t -- ')"};
  EXPECT_EQ(choose_recovery(request, {}, false), kRetry);
  EXPECT_EQ(choose_recovery(request, {.has_no_backslash_escapes = true}, false), kDisconnect);
}

}  // namespace
}  // namespace tenantdb::mysql
