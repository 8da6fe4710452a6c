#include "sql/functions/temporal_arguments.h"

#include <algorithm>

#include "sql/stack_check.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

constexpr int kDaysPerWeek = 7;

int get_weekday_of(std::int64_t day_number) {
  return static_cast<int>((day_number + 5 + kDaysPerWeek * 100) % kDaysPerWeek);
}

}  // namespace

Call convert_temporal_arguments(const Call& call, TypeId id,
                                std::initializer_list<std::size_t> indexes) {
  Call converted = call;
  for (std::size_t index : indexes) {
    converted.arguments[index] = call.factory.make_conversion(
        call.arguments[index], get_temporal_result(id, kMaxFractionDigits));
  }
  return converted;
}

Call convert_complete_dates(const Call& call, std::initializer_list<std::size_t> indexes) {
  Call converted = call;
  for (std::size_t index : indexes) {
    converted.arguments[index] = skip_incomplete_dates(call.arguments[index]);
  }
  Call checked = convert_temporal_arguments(converted, TypeId::kDatetime, indexes);
  for (std::size_t index : indexes) {
    if (has_unchecked_date(converted.arguments[index])) continue;
    const bool warns =
        !call.get_type(index).is_temporal() || call.arguments[index]->is_statement_constant();
    checked.arguments[index] =
        make_function(make_nullable(checked.get_type(index)), {checked.arguments[index]},
                      [warns](const Arguments& arguments) {
                        const CivilTime date = arguments.get_civil_time(0);
                        if (!date.has_zero_in_date()) return arguments.values[0];
                        if (warns) warn_incorrect_date(date, arguments.context);
                        return Value();
                      });
  }
  return checked;
}

namespace {

// Whether a string literal in the tree has the separator of a date or time between two digits.
bool has_temporal_literal(const Expression& node) {
  check_stack();
  const auto constant = node.type().is_string() ? node.inspect_current_value() : std::nullopt;
  const std::string_view text = constant && !constant->is_null() ? constant->as_string() : "";
  for (std::size_t index = 1; index + 1 < text.size(); ++index) {
    const bool is_separator = text[index] == '-' || text[index] == '/' || text[index] == ':';
    if (is_separator && ascii::is_digit(text[index - 1]) && ascii::is_digit(text[index + 1]))
      return true;
  }
  return std::ranges::any_of(node.arguments(), [](const ExpressionPtr& argument) {
    return has_temporal_literal(*argument);
  });
}

bool may_have_fraction(const Expression& operand) {
  check_stack();
  const ExpressionType& type = operand.type();
  if (!type.is_string()) return type.scale != 0;
  if (const std::optional<Value> constant = operand.inspect_current_value()) {
    return constant->is_null() ||
           constant->as_string().find_first_of(".%") != std::string_view::npos;
  }
  // MariaDB evaluates a constant to count its digits. A function of text adds no decimal point.
  const bool follows_arguments = type.traits.text_fraction == TextFraction::kOfArguments ||
                                 (type.traits.text_fraction == TextFraction::kUnknown &&
                                  operand.is_statement_constant() && has_temporal_literal(operand));
  if (!follows_arguments || operand.arguments().empty()) {
    return type.traits.text_fraction != TextFraction::kNone;
  }
  return std::ranges::any_of(operand.arguments(), [](const ExpressionPtr& argument) {
    return may_have_fraction(*argument);
  });
}

}  // namespace

int inspect_temporal_scale(const Call& call, std::size_t index, bool prefers_time) {
  const ExpressionType& type = call.get_type(index);
  const auto constant =
      type.is_string() ? call.arguments[index]->inspect_current_value() : std::nullopt;
  if (constant && !constant->is_null()) {
    const auto parsed =
        prefers_time ? parse_time(constant->as_string()) : parse_datetime(constant->as_string());
    if (parsed && parsed->time.day <= get_days_in_month(parsed->time.year, parsed->time.month))
      return parsed->scale;
  }
  if (!constant && type.is_string() && !may_have_fraction(*call.arguments[index])) return 0;
  return std::min(get_numeric_scale(type), kMaxFractionDigits);
}

