#pragma once

#include <optional>

#include "sql/expression/call.h"

namespace tenantdb::sql {

// The fields that a unit spans, as indexes into year, month, day, hour, minute, second and
// microsecond. WEEK is a multiple of days, and QUARTER of months.
struct IntervalFields {
  enum Field { kYear, kMonth, kDay, kHour, kMinute, kSecond, kMicrosecond };

  Field first;
  Field last;
  int multiplier = 1;

  bool counts_months() const { return last <= kMonth; }
  // The size of `field` in months or microseconds.
  static std::int64_t get_size(int field);
};

IntervalFields get_interval_fields(IntervalUnit unit);

// Returns the months or microseconds in the text of a unit with several fields.
std::optional<__int128> parse_compound_interval(std::string_view text,
                                                const IntervalFields& fields);

// The months or microseconds in the argument at `index`; nullopt when it has too many fields.
std::optional<__int128> read_interval(const Arguments& arguments, std::size_t index,
                                      IntervalUnit unit);

}  // namespace tenantdb::sql
