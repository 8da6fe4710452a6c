#include "cluster/replication/peer_classifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tenantdb::cluster {
namespace {

class PeerClassifierTest : public testing::Test {
 protected:
  // Of the peers "s0" to "s8", the first `slow_count` report `slow_sample`.
  void run_for(Duration duration, int slow_count = 0, PeerClassifier::Sample slow_sample = {}) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += PeerClassifier::kInterval) {
      for (int index = 0; index < 9 * 12; ++index) {
        classifier_.add_sample("s" + std::to_string(index % 9),
                               index % 9 < slow_count ? slow_sample : PeerClassifier::Sample{1ms});
      }
      classifier_.classify_peers(now_, /*own_sync_time=*/1ms);
    }
  }

  PeerClassifier classifier_{15ms};
  TimePoint now_;
};

TEST_F(PeerClassifierTest, RoundTripOfABusyLinkExcludesNoPeer) {
  run_for(1s);
  run_for(10s, 1, {.round_trip = 100ms, .is_link_busy = true});
  EXPECT_THAT(classifier_.list_excluded_peers(), testing::IsEmpty());
  run_for(2s, 1, {.round_trip = 100ms});
  EXPECT_THAT(classifier_.list_excluded_peers(), testing::ElementsAre("s0"));
}

TEST_F(PeerClassifierTest, SlowDiskBehindABusyLinkIsExcluded) {
  run_for(1s);
  run_for(2s, 1, {.round_trip = 1ms, .sync_time = 50ms, .is_link_busy = true});
  EXPECT_THAT(classifier_.list_excluded_peers(), testing::ElementsAre("s0"));
}

TEST_F(PeerClassifierTest, NewExclusionsAreRateLimited) {
  run_for(1s);
  run_for(10s, 3, {.round_trip = 100ms});
  EXPECT_THAT(classifier_.list_excluded_peers(), testing::SizeIs(2));
  run_for(10s, 3, {.round_trip = 100ms});
  EXPECT_THAT(classifier_.list_excluded_peers(), testing::SizeIs(3));
}

}  // namespace
}  // namespace tenantdb::cluster
