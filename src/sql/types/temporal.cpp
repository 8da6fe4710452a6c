#include "sql/types/temporal.h"

#include <chrono>

#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

constexpr std::int64_t kUnixEpochDayNumber = 719'528;
constexpr std::int64_t kMaxDayNumber = 3'652'424;  // 9999-12-31
// Year 0 has no leap day in MySQL's calendar, so its first two months lie one day later.
constexpr std::int64_t kFirstMarchDayNumber = 60;

void append_digits(std::string& output, int number, int width) {
  output.append(width, '0');
  for (auto digit = output.rbegin(); width-- > 0; number /= 10) {
    *digit++ = static_cast<char>('0' + number % 10);
  }
}

}  // namespace

std::optional<IntervalUnit> parse_interval_unit(std::string_view name) {
  static constexpr std::string_view kNames[] = {"microsecond",
                                                "second",
                                                "minute",
                                                "hour",
                                                "day",
                                                "week",
                                                "month",
                                                "quarter",
                                                "year",
                                                "second_microsecond",
                                                "minute_microsecond",
                                                "minute_second",
                                                "hour_microsecond",
                                                "hour_second",
                                                "hour_minute",
                                                "day_microsecond",
                                                "day_second",
                                                "day_minute",
                                                "day_hour",
                                                "year_month"};
  for (std::size_t index = 0; index < std::size(kNames); ++index) {
    if (ascii::equals_ignoring_case(kNames[index], name)) return static_cast<IntervalUnit>(index);
  }
  return std::nullopt;
}

std::int64_t pack_datetime(const CivilTime& time) {
  const std::int64_t date = (time.year * 13 + time.month) * 32 + time.day;
  return date * kMicrosecondsPerDay + pack_time(time);
}

CivilTime unpack_datetime(std::int64_t packed) {
  CivilTime time = unpack_time(packed % kMicrosecondsPerDay);
  const auto date = static_cast<int>(packed / kMicrosecondsPerDay);
  time.day = date % 32;
  time.month = date / 32 % 13;
  time.year = date / 32 / 13;
  return time;
}

std::int64_t pack_time(const CivilTime& time) {
  const std::int64_t seconds = (std::int64_t{time.hour} * 60 + time.minute) * 60 + time.second;
  const std::int64_t magnitude = seconds * kMicrosecondsPerSecond + time.microsecond;
  return time.is_negative ? -magnitude : magnitude;
}

CivilTime unpack_time(std::int64_t microseconds) {
  const std::int64_t magnitude = std::abs(microseconds);
  const std::int64_t seconds = magnitude / kMicrosecondsPerSecond;
  return {.hour = static_cast<int>(seconds / 3600),
          .minute = static_cast<int>(seconds / 60 % 60),
          .second = static_cast<int>(seconds % 60),
          .microsecond = static_cast<int>(magnitude % kMicrosecondsPerSecond),
          .is_negative = microseconds < 0};
}

std::int64_t truncate_fraction(std::int64_t packed, int scale) {
  return packed - packed % kPowersOfTen[kMaxFractionDigits - scale];
}

std::int64_t truncate_to_date(std::int64_t packed) {
  return packed - packed % kMicrosecondsPerDay;
}

int get_days_in_month(int year, int month) {
  static constexpr int kDayCounts[] = {31, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
  return kDayCounts[month] + (month == 2 && year != 0 && std::chrono::year(year).is_leap());
}

std::int64_t get_day_number(int year, int month, int day) {
  if (year == 0 && month == 0) return 0;
  const std::chrono::sys_days first_day =
      std::chrono::year(year) / std::chrono::month(std::max(month, 1)) / 1;
  return first_day.time_since_epoch().count() + kUnixEpochDayNumber + day - 1 -
         (month == 0 ? 31 : 0) + (year == 0 && month <= 2 ? 1 : 0);
}

std::int64_t to_day_microseconds(const CivilTime& time) {
  return get_day_number(time.year, time.month, time.day) * kMicrosecondsPerDay + pack_time(time);
}

std::optional<CivilTime> from_day_microseconds(std::int64_t microseconds) {
  std::int64_t day_number = microseconds / kMicrosecondsPerDay;
  if (day_number < 1 || day_number > kMaxDayNumber) return std::nullopt;
  if (day_number < kFirstMarchDayNumber) --day_number;
  const std::chrono::year_month_day date(
      std::chrono::sys_days(std::chrono::days(day_number - kUnixEpochDayNumber)));
  CivilTime time = unpack_time(microseconds % kMicrosecondsPerDay);
  time.year = static_cast<int>(date.year());
  time.month = static_cast<int>(static_cast<unsigned>(date.month()));
  time.day = static_cast<int>(static_cast<unsigned>(date.day()));
  return time;
}

std::int64_t to_unix_microseconds(std::int64_t packed) {
  return to_day_microseconds(unpack_datetime(packed)) - kUnixEpochDayNumber * kMicrosecondsPerDay;
}

std::int64_t from_unix_microseconds(std::int64_t microseconds) {
  const std::int64_t clamped =
      std::clamp(microseconds + kUnixEpochDayNumber * kMicrosecondsPerDay, kMicrosecondsPerDay,
                 (kMaxDayNumber + 1) * kMicrosecondsPerDay - 1);
  return pack_datetime(*from_day_microseconds(clamped));
}

void append_date(std::string& output, const CivilTime& time) {
  append_digits(output, time.year, 4);
  append_digits(output += '-', time.month, 2);
  append_digits(output += '-', time.day, 2);
}

void append_time(std::string& output, const CivilTime& time, int scale) {
  if (time.is_negative) output += '-';
  append_digits(output, time.hour, time.hour < 100 ? 2 : 3);
  append_digits(output += ':', time.minute, 2);
  append_digits(output += ':', time.second, 2);
  if (scale > 0) {
    const auto divisor = static_cast<int>(kPowersOfTen[kMaxFractionDigits - scale]);
    append_digits(output += '.', time.microsecond / divisor, scale);
  }
}

void append_datetime(std::string& output, const CivilTime& time, int scale) {
  append_date(output, time);
  append_time(output += ' ', time, scale);
}

}  // namespace tenantdb::sql
