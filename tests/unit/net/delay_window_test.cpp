#include "net/delay_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <utility>

namespace tenantdb::net {
namespace {

struct Link {
  double bytes_per_second;
  Duration round_trip;
};

class DelayWindowTest : public testing::TestWithParam<Link> {};

// Models a link with an unbounded queue, in virtual time.
TEST_P(DelayWindowTest, UsesTheLinkAndKeepsItsQueueShort) {
  const auto [bytes_per_second, round_trip] = GetParam();
  DelayWindow window;
  std::deque<std::pair<TimePoint, std::uint64_t>> acknowledgements;
  TimePoint now;
  TimePoint link_idle_time;
  std::uint64_t written_bytes = 0;
  Duration longest_delay = 0s;
  while (now < TimePoint(20s)) {
    while (const std::size_t byte_count = window.get_allowance()) {
      window.record_write(now, byte_count);
      link_idle_time = std::max(link_idle_time, now) +
                       std::chrono::duration_cast<Duration>(byte_count / bytes_per_second * 1.0s);
      acknowledgements.emplace_back(link_idle_time + round_trip, written_bytes += byte_count);
      longest_delay = std::max(longest_delay, link_idle_time - now);
    }
    now = acknowledgements.front().first;
    window.record_acknowledgement(now, acknowledgements.front().second);
    acknowledgements.pop_front();
  }
  EXPECT_LT(longest_delay, 150ms);
  EXPECT_GT(written_bytes, 0.8 * 20 * bytes_per_second);
  const double path_bytes = bytes_per_second * to_seconds(round_trip);
  EXPECT_GT(window.get_path_bytes(), path_bytes / 2);
  EXPECT_LT(window.get_path_bytes(), 2 * path_bytes + (64 << 10));
}

INSTANTIATE_TEST_SUITE_P(Links, DelayWindowTest,
                         testing::Values(Link{1e6, 1ms}, Link{1e6, 30ms}, Link{1e8, 30ms},
                                         Link{1e9, 100us}));

TEST(DelayWindowRecoveryTest, GrowsAgainAfterTheRoundTripHasRisen) {
  DelayWindow window;
  TimePoint now;
  std::uint64_t written_bytes = 0;
  for (int round_index = 0; round_index < 100; ++round_index) {
    while (const std::size_t byte_count = window.get_allowance()) {
      window.record_write(now, byte_count);
      written_bytes += byte_count;
    }
    now += round_index < 10 ? 1ms : 50ms;
    window.record_acknowledgement(now, written_bytes);
  }
  EXPECT_GT(window.get_bytes_per_second(), 5e6);
}

TEST(DelayWindowRecoveryTest, KeepsItsSizeWhileThePeerPausesOften) {
  DelayWindow window;
  TimePoint now;
  std::uint64_t written_bytes = 0;
  for (int round_index = 0; round_index < 1000; ++round_index) {
    const std::uint64_t earlier_bytes = written_bytes;
    while (const std::size_t byte_count = window.get_allowance()) {
      window.record_write(now, byte_count);
      written_bytes += byte_count;
    }
    // The bytes wait for the pacer, and every other flight also for the peer.
    now += round_index == 0 ? 3ms : round_index % 2 == 0 ? 15ms : 45ms;
    window.record_acknowledgement(now, written_bytes);
    ASSERT_GE(written_bytes - earlier_bytes, 64 << 10);
  }
}

}  // namespace
}  // namespace tenantdb::net
