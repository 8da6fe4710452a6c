#include "sql/types/encoding.h"

#include <gtest/gtest.h>

#include <random>

#include "sql/error.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

int get_sign(int order) {
  return (order > 0) - (order < 0);
}

std::string make_key(Value value, const Type& type) {
  std::string key;
  append_key(key, value, type);
  return key;
}

// Checks every pair: keys order as values do, and no key is a proper prefix of another.
void check_key_order(const std::vector<Value>& values, const Type& type) {
  std::vector<std::string> keys;
  for (const Value value : values) keys.push_back(make_key(value, type));
  for (std::size_t left = 0; left < values.size(); ++left) {
    for (std::size_t right = 0; right < values.size(); ++right) {
      const int order = compare_values(values[left], values[right], type.collation);
      ASSERT_EQ(get_sign(keys[left].compare(keys[right])), get_sign(order))
          << "values " << left << " and " << right;
      ASSERT_EQ(keys[left].starts_with(keys[right]), order == 0);
    }
  }
}

std::vector<Value> make_exact_numbers(Arena& arena) {
  std::vector<Value> values = {Value(), Value::from_unsigned(UINT64_MAX),
                               Value::from_integer(INT64_MIN)};
  for (int bit = 0; bit < 63; bit += 7) {
    for (std::int64_t offset : {-1, 0, 1}) {
      values.push_back(Value::from_integer((1LL << bit) + offset));
      values.push_back(Value::from_integer(-(1LL << bit) + offset));
    }
  }
  for (const char* text : {"0.00", "0.001", "0.5", "0.50", "0.505", "1.0", "127.99", "1e28", "1e29",
                           "1e40", "1.5e40", "99999999999999999999999999999.5"}) {
    values.push_back(Value::from_decimal(Decimal::parse(text).number, arena));
    values.push_back(Value::from_decimal(Decimal::parse(text).number.negate(), arena));
  }
  return values;
}

TEST(KeyEncodingTest, OrdersIntegersAndDecimalsTogether) {
  Arena arena;
  check_key_order(make_exact_numbers(arena), make_decimal_type(65, 10));
}

TEST(KeyEncodingTest, OrdersDoubles) {
  std::vector<Value> values;
  for (double number : {-1e300, -1.0, -1e-300, -0.0, 0.0, 5e-324, 0.1, 1e300}) {
    values.push_back(Value::from_double(number));
  }
  check_key_order(values, make_floating_type());
}

TEST(KeyEncodingTest, OrdersStringsInEveryCollation) {
  const std::vector<std::string> characters = {"a", "A", "b", " ",      " ", "\t", {'\0'},
                                               "é", "ß", "s", "\u00A0", "я", "日", "🍮"};
  std::mt19937 random(1);
  for (const Collation& collation : list_collations()) {
    SCOPED_TRACE(collation.name);
    Arena arena;
    std::vector<Value> values;
    while (values.size() < 150) {
      std::string text;
      for (unsigned count = random() % 5; count > 0; --count) {
        text += characters[random() % characters.size()];
      }
      values.push_back(Value::from_string(
          arena.copy(convert_charset(text, Charset::kUtf8mb4, collation.charset, arena).text)));
    }
    check_key_order(values, make_string_type(TypeId::kText, collation));
  }
}

// Stored indexes depend on these bytes.
TEST(KeyEncodingTest, KeepsTheStoredFormat) {
  using namespace std::string_literals;
  const auto make_text_key = [](std::string_view collation) {
    return make_key(Value::from_string("aß "),
                    make_string_type(TypeId::kText, *find_collation(collation)));
  };
  EXPECT_EQ(make_key(Value::from_integer(300), make_integer_type(TypeId::kInt)), "\x82\x02\x58");
  EXPECT_EQ(make_text_key("utf8mb4_general_ci"),
            "\x01"
            "AS \x02");
  EXPECT_EQ(make_text_key("utf8mb4_unicode_ci"), "\x01\x8E\x33\x8F\xEA\x8F\xEA\x82\x09\x02");
  EXPECT_EQ(make_text_key("binary"),
            "\x01"
            "aß \0\x02"s);
}

TEST(ValueEncodingTest, RoundTripsAndRejectsEveryTruncation) {
  Arena arena;
  const std::string long_text(300, 'x');
  std::vector<Value> values = make_exact_numbers(arena);
  values.insert(values.end(),
                {Value::from_double(-0.1), Value::from_string(""), Value::from_string(long_text),
                 Value::from_datetime(1234567890123), Value::from_time(-5)});
  for (const Value value : values) {
    std::string bytes;
    append_value(bytes, value);
    std::string_view input = bytes;
    EXPECT_TRUE(are_identical(read_value(input, arena), value));
    EXPECT_TRUE(input.empty());
    for (std::size_t size = 1; size < bytes.size(); ++size) {
      input = std::string_view(bytes).substr(0, size);
      EXPECT_THROW(skip_values(input, 1), SqlError);
    }
  }
}

TEST(TypeEncodingTest, RoundTrips) {
  const Type type = make_member_type(TypeId::kSet, *find_collation("latin1_bin"), {"a", "b'"});
  std::string bytes;
  append_type(bytes, type);
  std::string_view input = bytes;
  EXPECT_TRUE(have_same_definition(read_type(input), type));
  EXPECT_EQ(format_type(type), "set('a','b''')");
}

}  // namespace
}  // namespace tenantdb::sql
