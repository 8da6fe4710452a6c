#include "sql/types/conversion.h"
#include "sql/types/uuid.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "sql/types/ascii.h"
#include "sql/types/format.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

void warn_truncated(std::string_view target, Value value, const ExpressionType& type,
                    const ConversionContext& context) {
  context.warn(ErrorNumber::kTruncatedWrongValue,
               fmt::format("Truncated incorrect {} value: '{}'", target,
                           describe_value(value, type, context)));
}

// Warns unless a number, which took `length` bytes, and white space are all of the string.
void check_consumed(std::string_view target, std::size_t length, Value value,
                    const ExpressionType& type, const ConversionContext& context) {
  if (type.traits.is_variable_text) {
    if (length == 0 && target == "DECIMAL") {
      context.warn(ErrorNumber::kBadData,
                   fmt::format("Encountered illegal value '{}' when converting to DECIMAL",
                               describe_value(value, type, context)));
    }
  } else if (length == 0 || !ascii::skip_spaces(value.as_string().substr(length)).empty()) {
    warn_truncated(target, value, type, context);
  }
}

bool is_numeric_text(Value value, const ExpressionType& type) {
  return value.kind() == ValueKind::kString && !type.traits.is_hex_literal;
}

// The string that a numeric context reads.
Value get_numeric_text(Value value, const ExpressionType& type) {
  if (!type.traits.is_extracted_json) return value;
  const std::string_view json = value.as_string();
  if (json.starts_with('"')) return Value::from_string(json.substr(1, json.size() - 2));
  if (json.starts_with('-') || ascii::count_leading_digits(json) > 0) return value;
  return Value::from_string(json == "true" ? "1" : "0");
}

// The same for a double or a decimal, which reads 2021-01-24 from DATE_ADD as 20210124.
Value get_fractional_text(Value value, const ExpressionType& type, Arena& arena) {
  if (!type.traits.is_temporal_text) return get_numeric_text(value, type);
  std::string digits(value.as_string().starts_with('-') ? "-" : "");
  std::ranges::copy_if(value.as_string(), std::back_inserter(digits),
                       [](char byte) { return byte != '-' && byte != ':' && byte != ' '; });
  return Value::from_string(arena.copy(digits));
}

// Unlike an assignment, this stops at a decimal point or an exponent.
__int128 parse_integer_prefix(Value value, const ExpressionType& type,
                              const ConversionContext& context) {
  std::string_view rest = ascii::skip_spaces(value.as_string());
  const bool is_negative = ascii::consume(rest, '-');
  if (!is_negative) ascii::consume(rest, '+');
  const std::size_t digit_count = ascii::count_leading_digits(rest);
  const __int128 limit = is_negative ? -kMinSigned : kMaxUnsigned;
  __int128 magnitude = 0;
  for (char digit : rest.substr(0, digit_count)) {
    magnitude = std::min(magnitude * 10 + (digit - '0'), limit + 1);
  }
  const bool is_valid = digit_count > 0 && magnitude <= limit;
  check_consumed("INTEGER", is_valid ? value.as_string().size() - rest.size() + digit_count : 0,
                 value, type, context);
  return std::min(magnitude, limit) * (is_negative ? -1 : 1);
}

Value get_temporal_number(const CivilTime& time, const ExpressionType& type, Arena& arena) {
  __int128 number = (time.year * 100 + time.month) * 100 + time.day;
  if (type.id != TypeId::kDate) {
    number = ((number * 100 + time.hour) * 100 + time.minute) * 100 + time.second;
  }
  // The scale decides how many digits a quotient gets.
  const int scale = type.scale > 0 && time.microsecond != 0 ? kMaxFractionDigits : 0;
  if (scale > 0) number = number * kMicrosecondsPerSecond + time.microsecond;
  if (time.is_negative) number = -number;
  if (type.scale == 0) return make_integer_value(number, false);
  return Value::from_decimal(Decimal::from_integer(number, scale), arena);
}

