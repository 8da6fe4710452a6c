#include "base/real_time.h"

#include <gtest/gtest.h>

#include <array>

namespace tenantdb {
namespace {

TEST(RealTimeTest, CountsIdleAndNiceTicksOfTheUsableCpusAsSpare) {
  const CpuTicks ticks = parse_cpu_ticks(
      "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\ncpu1 1 2 4 8 16 32 64 128 0 0\n"
      "cpu10 100 0 0 100 0 0 0 0 0 0\nintr 1 1 1 1 1 1 1 1 1\n",
      std::array{1, 10});
  EXPECT_EQ(ticks.spare, 126);
  EXPECT_EQ(ticks.total, 327);
  EXPECT_EQ(parse_cpu_ticks("", std::array{1}).total, 0);
}

TEST(RealTimeTest, NeedsSpareCpusAndAThreadThatSleeps) {
  EXPECT_TRUE(should_be_real_time(false, 0.5, 0.5));
  EXPECT_FALSE(should_be_real_time(true, 0.1, 0.5));
  EXPECT_FALSE(should_be_real_time(true, 0.9, 0.95));
  // Between the limits and their margins, the policy stays.
  EXPECT_TRUE(should_be_real_time(true, 0.2, 0.85));
  EXPECT_FALSE(should_be_real_time(false, 0.2, 0.5));
  EXPECT_FALSE(should_be_real_time(false, 0.5, 0.85));
}

}  // namespace
}  // namespace tenantdb
