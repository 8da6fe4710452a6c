#include "sql/catalog/event_timers.h"

#include <gtest/gtest.h>

#include <vector>

namespace tenantdb::sql {
namespace {

constexpr std::int64_t kMinute = 60;
constexpr std::int64_t kHour = 3600;
constexpr std::int64_t kWinterMidnight = 1705273200;    // 2024-01-15 00:00 in Berlin.
constexpr std::int64_t kSpringTransition = 1711846800;  // 02:00 becomes 03:00.
constexpr std::int64_t kAutumnTransition = 1729990800;  // 03:00 becomes 02:00.

// Returns the scheduled times within 150 minutes of `transition`, in minutes after it.
std::vector<std::int64_t> list_times(std::int64_t interval_seconds, std::int64_t start_time,
                                     std::int64_t transition) {
  EventSchedule schedule;
  schedule.start_time = start_time;
  schedule.interval_seconds = interval_seconds;
  schedule.time_zone = "Europe/Berlin";
  std::vector<std::int64_t> minutes;
  for (std::int64_t time = *find_scheduled_time(schedule, transition - 150 * kMinute);
       time <= transition + 150 * kMinute; time = *find_scheduled_time(schedule, time + 1)) {
    minutes.push_back((time - transition) / kMinute);
  }
  return minutes;
}

using Minutes = std::vector<std::int64_t>;

TEST(EventTimersTest, LongIntervalRunsOnceForASkippedOrRepeatedTime) {
  const std::int64_t start_time = kWinterMidnight + 30 * kMinute;
  EXPECT_EQ(list_times(2 * kHour, start_time, kSpringTransition), (Minutes{-90, 0, 90}));
  EXPECT_EQ(list_times(2 * kHour, start_time, kAutumnTransition), (Minutes{-150, -30, 150}));
}

TEST(EventTimersTest, ShortIntervalKeepsItsLocalTimesAndNeverPauses) {
  EXPECT_EQ(list_times(kHour, kWinterMidnight, kAutumnTransition),
            (Minutes{-120, -60, 0, 60, 120}));
  EXPECT_EQ(list_times(45 * kMinute, kWinterMidnight, kSpringTransition),
            (Minutes{-120, -75, -30, 0, 45, 90, 135}));
  EXPECT_EQ(list_times(45 * kMinute, kWinterMidnight, kAutumnTransition),
            (Minutes{-135, -90, -45, 15, 60, 105, 150}));
}

}  // namespace
}  // namespace tenantdb::sql
