#include <algorithm>

#include "sql/expression/function_tables.h"
#include "sql/functions/interval.h"
#include "sql/functions/temporal_arguments.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

constexpr int kMaxYear = 9999;

Value report_overflow(const ConversionContext& context) {
  context.warn(ErrorNumber::kDatetimeOverflow, "Datetime function: datetime field overflow");
  return {};
}

std::optional<CivilTime> add_microseconds(const CivilTime& time, __int128 amount) {
  const __int128 sum = to_day_microseconds(time) + amount;
  if (sum < get_day_number(1, 1, 1) * kMicrosecondsPerDay || sum > kMaxSigned) return std::nullopt;
  return from_day_microseconds(static_cast<std::int64_t>(sum));
}

std::optional<CivilTime> add_months(CivilTime time, __int128 amount) {
  const __int128 month_number = amount + time.year * 12 + time.month - 1;
  if (month_number < 0 || month_number / 12 > kMaxYear) return std::nullopt;
  time.year = static_cast<int>(month_number / 12);
  time.month = static_cast<int>(month_number % 12) + 1;
  time.day = std::min(time.day, get_days_in_month(time.year, time.month));
  return time;
}

ExpressionType get_temporal_text_result(const Call& call) {
  ExpressionType type = call.get_ascii_result(26);
  type.traits.is_temporal_text = true;
  return type;
}

// The fractional digits of DATE_ADD's date. Nullopt for a constant other than a literal, since
// inspecting a parameter would restrict the plan to its value.
std::optional<int> find_date_scale(const Call& call) {
  const Expression& date = *call.arguments[0];
  if (date.type().traits.arithmetic_scale) return date.type().traits.arithmetic_scale;
  if (date.is_statement_constant() && date.kind() != ExpressionKind::kLiteral) return std::nullopt;
  return inspect_temporal_scale(call, 0, false);
}

// A string argument gives a string result, whose form follows the argument's.
Value make_temporal_result(const ParsedTemporal& result, const Arguments& arguments) {
  if (!arguments.node.type().is_string()) {
    return result.id == TypeId::kTime ? Value::from_time(pack_time(result.time))
                                      : Value::from_datetime(pack_datetime(result.time));
  }
  const int scale =
      result.scale > 0 || result.time.microsecond == 0 ? result.scale : kMaxFractionDigits;
  std::string text;
  if (result.id == TypeId::kDate) append_date(text, result.time);
  if (result.id == TypeId::kTime) append_time(text, result.time, scale);
  if (result.id == TypeId::kDatetime) append_datetime(text, result.time, scale);
  return arguments.make_string(text);
}

Value add_interval(const Arguments& arguments, IntervalUnit unit, int sign, int scale) {
  const IntervalFields fields = get_interval_fields(unit);
  std::optional<ParsedTemporal> result =
      read_temporal_or_warn(arguments.values[0], arguments.get_type(0), false, arguments.context);
  if (!result || is_forbidden_day(result->time, arguments.context.sql_mode)) return {};
  if (result->id != TypeId::kTime && result->time.has_zero_in_date()) {
    warn_incorrect_date(result->time, arguments.context);
    return {};
  }
  const std::optional<__int128> amount = read_interval(arguments, 1, unit);
  if (!amount) return {};
  std::optional<CivilTime> sum;
  if (result->id != TypeId::kTime) {
    sum = (fields.counts_months() ? add_months(result->time, *amount * sign)
                                  : add_microseconds(result->time, *amount * sign));
  } else if (const __int128 time = pack_time(result->time) + *amount * sign;
             !fields.counts_months() && time >= -kMaxTime && time <= kMaxTime) {
    sum = unpack_time(static_cast<std::int64_t>(time));
  }
  if (!sum) return report_overflow(arguments.context);
  result->time = *sum;
  result->scale = std::max(result->scale, scale);
  if (result->id == TypeId::kDate && fields.last > IntervalFields::kDay) {
    result->id = TypeId::kDatetime;
  }
  return make_temporal_result(*result, arguments);
}

