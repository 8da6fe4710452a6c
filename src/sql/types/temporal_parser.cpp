#include "sql/types/temporal_parser.h"

#include <algorithm>
#include <array>

#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kDateFieldCount = 3;
constexpr std::size_t kMinDatetimeLength = 12;  // YYMMDDhhmmss
constexpr std::int64_t kMaxIntervalHours = 87'649'415;

// Year, month, day, hour, minute and second, as far as the input has them.
struct DatetimeFields {
  std::array<std::int64_t, 6> values{};
  std::size_t count = 0;
  std::size_t year_length = 0;
};

std::optional<std::int64_t> consume_number(std::string_view& text, std::size_t max_length = -1) {
  const std::size_t length = ascii::count_leading_digits(text.substr(0, max_length));
  if (length == 0) return std::nullopt;
  std::int64_t number = 0;
  for (char digit : text.substr(0, length)) {
    number = std::min(number * 10 + (digit - '0'), kPowersOfTen[15]);
  }
  text.remove_prefix(length);
  return number;
}

void consume_fraction(std::string_view& text, ParsedTemporal& result) {
  if (!ascii::consume(text, '.')) return;
  result.scale = std::min<int>(ascii::count_leading_digits(text), kMaxFractionDigits);
  result.time.microsecond = static_cast<int>(consume_number(text, result.scale).value_or(0) *
                                             kPowersOfTen[kMaxFractionDigits - result.scale]);
  consume_number(text);
}

std::string_view trim_spaces(std::string_view text) {
  while (!text.empty() && ascii::is_space(text.back())) text.remove_suffix(1);
  return ascii::skip_spaces(text);
}

// The digit count when `text` has the form [YY]YYMMDD[[T]hhmmss[.fraction]], which words may
// follow.
std::optional<std::size_t> count_undelimited_digits(std::string_view text) {
  const std::size_t initial_size = text.size();
  consume_number(text);
  const bool has_separator = ascii::consume(text, 'T');
  consume_number(text);
  const std::size_t digit_count = initial_size - text.size() - has_separator;
  if (digit_count >= kMinDatetimeLength && ascii::consume(text, '.')) consume_number(text);
  const bool has_more_fields = std::ranges::any_of(
      text, [](char byte) { return ascii::is_digit(byte) || ascii::is_punctuation(byte); });
  return has_more_fields ? std::nullopt : std::optional(digit_count);
}

DatetimeFields consume_undelimited_fields(std::string_view& text, std::size_t digit_count) {
  DatetimeFields fields;
  fields.year_length = digit_count == 4 || digit_count == 8 || digit_count >= 14 ? 4 : 2;
  while (fields.count < fields.values.size()) {
    if (fields.count == kDateFieldCount) ascii::consume(text, 'T');
    const auto number = consume_number(text, fields.count == 0 ? fields.year_length : 2);
    if (!number) break;
    fields.values[fields.count++] = *number;
  }
  return fields;
}

bool consume_separator(std::string_view& text, bool precedes_hour, bool requires_space) {
  if (text.empty()) return false;
  if (precedes_hour && ascii::consume(text, 'T')) return true;
  if (precedes_hour && ascii::is_space(text.front())) {
    text = ascii::skip_spaces(text);
    return true;
  }
  if (!ascii::is_punctuation(text.front()) || (precedes_hour && requires_space)) return false;
  text.remove_prefix(1);
  return true;
}

DatetimeFields consume_delimited_fields(std::string_view& text, bool requires_space) {
  DatetimeFields fields;
  fields.year_length = ascii::count_leading_digits(text);
  while (const auto number = consume_number(text)) {
    fields.values[fields.count++] = *number;
    if (fields.count == fields.values.size() ||
        !consume_separator(text, fields.count == kDateFieldCount, requires_space)) {
      break;
    }
  }
  return fields;
}

std::optional<ParsedTemporal> make_datetime(const DatetimeFields& fields) {
  const auto [year, month, day, hour, minute, second] = fields.values;
  if (fields.count < kDateFieldCount || year > 9999 || month > 12 || day > 31 || hour > 23 ||
      minute > 59 || second > 59) {
    return std::nullopt;
  }
  ParsedTemporal result{
      fields.count == kDateFieldCount ? TypeId::kDate : TypeId::kDatetime,
      {static_cast<int>(year), static_cast<int>(month), static_cast<int>(day),
       static_cast<int>(hour), static_cast<int>(minute), static_cast<int>(second)}};
  if (fields.year_length == 2 && pack_datetime(result.time) != 0) {
    result.time.year = expand_two_digit_year(result.time.year);
  }
  return result;
}

DatetimeFields consume_fields(std::string_view& text, bool requires_space) {
  const auto digit_count = count_undelimited_digits(text);
  return digit_count ? consume_undelimited_fields(text, *digit_count)
                     : consume_delimited_fields(text, requires_space);
}

std::optional<ParsedTemporal> finish_datetime(const DatetimeFields& fields, std::string_view rest) {
  std::optional<ParsedTemporal> result = make_datetime(fields);
  if (!result) return std::nullopt;
  if (fields.count == fields.values.size()) consume_fraction(rest, *result);
  result->has_trailing_text = !rest.empty();
  return result;
}

std::optional<ParsedTemporal> make_time(std::int64_t hour, std::int64_t minute, std::int64_t second,
                                        ParsedTemporal result) {
  if (minute > 59 || second > 59) return std::nullopt;
  const bool is_negative = result.time.is_negative;
  result.id = TypeId::kTime;
  result.is_clamped = hour > unpack_time(kMaxTime).hour;
  result.exceeds_intervals = hour > kMaxIntervalHours;
  const std::int64_t interval =
      ((std::min(hour, kMaxIntervalHours) * 60 + minute) * 60 + second) * kMicrosecondsPerSecond +
      result.time.microsecond;
  const std::int64_t magnitude = std::min(interval, kMaxTime);
  result.excess_microseconds = interval - magnitude;
  result.time = unpack_time(is_negative ? -magnitude : magnitude);
  return result;
}

