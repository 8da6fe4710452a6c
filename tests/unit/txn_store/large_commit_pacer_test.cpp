#include "txn/store/large_commit_pacer.h"

#include <gtest/gtest.h>

namespace tenantdb::txn {
namespace {

constexpr std::uint64_t kInitialRate = 1000;

class LargeCommitPacerTest : public testing::Test {
 protected:
  // Small commits take 5 ms, and 20 ms while an import exceeds `tolerated_rate`.
  void run_for_ten_seconds(bool imports, std::uint64_t tolerated_rate = UINT64_MAX) {
    for (const TimePoint end = now_ + 10s; now_ < end; now_ += 10ms) {
      if (imports) {
        pacer_.record_large_commit(now_, /*is_rate_reached=*/true);
      }
      pacer_.record_small_commit(now_, pacer_.get_bytes_per_second() > tolerated_rate ? 20ms : 5ms);
      lowest_rate_ = std::min(lowest_rate_, pacer_.get_bytes_per_second());
    }
  }

  LargeCommitPacer pacer_{kInitialRate};
  TimePoint now_{1h};
  std::uint64_t lowest_rate_ = UINT64_MAX;
};

TEST_F(LargeCommitPacerTest, FollowsTheRateThatSmallCommitsTolerate) {
  run_for_ten_seconds(false);
  for (const std::uint64_t tolerated_rate :
       {20 * kInitialRate, 4 * kInitialRate, kInitialRate / 2}) {
    run_for_ten_seconds(true, tolerated_rate);
    EXPECT_NEAR(pacer_.get_bytes_per_second(), tolerated_rate, 0.25 * tolerated_rate);
  }
}

TEST_F(LargeCommitPacerTest, RecoversFromLatencyThatNoRateRemoves) {
  run_for_ten_seconds(false);
  run_for_ten_seconds(true, 0);
  EXPECT_EQ(lowest_rate_, kInitialRate / 8);
  EXPECT_GT(pacer_.get_bytes_per_second(), kInitialRate);
}

TEST_F(LargeCommitPacerTest, TheNextImportStartsAtTheLastRateOrTheInitialOne) {
  run_for_ten_seconds(false);
  run_for_ten_seconds(true, 20 * kInitialRate);
  run_for_ten_seconds(false, 20 * kInitialRate);
  EXPECT_NEAR(pacer_.get_bytes_per_second(), 20 * kInitialRate, 5 * kInitialRate);
  run_for_ten_seconds(true, kInitialRate / 2);
  run_for_ten_seconds(false);
  EXPECT_EQ(pacer_.get_bytes_per_second(), kInitialRate);
}

}  // namespace
}  // namespace tenantdb::txn