// The microseconds of ADDTIME's second argument; nullopt unless it is a duration.
std::optional<std::int64_t> read_duration(const Arguments& arguments) {
  TypedValue amount{arguments.values[1], arguments.get_type(1)};
  // As a number, 10,000 hours would be read as a date.
  if (amount.type.is_numeric()) {
    std::string text = arguments.get_decimal(1).to_string();
    if (const std::size_t end = std::min(text.find('.'), text.size()); end > 6) {
      text.insert(end - 2, ":").insert(end - 4, ":");
    }
    amount = {arguments.make_string(text), get_binary_result(0)};
  }
  const auto duration = read_unclamped_temporal(amount.value, amount.type, true, arguments.context);
  if (!duration || duration->id != TypeId::kTime || duration->has_trailing_hyphen)
    return std::nullopt;
  return pack_time(duration->time);
}

Value add_time(const Arguments& arguments, int sign, bool is_timestamp, int scale) {
  const ExpressionType& type = arguments.get_type(0);
  std::optional<ParsedTemporal> result =
      read_temporal_or_warn(arguments.values[0], type, !is_timestamp, arguments.context);
  const std::optional<std::int64_t> duration = read_duration(arguments);
  if (!result || !duration) return {};
  const std::int64_t microseconds = *duration * sign;
  if (result->id == TypeId::kTime && !is_timestamp) {
    const std::int64_t sum = pack_time(result->time) + microseconds;
    const Value clamped = make_time_value(sum, arguments);
    // A string result has no scale that would truncate the limit's fraction.
    const bool is_truncated = std::abs(sum) > kMaxTime && !arguments.node.type().is_string();
    result->time =
        unpack_time(is_truncated ? clamped.as_integer() : std::clamp(sum, -kMaxTime, kMaxTime));
  } else {
    const CivilTime start = unpack_datetime(get_packed_datetime(*result, arguments.context));
    const auto sum = add_microseconds(start, microseconds);
    if (!sum) return {};
    *result = {TypeId::kDatetime, *sum};
  }
  // The text of a sum has the operands' digits if the first one is a number.
  result->scale = type.is_numeric() ? scale : 0;
  if (type.is_numeric())
    result->time.microsecond = static_cast<int>(truncate_fraction(result->time.microsecond, scale));
  return make_temporal_result(*result, arguments);
}

ExpressionPtr build_add_time(const Call& call) {
  const bool is_timestamp = call.name == "timestamp";
  int scale = inspect_temporal_scale(call, 0, !is_timestamp);
  if (call.size() == 1) {
    return call.factory.make_cast(call.arguments[0], make_temporal_type(TypeId::kDatetime, scale));
  }
  const bool is_computed_text =
      call.get_type(1).is_string() && !call.arguments[1]->is_statement_constant();
  scale = is_computed_text ? kMaxFractionDigits
                           : std::max(scale, inspect_temporal_scale(call, 1, true));
  const ExpressionType& first = call.get_type(0);
  const bool is_time = first.id == TypeId::kTime && !is_timestamp;
  const ExpressionType type =
      first.is_temporal() || is_timestamp
          ? make_nullable(get_temporal_result(is_time ? TypeId::kTime : TypeId::kDatetime, scale))
          : get_temporal_text_result(call);
  return call.build(type, [sign = call.name == "subtime" ? -1 : 1, is_timestamp,
                           scale](const Arguments& arguments) {
    return add_time(arguments, sign, is_timestamp, scale);
  });
}

Value subtract_times(const Arguments& arguments) {
  const auto read = [&](std::size_t index) {
    return read_temporal_or_warn(arguments.values[index], arguments.get_type(index), true,
                                 arguments.context);
  };
  const auto left = read(0);
  const auto right = read(1);
  if (!left || !right || left->id != right->id) return {};
  return make_time_value(to_day_microseconds(left->time) - to_day_microseconds(right->time),
                         arguments);
}

