#include "cluster/move/convergence.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace tenantdb::cluster {
namespace {

constexpr double kCommitBytes = 300;

struct ThrottleOutcome {
  double lag_commits = 0;
  double min_write_rate = 0;
  double max_drop_factor = 1;
};

// A fluid model of a writer and a replica, with rates in commits per second.
ThrottleOutcome model_catch_up(double write_rate, double replay_rate, double initial_lag) {
  WriteThrottle throttle;
  ThrottleOutcome outcome{.min_write_rate = write_rate};
  double sequenced = initial_lag;
  double applied = 0;
  double previous_rate = write_rate;
  for (TimePoint time; time < TimePoint(30s) && applied < sequenced; time += 100ms) {
    const auto limit = static_cast<double>(throttle.get_rate_limit()) / kCommitBytes;
    const double rate = limit > 0 ? std::min(write_rate, limit) : write_rate;
    outcome.min_write_rate = std::min(outcome.min_write_rate, rate);
    outcome.max_drop_factor = std::max(outcome.max_drop_factor, previous_rate / rate);
    previous_rate = rate;
    sequenced += rate / 10;
    applied = std::min(sequenced, applied + replay_rate / 10);
    throttle.add_sample({.time = time,
                         .sequenced = Sequence(sequenced),
                         .sequenced_bytes = static_cast<std::uint64_t>(sequenced * kCommitBytes),
                         .replica_applied = Sequence(applied)});
  }
  outcome.lag_commits = sequenced - applied;
  return outcome;
}

TEST(WriteThrottleTest, LeavesAWriterAloneThatTheReplicaOvertakes) {
  const ThrottleOutcome outcome = model_catch_up(3'000, 100'000, 1'200'000);
  EXPECT_EQ(outcome.lag_commits, 0);
  EXPECT_EQ(outcome.min_write_rate, 3'000);
}

TEST(WriteThrottleTest, SlowsAFasterWriterGraduallyAndNoFurtherThanNeeded) {
  const ThrottleOutcome outcome = model_catch_up(30'000, 10'000, 50'000);
  EXPECT_EQ(outcome.lag_commits, 0);
  EXPECT_GT(outcome.min_write_rate, 4'000);
  EXPECT_LT(outcome.max_drop_factor, 1.4);
}

TEST(WriteThrottleTest, SlowsASlowWriterThatKeepsOutrunningTheReplica) {
  EXPECT_EQ(model_catch_up(1'000, 700, 1'000).lag_commits, 0);
}

TEST(WriteThrottleTest, ABurstOfReplayDoesNotPostponeALowLimit) {
  WriteThrottle throttle;
  for (std::uint64_t window = 0; window < 50; ++window) {
    throttle.add_sample({.time = TimePoint(window * 250ms),
                         .sequenced = Sequence{500 + window * 100},
                         .sequenced_bytes = window * 30'000,
                         .replica_applied = Sequence{window * 50 + window / 10 * 200}});
  }
  EXPECT_GT(throttle.get_rate_limit(), 0);
}

TEST(WriteThrottleTest, DuringTheCopyOnlyScarceDiskSlowsTheWriter) {
  for (const bool must_stop_tail_growth : {false, true}) {
    WriteThrottle throttle;
    for (std::uint64_t second = 0; second < 3; ++second) {
      throttle.add_sample({.time = TimePoint(second * 1s),
                           .sequenced = Sequence{second * 1000},
                           .sequenced_bytes = second << 20,
                           .must_stop_tail_growth = must_stop_tail_growth});
    }
    EXPECT_EQ(throttle.get_rate_limit() > 0, must_stop_tail_growth);
  }
}

// Returns the limit after 5 s of a copy. `get_send_rate` takes the time and the writer's rate.
double model_copy(double write_rate, bool do_records_lag,
                  const std::function<double(Duration, double)>& get_send_rate) {
  WriteThrottle throttle;
  WriteThrottle::Sample sample{
      .transfer = WriteThrottle::Transfer{.has_unsent_files = true, .competing_feed_count = 1}};
  for (; sample.time < TimePoint(5s); sample.time += 100ms) {
    throttle.add_sample(sample);
    const auto limit = static_cast<double>(throttle.get_rate_limit());
    const double rate = limit > 0 ? std::min(write_rate, limit) : write_rate;
    sample.sequenced_bytes += static_cast<std::uint64_t>(rate / 10);
    sample.sequenced = Sequence(static_cast<double>(sample.sequenced_bytes) / kCommitBytes);
    sample.transfer->sent_bytes +=
        static_cast<std::uint64_t>(get_send_rate(sample.time.time_since_epoch(), rate) / 10);
    sample.transfer->replica_durable = do_records_lag ? Sequence{} : sample.sequenced;
  }
  return static_cast<double>(throttle.get_rate_limit());
}

TEST(WriteThrottleTest, GivesAWriterThatCrowdsOutItsCopyASixthOfTheLink) {
  const auto get_spare_rate = [](Duration, double write_rate) { return 120e6 - write_rate; };
  EXPECT_NEAR(model_copy(86e6, /*do_records_lag=*/true, get_spare_rate), 20e6, 1e6);
  EXPECT_EQ(model_copy(30e6, /*do_records_lag=*/true, get_spare_rate), 0);
}

TEST(WriteThrottleTest, APauseOfTheCopyStartsNoLimit) {
  EXPECT_EQ(model_copy(5e6, /*do_records_lag=*/true,
                       [](Duration time, double) { return time < 1s ? 100e6 : 0; }),
            0);
}

TEST(WriteThrottleTest, SlowFilesBesideCurrentRecordsStartNoLimit) {
  EXPECT_EQ(model_copy(5e6, /*do_records_lag=*/false,
                       [](Duration, double write_rate) { return write_rate + 1e6; }),
            0);
}

TEST(WriteThrottleTest, AWindowOfSmallCommitsNeitherStartsNorCollapsesTheLimit) {
  WriteThrottle throttle;
  WriteThrottle::Sample sample{.replica_applied = Sequence{}};
  throttle.add_sample(sample);
  const auto add_window = [&](std::uint64_t byte_count) {
    sample.time += 250ms;
    sample.sequenced = Sequence{to_number(sample.sequenced) + 100};
    sample.sequenced_bytes += byte_count;
    sample.replica_applied = get_successor(*sample.replica_applied);
    throttle.add_sample(sample);
    return throttle.get_rate_limit();
  };
  EXPECT_EQ(add_window(30'000), 0);
  EXPECT_EQ(add_window(4'000'000), 12'000'000);
  EXPECT_EQ(add_window(30'000), 9'000'000);
}

TEST(WriteThrottleTest, SmallCommitsDoNotOutrunAReplayOfFewLargeOnes) {
  WriteThrottle throttle;
  throttle.add_sample({});
  for (std::uint64_t second = 0; second < 10; ++second) {
    // The replica pauses after 4 s.
    throttle.add_sample({.time = TimePoint(10s + second * 1s),
                         .sequenced = Sequence{200 + second * 500},
                         .sequenced_bytes = 200'000'000 + second * 500'000,
                         .replica_applied = Sequence{std::min<std::uint64_t>(second, 4) * 40}});
    EXPECT_EQ(throttle.get_rate_limit(), 0);
  }
}

// Returns the end time of each probe, until the fence or 60 s.
std::vector<TimePoint> model_probes(Duration latency, Duration round_trip) {
  FenceTimer timer;
  std::vector<TimePoint> times = {TimePoint(latency)};
  while (times.back() < TimePoint(60s) && !timer.add_probe(times.back(), latency, round_trip)) {
    times.push_back(timer.get_next_probe_time() + latency);
  }
  return times;
}

Duration find_fence_time(Duration latency, Duration round_trip) {
  return model_probes(latency, round_trip).back().time_since_epoch();
}

TEST(FenceTimerTest, ASlowDirectoryGetsFewProbes) {
  EXPECT_EQ(model_probes(1ms, 100us).size(), 2);
  EXPECT_EQ(model_probes(62ms, 30ms).size(), 2);
  for (const Duration latency : {10ms, 30ms, 100ms}) {
    EXPECT_LE(model_probes(latency, 100us).size(), 6);
  }
}

TEST(FenceTimerTest, OneSlowProbeDoesNotDelayTheNext) {
  FenceTimer timer;
  ASSERT_FALSE(timer.add_probe(TimePoint(200ms), 200ms, 100us));
  EXPECT_EQ(timer.get_next_probe_time(), TimePoint(205ms));
}

TEST(FenceTimerTest, AcceptsASlowProbeOnlyWithoutABacklog) {
  using enum FenceTimer::Load;
  EXPECT_FALSE(FenceTimer().add_probe(TimePoint(30ms), 30ms, 100us, kBusy));
  EXPECT_TRUE(FenceTimer().add_probe(TimePoint(30ms), 30ms, 100us, kLight));
  EXPECT_FALSE(FenceTimer().add_probe(TimePoint(60ms), 60ms, 100us, kLight));
  EXPECT_TRUE(FenceTimer().add_probe(TimePoint(60ms), 60ms, 100us, kIdle));
  EXPECT_FALSE(FenceTimer().add_probe(TimePoint(400ms), 400ms, 100us, kIdle));
}

TEST(FenceTimerTest, OnlyAnIdleAccountDoesNotWaitForGateways) {
  using enum FenceTimer::Load;
  EXPECT_FALSE(FenceTimer().add_probe(TimePoint(1ms), 1ms, 100us, kLight));
  EXPECT_TRUE(FenceTimer().add_probe(TimePoint(1ms), 1ms, 100us, kIdle));
}

TEST(FenceTimerTest, AcceptsALongerPauseOnlyAfterWaitingForAShorterOne) {
  EXPECT_GE(find_fence_time(1ms, 100us), 20ms);
  EXPECT_LT(find_fence_time(1ms, 100us), 40ms);
  EXPECT_LT(find_fence_time(62ms, 30ms), 200ms);
  EXPECT_GT(find_fence_time(62ms, 100us), 1s);
  EXPECT_LT(find_fence_time(62ms, 100us), 2s);
  EXPECT_GE(find_fence_time(900ms, 100us), 60s);
}

}  // namespace
}  // namespace tenantdb::cluster
