#include <gtest/gtest.h>

#include "sql/types/temporal_parser.h"
#include "sql/types/time_zone.h"

namespace tenantdb::sql {
namespace {

std::int64_t parse(std::string_view text) {
  return pack_datetime(parse_datetime(text)->time);
}

TEST(TemporalTest, DayNumbersRoundTripInOrder) {
  std::int64_t previous = 0;
  for (std::int64_t day = 1; day <= get_day_number(9999, 12, 31); day += day < 2000 ? 1 : 97) {
    const CivilTime date = *from_day_microseconds(day * kMicrosecondsPerDay);
    ASSERT_EQ(get_day_number(date.year, date.month, date.day), day);
    ASSERT_LE(date.day, get_days_in_month(date.year, date.month));
    ASSERT_GT(pack_datetime(date), std::exchange(previous, pack_datetime(date)));
  }
}

TEST(TemporalTest, ParsesRelaxedForms) {
  for (std::string_view text : {"2020-1-2 3:4:5", "20/01/02T03.04.05", "20200102030405"}) {
    EXPECT_EQ(parse(text), pack_datetime({2020, 1, 2, 3, 4, 5}));
  }
  EXPECT_FALSE(parse_datetime("2020-13-01"));
  EXPECT_TRUE(parse_datetime("2020-01-02 x")->has_trailing_text);
  EXPECT_EQ(parse_time("-1 02:03")->time.hour, 26);
  EXPECT_TRUE(parse_time("900:00:00")->is_clamped);
}

TEST(TimeZoneTest, AppliesOffsetsAndDaylightSavingTime) {
  EXPECT_EQ(TimeZone::parse("+02:00")->to_utc(parse("2020-01-01 02:00")), parse("2020-01-01"));
  const TimeZone berlin = *TimeZone::parse("Europe/Berlin");
  EXPECT_EQ(berlin.to_local(parse("2020-01-01")), parse("2020-01-01 01:00"));
  EXPECT_EQ(berlin.to_local(parse("2020-07-01")), parse("2020-07-01 02:00"));
  EXPECT_EQ(berlin.to_utc(parse("2020-03-29 02:30")), parse("2020-03-29 01:00"));
  EXPECT_EQ(berlin.to_utc(0), 0);
}

TEST(TimeZoneTest, RefusesPathsAndInvalidOffsets) {
  for (std::string_view name :
       {"", "../zoneinfo/UTC", "/usr/share/zoneinfo/UTC", "Europe", "+14:00", "+1", "localtime"}) {
    EXPECT_FALSE(TimeZone::parse(name)) << name;
  }
}

}  // namespace
}  // namespace tenantdb::sql
