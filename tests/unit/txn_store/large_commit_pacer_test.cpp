#include "txn/store/large_commit_pacer.h"

#include <gtest/gtest.h>

namespace tenantdb::txn {
namespace {

constexpr std::uint64_t kMinRate = 1000;

class LargeCommitPacerTest : public testing::Test {
 protected:
  // Small commits take 5 ms, and 20 ms while an import exceeds `tolerated_rate`.
  void run_for_ten_seconds(bool imports, std::uint64_t tolerated_rate = UINT64_MAX) {
    for (const TimePoint end = now_ + 10s; now_ < end; now_ += 10ms) {
      if (imports) {
        pacer_.record_delayed_commit(now_);
      }
      pacer_.record_small_commit(now_, pacer_.get_bytes_per_second() > tolerated_rate ? 20ms : 5ms);
    }
  }

  LargeCommitPacer pacer_{kMinRate};
  TimePoint now_{1h};
};

TEST_F(LargeCommitPacerTest, FollowsTheRateThatSmallCommitsTolerate) {
  run_for_ten_seconds(false);
  for (const std::uint64_t tolerated_rate : {20 * kMinRate, 4 * kMinRate}) {
    run_for_ten_seconds(true, tolerated_rate);
    EXPECT_NEAR(pacer_.get_bytes_per_second(), tolerated_rate, 0.25 * tolerated_rate);
  }
  run_for_ten_seconds(true, 0);
  EXPECT_EQ(pacer_.get_bytes_per_second(), kMinRate);
}

TEST_F(LargeCommitPacerTest, TheNextImportStartsAtTheMinimum) {
  run_for_ten_seconds(false);
  run_for_ten_seconds(true, 20 * kMinRate);
  run_for_ten_seconds(false);
  EXPECT_EQ(pacer_.get_bytes_per_second(), kMinRate);
}

}  // namespace
}  // namespace tenantdb::txn
