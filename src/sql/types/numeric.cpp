#include "sql/types/numeric.h"

#include <fmt/core.h>

#include <algorithm>
#include <cfloat>
#include <charconv>
#include <cmath>

#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

// The magnitude is 0.`digits` * 10^`point_position`.
struct DoubleDigits {
  std::string digits;
  int point_position = 0;
};

DoubleDigits get_digits(double number, int max_digit_count) {
  if (!std::isfinite(number)) return {"0", 1};  // As MariaDB prints it.
  char buffer[40];
  const auto format = std::chars_format::scientific;
  const double magnitude = std::abs(number);
  char* end = std::to_chars(buffer, std::end(buffer), magnitude, format).ptr;
  if (std::find(buffer, end, 'e') - buffer > max_digit_count + 1) {
    end = std::to_chars(buffer, std::end(buffer), magnitude, format, max_digit_count - 1).ptr;
  }
  char* exponent = std::find(buffer, end, 'e');
  DoubleDigits result{std::string(buffer, exponent)};
  std::erase(result.digits, '.');
  result.digits.erase(std::max<std::size_t>(result.digits.find_last_not_of('0') + 1, 1));
  std::from_chars(exponent + (exponent[1] == '+' ? 2 : 1), end, result.point_position);
  ++result.point_position;
  return result;
}

std::string format_positional(const DoubleDigits& number) {
  std::string text = number.digits;
  if (number.point_position <= 0) return "0." + std::string(-number.point_position, '0') + text;
  const auto position = static_cast<std::size_t>(number.point_position);
  if (position < text.size()) return text.insert(position, 1, '.');
  return text.append(position - text.size(), '0');
}

std::string format_scientific(const DoubleDigits& number) {
  return fmt::format("{}e{}", format_positional({number.digits, 1}), number.point_position - 1);
}

}  // namespace

Value round_to_scale(Value number, int scale, Arena& arena) {
  if (number.is_small_decimal() && number.small_decimal_scale() == scale) return number;
  if (has_small_coefficient(number) && scale >= number.small_decimal_scale() &&
      scale <= kMaxSmallScale) {
    return Value::from_decimal(Decimal::from_integer(get_coefficient(number, scale), scale), arena);
  }
  return Value::from_decimal(number.as_decimal().round(scale), arena);
}

double get_approximation(Value number) {
  if (number.kind() == ValueKind::kDouble) return number.as_double();
  if (number.kind() == ValueKind::kInteger) return static_cast<double>(number.as_integer());
  if (number.kind() == ValueKind::kUnsigned) return static_cast<double>(number.as_unsigned());
  // Both operands are exact, so the quotient is correctly rounded.
  if (has_small_coefficient(number) && std::abs(number.as_integer()) < (1LL << DBL_MANT_DIG)) {
    return static_cast<double>(number.as_integer()) /
           static_cast<double>(kPowersOfTen[number.small_decimal_scale()]);
  }
  return number.as_decimal().to_double();
}

__int128 round_to_integer(double number) {
  return static_cast<__int128>(std::rint(std::clamp(number, -1e30, 1e30)));
}

double round_double(double number, int scale, bool truncates) {
  const double factor = std::pow(10.0, std::abs(static_cast<double>(scale)));
  const double shifted = scale < 0 ? number / factor : number * factor;
  if (scale < 0 && std::isinf(factor)) return 0;
  if (!std::isfinite(shifted)) return number;
  const double rounded = truncates ? std::trunc(shifted) : std::rint(shifted);
  return scale < 0 ? rounded * factor : rounded / factor;
}

double round_fraction(double number, int scale) {
  const double factor = std::pow(10.0, scale);
  return std::floor(number) + std::rint((number - std::floor(number)) * factor) / factor;
}

ParsedDouble parse_double(std::string_view text) {
  std::string_view rest = ascii::skip_spaces(text);
  const bool is_negative = ascii::consume(rest, '-');
  if (!is_negative) ascii::consume(rest, '+');
  if (ascii::count_leading_digits(rest.substr(rest.starts_with('.'))) == 0) return {};
  ParsedDouble result;
  const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), result.number);
  result.length = end - text.data();
  if (error == std::errc::result_out_of_range) {
    result.has_overflowed = Decimal::parse(rest).has_overflowed;
    result.number = result.has_overflowed ? DBL_MAX : 0;
  }
  if (is_negative) result.number = -result.number;
  return result;
}

std::string format_double(double number, int max_digit_count) {
  const DoubleDigits parts = get_digits(number, max_digit_count);
  const int digit_count = static_cast<int>(parts.digits.size());
  const std::string sign = number < 0 ? "-" : "";
  if (parts.point_position > -DBL_DIG &&
      (parts.point_position <= DBL_DIG || digit_count > parts.point_position)) {
    return sign + format_positional(parts);
  }
  return sign + format_scientific(parts);
}

std::optional<std::string> format_double_within(double number, int max_digit_count,
                                                std::size_t width) {
  const DoubleDigits exact = get_digits(number, max_digit_count);
  const std::string sign = number < 0 ? "-" : "";
  for (int digit_count = max_digit_count; digit_count > 0; --digit_count) {
    std::string text = format_double(number, digit_count);
    if (text.size() > width) text = sign + format_scientific(get_digits(number, digit_count));
    if (text.size() <= width) return text;
  }
  if (exact.point_position > 0 || width == 0) return std::nullopt;
  return "0";
}

std::string format_double_fixed(double number, int scale) {
  const DoubleDigits parts = get_digits(number, 17);
  const int fraction_digit_count =
      std::max(static_cast<int>(parts.digits.size()) - parts.point_position, 0);
  if (fraction_digit_count > scale) return fmt::format("{:.{}f}", number, scale);
  std::string text = (number < 0 ? "-" : "") + format_positional(parts);
  if (fraction_digit_count == 0 && scale > 0) text += '.';
  return text.append(scale - fraction_digit_count, '0');
}

}  // namespace tenantdb::sql