Value convert_to_datetime(Value value, const ExpressionType& from, TypeId to,
                          const ConversionContext& context) {
  if (from.id == to) return value;
  const std::optional<std::int64_t> local = to_datetime(value, from, context);
  if (!local) return {};
  if (to == TypeId::kTimestamp) {
    if (is_forbidden_day(unpack_datetime(*local), context.sql_mode)) return {};
    return Value::from_datetime(context.time_zone->to_utc(*local));
  }
  return Value::from_datetime(to == TypeId::kDate ? truncate_to_date(*local) : *local);
}

}  // namespace

void ConversionContext::warn(ErrorNumber number, std::string message) const {
  if (are_warnings_errors && !is_strictness_suspended) throw SqlError(number, std::move(message));
  diagnostics->add(Severity::kWarning, number, std::move(message));
}

void ConversionContext::note(ErrorNumber number, std::string message) const {
  diagnostics->add(Severity::kNote, number, std::move(message));
}

Value to_number(Value value, const ExpressionType& type, const ConversionContext& context) {
  if (value.kind() == ValueKind::kDatetime || value.kind() == ValueKind::kTime) {
    return get_temporal_number(get_civil_time(value, type, *context.time_zone), type,
                               *context.arena);
  }
  if (value.kind() != ValueKind::kString) return value;
  std::uint64_t number = 0;
  for (char byte : value.as_string()) number = number << 8 | static_cast<std::uint8_t>(byte);
  return Value::from_unsigned(number);
}

__int128 to_integer(Value value, const ExpressionType& type, const ConversionContext& context) {
  if (value.is_integral()) return value.as_wide_integer();
  if (is_numeric_text(value, type)) {
    return parse_integer_prefix(get_numeric_text(value, type), type, context);
  }
  const Value number = to_number(value, type, context);
  const Rounding rounding =
      type.is_temporal() ? Rounding::kTowardZero : Rounding::kHalfAwayFromZero;
  return std::clamp(number.kind() == ValueKind::kDouble ? round_to_integer(number.as_double())
                                                        : number.as_decimal().to_integer(rounding),
                    kMinSigned, kMaxUnsigned);
}

double to_double(Value value, const ExpressionType& type, const ConversionContext& context) {
  if (!is_numeric_text(value, type)) return get_approximation(to_number(value, type, context));
  value = get_fractional_text(value, type, *context.arena);
  const ParsedDouble parsed = parse_double(value.as_string());
  check_consumed("DOUBLE", parsed.has_overflowed ? 0 : parsed.length, value, type, context);
  return parsed.number;
}

Decimal to_decimal(Value value, const ExpressionType& type, const ConversionContext& context) {
  if (value.kind() == ValueKind::kDouble) return Decimal::from_double(value.as_double());
  if (!is_numeric_text(value, type)) return to_number(value, type, context).as_decimal();
  value = get_fractional_text(value, type, *context.arena);
  const Decimal::ParseResult parsed = Decimal::parse(value.as_string());
  check_consumed("DECIMAL", parsed.has_overflowed ? 0 : parsed.length, value, type, context);
  return parsed.number;
}

Decimal to_decimal_seconds(Value value, const ExpressionType& type,
                           const ConversionContext& context) {
  constexpr int kScale = 9;
  double whole = 0;
  const double fraction =
      value.kind() == ValueKind::kDouble ? std::modf(value.as_double(), &whole) : 0;
  if (fraction == 0) return to_decimal(value, type, context);
  const __int128 nanoseconds = static_cast<__int128>(whole) * kPowersOfTen[kScale] +
                               static_cast<std::int64_t>(fraction * 1e9);
  // A negative number stays negative, however small.
  return Decimal::from_integer(nanoseconds == 0 && fraction < 0 ? -1 : nanoseconds, kScale);
}

bool to_boolean(Value value, const ExpressionType& type, const ConversionContext& context) {
  if (value.kind() == ValueKind::kDecimal) return !value.as_decimal().is_zero();
  if (type.is_uuid()) return value.as_string() != kNilUuid;
  if (value.kind() == ValueKind::kDouble || value.kind() == ValueKind::kString) {
    return to_double(value, type, context) != 0;
  }
  return value.as_integer() != 0;
}

