#include "net/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <random>
#include <vector>

namespace tenantdb::net {
namespace {

constexpr std::size_t kSegmentBytes = 1448;
constexpr double kGigabit = 125e6;
// The windows of TCP and of the RPC layer stop a sender at this delay.
constexpr Duration kMaxQueueDelay = 50ms;

struct Path {
  double bytes_per_second = kGigabit;
  Duration round_trip = 250us;
  std::size_t sender_count = 1;
  std::size_t socket_count = 4;  // Of each sender.
  Duration jitter{};             // The most by which it extends a round trip. It changes each 3 ms.
  Duration wake_delay{};         // The most by which a writer oversleeps.
  Duration later_round_trip = round_trip;  // From the first third of the run.
};

struct Outcome {
  double utilization;
  Duration median_delay;
  Duration p99_delay;
  double smallest_share;  // Relative to an even one.
};

// Senders that always have data share a FIFO, in virtual time. Sender `i` starts at `i` × 20 ms.
class LinkModel {
 public:
  explicit LinkModel(const Path& path)
      : path_(path),
        controllers_(path.sender_count, RateController(kSegmentBytes)),
        sent_bytes_(path.sender_count) {
    for (std::size_t index = 0; index < path.sender_count * path.socket_count; ++index) {
      const std::size_t sender = index / path.socket_count;
      sockets_.push_back({.sender = sender, .smoothed_round_trip = path.round_trip});
      wake_times_.emplace(TimePoint(1s) + sender * 20ms, index);
    }
  }

  Outcome run(Duration duration) {
    const TimePoint end_time = TimePoint(1s) + duration;
    while (wake_times_.begin()->first < end_time) {
      const auto [now, index] = *wake_times_.begin();
      wake_times_.erase(wake_times_.begin());
      Socket& socket = sockets_[index];
      RateController& controller = controllers_[socket.sender];
      if (socket.reserved_bytes > 0) {
        write_burst(now, socket, now < end_time - duration * 2 / 3);
      }
      if (idle_time_ > now + kMaxQueueDelay) {
        socket.reserved_bytes = 0;
        wake_times_.emplace(idle_time_ - kMaxQueueDelay, index);
        continue;
      }
      socket.reserved_bytes = controller.get_burst_bytes();
      socket.reservation_time = now;
      const TimePoint send_time = controller.reserve_write(now, socket.reserved_bytes);
      wake_times_.emplace(send_time > now ? send_time + draw_delay(path_.wake_delay) : now, index);
    }
    std::ranges::sort(delays_);
    const double total_bytes = std::accumulate(sent_bytes_.begin(), sent_bytes_.end(), 0.0);
    return {total_bytes / path_.bytes_per_second / to_seconds(duration),
            delays_[delays_.size() / 2], delays_[delays_.size() * 99 / 100],
            std::ranges::min(sent_bytes_) * static_cast<double>(path_.sender_count) / total_bytes};
  }

 private:
  struct Socket {
    std::size_t sender;
    Duration smoothed_round_trip;
    std::deque<std::pair<TimePoint, Duration>> acknowledgements;
    std::size_t reserved_bytes = 0;
    TimePoint reservation_time;
  };

  Duration draw_delay(Duration max_delay) { return Duration(random_() % (max_delay.count() + 1)); }

  void write_burst(TimePoint now, Socket& socket, bool is_early) {
    auto& acknowledgements = socket.acknowledgements;
    for (; !acknowledgements.empty() && acknowledgements.front().first <= now;
         acknowledgements.pop_front()) {
      socket.smoothed_round_trip +=
          (acknowledgements.front().second - socket.smoothed_round_trip) / 8;
    }
    controllers_[socket.sender].record_write(socket.reservation_time, now,
                                             socket.smoothed_round_trip);
    if (now >= jitter_time_) {
      jitter_ = draw_delay(path_.jitter);
      jitter_time_ = now + 3ms;
    }
    const auto byte_count = static_cast<double>(socket.reserved_bytes);
    delays_.push_back(std::max(idle_time_, now) - now);
    idle_time_ = std::max(idle_time_, now) +
                 std::chrono::duration_cast<Duration>(byte_count / path_.bytes_per_second * 1.0s);
    const Duration round_trip =
        idle_time_ - now + jitter_ + (is_early ? path_.round_trip : path_.later_round_trip);
    acknowledgements.emplace_back(now + round_trip, round_trip);
    sent_bytes_[socket.sender] += byte_count;
  }

  const Path path_;
  std::mt19937_64 random_;
  std::vector<RateController> controllers_;
  std::vector<double> sent_bytes_;
  std::vector<Socket> sockets_;
  std::multimap<TimePoint, std::size_t> wake_times_;
  TimePoint idle_time_;
  TimePoint jitter_time_;
  Duration jitter_{};
  std::vector<Duration> delays_;
};

struct Case {
  const char* name;
  Path path;
  double min_utilization;
  Duration max_median_delay;
  Duration max_p99_delay;
};

class RateControllerTest : public testing::TestWithParam<Case> {};

TEST_P(RateControllerTest, UsesTheLinkAndKeepsItsQueueShort) {
  const Outcome outcome = LinkModel(GetParam().path).run(10s);
  EXPECT_GT(outcome.utilization, GetParam().min_utilization);
  EXPECT_LE(outcome.median_delay, GetParam().max_median_delay);
  EXPECT_LE(outcome.p99_delay, GetParam().max_p99_delay);
  EXPECT_GT(outcome.smallest_share, 0.25);
}

INSTANTIATE_TEST_SUITE_P(
    Paths, RateControllerTest,
    testing::Values(Case{"Gigabit", {}, 0.88, 100us, 2ms},
                    Case{"OneSocket", {.socket_count = 1}, 0.88, 100us, 2ms},
                    Case{"TenGigabit", {.bytes_per_second = 10 * kGigabit}, 0.88, 100us, 2ms},
                    Case{"TenMegabit", {.bytes_per_second = kGigabit / 100}, 0.8, 1ms, 60ms},
                    Case{"Distant", {.round_trip = 30ms}, 0.8, 1ms, 50ms},
                    Case{"TwoSenders", {.sender_count = 2}, 0.88, 500us, 3ms},
                    Case{"SixSenders", {.sender_count = 6}, 0.88, 1ms, 6ms},
                    Case{"TwentySenders", {.sender_count = 20}, 0.85, 3ms, 20ms},
                    Case{"Jitter", {.round_trip = 2ms, .jitter = 3ms}, 0.75, 1ms, 10ms},
                    Case{"BusyCpus", {.wake_delay = 3ms}, 0.7, 1ms, 5ms},
                    Case{"LongerRoute", {.later_round_trip = 10ms}, 0.8, 500us, 10ms}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace tenantdb::net
