#include <algorithm>
#include <cfloat>
#include <charconv>
#include <cmath>

#include "sql/preemption.h"
#include "sql/types/ascii.h"
#include "sql/types/comparison.h"
#include "sql/types/conversion.h"
#include "sql/types/format.h"
#include "sql/types/geometry.h"
#include "sql/types/numeric.h"
#include "sql/types/uuid.h"

namespace tenantdb::sql {
namespace {

// The conversion of one non-null value for one column.
class Assignment {
 public:
  Assignment(Value value, const ExpressionType& from, const Type& to,
             const AssignmentTarget& target, const ConversionContext& context)
      : value_(value), from_(from), to_(to), target_(target), context_(context) {}

  Value convert() const {
    if (from_.traits.is_hex_literal && to_.is_numeric() && to_.id != TypeId::kBit &&
        value_.as_string().size() > sizeof(std::uint64_t))
      return clamp_hex_literal();
    if (to_.is_integer()) return convert_to_integer();
    if (to_.is_uuid()) return convert_to_uuid();
    if (to_.is_geometry()) return convert_to_geometry();
    if (to_.is_string()) return convert_to_string();
    if (to_.is_floating()) return convert_to_floating();
    switch (to_.id) {
      case TypeId::kNull:
        return {};
      case TypeId::kDecimal:
        return convert_to_decimal();
      case TypeId::kBit:
        return convert_to_bit();
      case TypeId::kYear:
        return convert_to_year();
      case TypeId::kTime:
        return convert_to_time();
      case TypeId::kEnum:
        return convert_to_enum();
      case TypeId::kSet:
        return convert_to_set();
      default:
        return convert_to_datetime();
    }
  }

 private:
  std::string describe(std::string_view problem) const {
    return fmt::format("{} for column '{}' at row {}", problem, target_.column_name,
                       target_.row_number);
  }

  void warn_out_of_range() const {
    context_.warn(ErrorNumber::kOutOfRangeForColumn, describe("Out of range value"));
  }
  void warn_truncated() const {
    context_.warn(ErrorNumber::kDataTruncated, describe("Data truncated"));
  }
  void note_truncated() const {
    context_.note(ErrorNumber::kDataTruncated, describe("Data truncated"));
  }
  void warn_incorrect(ErrorNumber number, std::string_view type_name) const {
    context_.warn(number, describe(fmt::format("Incorrect {} value: '{}'", type_name,
                                               describe_value(value_, from_, context_))));
  }
  // Strict mode has more specific errors than the warning 1265.
  void warn_too_long() const {
    if (!context_.are_warnings_errors) return warn_truncated();
    context_.warn(ErrorNumber::kDataTooLong, describe("Data too long"));
  }
  void warn_invalid_temporal() const {
    if (!context_.are_warnings_errors) return warn_truncated();
    warn_incorrect(ErrorNumber::kTruncatedWrongValue,
                   to_.id == TypeId::kTimestamp ? "datetime" : get_type_name(to_));
  }

  bool is_text() const { return from_.is_string() && !from_.traits.is_hex_literal; }

  // Checks that a number which took `length` bytes is all of the source string.
  void check_consumed(std::size_t length, std::string_view type_name) const {
    if (!is_text()) return;
    if (length == 0) return warn_incorrect(ErrorNumber::kWrongValueForColumn, type_name);
    const std::string_view rest = value_.as_string().substr(length);
    if (!rest.empty()) ascii::skip_spaces(rest).empty() ? note_truncated() : warn_truncated();
  }

  Value clamp_hex_literal() const {
    warn_out_of_range();
    const Value maximum = make_integer_value(to_.is_unsigned ? kMaxUnsigned : kMaxSigned, true);
    return Assignment(maximum, make_integer_type(TypeId::kBigInt, true), to_, target_, context_)
        .convert();
  }

  Decimal::ParseResult read_decimal() const {
    if (is_text()) return Decimal::parse(value_.as_string());
    return {to_decimal(value_, from_, context_)};
  }

