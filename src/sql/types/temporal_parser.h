#pragma once

#include <optional>
#include <string_view>

#include "sql/types/decimal.h"
#include "sql/types/temporal.h"
#include "sql/types/type.h"

namespace tenantdb::sql {

struct ParsedTemporal {
  TypeId id = TypeId::kDatetime;  // kDate, kDatetime or kTime, by the form of the input.
  CivilTime time;
  int scale = 0;  // The number of fractional digits in the input, up to 6.
  bool has_trailing_text = false;
  bool has_trailing_hyphen = false;      // A time that is the start of a date, such as 2024-01-31.
  bool is_clamped = false;               // A time exceeded 838:59:59.
  std::int64_t excess_microseconds = 0;  // By how much it did, up to about 10,000 years.
  bool exceeds_intervals = false;        // Longer than the range of dates.
};

// These check each field's range, but not the day against the month's length.
std::optional<ParsedTemporal> parse_datetime(std::string_view text);
std::optional<ParsedTemporal> parse_datetime(const Decimal& number);
// These also accept a whole datetime, and return it as such.
std::optional<ParsedTemporal> parse_time(std::string_view text);
std::optional<ParsedTemporal> parse_time(const Decimal& number);
// As parse_time, but a number of up to 12 digits is hours, minutes and seconds, and never a date.
std::optional<ParsedTemporal> parse_duration(const Decimal& number);

// Whether `text` starts with three delimited numbers that are no time of day.
bool starts_with_delimited_date(std::string_view text);

// Maps 0 to 69 to the years from 2000, and 70 to 99 to the years from 1970.
inline int expand_two_digit_year(int year) {
  return year + (year < 70 ? 2000 : 1900);
}

}  // namespace tenantdb::sql
