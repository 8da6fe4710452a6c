#include "mysql/confirmation_need.h"

#include <gtest/gtest.h>

namespace tenantdb::mysql {
namespace {

TEST(ConfirmationNeedTest, FollowsTheStatementAndTheSession) {
  using enum ConfirmationNeed;
  const SessionSummary idle;
  const SessionSummary locking{.status = {.has_session_state = true}};
  const SessionSummary manual{.status = {.is_autocommit = false}};
  const SessionSummary lost{.status = {.is_in_transaction = true}};
  const SessionSummary reading{.status = lost.status, .transaction_id = TransactionId{1}};
  const SessionSummary writing{.status = {.is_in_transaction = true, .has_writes = true},
                               .transaction_id = TransactionId{1}};
  const struct {
    std::string_view text;
    const SessionSummary& session;
    ConfirmationNeed need;
  } rows[] = {
      {"SELECT 1", idle, kLikely},
      {"", idle, kLikely},
      {"/* unterminated BEGIN", idle, kLikely},
      {" /* page */ insert INTO t VALUES ()", idle, kUnlikely},
      {"UPDATE t SET n = 1", manual, kLikely},
      {"DELETE FROM t", writing, kLikely},
      {"KILL 7", idle, kUnlikely},
      {"begin; SELECT 1", idle, kOnlyOnError},
      {"START\nTRANSACTION /**/ ", idle, kOnlyOnError},
      {"START TRANSACTION WITH CONSISTENT SNAPSHOT", idle, kLikely},
      {"START TRANSACTION /*!40100 WITH CONSISTENT SNAPSHOT */", idle, kLikely},
      {"START TRANSACTION /*M! WITH CONSISTENT SNAPSHOT */", idle, kLikely},
      {"START TRANSACTION -- comment\nWITH CONSISTENT SNAPSHOT", idle, kLikely},
      {"BEGIN NOT ATOMIC SELECT 1; END", idle, kLikely},
      {"begin_label: BEGIN END", idle, kLikely},
      {"BEGIN", locking, kLikely},
      {"BEGIN", reading, kLikely},
      {"COMMIT", idle, kOnlyOnError},
      {"COMMIT", reading, kLikely},
      {"COMMIT", writing, kUnlikely},
      {"ROLLBACK", writing, kOnlyOnError},
      {"ROLLBACK", lost, kLikely},
      {"ROLLBACK TO a", writing, kLikely},
  };
  for (const auto& row : rows) {
    EXPECT_EQ(predict_confirmation_need({.text = row.text}, row.session), row.need) << row.text;
  }
  EXPECT_EQ(predict_confirmation_need({RequestKind::kUseDatabase, "begin"}, idle), kLikely);
}

}  // namespace
}  // namespace tenantdb::mysql