  __int128 read_integer(const IntegerRange& range) const {
    __int128 number = 0;
    std::size_t length = 0;
    if (value_.is_integral() || from_.is_temporal()) {
      number = to_integer(value_, from_, context_);
    } else if (value_.kind() == ValueKind::kDouble) {
      number = round_to_integer(value_.as_double());
    } else {
      const Decimal::ParseResult parsed = read_decimal();
      const bool is_negative_fraction = !is_text() && parsed.number.is_negative();
      number = is_negative_fraction && range.minimum == 0 ? -1 : parsed.number.to_integer();
      length = parsed.length;
    }
    range.contains(number) ? check_consumed(length, "integer") : warn_out_of_range();
    return number;
  }

  Value convert_to_integer() const {
    const IntegerRange range = get_integer_range(to_);
    return make_integer_value(std::clamp(read_integer(range), range.minimum, range.maximum),
                              to_.is_unsigned);
  }

  // Whether the source needs neither rounding nor clamping, without wide arithmetic.
  bool fits_small_decimal() const {
    if (!has_small_coefficient(value_) || value_.small_decimal_scale() > to_.scale ||
        to_.scale > kMaxSmallScale)
      return false;
    const __int128 limit = kPowersOfTen[std::min<std::uint32_t>(to_.length, kMaxSmallScale)] - 1;
    return IntegerRange{to_.is_unsigned ? 0 : -limit, limit}.contains(
        get_coefficient(value_, to_.scale));
  }

  Value convert_to_decimal() const {
    if (fits_small_decimal()) return round_to_scale(value_, to_.scale, *context_.arena);
    const Decimal::ParseResult parsed = read_decimal();
    check_consumed(parsed.length, "decimal");
    Decimal number = parsed.number.round(to_.scale);
    const int precision = static_cast<int>(to_.length);
    if (parsed.number.is_negative() && to_.is_unsigned) {
      warn_out_of_range();
      number = Decimal().round(to_.scale);
    } else if (number.count_integer_digits() > precision - to_.scale) {
      warn_out_of_range();
      const Decimal maximum = Decimal::get_maximum(precision, to_.scale);
      number = number.is_negative() ? maximum.negate() : maximum;
    } else if (parsed.number.scale() > to_.scale && Decimal::compare(number, parsed.number) != 0) {
      note_truncated();
    }
    return Value::from_decimal(number, *context_.arena);
  }

  Value convert_to_floating() const {
    ParsedDouble parsed;
    if (is_text()) {
      parsed = parse_double(value_.as_string());
    } else {
      parsed.number = to_double(value_, from_, context_);
    }
    check_consumed(parsed.length, "double");
    double number = parsed.number;
    double maximum = to_.id == TypeId::kFloat ? FLT_MAX : DBL_MAX;
    if (to_.scale < kFloatingScale) {
      const double factor = std::pow(10.0, to_.scale);
      maximum = std::min(maximum, std::pow(10.0, to_.length - to_.scale) - 1 / factor);
      number = round_fraction(number, to_.scale);
    }
    const double minimum = to_.is_unsigned ? 0 : -maximum;
    if (parsed.has_overflowed || number < minimum || number > maximum ||
        (to_.is_unsigned && parsed.number < 0)) {
      warn_out_of_range();
      number = std::clamp(number, minimum, maximum);
    }
    if (to_.id == TypeId::kFloat) number = static_cast<float>(number);
    // Negative zero has the key of zero, and so must have its stored bytes too.
    return Value::from_double(number == 0 ? 0 : number);
  }

  Value convert_to_bit() const {
    const __int128 maximum = (__int128{1} << to_.length) - 1;
    __int128 number = 0;
    if ((from_.is_string() && !target_.is_type_change) || from_.is_temporal()) {
      for (char byte : to_text(value_, from_, context_)) {
        number = std::min(number << 8 | static_cast<std::uint8_t>(byte), maximum + 1);
      }
    } else if (value_.kind() == ValueKind::kDecimal && value_.as_decimal().is_negative()) {
      warn_out_of_range();
    } else if (value_.kind() == ValueKind::kDouble && !target_.is_type_change) {
      number = read_truncated_bits();
    } else {
      number = static_cast<std::uint64_t>(to_integer(value_, from_, context_));
    }
    if (number > maximum) context_.are_warnings_errors ? warn_too_long() : warn_out_of_range();
    return make_integer_value(std::min(number, maximum), true);
  }

