#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

// The two feedback loops that bring a move to its fence. Neither does I/O or reads a clock.
namespace tenantdb::cluster {

// Slows an account, gradually, while a replica replays its commits less than twice as fast as they
// are made and is more than 100 ms behind, beyond the link's round trip. The same applies during a
// snapshot's copy, whose files count as replayed. See journal/convergence.md.
class WriteThrottle {
 public:
  // The filling of a replica on bulk streams.
  struct Transfer {
    std::uint64_t sent_bytes = 0;  // Of files and records.
    bool has_unsent_files = false;
    Sequence replica_durable{};
    // The other replicas that get each commit, presumably through the same link.
    std::size_t competing_feed_count = 0;
  };

  struct Sample {
    TimePoint time;
    Sequence sequenced{};
    std::uint64_t sequenced_bytes = 0;
    std::optional<Sequence> replica_applied;  // Empty while a snapshot is being copied.
    std::optional<Transfer> transfer;         // Empty once the replica follows.
    bool must_stop_tail_growth = false;       // The pinned-bytes budget is nearly exhausted.
    Duration link_round_trip{};
    bool are_links_congested = false;
  };

  void add_sample(const Sample& sample);

  // In change log bytes per second; 0 for no limit.
  std::uint64_t get_rate_limit() const { return static_cast<std::uint64_t>(rate_limit_); }
  // The bytes per second by which the limit has lowered the writer's rate.
  std::uint64_t get_rate_reduction() const;
  // Empty unless the lag is shrinking.
  std::optional<Duration> get_catch_up_time() const { return catch_up_time_; }
  // As of the last window. Empty unless the replica was replaying.
  std::optional<std::uint64_t> get_lag_bytes() const { return lag_bytes_; }

 private:
  // What one window shows. Rates are in bytes per second.
  struct Measurement {
    double write_rate = 0;
    double replica_rate = 0;
    bool is_lagging = false;
    bool is_transfer_bound = false;  // The lag is due to the transfer, and not to the replay.
  };

  Measurement measure_replay(const Sample& start, const Sample& end);
  Measurement measure_copy(const Sample& start, const Sample& end) const;
  bool is_behind(Sequence sequence, const Sample& sample, double write_rate) const;
  void adjust_limit(const Sample& start, const Sample& end);
  double estimate_lag_bytes(Sequence sequence, const Sample& sample) const;
  // The `sequenced_bytes` at `sequence`, from the samples around it.
  double estimate_bytes(Sequence sequence) const;

  std::deque<Sample>
      history_;  // The windows' ends, back to the replica's position. They ascend strictly.
  std::optional<Sample> window_start_;
  std::optional<Sample> copy_start_;  // When the first bytes of a snapshot had been sent.
  double rate_limit_ = 0;
  double unlimited_rate_ = 0;  // The writer's, in the last window without a limit.
  double link_rate_ =
      0;                // Of the transfer and its competing feeds, averaged while there is a limit.
  TimePoint lag_time_;  // When the replica last lagged.
  TimePoint outrun_time_ = kNoDeadline;  // Since when the writer has outrun the replica.
  // Twice the writes minus the replay since then, so that one burst does not reset that time.
  double deficit_bytes_ = 0;
  std::optional<Duration> catch_up_time_;
  std::optional<std::uint64_t> lag_bytes_;
};

// Decides when to fence. A probe does the work of a cutover without stopping writes, so its latency
// predicts the pause. The accepted latency starts at a few milliseconds and rises only while probes
// stop improving, so that a slow disk still lets the move finish.
class FenceTimer {
 public:
  enum class Load : std::uint8_t {
    kBusy,
    kLight,  // The account has made too few commits during the probe to leave a backlog.
    kIdle,   // No client has used it lately, so no gateway has to connect to the destination.
  };

  // Gateways have been asked to connect to the destination from `start_time` on.
  explicit FenceTimer(TimePoint start_time = {}) : start_time_(start_time) {}

  // Returns whether to fence now.
  bool add_probe(TimePoint now, Duration latency, Duration link_round_trip,
                 Load load = Load::kBusy);
  // Slow probes are further apart, which spares a busy destination.
  TimePoint get_next_probe_time() const { return next_probe_time_; }

 private:
  TimePoint start_time_;
  std::optional<TimePoint> first_probe_time_;
  Duration best_latency_ = Duration::max();
  Duration last_latency_{};
  TimePoint improvement_time_;
  TimePoint next_probe_time_;
};

}  // namespace tenantdb::cluster