ExpressionPtr build_time_difference(const Call& call) {
  const int scale =
      std::max(inspect_temporal_scale(call, 0, true), inspect_temporal_scale(call, 1, true));
  return make_function(make_nullable(get_temporal_result(TypeId::kTime, scale)),
                       {keep_invalid_dates(call.factory, call.arguments[0]),
                        keep_invalid_dates(call.factory, call.arguments[1])},
                       call.factory.options().has_legacy_rules
                           ? subtract_times
                           : allow_invalid_dates<subtract_times>);
}

ExpressionPtr build_date_difference(const Call& call) {
  return call.factory.make_call("-", {call.factory.make_call("to_days", {call.arguments[0]}),
                                      call.factory.make_call("to_days", {call.arguments[1]})});
}

// Counts whole months.
std::int64_t subtract_months(const CivilTime& start, const CivilTime& end) {
  if (pack_datetime(end) < pack_datetime(start)) return -subtract_months(end, start);
  const bool is_partial =
      std::pair(end.day, pack_time(end)) < std::pair(start.day, pack_time(start));
  return (end.year - start.year) * 12 + end.month - start.month - is_partial;
}

ExpressionPtr build_last_day(const Call& call) {
  return convert_temporal_arguments(call, TypeId::kDatetime)
      .build(make_nullable(get_temporal_result(TypeId::kDate)), [](const Arguments& arguments) {
        const CivilTime date = arguments.get_civil_time(0);
        if (date.month == 0) return Value();
        return Value::from_datetime(
            pack_datetime({date.year, date.month, get_days_in_month(date.year, date.month)}));
      });
}

ExpressionPtr build_from_days(const Call& call) {
  return call.build(
      make_nullable(get_temporal_result(TypeId::kDate)), [](const Arguments& arguments) {
        const std::int64_t day_number = arguments.get_integer(0);
        const auto date = add_microseconds({}, __int128{day_number} * kMicrosecondsPerDay);
        return Value::from_datetime(date ? pack_datetime(*date) : 0);
      });
}

ExpressionPtr build_make_date(const Call& call) {
  return call.build(
      make_nullable(get_temporal_result(TypeId::kDate)), [](const Arguments& arguments) {
        const std::int64_t year = arguments.get_integer(0);
        const __int128 day = arguments.get_integer(1);
        if (year < 0 || year > kMaxYear || day < 1) return Value();
        const int full_year = static_cast<int>(year);
        const auto date =
            add_microseconds({year < 100 ? expand_two_digit_year(full_year) : full_year, 1, 1},
                             (day - 1) * kMicrosecondsPerDay);
        return date ? Value::from_datetime(pack_datetime(*date)) : Value();
      });
}

ExpressionPtr build_make_time(const Call& call) {
  const ExpressionType type =
      get_temporal_result(TypeId::kTime, get_numeric_scale(call.get_type(2)));
  return call.build(make_nullable(type), [](const Arguments& arguments) {
    const __int128 hour = arguments.get_integer(0);
    const std::int64_t minute = arguments.get_integer(1);
    const Decimal seconds = get_seconds(arguments, 2);
    const __int128 microseconds = to_microseconds(seconds);
    if (minute < 0 || minute > 59 || seconds.is_negative() ||
        microseconds / kMicrosecondsPerSecond > 59) {
      return Value();
    }
    const __int128 sign = hour < 0 ? -1 : 1;
    return make_time_value(
        (hour * 60 + sign * minute) * 60 * kMicrosecondsPerSecond + sign * microseconds, arguments);
  });
}

ExpressionPtr build_seconds_to_time(const Call& call) {
  const ExpressionType type =
      get_temporal_result(TypeId::kTime, get_numeric_scale(call.get_type(0)));
  return call.build(type, [](const Arguments& arguments) {
    return make_time_value(to_microseconds(get_seconds(arguments, 0)), arguments);
  });
}

