#include <gtest/gtest.h>

#include "cluster/move/move.h"

namespace tenantdb::cluster {
namespace {

TEST(MoveStepTest, FailsIfEveryFeedEndsBeforeAProbeIsAnswered) {
  const ClusterOptions options;
  TimePoint now;
  Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, now);
  const ReplicaView catching_up{.feed = {.phase = FeedPhase::kCatchingUp}};
  for (const FeedId feed : {FeedId{1}, FeedId{2}}) {
    EXPECT_FALSE(move.get_failure());
    move.choose_step(now, {.feed = {.phase = FeedPhase::kFollowing}, .following_feed = feed},
                     false);
    for (const TimePoint end = now + options.move_stall_timeout + 2s; now < end; now += 1s) {
      move.choose_step(now, catching_up, false);
    }
  }
  EXPECT_TRUE(move.get_failure());
}

TEST(MoveStepTest, KeepsSendingOpenTransactionsAfterTwoLostFeeds) {
  const ClusterOptions options;
  TimePoint now;
  Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, now);
  const FeedStatus feed{.phase = FeedPhase::kFollowing, .probe_latency = 1ms};
  for (const FeedId feed_id : {FeedId{1}, FeedId{2}}) {
    move.choose_step(now, {.feed = feed, .following_feed = feed_id}, false);
    move.choose_step(now, {}, false);
  }
  move.record_probe(/*has_unexported_transactions=*/true);
  for (; now < TimePoint(2 * options.move_stall_timeout); now += 1s) {
    move.choose_step(now, {.feed = feed, .following_feed = FeedId{3}}, false);
  }
  EXPECT_FALSE(move.get_failure());
}

}  // namespace
}  // namespace tenantdb::cluster