// Consumes ":" and a number, if both follow.
std::int64_t consume_time_field(std::string_view& text) {
  if (text.size() < 2 || text[0] != ':' || !ascii::is_digit(text[1])) return 0;
  text.remove_prefix(1);
  return *consume_number(text);
}

int get_microseconds(const Decimal& number) {
  const Decimal fraction = Decimal::get_remainder(number.get_absolute(), Decimal::from_integer(1));
  return static_cast<int>(
      *fraction.round(kMaxFractionDigits, Rounding::kTowardZero).get_small_coefficient());
}

// Reads hhmmss, which is clamped above `max_time`, or a date from `min_date` on.
std::optional<ParsedTemporal> parse_time_number(const Decimal& number, std::int64_t max_time,
                                                std::int64_t min_date) {
  const auto digits = static_cast<std::int64_t>(
      std::min<__int128>(number.get_absolute().to_integer(Rounding::kTowardZero), kMaxSigned));
  if (digits >= min_date && digits < kPowersOfTen[14] && !number.is_negative()) {
    return parse_datetime(number);
  }
  ParsedTemporal result;
  result.time.is_negative = number.is_negative();
  result.time.microsecond = get_microseconds(number);
  result.scale = std::min(number.scale(), kMaxFractionDigits);
  if (digits > max_time) return make_time(digits, 0, 0, result);
  return make_time(digits / 10'000, digits / 100 % 100, digits % 100, result);
}

}  // namespace

std::optional<ParsedTemporal> parse_datetime(std::string_view text) {
  text = trim_spaces(text);
  if (ascii::consume(text, '+')) text = ascii::skip_spaces(text);
  const DatetimeFields fields = consume_fields(text, false);
  return finish_datetime(fields, text);
}

std::optional<ParsedTemporal> parse_datetime(const Decimal& number) {
  const __int128 integer = number.to_integer(Rounding::kTowardZero);
  if (number.is_negative() || integer >= kPowersOfTen[14]) return std::nullopt;
  auto digits = static_cast<std::int64_t>(integer);
  DatetimeFields fields;
  fields.count = digits != 0 && digits < kPowersOfTen[8] ? kDateFieldCount : fields.values.size();
  for (std::size_t index = fields.count - 1; index > 0; --index, digits /= 100) {
    fields.values[index] = digits % 100;
  }
  fields.values[0] = digits;
  fields.year_length = digits < 100 ? 2 : 4;
  const bool starts_period = digits == 0 || digits == 70 || digits == 1000;
  const bool precedes_period = starts_period && fields.values[1] * 100 + fields.values[2] < 101;
  if (integer != 0 && precedes_period) return std::nullopt;
  if (fields.count == kDateFieldCount && digits >= 100 && digits < 1000) return std::nullopt;
  std::optional<ParsedTemporal> result = make_datetime(fields);
  if (result && result->id == TypeId::kDatetime) {
    result->time.microsecond = get_microseconds(number);
    result->scale = std::min(number.scale(), kMaxFractionDigits);
  }
  return result;
}

std::optional<ParsedTemporal> parse_time(std::string_view text) {
  text = trim_spaces(text);
  ParsedTemporal result;
  result.time.is_negative = ascii::consume(text, '-');
  if (!result.time.is_negative) ascii::consume(text, '+');
  text = ascii::skip_spaces(text);
  std::string_view rest = text;
  const DatetimeFields fields = consume_fields(rest, true);
  const bool is_datetime =
      fields.count > kDateFieldCount
          ? text.size() >= kMinDatetimeLength || !count_undelimited_digits(text)
          : fields.count == kDateFieldCount && text[text.size() - rest.size() - 1] == 'T';
  if (is_datetime) return result.time.is_negative ? std::nullopt : finish_datetime(fields, rest);
  const std::optional<std::int64_t> first = consume_number(text);
  if (!first && !text.starts_with('.')) return std::nullopt;
  std::int64_t hour = first.value_or(0);
  std::int64_t minute = 0;
  std::int64_t second = 0;
  std::string_view after_days = ascii::skip_spaces(text);
  const bool has_days = after_days.size() != text.size() && after_days.size() > 1 &&
                        ascii::is_digit(after_days.front());
  if (has_days) {
    hour = hour * 24 + *consume_number(after_days);
    text = after_days;
  }
  if (has_days || (text.size() > 1 && text[0] == ':' && ascii::is_digit(text[1]))) {
    minute = consume_time_field(text);
    second = consume_time_field(text);
  } else {
    second = hour % 100;
    minute = hour / 100 % 100;
    hour /= 10'000;
  }
  if (hour >= UINT32_MAX) return std::nullopt;
  consume_fraction(text, result);
  result.has_trailing_text = !text.empty();
  result.has_trailing_hyphen = text.starts_with('-');
  return make_time(hour, minute, second, result);
}

std::optional<ParsedTemporal> parse_time(const Decimal& number) {
  return parse_time_number(number, 8'385'959, 10'000'000);
}

std::optional<ParsedTemporal> parse_duration(const Decimal& number) {
  return parse_time_number(number, kMaxIntervalHours * 10'000 + 5959, kPowersOfTen[12]);
}

bool starts_with_delimited_date(std::string_view text) {
  text = trim_spaces(text);
  return !text.substr(ascii::count_leading_digits(text)).starts_with(':') &&
         consume_delimited_fields(text, true).count >= kDateFieldCount;
}

}  // namespace tenantdb::sql
