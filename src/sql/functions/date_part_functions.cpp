#include "sql/expression/function_tables.h"
#include "sql/functions/interval.h"
#include "sql/functions/locale.h"
#include "sql/functions/temporal_arguments.h"
#include "sql/types/ascii.h"

// Functions that take a date or time apart.
namespace tenantdb::sql {
namespace {

using GetPart = std::int64_t (*)(const CivilTime&);

enum class PartInput : std::uint8_t { kAnyDate, kCompleteDate, kTime };

Call convert_time_of_day(const Call& call) {
  Call converted = convert_temporal_arguments(call, TypeId::kTime);
  converted.arguments[0] = keep_invalid_dates(call.factory, converted.arguments[0]);
  return converted;
}

ExpressionPtr build_part(const Call& call, PartInput input, GetPart get_part) {
  const Call converted = input == PartInput::kCompleteDate ? convert_complete_dates(call)
                         : input == PartInput::kTime
                             ? convert_time_of_day(call)
                             : convert_temporal_arguments(call, TypeId::kDatetime);
  return converted.build(make_nullable(get_integer_result(call.name == "to_seconds" ? 12 : 8)),
                         [get_part](const Arguments& arguments) {
                           return Value::from_integer(get_part(arguments.get_civil_time(0)));
                         });
}

template <PartInput Input, int CivilTime::*Field>
ExpressionPtr build_field(const Call& call) {
  return build_part(call, Input, [](const CivilTime& time) -> std::int64_t { return time.*Field; });
}

template <auto Compute, PartInput Input = PartInput::kCompleteDate>
ExpressionPtr build_computed(const Call& call) {
  return build_part(call, Input,
                    [](const CivilTime& time) -> std::int64_t { return Compute(time); });
}

int get_quarter(const CivilTime& date) {
  return (date.month + 2) / 3;
}
int get_day_of_week(const CivilTime& date) {
  return (get_weekday(date) + 1) % 7 + 1;
}
int get_iso_week(const CivilTime& date) {
  return get_week(date, 3).week;
}
std::int64_t count_days(const CivilTime& date) {
  return get_day_number(date.year, date.month, date.day);
}
std::int64_t count_seconds(const CivilTime& time) {
  return to_day_microseconds(time) / kMicrosecondsPerSecond;
}

ExpressionPtr build_week(const Call& call) {
  const bool includes_year = call.name == "yearweek";
  return convert_complete_dates(call).build(
      make_nullable(get_integer_result(6)),
      [includes_year](const Arguments& arguments) {
        if (arguments.is_null(0)) return Value();
        const CivilTime date = arguments.get_civil_time(0);
        const bool has_mode = arguments.size() > 1 && !arguments.is_null(1);
        const int mode = has_mode ? static_cast<int>(arguments.get_bits(1) & 7) : 0;
        const WeekOfYear week = get_week(date, includes_year ? mode | 2 : mode);
        return Value::from_integer((includes_year ? week.year * 100 : 0) + week.week);
      },
      {.accepts_null = true});
}

// Unlike WEEK, this accepts an incomplete date.
ExpressionPtr build_extracted_week(const Call& call) {
  return convert_temporal_arguments(call, TypeId::kDatetime)
      .build(make_nullable(get_integer_result()), [](const Arguments& arguments) {
        return Value::from_integer(get_week(arguments.get_civil_time(0), 0).week);
      });
}

// The length of the longest name in any locale.
constexpr std::uint64_t kMaxNameLength = 18;

ExpressionType get_name_result(const Call& call) {
  ExpressionType type = call.get_ascii_result(kMaxNameLength);
  type.traits.text_fraction = TextFraction::kNone;
  return type;
}

Value get_name(std::string_view Locale::*names, int index, const Arguments& arguments) {
  return Value::from_string(
      get_localized_name(arguments.context.session->get_time_locale().*names, index, arguments));
}

ExpressionPtr build_day_name(const Call& call) {
  return convert_complete_dates(call).build(get_name_result(call), [](const Arguments& arguments) {
    const CivilTime date = arguments.get_civil_time(0);
    return get_name(&Locale::weekday_names, get_weekday(date), arguments);
  });
}

ExpressionPtr build_month_name(const Call& call) {
  return convert_temporal_arguments(call, TypeId::kDatetime)
      .build(get_name_result(call), [](const Arguments& arguments) {
        const int month = arguments.get_civil_time(0).month;
        return month == 0 ? Value() : get_name(&Locale::month_names, month - 1, arguments);
      });
}

ExpressionPtr build_date(const Call& call) {
  return call.factory.make_cast(call.arguments[0], make_temporal_type(TypeId::kDate));
}

ExpressionPtr build_time(const Call& call) {
  return call.factory.make_cast(
      call.arguments[0], make_temporal_type(TypeId::kTime, inspect_temporal_scale(call, 0, true)));
}

ExpressionPtr build_time_to_seconds(const Call& call) {
  return convert_time_of_day(call).build(
      get_seconds_result(inspect_temporal_scale(call, 0, true)), [](const Arguments& arguments) {
        return make_seconds_value(arguments.values[0].as_integer(), arguments);
      });
}

// Whether `value` is text in which a space or a colon follows the first number.
bool is_day_interval(Value value) {
  if (value.kind() != ValueKind::kString) return false;
  std::string_view text = ascii::skip_spaces(value.as_string());
  constexpr std::size_t kMinDateDigitCount = 6;
  const std::size_t digit_count = ascii::count_leading_digits(text);
  text.remove_prefix(digit_count);
  return digit_count < kMinDateDigitCount && (text.starts_with(' ') || text.starts_with(':'));
}

// Whether a delimiter and more text follow the first number in `text`, unlike in '101'.
bool has_interval_delimiter(std::string_view text) {
  text = ascii::skip_spaces(text);
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  const std::size_t digit_count = ascii::count_leading_digits(text);
  text.remove_prefix(digit_count);
  return digit_count > 0 &&
         (text.starts_with(':') || text.starts_with('.') || text.starts_with('-') ||
          ascii::count_leading_digits(ascii::skip_spaces(text)) > 0);
}

// As in MariaDB, a number is a duration if it can be one. Otherwise its date is not checked.
std::optional<ParsedTemporal> read_numeric_duration(const Arguments& arguments) {
  const auto duration = restore_excess_hours(parse_duration(get_seconds(arguments, 0)));
  if (!duration) {
    arguments.context.warn(ErrorNumber::kTruncatedWrongValue,
                           fmt::format("Incorrect interval value: '{}'", arguments.get_bytes(0)));
  }
  return duration;
}

std::optional<ParsedTemporal> read_extract_operand(const Arguments& arguments,
                                                   const IntervalFields& fields) {
  const Value value = arguments.values[0];
  const ExpressionType& type = arguments.get_type(0);
  const ConversionContext& context = arguments.context;
  if (fields.first >= IntervalFields::kDay && type.is_numeric() && type.id != TypeId::kYear)
    return read_numeric_duration(arguments);
  bool prefers_time = false;
  if (fields.first > IntervalFields::kDay || fields.last == IntervalFields::kMicrosecond) {
    prefers_time = !(type.is_string() && starts_with_delimited_date(value.as_string()));
  } else if (fields.first == IntervalFields::kDay) {
    // Text such as '90 05:00:00' is an interval of days, although it also parses as a date.
    prefers_time = (!type.is_string() || has_interval_delimiter(value.as_string())) &&
                   (is_day_interval(value) || !read_temporal(value, type, false, context));
  }
  return read_unclamped_temporal(value, type, prefers_time, context);
}

// Concatenates the fields' digits.
Value extract_fields(const Arguments& arguments, const IntervalFields& fields) {
  const auto temporal = read_extract_operand(arguments, fields);
  if (!temporal) return {};
  const CivilTime& time = temporal->time;
  const int parts[] = {time.year,   time.month,  time.day + time.hour / 24, time.hour % 24,
                       time.minute, time.second, time.microsecond};
  std::int64_t number = 0;
  for (int field = fields.first; field <= fields.last; ++field) {
    number = number * (field == IntervalFields::kMicrosecond ? kMicrosecondsPerSecond : 100) +
             parts[field];
  }
  return Value::from_integer(time.is_negative ? -number : number);
}

constexpr FunctionDefinition kFunctions[] = {
    {"year", 1, 1, build_field<PartInput::kAnyDate, &CivilTime::year>},
    {"month", 1, 1, build_field<PartInput::kAnyDate, &CivilTime::month>},
    {"day,dayofmonth", 1, 1, build_field<PartInput::kAnyDate, &CivilTime::day>},
    {"hour", 1, 1, build_field<PartInput::kTime, &CivilTime::hour>},
    {"minute", 1, 1, build_field<PartInput::kTime, &CivilTime::minute>},
    {"second", 1, 1, build_field<PartInput::kTime, &CivilTime::second>},
    {"microsecond", 1, 1, build_field<PartInput::kTime, &CivilTime::microsecond>},
    {"quarter", 1, 1, build_computed<get_quarter, PartInput::kAnyDate>},
    {"weekday", 1, 1, build_computed<get_weekday>},
    {"dayofweek", 1, 1, build_computed<get_day_of_week>},
    {"dayofyear", 1, 1, build_computed<get_day_of_year>},
    {"weekofyear", 1, 1, build_computed<get_iso_week>},
    {"to_days", 1, 1, build_computed<count_days>},
    {"to_seconds", 1, 1, build_computed<count_seconds>},
    {"week,yearweek", 1, 2, build_week},
    {"dayname", 1, 1, build_day_name},
    {"monthname", 1, 1, build_month_name},
    {"date", 1, 1, build_date},
    {"time", 1, 1, build_time},
    {"time_to_sec", 1, 1, build_time_to_seconds},
};

}  // namespace

ExpressionPtr ExpressionFactory::make_extract(IntervalUnit unit, ExpressionPtr date) const {
  if (unit == IntervalUnit::kWeek)
    return build_extracted_week({*this, "extract", {std::move(date)}});
  if (unit == IntervalUnit::kQuarter) return make_call("quarter", {std::move(date)});
  const IntervalFields fields = get_interval_fields(unit);
  return make_function(
      make_nullable(get_integer_result(18)), {std::move(date)},
      [fields](const Arguments& arguments) { return extract_fields(arguments, fields); });
}

FunctionTable get_date_part_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