  Value convert_to_year() const {
    constexpr int kMinYear = 1901;
    constexpr int kMaxYear = 2155;
    __int128 year = 0;
    if (from_.is_temporal()) {
      year = unpack_datetime(*to_datetime(value_, from_, context_)).year;
    } else if (value_.kind() == ValueKind::kDouble) {
      year = round_to_integer(std::trunc(value_.as_double()));
    } else {
      year = read_integer({0, kMaxUnsigned});
      if (year < 0) return Value::from_unsigned(0);
    }
    // The number 0 and the string '0000' are the zero year, but '0' and '00' are 2000.
    const bool is_short_zero = is_text() && value_.as_string().size() != 4 &&
                               Decimal::parse(value_.as_string()).length != 0;
    if (year == 0 && !is_short_zero) return Value::from_unsigned(0);
    if (year >= 0 && year < 100) year = expand_two_digit_year(static_cast<int>(year));
    if (year < kMinYear || year > kMaxYear) {
      warn_out_of_range();
      year = 0;
    }
    return make_integer_value(year, true);
  }

  Value convert_to_time() const {
    // As in MariaDB, the date of a number is discarded without a check of its day.
    ConversionContext context = context_;
    if (from_.is_numeric()) context.sql_mode.flags |= SqlMode::kAllowInvalidDates;
    const auto temporal = read_temporal(value_, from_, true, context);
    if (!temporal || temporal->has_trailing_text || temporal->is_clamped) warn_invalid_temporal();
    if (!temporal) return Value::from_time(0);
    if (temporal->id != TypeId::kTime && temporal->time.month != 0) note_truncated();
    const CivilTime& time = temporal->time;
    const int day_count = time.year == 0 && time.month == 0 ? time.day : 0;
    return Value::from_time(
        truncate_fraction(day_count * kMicrosecondsPerDay + pack_time(time), to_.scale));
  }

  Value convert_to_datetime() const {
    if (from_.id == TypeId::kTimestamp && to_.id == TypeId::kTimestamp &&
        value_.as_integer() != 0) {
      const std::int64_t utc = truncate_fraction(value_.as_integer(), to_.scale);
      if (to_unix_microseconds(utc) != 0) return Value::from_datetime(utc);
      warn_invalid_temporal();
      return Value::from_datetime(0);
    }
    if (from_.traits.is_current_time && to_.id == TypeId::kTimestamp) {
      return Value::from_datetime(truncate_fraction(from_unix_microseconds(context_.start_time),
                                                    std::min(from_.scale, to_.scale)));
    }
    const auto temporal = read_temporal(value_, from_, false, context_);
    std::optional<std::int64_t> packed;
    if (temporal) packed = fit_datetime(get_packed_datetime(*temporal, context_));
    if (!packed || temporal->has_trailing_text) warn_invalid_temporal();
    return Value::from_datetime(packed.value_or(0));
  }

  // Nullopt when the column cannot hold the packed datetime `local`.
  std::optional<std::int64_t> fit_datetime(std::int64_t local) const {
    const CivilTime time = unpack_datetime(local);
    const bool is_invalid = time.day > get_days_in_month(time.year, time.month);
    if (is_forbidden_date(time, context_.sql_mode) ||
        (is_invalid && !context_.sql_mode.has(SqlMode::kAllowInvalidDates))) {
      return std::nullopt;
    }
    if (to_.id == TypeId::kDate) {
      if (truncate_to_date(local) != local) note_truncated();
      return truncate_to_date(local);
    }
    local = truncate_fraction(local, to_.scale);
    if (to_.id == TypeId::kDatetime || local == 0) return local;
    if (time.has_zero_in_date() || is_invalid) return std::nullopt;
    const std::int64_t utc = context_.time_zone->to_utc(local);
    const std::int64_t instant = to_unix_microseconds(utc);
    const bool is_in_range =
        instant > 0 && instant / kMicrosecondsPerSecond <= kMaxTimestampSeconds;
    if (!is_in_range) return std::nullopt;
    // The start of daylight saving time skips an hour of local time.
    if (context_.time_zone->has_transitions() && context_.time_zone->to_local(utc) != local) {
      if (context_.are_warnings_errors) return std::nullopt;
      context_.warn(ErrorNumber::kInvalidTimestamp, describe("Invalid TIMESTAMP value"));
    }
    return utc;
  }

