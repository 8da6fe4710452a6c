#include "sql/types/decimal.h"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <charconv>
#include <limits>

#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

// Holds a coefficient that was scaled by twice kMaxDigits digits, as a dividend is.
using WideInteger = boost::multiprecision::int1024_t;
constexpr int kMaxWideDigits = 3 * Decimal::kMaxDigits + 2;

const std::array<WideInteger, kMaxWideDigits + 1>& get_powers_of_ten() {
  static const auto powers = [] {
    std::array<WideInteger, kMaxWideDigits + 1> table{1};
    for (std::size_t i = 1; i < table.size(); ++i) table[i] = table[i - 1] * 10;
    return table;
  }();
  return powers;
}

const WideInteger& get_power(int exponent) {
  return get_powers_of_ten()[exponent];
}

int count_digits(const WideInteger& number) {
  const auto& powers = get_powers_of_ten();
  return static_cast<int>(std::upper_bound(powers.begin(), powers.end(), WideInteger(abs(number))) -
                          powers.begin());
}

WideInteger drop_digits(const WideInteger& number, int digit_count, Rounding rounding) {
  const WideInteger& divisor = get_power(std::min(digit_count, kMaxWideDigits));
  WideInteger quotient;
  WideInteger remainder;
  divide_qr(number, divisor, quotient, remainder);
  const bool rounds_away =
      (rounding == Rounding::kHalfAwayFromZero && abs(remainder) * 2 >= divisor) ||
      (rounding == Rounding::kFloor && remainder < 0) ||
      (rounding == Rounding::kCeiling && remainder > 0);
  return rounds_away ? quotient + remainder.sign() : quotient;
}

// Consumes an exponent such as "e-5" if there is one.
int parse_exponent(std::string_view& text) {
  std::string_view rest = text;
  if (!ascii::consume(rest, 'e') && !ascii::consume(rest, 'E')) return 0;
  const bool is_negative = ascii::consume(rest, '-');
  if (!is_negative) ascii::consume(rest, '+');
  const std::size_t digit_count = ascii::count_leading_digits(rest);
  if (digit_count == 0) return 0;
  int exponent = 0;
  for (char digit : rest.substr(0, digit_count)) {
    exponent = std::min(exponent * 10 + (digit - '0'), 100'000'000);
  }
  text = rest.substr(digit_count);
  return is_negative ? -exponent : exponent;
}

}  // namespace

struct DecimalArithmetic {
  // The signed coefficient at `scale`, which is at least the number's.
  static WideInteger load(const Decimal& number, int scale) {
    WideInteger result;
    auto& backend = result.backend();
    backend.resize(number.limbs_.size(), number.limbs_.size());
    std::ranges::copy(number.limbs_, backend.limbs());
    backend.normalize();
    if (number.is_negative_) backend.negate();
    return scale == number.scale_ ? result : result * get_power(scale - number.scale_);
  }

  static WideInteger load(const Decimal& number) { return load(number, number.scale_); }

  // Requires: the coefficient fits in the limbs.
  static Decimal store(const WideInteger& coefficient, int scale) {
    Decimal number;
    std::copy_n(coefficient.backend().limbs(), coefficient.backend().size(), number.limbs_.begin());
    number.scale_ = static_cast<std::uint8_t>(scale);
    number.is_negative_ = coefficient < 0;
    return number;
  }

  static std::optional<Decimal> fit(const WideInteger& coefficient, int scale) {
    const int excess = std::max(count_digits(coefficient), scale) - Decimal::kMaxDigits;
    if (excess <= 0) return store(coefficient, scale);
    if (excess > scale) return std::nullopt;
    return store(coefficient / get_power(excess), scale - excess);
  }
};

Decimal Decimal::from_integer(__int128 coefficient, int scale) {
  Decimal number;
  const auto bits = static_cast<unsigned __int128>(coefficient);
  const unsigned __int128 magnitude = coefficient < 0 ? -bits : bits;
  number.limbs_ = {static_cast<std::uint64_t>(magnitude),
                   static_cast<std::uint64_t>(magnitude >> 64)};
  number.scale_ = static_cast<std::uint8_t>(scale);
  number.is_negative_ = coefficient < 0;
  return number;
}

Decimal Decimal::from_double(double number) {
  char buffer[32];
  const char* end =
      std::to_chars(buffer, std::end(buffer), number, std::chars_format::scientific).ptr;
  return parse({buffer, static_cast<std::size_t>(end - buffer)}).number;
}

Decimal Decimal::get_maximum(int precision, int scale) {
  return DecimalArithmetic::store(get_power(precision) - 1, scale);
}