std::string_view to_text(Value value, const ExpressionType& type,
                         const ConversionContext& context) {
  if (value.kind() == ValueKind::kString) return value.as_string();
  return context.arena->copy(format_value(value, type, *context.time_zone));
}

std::string_view to_text_in_charset(Value value, const ExpressionType& from, Charset to,
                                    const ConversionContext& context) {
  const std::string_view text = to_text(value, from, context);
  if (from.get_charset() == to) return text;
  const ConvertedText converted = convert_charset(text, from.get_charset(), to, *context.arena);
  if (converted.error_offset) {
    context.warn(
        from.get_charset() == Charset::kBinary ? ErrorNumber::kInvalidCharacterString
                                               : ErrorNumber::kCannotConvertCharacter,
        fmt::format("Cannot convert '{}' from {} to {}", describe_value(value, from, context),
                    get_charset_name(from.get_charset()), get_charset_name(to)));
  }
  return converted.text;
}

std::optional<ParsedTemporal> read_temporal(Value value, const ExpressionType& type,
                                            bool prefers_time, const ConversionContext& context) {
  if (type.is_temporal()) {
    return ParsedTemporal{type.id == TypeId::kTimestamp ? TypeId::kDatetime : type.id,
                          get_civil_time(value, type, *context.time_zone), type.scale};
  }
  std::optional<ParsedTemporal> result;
  if (type.id == TypeId::kYear && !prefers_time) {
    result = ParsedTemporal{TypeId::kDate, {.year = static_cast<int>(value.as_integer())}};
  } else if (type.has_collation()) {
    const std::string_view text = to_text(value, type, context);
    const bool is_time =
        type.traits.is_temporal_text ? text.find('-', 1) == text.npos : prefers_time;
    result = is_time ? parse_time(text) : parse_datetime(text);
  } else {
    const Decimal number = to_decimal_seconds(value, type, context);
    result = prefers_time ? parse_time(number) : parse_datetime(number);
  }
  if (result && is_forbidden_day(result->time, context.sql_mode)) return std::nullopt;
  return result;
}

std::optional<ParsedTemporal> read_temporal_or_warn(Value value, const ExpressionType& type,
                                                    bool prefers_time,
                                                    const ConversionContext& context) {
  const auto temporal = read_temporal(value, type, prefers_time, context);
  const std::string_view target = prefers_time ? "time" : "datetime";
  if (!temporal) {
    context.warn(
        ErrorNumber::kTruncatedWrongValue,
        fmt::format("Incorrect {} value: '{}'", target, describe_value(value, type, context)));
  } else if (temporal->has_trailing_text || temporal->is_clamped) {
    warn_truncated(target, value, type, context);
  }
  return temporal;
}

std::int64_t get_packed_datetime(const ParsedTemporal& temporal, const ConversionContext& context) {
  if (temporal.id != TypeId::kTime) return pack_datetime(temporal.time);
  if (context.has_used_current_date != nullptr) *context.has_used_current_date = true;
  const std::int64_t today =
      truncate_to_date(context.time_zone->to_local(from_unix_microseconds(context.start_time)));
  return from_unix_microseconds(to_unix_microseconds(today) + pack_time(temporal.time));
}

bool is_forbidden_date(const CivilTime& time, SqlMode mode) {
  if (!time.has_zero_in_date()) return false;
  return mode.has(pack_datetime(time) == 0 ? SqlMode::kNoZeroDate : SqlMode::kNoZeroInDate);
}

bool is_forbidden_day(const CivilTime& time, SqlMode mode) {
  return time.day > get_days_in_month(time.year, time.month) &&
         !mode.has(SqlMode::kAllowInvalidDates);
}

std::optional<std::int64_t> to_datetime(Value value, const ExpressionType& type,
                                        const ConversionContext& context) {
  if (type.id == TypeId::kDate || type.id == TypeId::kDatetime) return value.as_integer();
  const auto temporal = read_temporal_or_warn(value, type, false, context);
  return temporal ? std::optional(get_packed_datetime(*temporal, context)) : std::nullopt;
}

