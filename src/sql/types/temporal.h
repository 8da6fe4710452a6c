#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tenantdb::sql {

inline constexpr int kMaxFractionDigits = 6;
inline constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr std::int64_t kMicrosecondsPerDay = 86'400 * kMicrosecondsPerSecond;
// 838:59:59.999999, the largest TIME.
inline constexpr std::int64_t kMaxTime = 839 * 3'600 * kMicrosecondsPerSecond - 1;
// 2038-01-19 03:14:07 UTC, the largest TIMESTAMP.
inline constexpr std::int64_t kMaxTimestampSeconds = 0x7FFFFFFF;

enum class IntervalUnit : std::uint8_t {
  kMicrosecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kSecondMicrosecond,
  kMinuteMicrosecond,
  kMinuteSecond,
  kHourMicrosecond,
  kHourSecond,
  kHourMinute,
  kDayMicrosecond,
  kDaySecond,
  kDayMinute,
  kDayHour,
  kYearMonth,
};

// Accepts the SQL keywords, such as DAY_HOUR, in any letter case.
std::optional<IntervalUnit> parse_interval_unit(std::string_view name);

// The fields of a DATE, DATETIME or TIME. Month and day may be zero. A TIME has no date fields, an
// hour of up to 838 and a sign.
struct CivilTime {
  int year = 0;
  int month = 0;
  int day = 0;
  int hour = 0;
  int minute = 0;
  int second = 0;
  int microsecond = 0;
  bool is_negative = false;

  bool has_zero_in_date() const { return month == 0 || day == 0; }
};

// A packed datetime orders as its fields do; the zero date is 0. Part of the stored format.
std::int64_t pack_datetime(const CivilTime& time);
CivilTime unpack_datetime(std::int64_t packed);
// A packed TIME is a signed count of microseconds. Packing ignores the date fields.
std::int64_t pack_time(const CivilTime& time);
CivilTime unpack_time(std::int64_t microseconds);

// Drops the fractional digits after the first `scale` from a packed datetime or time.
std::int64_t truncate_fraction(std::int64_t packed, int scale);
// Drops the time of day from a packed datetime.
std::int64_t truncate_to_date(std::int64_t packed);

int get_days_in_month(int year, int month);
// Days since year 0, as TO_DAYS counts them.
std::int64_t get_day_number(int year, int month, int day);
// Microseconds since the start of day number 0, and the inverse (nullopt outside years 0 to 9999).
std::int64_t to_day_microseconds(const CivilTime& time);
std::optional<CivilTime> from_day_microseconds(std::int64_t microseconds);
// Between a packed datetime in UTC and microseconds since 1970.
std::int64_t to_unix_microseconds(std::int64_t packed);
std::int64_t from_unix_microseconds(std::int64_t microseconds);

void append_date(std::string& output, const CivilTime& time);
void append_time(std::string& output, const CivilTime& time, int scale);
void append_datetime(std::string& output, const CivilTime& time, int scale);

}  // namespace tenantdb::sql