Decimal::ParseResult Decimal::parse(std::string_view text) {
  // Applications send most integers as strings.
  std::int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error == std::errc() && end == text.end()) return {from_integer(integer), text.size()};

  std::string_view rest = ascii::skip_spaces(text);
  const bool is_negative = ascii::consume(rest, '-');
  if (!is_negative) ascii::consume(rest, '+');

  // The number is `coefficient` * 10^`exponent`. Digits beyond kMaxDigits are dropped.
  WideInteger coefficient = 0;
  std::int64_t exponent = 0;
  int significant_digit_count = 0;
  bool has_digits = false;
  bool has_point = false;
  for (; !rest.empty(); rest.remove_prefix(1)) {
    if (rest.front() == '.' && !has_point) {
      has_point = true;
      continue;
    }
    if (!ascii::is_digit(rest.front())) break;
    has_digits = true;
    exponent -= has_point;
    if (significant_digit_count == kMaxDigits) {
      ++exponent;
    } else if (significant_digit_count > 0 || rest.front() != '0') {
      coefficient = coefficient * 10 + (rest.front() - '0');
      ++significant_digit_count;
    }
  }
  if (!has_digits) return {};
  exponent += parse_exponent(rest);

  ParseResult result{{}, text.size() - rest.size()};
  if (exponent < -2 * kMaxDigits || (coefficient == 0 && exponent > 0)) return result;
  if (significant_digit_count + exponent > kMaxDigits) {
    result.number = get_maximum(kMaxPrecision, 0);
    result.has_overflowed = true;
  } else if (exponent > 0) {
    result.number = DecimalArithmetic::store(coefficient * get_power(exponent), 0);
  } else {
    result.number = *DecimalArithmetic::fit(coefficient, static_cast<int>(-exponent));
  }
  if (is_negative) result.number = result.number.negate();
  return result;
}

bool Decimal::is_zero() const {
  return limbs_ == decltype(limbs_){};
}

int Decimal::count_integer_digits() const {
  return std::max(count_digits(DecimalArithmetic::load(*this)) - scale_, 0);
}

std::optional<std::int64_t> Decimal::get_small_coefficient() const {
  if ((limbs_[0] >> 63 | limbs_[1] | limbs_[2] | limbs_[3] | limbs_[4]) != 0) return std::nullopt;
  const auto magnitude = static_cast<std::int64_t>(limbs_[0]);
  return is_negative_ ? -magnitude : magnitude;
}

__int128 Decimal::to_integer(Rounding rounding) const {
  if (const auto coefficient = get_small_coefficient(); coefficient && scale_ == 0)
    return *coefficient;
  const Decimal integer =
      count_integer_digits() > 30 ? DecimalArithmetic::store(get_power(30), 0) : round(0, rounding);
  const __int128 magnitude = __int128{integer.limbs_[1]} << 64 | integer.limbs_[0];
  return is_negative_ ? -magnitude : magnitude;
}

double Decimal::to_double() const {
  const std::string text = to_string();
  double number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

std::string Decimal::to_string() const {
  const std::optional<std::int64_t> coefficient = get_small_coefficient();
  std::string text = coefficient ? std::to_string(std::abs(*coefficient))
                                 : DecimalArithmetic::load(get_absolute()).str();
  if (text.size() <= scale_) text.insert(0, scale_ + 1 - text.size(), '0');
  if (scale_ > 0) text.insert(text.size() - scale_, 1, '.');
  if (is_negative_) text.insert(0, 1, '-');
  return text;
}

Decimal Decimal::negate() const {
  Decimal result = *this;
  result.is_negative_ = !is_negative_ && !is_zero();
  return result;
}

Decimal Decimal::round(int scale, Rounding rounding) const {
  if (scale == scale_) return *this;
  if (scale > scale_) {
    scale = std::min(scale, kMaxDigits);
    return DecimalArithmetic::fit(DecimalArithmetic::load(*this, scale), scale).value_or(*this);
  }
  scale = std::max(scale, -kMaxDigits);
  const WideInteger rounded = drop_digits(DecimalArithmetic::load(*this), scale_ - scale, rounding);
  if (scale >= 0) return DecimalArithmetic::store(rounded, scale);
  return DecimalArithmetic::fit(rounded * get_power(-scale), 0).value_or(*this);
}

int Decimal::compare(const Decimal& left, const Decimal& right) {
  const int scale = std::max(left.scale_, right.scale_);
  return DecimalArithmetic::load(left, scale).compare(DecimalArithmetic::load(right, scale));
}

std::optional<Decimal> Decimal::add(const Decimal& left, const Decimal& right) {
  const int scale = std::max(left.scale_, right.scale_);
  return DecimalArithmetic::fit(
      DecimalArithmetic::load(left, scale) + DecimalArithmetic::load(right, scale), scale);
}

std::optional<Decimal> Decimal::multiply(const Decimal& left, const Decimal& right) {
  return DecimalArithmetic::fit(DecimalArithmetic::load(left) * DecimalArithmetic::load(right),
                                left.scale_ + right.scale_);
}

std::optional<Decimal> Decimal::divide(const Decimal& left, const Decimal& right, int scale) {
  scale = std::min(scale, kMaxDigits);
  const int shift = scale + right.scale_ - left.scale_;
  const WideInteger dividend = DecimalArithmetic::load(left) * get_power(std::max(shift, 0));
  const WideInteger divisor = DecimalArithmetic::load(right) * get_power(std::max(-shift, 0));
  return DecimalArithmetic::fit(dividend / divisor, scale);
}

Decimal Decimal::get_remainder(const Decimal& left, const Decimal& right) {
  const int scale = std::max(left.scale_, right.scale_);
  return DecimalArithmetic::store(
      DecimalArithmetic::load(left, scale) % DecimalArithmetic::load(right, scale), scale);
}

}  // namespace tenantdb::sql
