#include "base/io_window.h"

#include <gtest/gtest.h>

namespace tenantdb {
namespace {

constexpr Duration kQuietLatency = 200us;
constexpr Duration kAllowance = 1ms;

TEST(IoWindowTest, SettlesWhereTheQueuedBytesReachTheTargetLatency) {
  for (const double bytes_per_second : {2e8, 1e9}) {
    IoWindow window(kAllowance);
    TimePoint now;
    window.record_sync(now, kQuietLatency, /*overlaps_background_io=*/false);
    for (int sync_count = 0; sync_count < 1000; ++sync_count) {
      const Duration latency = kQuietLatency + std::chrono::duration_cast<Duration>(
                                                   window.get_bytes(now) / bytes_per_second * 1.0s);
      window.record_sync(now += latency, latency, /*overlaps_background_io=*/true);
      if (sync_count > 200) {
        ASSERT_NEAR(to_milliseconds(latency), to_milliseconds(2 * kQuietLatency + kAllowance), 0.2);
      }
    }
  }
}

TEST(IoWindowTest, KeepsAMinimumUnderSlowSyncsAndOpensWhenCommitsEnd) {
  IoWindow window(kAllowance);
  TimePoint now;
  window.record_sync(now, kQuietLatency, /*overlaps_background_io=*/false);
  for (int sync_count = 0; sync_count < 100; ++sync_count) {
    window.record_sync(now += 50ms, 50ms, /*overlaps_background_io=*/true);
  }
  EXPECT_EQ(window.get_bytes(now), IoWindow::kMinBytes);
  EXPECT_EQ(window.get_bytes(now + 1s), IoWindow::kMaxBytes);
}

}  // namespace
}  // namespace tenantdb
