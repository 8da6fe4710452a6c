#include "base/real_time.h"

#include <gtest/gtest.h>
#include <sched.h>

namespace tenantdb {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(RealTimeTest, ParsesRunAndQueueTime) {
  const ThreadTimes times = parse_thread_times("5000 70 3\n").value();
  EXPECT_EQ(times.run_time, 5us);
  EXPECT_EQ(times.queue_time, 70ns);
  EXPECT_FALSE(parse_thread_times(""));
  EXPECT_FALSE(parse_thread_times("0 0 0\n"));
}

TEST(RealTimeTest, LeavesAFifthOfTheCpus) {
  RealTimePolicy policy(10);
  const auto is_allowed_at = [&](double load) {
    policy.record_sample({.load = load}, kStartTime);
    return policy.should_be_real_time(false, 0.5);
  };
  EXPECT_FALSE(is_allowed_at(7.5));
  EXPECT_TRUE(is_allowed_at(6.5));
  EXPECT_TRUE(is_allowed_at(7.5));
  EXPECT_FALSE(is_allowed_at(8.5));
}

TEST(RealTimeTest, NeedsAThreadThatSleeps) {
  RealTimePolicy policy(10);
  policy.record_sample({.load = 1}, kStartTime);
  EXPECT_FALSE(policy.should_be_real_time(true, 0.95));
  EXPECT_TRUE(policy.should_be_real_time(true, 0.85));
  EXPECT_FALSE(policy.should_be_real_time(false, 0.85));
}

TEST(RealTimeTest, BacksOffFromOtherRealTimeThreads) {
  RealTimePolicy policy(10);
  policy.record_sample({.load = 3, .real_time_load = 3, .real_time_queue_length = 1}, kStartTime);
  EXPECT_TRUE(policy.should_be_real_time(true, 0.3));
  policy.record_sample({.load = 3, .real_time_load = 3, .real_time_queue_length = 2}, kStartTime);
  EXPECT_FALSE(policy.should_be_real_time(true, 0.3));
  policy.record_sample({.load = 3}, kStartTime + 4s);
  EXPECT_FALSE(policy.should_be_real_time(false, 0.3));
  policy.record_sample({.load = 3}, kStartTime + 6s);
  EXPECT_TRUE(policy.should_be_real_time(false, 0.3));
}

// Returns whether the calling thread gets `policy` within 5 s.
bool wait_for_policy(int policy) {
  for (int count = 0; count < 5000; ++count) {
    if ((sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == policy) {
      return true;
    }
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

// The thread uses almost no CPU time, so that the limits on its load do not apply.
TEST(RealTimeTest, GovernorDemotesAThreadThatDoesNotReturnToItsLoop) {
  const RealTimeGovernor governor;
  RealTimeThread thread;
  if (!wait_for_policy(SCHED_RR)) {
    GTEST_SKIP() << "SCHED_RR is not available";
  }
  thread.record_sleep(std::chrono::steady_clock::now());
  EXPECT_TRUE(wait_for_policy(SCHED_OTHER));
}

}  // namespace
}  // namespace tenantdb
