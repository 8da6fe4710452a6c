#include "sql/parser/normalizer.h"

#include <gtest/gtest.h>

#include "sql/parser/parser.h"

namespace tenantdb::sql {
namespace {

std::string get_key(std::string_view text) {
  Arena arena;
  NormalizedStatement statement;
  return normalize_statement(text, {}, arena, statement) ? statement.key : "";
}

TEST(NormalizerTest, KeyDependsOnTheTypesOfLiteralsButNotOnTheirValues) {
  const std::string key = get_key("SELECT a1 FROM t WHERE b = 1 AND c = 'x'");
  EXPECT_NE(key, "");
  EXPECT_EQ(get_key("/* page */ SELECT a1 FROM t WHERE b = 234 AND c = \"it's\";"), key);
  EXPECT_NE(get_key("SELECT a2 FROM t WHERE b = 1 AND c = 'x'"), key);
  EXPECT_NE(get_key("SELECT a1 FROM t WHERE b = 1.0 AND c = 'x'"), key);
  EXPECT_NE(get_key("SELECT a1 FROM t WHERE b = '1' AND c = 'x'"), key);
}

TEST(NormalizerTest, TextCannotImitateAKey) {
  EXPECT_EQ(get_key(get_key("SELECT 1")), "");
}

TEST(NormalizerTest, SkipsWhatIsNotWorthCaching) {
  EXPECT_EQ(get_key("BEGIN"), "");
  EXPECT_EQ(get_key("SELECT 'a"), "");
  EXPECT_EQ(get_key("SELECT " + std::string(10'000, 'a')), "");
}

TEST(NormalizerTest, LiteralIndexesAgreeWithTheParser) {
  const std::string_view text = "SELECT CAST(? AS CHAR(3)) 'alias', 0x41, 'a\\nb'; SELECT 2";
  Arena arena;
  NormalizedStatement normalized;
  ASSERT_TRUE(normalize_statement(text, {}, arena, normalized));
  EXPECT_EQ(normalized.remaining_text, " SELECT 2");
  EXPECT_EQ(normalized.parameter_count, 1U);

  const ast::Query& query =
      *parse_statement(normalized.text, {}, arena).as<ast::SelectStatement>().query;
  const auto& literal = query.as<ast::Select>().items.back().expression->as<ast::Literal>();
  ASSERT_EQ(literal.literal_index, normalized.literals.size() - 1);
  EXPECT_EQ(normalized.literals.back().value, "a\nb");
  EXPECT_EQ(literal.value, "a\nb");
}

}  // namespace
}  // namespace tenantdb::sql
