#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tenantdb::sql {

enum class Rounding : std::uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

// An exact number: a sign, a coefficient of at most kMaxDigits decimal digits and a scale.
// Arithmetic drops fractional digits that do not fit and returns nullopt when the integer digits
// do not.
class Decimal {
 public:
  static constexpr int kMaxPrecision = 65;  // Of a DECIMAL type.
  static constexpr int kMaxScale = 38;      // Of a DECIMAL type.
  static constexpr int kMaxDigits = 81;     // Of an intermediate result.

  struct ParseResult;

  Decimal() = default;
  // The number `coefficient` / 10^`scale`.
  static Decimal from_integer(__int128 coefficient, int scale = 0);
  // Uses the shortest digits that identify `number`; saturates at kMaxPrecision digits.
  static Decimal from_double(double number);
  static Decimal get_maximum(int precision, int scale);
  // Parses the longest numeric prefix, with an optional exponent, after leading white space.
  static ParseResult parse(std::string_view text);

  bool is_zero() const;
  bool is_negative() const { return is_negative_; }
  int scale() const { return scale_; }
  // Zero for a number between -1 and 1.
  int count_integer_digits() const;

  // Nullopt when the coefficient does not fit.
  std::optional<std::int64_t> get_small_coefficient() const;
  // Saturates at plus or minus 10^30.
  __int128 to_integer(Rounding rounding = Rounding::kHalfAwayFromZero) const;
  double to_double() const;
  // Prints exactly scale() fractional digits.
  std::string to_string() const;

  Decimal negate() const;
  Decimal get_absolute() const { return is_negative_ ? negate() : *this; }
  // The result has max(`scale`, 0) fractional digits. A negative `scale` rounds integer digits.
  Decimal round(int scale, Rounding rounding = Rounding::kHalfAwayFromZero) const;

  static int compare(const Decimal& left, const Decimal& right);
  static std::optional<Decimal> add(const Decimal& left, const Decimal& right);
  static std::optional<Decimal> multiply(const Decimal& left, const Decimal& right);
  // Truncates the quotient to `scale` digits. Requires: `right` is not zero.
  static std::optional<Decimal> divide(const Decimal& left, const Decimal& right, int scale);
  // The result has the sign of `left`. Requires: `right` is not zero.
  static Decimal get_remainder(const Decimal& left, const Decimal& right);

 private:
  friend struct DecimalArithmetic;

  std::array<std::uint64_t, 5> limbs_{};  // The magnitude, least significant limb first.
  std::uint8_t scale_ = 0;
  bool is_negative_ = false;  // Never set for zero.
};

struct Decimal::ParseResult {
  Decimal number;
  std::size_t length = 0;  // Bytes consumed; 0 when there is no digit.
  bool has_overflowed = false;
};

}  // namespace tenantdb::sql