std::optional<ParsedTemporal> read_unclamped_temporal(Value value, const ExpressionType& type,
                                                      bool prefers_time,
                                                      const ConversionContext& context) {
  auto temporal = read_temporal(value, type, prefers_time, context);
  if (!temporal || temporal->has_trailing_text || temporal->exceeds_intervals) {
    temporal = read_temporal_or_warn(value, type, prefers_time, context);
  }
  return restore_excess_hours(temporal);
}

std::optional<ParsedTemporal> restore_excess_hours(std::optional<ParsedTemporal> temporal) {
  if (temporal && temporal->exceeds_intervals) return std::nullopt;
  if (temporal && temporal->is_clamped) {
    temporal->time = unpack_time((kMaxTime + temporal->excess_microseconds) *
                                 (temporal->time.is_negative ? -1 : 1));
  }
  return temporal;
}

void warn_incorrect_date(const CivilTime& time, const ConversionContext& context) {
  std::string text;
  append_date(text, time);
  context.warn(ErrorNumber::kTruncatedWrongValue,
               fmt::format("Incorrect datetime value: '{}'", text));
}

Value make_time_value(__int128 microseconds, const Arguments& arguments) {
  const auto clamped =
      static_cast<std::int64_t>(std::clamp<__int128>(microseconds, -kMaxTime, kMaxTime));
  if (clamped != microseconds) {
    arguments.context.warn(ErrorNumber::kTruncatedWrongValue,
                           "Truncated incorrect time value: the limit is 838:59:59");
  }
  return Value::from_time(truncate_fraction(clamped, arguments.node.type().scale));
}

Decimal get_seconds(const Arguments& arguments, std::size_t index) {
  return to_decimal_seconds(arguments.get_original(index), arguments.get_original_type(index),
                            arguments.context);
}

__int128 to_microseconds(const Decimal& seconds) {
  return Decimal::multiply(seconds, Decimal::from_integer(kMicrosecondsPerSecond))
      .value_or(seconds)
      .to_integer(Rounding::kTowardZero);
}

Value make_seconds_value(std::int64_t microseconds, const Arguments& arguments) {
  const std::int64_t seconds = microseconds / kMicrosecondsPerSecond;
  if (arguments.node.type().scale == 0) return Value::from_integer(seconds);
  return microseconds % kMicrosecondsPerSecond == 0
             ? Value::from_small_decimal(seconds, 0)
             : Value::from_small_decimal(microseconds, kMaxFractionDigits);
}

ExpressionType get_seconds_result(int scale) {
  return make_nullable(scale == 0 ? get_integer_result(17) : get_decimal_result(12, scale));
}

int get_weekday(const CivilTime& date) {
  return get_weekday_of(get_day_number(date.year, date.month, date.day));
}

int get_day_of_year(const CivilTime& date) {
  return static_cast<int>(get_day_number(date.year, date.month, date.day) -
                          get_day_number(date.year, 1, 1) + 1);
}

std::int64_t get_first_week_start(int year, int mode) {
  const bool starts_on_monday = (mode & 1) != 0;
  const bool needs_four_days = ((mode & 4) != 0) != starts_on_monday;
  const std::int64_t new_year = get_day_number(year, 1, 1);
  const int offset = get_weekday_of(new_year + !starts_on_monday);
  const bool is_first_week = needs_four_days ? offset < 4 : offset == 0;
  return new_year - offset + (is_first_week ? 0 : kDaysPerWeek);
}

WeekOfYear get_week(const CivilTime& date, int mode) {
  // MariaDB's and MySQL's day count underflows for the zero date, and their results show it.
  constexpr int kUnderflowedWeek = 613'566'757;
  if (date.year == 0 && date.month == 0) {
    return mode == 3 || mode >= 6 ? WeekOfYear{1, 1} : WeekOfYear{0, kUnderflowedWeek};
  }
  const bool has_week_zero = (mode & 2) == 0;
  const std::int64_t day_number = get_day_number(date.year, date.month, date.day);
  int year = date.year;
  if (day_number < get_first_week_start(year, mode)) {
    if (has_week_zero) return {year, 0};
    --year;
  } else if (!has_week_zero && day_number >= get_first_week_start(year + 1, mode)) {
    ++year;
  }
  return {year,
          static_cast<int>((day_number - get_first_week_start(year, mode)) / kDaysPerWeek) + 1};
}

}  // namespace tenantdb::sql
