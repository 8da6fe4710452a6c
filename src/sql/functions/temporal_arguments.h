#pragma once

#include "sql/expression/call.h"

// What the date and time functions share.
namespace tenantdb::sql {

// The call with the arguments at `indexes` converted to `id`: kDatetime, kTimestamp or kTime.
Call convert_temporal_arguments(const Call& call, TypeId id,
                                std::initializer_list<std::size_t> indexes = {0});

// The same with kDatetime, for a function that needs a month and a day. Other dates become NULL.
Call convert_complete_dates(const Call& call, std::initializer_list<std::size_t> indexes = {0});
// If `operand` is COALESCE or IFNULL of dates, returns one that skips those with a zero month or
// day.
ExpressionPtr skip_incomplete_dates(const ExpressionPtr& operand);
// Whether, as in MariaDB, such a function reads the zero date of `operand` as day 0.
bool has_unchecked_date(const ExpressionPtr& operand);

// The fractional second digits of an argument. Those of a literal string are counted.
int inspect_temporal_scale(const Call& call, std::size_t index, bool prefers_time);

// Like read_temporal_or_warn, but a time is not limited to 838 hours.
std::optional<ParsedTemporal> read_unclamped_temporal(Value value, const ExpressionType& type,
                                                      bool prefers_time,
                                                      const ConversionContext& context);

// Undoes the clamping of a time. Nullopt if it is longer than the range of dates.
std::optional<ParsedTemporal> restore_excess_hours(std::optional<ParsedTemporal> temporal);

void warn_incorrect_date(const CivilTime& time, const ConversionContext& context);
// Warns and clamps when `microseconds` exceeds the range of TIME.
Value make_time_value(__int128 microseconds, const Arguments& arguments);

// Converts the argument with to_decimal_seconds.
Decimal get_seconds(const Arguments& arguments, std::size_t index);
// The microseconds in a number of seconds; further digits are dropped.
__int128 to_microseconds(const Decimal& seconds);
// An integer or a decimal, by the function's type.
Value make_seconds_value(std::int64_t microseconds, const Arguments& arguments);
ExpressionType get_seconds_result(int scale);

// Monday is 0.
int get_weekday(const CivilTime& date);
int get_day_of_year(const CivilTime& date);

struct WeekOfYear {
  int year;
  int week;
};
// `mode` is as in WEEK().
WeekOfYear get_week(const CivilTime& date, int mode);
// The day number on which week 1 of `year` begins.
std::int64_t get_first_week_start(int year, int mode);

inline constexpr std::string_view kMonthNames[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
inline constexpr std::string_view kWeekdayNames[] = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                     "Friday", "Saturday", "Sunday"};

}  // namespace tenantdb::sql
