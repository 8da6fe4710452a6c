#include "net/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <random>
#include <vector>

#include "net/round_trip_meter.h"

namespace tenantdb::net {
namespace {

constexpr std::size_t kSegmentBytes = 1448;
constexpr double kGigabit = 125e6;
// The windows of TCP and of the RPC layer stop a sender at this delay.
constexpr Duration kMaxQueueDelay = 50ms;

constexpr std::size_t kPausedWindowBytes = 256 << 10;

struct Path {
  double bytes_per_second = kGigabit;
  Duration round_trip = 250us;
  std::size_t sender_count = 1;
  std::size_t socket_count = 4;  // Of each sender.
  Duration jitter{};             // The most by which it extends a round trip. It changes each 3 ms.
  Duration wake_delay{};         // The most by which a writer oversleeps.
  // The receiver is paused for half of the time, and each pause lasts up to this long.
  Duration max_pause{};
  std::size_t burst_bytes =
      0;                   // Of other traffic, which takes a sixth of the link at random times.
  double early_share = 1;  // Of the link that is available in the first third of the run.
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
      if (receive_acknowledgements(now, socket); socket.is_blocked(now)) {
        socket.reserved_bytes = 0;
        wake_times_.emplace(socket.acknowledgements.front().time, index);
        continue;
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
  struct Acknowledgement {
    TimePoint time;
    Duration round_trip;
    std::size_t byte_count;
  };

  struct Socket {
    // A paused receiver stops the sender once its window is full.
    bool is_blocked(TimePoint now) const {
      return now < pause_end_time && unacknowledged_bytes > kPausedWindowBytes;
    }

    std::size_t sender;
    Duration smoothed_round_trip;
    std::deque<Acknowledgement> acknowledgements;
    std::size_t unacknowledged_bytes = 0;
    TimePoint pause_end_time;
    RoundTripMeter meter;
    std::size_t reserved_bytes = 0;
    TimePoint reservation_time;
  };

  Duration draw_delay(Duration max_delay) { return Duration(random_() % (max_delay.count() + 1)); }

  Duration get_send_time(std::size_t byte_count) const {
    return std::chrono::duration_cast<Duration>(static_cast<double>(byte_count) /
                                                path_.bytes_per_second * 1.0s);
  }

  static void receive_acknowledgements(TimePoint now, Socket& socket) {
    auto& acknowledgements = socket.acknowledgements;
    for (; !acknowledgements.empty() && acknowledgements.front().time <= now;
         acknowledgements.pop_front()) {
      socket.smoothed_round_trip +=
          (acknowledgements.front().round_trip - socket.smoothed_round_trip) / 8;
      socket.unacknowledged_bytes -= acknowledgements.front().byte_count;
    }
  }

  // Returns when the receiver handles a burst that arrives at `time`.
  TimePoint skip_pause(TimePoint time) {
    while (path_.max_pause > 0s && pause_end_time_ < time) {
      pause_start_time_ = pause_end_time_ + draw_delay(path_.max_pause);
      pause_end_time_ = pause_start_time_ + draw_delay(path_.max_pause);
    }
    return time >= pause_start_time_ ? std::max(time, pause_end_time_) : time;
  }

  void write_burst(TimePoint now, Socket& socket, bool is_early) {
    receive_acknowledgements(now, socket);
    controllers_[socket.sender].record_write(
        socket.reservation_time, now,
        socket.meter.take_sample(now, socket.unacknowledged_bytes, socket.smoothed_round_trip));
    socket.meter.record_write(now, socket.reserved_bytes);
    socket.unacknowledged_bytes += socket.reserved_bytes;
    if (now >= jitter_time_) {
      jitter_ = draw_delay(path_.jitter);
      jitter_time_ = now + 3ms;
    }
    while (path_.burst_bytes > 0 && burst_time_ <= now) {
      const Duration send_time = get_send_time(path_.burst_bytes);
      idle_time_ = std::max(idle_time_, burst_time_) + send_time;
      burst_time_ += draw_delay(12 * send_time);
    }
    delays_.push_back(std::max(idle_time_, now) - now);
    idle_time_ = std::max(idle_time_, now) +
                 std::chrono::duration_cast<Duration>(get_send_time(socket.reserved_bytes) /
                                                      (is_early ? path_.early_share : 1));
    const TimePoint receive_time = skip_pause(idle_time_);
    socket.pause_end_time = receive_time > idle_time_ ? receive_time : TimePoint();
    const Duration round_trip =
        receive_time - now + jitter_ + (is_early ? path_.round_trip : path_.later_round_trip);
    socket.acknowledgements.push_back({now + round_trip, round_trip, socket.reserved_bytes});
    sent_bytes_[socket.sender] += static_cast<double>(socket.reserved_bytes);
  }

  const Path path_;
  std::mt19937_64 random_;
  std::vector<RateController> controllers_;
  std::vector<double> sent_bytes_;
  std::vector<Socket> sockets_;
  std::multimap<TimePoint, std::size_t> wake_times_;
  TimePoint idle_time_;
  TimePoint pause_start_time_;
  TimePoint pause_end_time_;
  TimePoint burst_time_{1s};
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
                    Case{"ShortPauses", {.round_trip = 3ms, .max_pause = 8ms}, 0.6, 1ms, 10ms},
                    Case{"Pauses", {.round_trip = 3ms, .max_pause = 30ms}, 0.45, 1ms, 10ms},
                    Case{"LongPauses", {.round_trip = 3ms, .max_pause = 100ms}, 0.4, 1ms, 10ms},
                    Case{"PausesOfANearHost", {.max_pause = 30ms}, 0.45, 1ms, 10ms},
                    Case{"Bursts", {.burst_bytes = 200'000}, 0.68, 1ms, 10ms},
                    Case{"LargeBursts", {.burst_bytes = 1'000'000}, 0.45, 5ms, 30ms},
                    Case{"BurstsOnASlowLink",
                         {.bytes_per_second = kGigabit / 10, .burst_bytes = 200'000},
                         0.5,
                         10ms,
                         60ms},
                    Case{"FreedCapacity",
                         {.bytes_per_second = kGigabit / 10, .early_share = 0.125},
                         0.55,
                         1ms,
                         60ms},
                    Case{"LongerRoute", {.later_round_trip = 10ms}, 0.8, 500us, 10ms}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace tenantdb::net
