#include "mysql/owner/slow_query.h"

#include <gtest/gtest.h>

namespace tenantdb::mysql {
namespace {

TEST(RedactStatement, RemovesLiteralsAndComments) {
  EXPECT_EQ(redact_statement("SELECT f(a.b, 1.5, x'41') /* secret */ FROM `t` -- secret", {}),
            "SELECT f(a.b, ?, ?) FROM `t`");
  EXPECT_EQ(redact_statement(R"(DO 1; CREATE USER a IDENTIFIED BY "se\"cret")", {}),
            "DO ?; CREATE USER a IDENTIFIED BY ?");
  EXPECT_EQ(redact_statement("ALTER USER a IDENTIFIED BY secret; DO b", {}),
            "ALTER USER a IDENTIFIED BY ?; DO b");
  // In gbk, the backtick and the backslash after 0xD5 are second bytes.
  EXPECT_EQ(redact_statement("DO `\xD5``, '\xD5\\', 'secret'", {}, sql::Charset::kGbk),
            "DO `誤`, ?, ?");
  EXPECT_EQ(redact_statement("SELECT 'unterminated secret", {}), "SELECT");
  EXPECT_EQ(redact_statement("SELECT " + std::string(5000, 'a'), {}).size(), 1024);
}

}  // namespace
}  // namespace tenantdb::mysql