// A period is YYMM or YYYYMM.
std::int64_t count_period_months(std::uint64_t period) {
  if (period == 0 || period > 999'912) return 0;
  const int year = static_cast<int>(period / 100);
  return (year < 100 ? expand_two_digit_year(year) : year) * std::int64_t{12} +
         static_cast<std::int64_t>(period % 100) - 1;
}

ExpressionPtr build_period_add(const Call& call) {
  return call.build(get_integer_result(6), [](const Arguments& arguments) {
    if (arguments.get_bits(0) == 0) return Value::from_integer(0);
    const auto months = static_cast<std::uint32_t>(count_period_months(arguments.get_bits(0)) +
                                                   arguments.get_bits(1));
    const std::int64_t year = months / 12;
    if (months == 0 || year > kMaxYear) return Value::from_integer(0);
    return Value::from_integer((year < 100 ? expand_two_digit_year(static_cast<int>(year)) : year) *
                                   100 +
                               months % 12 + 1);
  });
}

ExpressionPtr build_period_difference(const Call& call) {
  return call.build(get_integer_result(6), [](const Arguments& arguments) {
    return Value::from_integer(count_period_months(arguments.get_bits(0)) -
                               count_period_months(arguments.get_bits(1)));
  });
}

constexpr FunctionDefinition kFunctions[] = {
    {"addtime,subtime", 2, 2, build_add_time},
    {"timestamp", 1, 2, build_add_time},
    {"timediff", 2, 2, build_time_difference},
    {"datediff", 2, 2, build_date_difference},
    {"last_day", 1, 1, build_last_day},
    {"from_days", 1, 1, build_from_days},
    {"makedate", 2, 2, build_make_date},
    {"maketime", 3, 3, build_make_time},
    {"sec_to_time", 1, 1, build_seconds_to_time},
    {"period_add", 2, 2, build_period_add},
    {"period_diff", 2, 2, build_period_difference},
};

}  // namespace

ExpressionPtr ExpressionFactory::make_date_add(ExpressionPtr date, ExpressionPtr amount,
                                               IntervalUnit unit, bool is_subtraction) const {
  const Call call{*this, "date_add", {std::move(date), std::move(amount)}};
  const IntervalFields fields = get_interval_fields(unit);
  const ExpressionType& source = call.get_type(0);
  int scale = fields.last == IntervalFields::kMicrosecond ? kMaxFractionDigits : 0;
  if (unit == IntervalUnit::kSecond) {
    scale = std::min(get_numeric_scale(call.get_type(1)), kMaxFractionDigits);
  }
  ExpressionType type = get_temporal_text_result(call);
  type.traits.text_fraction = scale == 0 ? TextFraction::kOfArguments : TextFraction::kPossible;
  if (source.is_temporal()) {
    const bool keeps_type = source.id == TypeId::kTime ||
                            (source.id == TypeId::kDate && fields.last <= IntervalFields::kDay);
    type = get_temporal_result(keeps_type ? source.id : TypeId::kDatetime,
                               std::max<int>(source.scale, scale));
  } else if (const std::optional<int> date_scale = find_date_scale(call)) {
    type.traits.arithmetic_scale = std::max(*date_scale, scale);
  }
  return call.build(make_nullable(type),
                    [unit, sign = is_subtraction ? -1 : 1, scale](const Arguments& arguments) {
                      return add_interval(arguments, unit, sign, scale);
                    });
}

ExpressionPtr ExpressionFactory::make_timestamp_diff(IntervalUnit unit, ExpressionPtr start,
                                                     ExpressionPtr end) const {
  const Call call{*this, "timestampdiff", {std::move(start), std::move(end)}};
  return convert_complete_dates(call, {0, 1})
      .build(make_nullable(get_integer_result(21)),
             [fields = get_interval_fields(unit)](const Arguments& arguments) {
               const CivilTime from = arguments.get_civil_time(0);
               const CivilTime to = arguments.get_civil_time(1);
               const std::int64_t difference =
                   fields.counts_months() ? subtract_months(from, to)
                                          : to_day_microseconds(to) - to_day_microseconds(from);
               return Value::from_integer(difference / IntervalFields::get_size(fields.first) /
                                          fields.multiplier);
             });
}

FunctionTable get_date_arithmetic_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
