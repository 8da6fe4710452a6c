#include <gtest/gtest.h>

#include "sql/types/collation.h"
#include "sql/types/weight_table.h"

namespace tenantdb::sql {
namespace {

TEST(CollationTest, ComparesByFrozenWeights) {
  const Collation& general = *find_collation("utf8mb4_general_ci");
  const Collation& unicode = *find_collation("utf8mb4_unicode_520_ci");
  EXPECT_EQ(general.compare("é", "E"), 0);
  EXPECT_NE(general.compare("ß", "ss"), 0);
  EXPECT_EQ(unicode.compare("ß", "ss"), 0);
  EXPECT_EQ(general.compare("🍮", "🍺"), 0);
  EXPECT_NE(unicode.compare("🍮", "🍺"), 0);
}

// The fast paths rely on this.
TEST(CollationTest, PrintableAsciiHasOneWeightAboveZero) {
  for (const Collation& collation : list_collations()) {
    if (collation.weights != nullptr && collation.weights->base != nullptr) continue;
    for (char32_t character = '!'; character <= '~' && collation.weights != nullptr; ++character) {
      const CharacterWeights weights = collation.weights->get_weights(character);
      EXPECT_TRUE(weights.prefix.empty() && weights.last_weight != 0) << collation.name;
    }
  }
}

// Some code pages give a printable character the weight of the space.
TEST(CollationTest, KeysAreEqualWhenStringsAre) {
  for (const Collation& collation : list_collations()) {
    for (char character = '!'; character <= '~'; ++character) {
      const std::string text{'a', character, 'b'};
      std::string key;
      std::string spaced_key;
      collation.append_key(key, text);
      collation.append_key(spaced_key, "a b");
      EXPECT_EQ(key == spaced_key, collation.compare(text, "a b") == 0) << collation.name;
    }
  }
}

TEST(CollationTest, PadsWithSpaces) {
  EXPECT_EQ(find_collation("utf8mb4_bin")->compare("a", "a "), 0);
  EXPECT_LT(find_collation("utf8mb4_bin")->compare("a\t", "a"), 0);
  EXPECT_LT(find_collation("binary")->compare("a", "a "), 0);
  EXPECT_LT(find_collation("utf8mb4_0900_ai_ci")->compare("a", "a "), 0);
}

TEST(CollationTest, MatchesLikePatterns) {
  const Collation& collation = *find_collation("UTF8_general_ci");
  EXPECT_TRUE(collation.matches_like("É", "e"));
  EXPECT_TRUE(collation.matches_like("a_", "a\\_"));
  EXPECT_FALSE(collation.matches_like("ab", "a\\_"));
  EXPECT_TRUE(collation.matches_like("aébab", "%_B"));
  EXPECT_FALSE(collation.matches_like("a ", "a"));
  EXPECT_EQ(get_like_prefix("a\\%é_c", Charset::kUtf8mb4), "a%é");
}

TEST(CollationTest, LikeDoesNotBacktrackExponentially) {
  std::string pattern;
  for (int count = 0; count < 100; ++count) pattern += "%a";
  EXPECT_FALSE(find_collation("binary")->matches_like(std::string(1000, 'a'), pattern + "b"));
}

TEST(CharsetTest, ConvertsAndReportsTheFirstLoss) {
  Arena arena;
  EXPECT_EQ(convert_charset("€é", Charset::kUtf8mb4, Charset::kLatin1, arena).text, "\x80\xE9");
  EXPECT_EQ(convert_charset("\x80\xE9", Charset::kLatin1, Charset::kUtf8mb4, arena).text, "€é");
  const ConvertedText lossy = convert_charset("a🍮b", Charset::kUtf8mb4, Charset::kUtf8mb3, arena);
  EXPECT_EQ(lossy.text, "a?b");
  EXPECT_EQ(lossy.error_offset, 1);
}

TEST(CharsetTest, RejectsMalformedUtf8) {
  for (std::string_view text : {"a\xC0\x80", "a\xE2\x82", "a\xF4\x90\x80\x80", "a\x80"}) {
    EXPECT_EQ(get_valid_length(text, Charset::kUtf8mb4), 1);
  }
}

}  // namespace
}  // namespace tenantdb::sql
