#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/type.h"

// Limits, rounding, parsing and printing of numbers.
namespace tenantdb::sql {

inline constexpr __int128 kMinSigned = std::numeric_limits<std::int64_t>::min();
inline constexpr __int128 kMaxSigned = std::numeric_limits<std::int64_t>::max();
inline constexpr __int128 kMaxUnsigned = std::numeric_limits<std::uint64_t>::max();

inline constexpr int kMaxSmallScale = 18;
inline constexpr auto kPowersOfTen = [] {
  std::array<std::int64_t, kMaxSmallScale + 1> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

struct IntegerRange {
  __int128 minimum;
  __int128 maximum;

  bool contains(__int128 number) const { return number >= minimum && number <= maximum; }
};

// Requires: type.is_integer().
inline IntegerRange get_integer_range(const Type& type) {
  constexpr int kBitCounts[] = {0, 8, 16, 24, 32, 64};
  const __int128 value_count = __int128{1} << kBitCounts[static_cast<int>(type.id)];
  if (type.is_unsigned) return {0, value_count - 1};
  return {-value_count / 2, value_count / 2 - 1};
}

// Keeps the low 64 bits.
inline Value make_integer_value(__int128 number, bool is_unsigned) {
  return is_unsigned ? Value::from_unsigned(static_cast<std::uint64_t>(number))
                     : Value::from_integer(static_cast<std::int64_t>(number));
}

// Whether the value is an integer or decimal whose coefficient, rescaled by up to kMaxSmallScale
// digits, fits in 128 bits.
inline bool has_small_coefficient(Value value) {
  return value.is_integral() ||
         (value.is_small_decimal() && value.small_decimal_scale() <= kMaxSmallScale);
}

// Requires: has_small_coefficient(value), and `scale` is between the value's and kMaxSmallScale.
inline __int128 get_coefficient(Value value, int scale) {
  return value.as_wide_integer() * kPowersOfTen[scale - value.small_decimal_scale()];
}

// Rounds an integer or a decimal to a decimal with exactly `scale` fractional digits.
Value round_to_scale(Value number, int scale, Arena& arena);
// Requires: `number` is an integer, a decimal or a double.
double get_approximation(Value number);
// Rounds half to even, and saturates far outside the 64-bit range.
__int128 round_to_integer(double number);
// `scale` may be negative.
double round_double(double number, int scale, bool truncates);
// As a DOUBLE(M,D) column stores it. Unlike round_double(), this keeps the integer part exact.
double round_fraction(double number, int scale);

struct ParsedDouble {
  double number = 0;
  std::size_t length = 0;  // Bytes consumed; 0 when there is no digit.
  bool has_overflowed = false;
};

// Parses the longest numeric prefix after leading white space.
ParsedDouble parse_double(std::string_view text);

// Prints the shortest form that identifies `number`, or at most `max_digit_count` digits.
std::string format_double(double number, int max_digit_count = 17);
// The form with the most digits that has at most `width` characters, if there is one.
std::optional<std::string> format_double_within(double number, int max_digit_count,
                                                std::size_t width);
std::string format_double_fixed(double number, int scale);

}  // namespace tenantdb::sql