  // The source's text in the column's character set. Only the first `length` characters must be
  // convertible.
  std::string_view read_text(std::size_t length = -1) const {
    // A computed decimal keeps all of its digits, also those that a result would round away.
    if (value_.kind() == ValueKind::kDecimal && !from_.is_zerofill) {
      return context_.arena->copy(value_.as_decimal().to_string());
    }
    const std::string_view source = to_text(value_, from_, context_);
    const ConvertedText converted =
        convert_charset(source, from_.get_charset(), to_.get_charset(), *context_.arena);
    if (converted.error_offset &&
        *converted.error_offset < get_prefix(source, length, from_.get_charset()).size()) {
      std::string bytes;
      for (char byte : source.substr(*converted.error_offset, 6)) {
        bytes += fmt::format("\\x{:02X}", static_cast<std::uint8_t>(byte));
      }
      context_.warn(ErrorNumber::kWrongValueForColumn,
                    describe(fmt::format("Incorrect string value: '{}'", bytes)));
    }
    return converted.text;
  }

  // A double loses digits, without a warning, to fit in a short column.
  std::string_view format_double_to_fit() const {
    const auto text = format_double_within(value_.as_double(),
                                           from_.id == TypeId::kFloat ? FLT_DIG : 17, to_.length);
    if (!text) return read_text();
    // One digit and an exponent is too little to keep silently.
    if (text->find('e') == 1 && parse_double(*text).number != value_.as_double() &&
        to_.length == text->size())
      warn_too_long();
    return context_.arena->copy(*text);
  }

  std::string_view get_fitting_prefix(std::string_view text) const {
    if (!to_.is_large_object()) return get_prefix(text, to_.length, to_.get_charset());
    if (text.size() <= to_.get_display_length()) return text;
    text = text.substr(0, to_.get_display_length());
    return text.substr(0, get_valid_length(text, to_.get_charset()));
  }

  Value convert_to_uuid() const {
    const Value uuid = to_uuid(value_, from_, context_, false);
    if (!uuid.is_null()) return uuid;
    warn_incorrect(ErrorNumber::kTruncatedWrongValue, "uuid");
    return to_.is_nullable ? Value() : Value::from_string(kNilUuid);
  }

  // Whether the text ignores the number of digits with which the source's type is displayed.
  bool is_formatted_as_plain_double() const {
    if (from_.traits.is_variable_text) return false;
    const bool is_computed = from_.coercibility == Coercibility::kNumeric;
    const bool has_display_digits = from_.id == TypeId::kFloat ||
                                    (from_.id == TypeId::kDouble && from_.scale != kFloatingScale);
    return has_display_digits &&
           (is_computed || !(target_.is_type_change || to_.is_large_object()));
  }

  Value convert_to_geometry() const {
    if (!from_.is_string()) {
      throw_error(ErrorNumber::kIllegalOperandTypes,
                  "Cannot cast '{}' as '{}' in assignment of `{}`", get_type_name(from_),
                  get_type_name(to_), target_.column_name);
    }
    // An omitted NOT NULL column holds the empty string, which a dump must be able to restore.
    if (value_.as_string().empty() && !context_.sql_mode.is_strict()) return value_;
    const std::optional<Geometry> geometry = parse_spatial_value(value_.as_string());
    if (!geometry) {
      throw_error(ErrorNumber::kInvalidGeometry,
                  "Cannot get geometry object from data you send to the GEOMETRY field");
    }
    if (to_.geometry < GeometryKind::kCollection && geometry->kind != to_.geometry) {
      throw SqlError(ErrorNumber::kWrongValueForColumn,
                     describe(fmt::format("Incorrect {} value: '{:.128}'", get_type_name(to_),
                                          format_wkt(*geometry))));
    }
    return value_;
  }

