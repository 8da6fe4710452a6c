#include "sql/types/decimal.h"

#include <gtest/gtest.h>

#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

Decimal parse(std::string_view text) {
  return Decimal::parse(text).number;
}

TEST(DecimalTest, ParsesTheLongestNumericPrefix) {
  EXPECT_EQ(parse(" -001.50x").to_string(), "-1.50");
  EXPECT_EQ(Decimal::parse(" -001.50x").length, 8);
  EXPECT_EQ(parse("1.5e3").to_string(), "1500");
  EXPECT_EQ(parse("15e-3").to_string(), "0.015");
  EXPECT_EQ(Decimal::parse("1e+").length, 1);
  EXPECT_EQ(Decimal::parse("-.").length, 0);
  EXPECT_EQ(parse("-0.0").to_string(), "0.0");
}

TEST(DecimalTest, BoundsExtremeExponents) {
  EXPECT_TRUE(Decimal::parse("1e99999999999").has_overflowed);
  EXPECT_TRUE(parse("1e-99999999999").is_zero());
  EXPECT_TRUE(Decimal::parse(std::string(100'000, '9')).has_overflowed);
}

TEST(DecimalTest, RoundsInEachMode) {
  EXPECT_EQ(parse("1.005").round(2).to_string(), "1.01");
  EXPECT_EQ(parse("-2.5").round(0).to_string(), "-3");
  EXPECT_EQ(parse("-2.5").round(0, Rounding::kTowardZero).to_string(), "-2");
  EXPECT_EQ(parse("-2.1").round(0, Rounding::kFloor).to_string(), "-3");
  EXPECT_EQ(parse("2.1").round(0, Rounding::kCeiling).to_string(), "3");
  EXPECT_EQ(parse("1250").round(-2).to_string(), "1300");
  EXPECT_EQ(parse("1").round(3).to_string(), "1.000");
}

TEST(DecimalTest, ComputesBeyond128Bits) {
  const Decimal large = parse("99999999999999999999999999999999999999.9");
  EXPECT_EQ(Decimal::add(large, parse("0.1"))->to_string(), "1" + std::string(38, '0') + ".0");
  const Decimal square = *Decimal::multiply(large, large);
  EXPECT_EQ(Decimal::compare(*Decimal::divide(square, large, 1), large), 0);
  EXPECT_FALSE(Decimal::multiply(square, square));
  EXPECT_EQ(Decimal::get_remainder(parse("-5.5"), parse("2")).to_string(), "-1.5");
}

TEST(DoubleTest, PrintsAsMariaDbDoes) {
  EXPECT_EQ(format_double(0.1 + 0.2), "0.30000000000000004");
  EXPECT_EQ(format_double(1e14), "100000000000000");
  EXPECT_EQ(format_double(1e15), "1e15");
  EXPECT_EQ(format_double(-1.5e-20), "-1.5e-20");
  EXPECT_EQ(format_double(123456789.0F, 6), "123457000");
  EXPECT_EQ(format_double_fixed(1.5, 3), "1.500");
}

}  // namespace
}  // namespace tenantdb::sql