std::optional<std::int64_t> to_time(Value value, const ExpressionType& type,
                                    const ConversionContext& context) {
  const auto temporal = read_temporal_or_warn(value, type, true, context);
  return temporal ? std::optional(pack_time(temporal->time)) : std::nullopt;
}

std::string describe_value(Value value, const ExpressionType& type,
                           const ConversionContext& context) {
  constexpr std::size_t kMaxLength = 128;
  const std::string_view text =
      get_prefix(to_text(value, type, context), kMaxLength, type.get_charset());
  return std::string(
      convert_charset(text, type.get_charset(), Charset::kUtf8mb4, *context.arena).text);
}

void check_uuid_operand(const Type& type) {
  if (!type.has_collation()) {
    throw_error(ErrorNumber::kIllegalOperandTypes, "Illegal parameter data types uuid and {}",
                get_type_name(type));
  }
}

Value to_uuid(Value value, const ExpressionType& from, const ConversionContext& context,
              bool warns) {
  if (from.is_uuid()) return value;
  check_uuid_operand(from);
  const std::optional<std::string> text =
      normalize_uuid(to_text(value, from, context), from.get_charset() == Charset::kBinary);
  if (text) return Value::from_string(context.arena->copy(*text));
  if (warns) {
    context.warn(ErrorNumber::kTruncatedWrongValue,
                 fmt::format("Incorrect uuid value: '{}'", describe_value(value, from, context)));
  }
  return {};
}

Value convert_value(Value value, const ExpressionType& from, const Type& to,
                    const ConversionContext& context) {
  if (value.is_null()) return value;
  switch (to.get_value_kind()) {
    case ValueKind::kNull:
      return {};
    case ValueKind::kInteger:
    case ValueKind::kUnsigned:
      return make_integer_value(to_integer(value, from, context),
                                to.get_value_kind() == ValueKind::kUnsigned);
    case ValueKind::kDecimal:
      if (value.kind() == ValueKind::kDecimal) return value;
      return Value::from_decimal(to_decimal(value, from, context), *context.arena);
    case ValueKind::kDouble:
      return Value::from_double(to_double(value, from, context));
    case ValueKind::kString:
      if (to.is_uuid()) return to_uuid(value, from, context);
      if (from.is_uuid() && to.get_charset() == Charset::kBinary) {
        return Value::from_string(context.arena->copy(parse_uuid(value.as_string()).value_or("")));
      }
      return Value::from_string(to_text_in_charset(value, from, to.get_charset(), context));
    case ValueKind::kDatetime:
      return convert_to_datetime(value, from, to.id, context);
    case ValueKind::kTime:
      break;
  }
  const std::optional<std::int64_t> time = to_time(value, from, context);
  return time ? Value::from_time(*time) : Value();
}

Value parse_numeric_literal(std::string_view text, Arena& arena) {
  std::uint64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error == std::errc() && end == text.end()) {
    return make_integer_value(integer, integer > kMaxSigned);
  }
  if (text.find_first_of("eE") == std::string_view::npos) {
    // MariaDB gives the integer digits whole words, and truncates the fraction to the other words.
    constexpr int kDigitsPerWord = 9;
    const Decimal number = Decimal::parse(text).number;
    const int max_scale = (Decimal::kMaxDigits -
                           std::max(number.count_integer_digits(), text.starts_with('.') ? 0 : 1)) /
                          kDigitsPerWord * kDigitsPerWord;
    return Value::from_decimal(
        number.scale() > max_scale ? number.round(max_scale, Rounding::kTowardZero) : number,
        arena);
  }
  const ParsedDouble parsed = parse_double(text);
  if (parsed.has_overflowed) {
    throw_error(ErrorNumber::kIllegalValueForType, "Illegal double '{}' value found during parsing",
                text.substr(0, 192));
  }
  return Value::from_double(parsed.number);
}

}  // namespace tenantdb::sql