  Value convert_to_string() const {
    const bool is_binary = to_.get_charset() == Charset::kBinary;
    // As in MariaDB, a parameter is stored as its text.
    if (is_binary && from_.is_uuid() && value_.get_hint() != ParameterHint::kUuid) {
      const ExpressionType bytes_type = make_string_type(TypeId::kChar, *to_.collation, kUuidBytes);
      const Value bytes = convert_value(value_, from_, bytes_type, context_);
      return Assignment(bytes, bytes_type, to_, target_, context_).convert();
    }
    if (from_.id == TypeId::kBit && !to_.is_large_object()) {
      return Assignment(value_, make_integer_type(TypeId::kBigInt, true), to_, target_, context_)
          .convert();
    }
    if (is_formatted_as_plain_double()) {
      return Assignment(value_, make_floating_type(), to_, target_, context_).convert();
    }
    const bool is_rounded =
        from_.is_floating() && from_.scale == kFloatingScale && !to_.is_large_object();
    const std::string_view text =
        is_rounded ? format_double_to_fit() : read_text(to_.get_display_length());
    std::string_view stored = get_fitting_prefix(text);
    if (stored.size() < text.size()) {
      if (is_binary || ascii::trim_padding(text).size() > stored.size()) {
        warn_too_long();
      } else if (to_.id != TypeId::kChar) {
        note_truncated();
      }
    }
    if (to_.id == TypeId::kChar && !is_binary) stored = ascii::trim_padding(stored);
    if (to_.id == TypeId::kChar && is_binary && stored.size() < to_.length) {
      const std::span<char> padded = context_.arena->create_array<char>(to_.length);
      std::ranges::copy(stored, padded.begin());
      stored = {padded.data(), padded.size()};
    }
    return Value::from_string(stored);
  }

  std::string_view read_member_text() const {
    const std::string_view text = to_text(value_, from_, context_);
    return convert_charset(text, from_.get_charset(), to_.get_charset(), *context_.arena).text;
  }

  static std::optional<std::uint64_t> parse_unsigned(std::string_view text) {
    text = ascii::skip_spaces(text);
    const bool is_negative = ascii::consume(text, '-');
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc() || end != text.end()) return std::nullopt;
    return is_negative ? -number : number;
  }

  std::uint64_t read_truncated_bits() const {
    if (value_.is_integral()) return value_.as_unsigned();
    return static_cast<std::uint64_t>(
        round_to_integer(std::trunc(to_double(value_, from_, context_))));
  }

  // ALTER TABLE rounds an ordinal or a mask, and other statements truncate it.
  std::uint64_t read_member_number() const {
    return target_.is_type_change ? static_cast<std::uint64_t>(to_integer(value_, from_, context_))
                                  : read_truncated_bits();
  }

  Value convert_to_enum() const {
    if (from_.id == TypeId::kEnum && value_.as_unsigned() == 0) return value_;
    std::uint64_t ordinal = 0;
    if (from_.is_numeric()) {
      ordinal = read_member_number();
    } else {
      std::string_view text = read_member_text();
      if (to_.get_charset() != Charset::kBinary) text = ascii::trim_padding(text);
      const auto index = find_member(to_, text);
      ordinal = index ? *index + 1 : parse_unsigned(text).value_or(0);
    }
    if (ordinal == 0 || ordinal > to_.members->size()) {
      warn_truncated();
      ordinal = 0;
    }
    return Value::from_unsigned(ordinal);
  }

  Value convert_to_set() const {
    const std::uint64_t all_members = ~0ULL >> (64 - to_.members->size());
    const auto convert_mask = [&](std::uint64_t mask) {
      if (mask > all_members) warn_truncated();
      return Value::from_unsigned(mask & all_members);
    };
    if (from_.is_numeric()) return convert_mask(read_member_number());
    const std::string_view text = read_member_text();
    std::uint64_t mask = 0;
    bool has_unknown_member = false;
    InterruptPoller poller;
    for (std::size_t start = 0; !text.empty() && start <= text.size();) {
      poller.poll_tick();
      const std::size_t end = std::min(text.find(',', start), text.size());
      const auto index = find_member(to_, text.substr(start, end - start));
      has_unknown_member = has_unknown_member || !index;
      if (index) mask |= 1ULL << *index;
      start = end + 1;
    }
    const auto number = mask == 0 ? parse_unsigned(text) : std::nullopt;
    if (number) return convert_mask(*number);
    if (has_unknown_member) warn_truncated();
    return Value::from_unsigned(mask);
  }

  const Value value_;
  const ExpressionType& from_;
  const Type& to_;
  const AssignmentTarget& target_;
  const ConversionContext& context_;
};

}  // namespace

Value convert_for_assignment(Value value, const ExpressionType& from, const Type& to,
                             const AssignmentTarget& target, const ConversionContext& context) {
  if (value.is_null()) return value;
  if (to.is_integer() && value.is_integral() &&
      get_integer_range(to).contains(value.as_wide_integer())) {
    return make_integer_value(value.as_wide_integer(), to.is_unsigned);
  }
  return Assignment(value, from, to, target, context).convert();
}

}  // namespace tenantdb::sql
