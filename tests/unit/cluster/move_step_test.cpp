#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/move/move.h"

namespace tenantdb::cluster {
namespace {

ReplicaView make_lagging_view(std::uint64_t lag_commits, std::uint64_t lag_bytes = 1000) {
  return {.feed = {.phase = FeedPhase::kCatchingUp},
          .lag_commits = lag_commits,
          .lag_bytes = lag_bytes};
}

TEST(MoveStepTest, FailsIfEveryFeedEndsBeforeAProbeIsAnswered) {
  const ClusterOptions options;
  TimePoint now;
  Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, now);
  for (std::uint64_t feed = 1; feed <= 10; ++feed) {
    EXPECT_TRUE(feed > 5 || !move.get_failure());
    move.choose_step(
        now, {.feed = {.phase = FeedPhase::kFollowing}, .following_feed = FeedId{feed}}, false);
    for (std::uint64_t lag_commits = 10; lag_commits > 0; --lag_commits) {
      move.choose_step(now += 1s, make_lagging_view(lag_commits), false);
    }
  }
  EXPECT_TRUE(move.get_failure());
}

TEST(MoveStepTest, FailsIfEveryFeedEndsAfterItHasPassedAProbe) {
  const ClusterOptions options;
  TimePoint now;
  Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, now);
  const FeedStatus feed{.phase = FeedPhase::kFollowing, .probe_latency = 1ms};
  for (std::uint64_t feed_index = 1; feed_index <= 10; ++feed_index) {
    EXPECT_TRUE(feed_index > 5 || !move.get_failure());
    for (int step = 0; step < 4; ++step) {
      move.choose_step(now += 1s, {.feed = feed, .following_feed = FeedId{feed_index}}, false);
    }
    move.choose_step(now += 1s, make_lagging_view(10), false);
    now += 10s;
  }
  EXPECT_THAT(move.get_failure().value_or(""), testing::HasSubstr("has lost its feed"));
}

TEST(MoveStepTest, YieldsToWaitingCommitsForHalfTheStallTimeout) {
  const ClusterOptions options;
  const ReplicaView view{
      .feed = {.phase = FeedPhase::kFollowing, .are_links_congested = true, .probe_latency = 1ms},
      .following_feed = FeedId{1}};
  for (const bool is_published : {false, true}) {
    TimePoint now;
    Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, now);
    while (move.choose_step(now += 100ms, view, is_published) != Move::Step::kCutOver) {
      ASSERT_FALSE(move.get_failure());
    }
    EXPECT_EQ(now - TimePoint() >= options.move_stall_timeout / 2, !is_published);
  }
}

TEST(MoveStepTest, FailsIfTheDestinationNeverCatchesUp) {
  const ClusterOptions options;
  Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, {});
  for (int second = 0; second < 70; ++second) {
    move.choose_step(TimePoint(second * 1s), make_lagging_view(1000 - 100 * (second % 5)), false);
  }
  EXPECT_THAT(move.get_failure().value_or(""), testing::HasSubstr("does not catch up"));
}

TEST(MoveStepTest, FailsIfTheDestinationsDiskStaysDegradedAlthoughTheLagShrinks) {
  const ClusterOptions options;
  Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, {});
  for (int second = 0; second < 120; ++second) {
    EXPECT_TRUE(second > 110 || !move.get_failure());
    ReplicaView view = make_lagging_view(1000 - 5 * second);
    view.is_disk_degraded = second != 50;
    move.choose_step(TimePoint(second * 1s), view, false);
  }
  EXPECT_THAT(move.get_failure().value_or(""), testing::HasSubstr("disk is degraded"));
}

TEST(MoveStepTest, ContinuesWhileTheLagShrinksInCommitsOrInBytes) {
  const ClusterOptions options;
  Move move(options, {.move = MoveRequest{MoveId{1}, "s1"}}, {});
  for (int second = 0; second < 600; ++second) {
    move.choose_step(TimePoint(second * 1s),
                     second < 300 ? make_lagging_view(1000 - second)
                                  : make_lagging_view(1000 + second, 1300 - second),
                     false);
  }
  EXPECT_FALSE(move.get_failure());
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
