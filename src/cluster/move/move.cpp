#include "cluster/move/move.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kInitialBackoff = 100ms;
constexpr Duration kMaxBackoff = 5s;
constexpr Duration kCongestedProbeInterval = 200ms;
// The backoff after a lifted fence grows to at most this multiple of its pause.
constexpr int kMaxBackoffPerPause = 100;
// A lag counts as shorter once it has fallen by this fraction, so that its noise is no progress.
constexpr std::uint64_t kLagProgressDivisor = 256;
// Fewer losses of the feed may be restarts of the destination.
constexpr int kMaxLostFeedCount = 3;
// A probe during which the account makes at most this many commits leaves no backlog.
constexpr std::uint64_t kMaxLightLoadCommits = 8;
// A tail below this size is not what exhausts the pinned-bytes budget.
constexpr std::uint64_t kMinAbortedTailBytes = std::uint64_t{1} << 20;

std::string describe_copy_failures(const Error& last_error) {
  return fmt::format("the copy failed {} times: {}", kMaxCopyFailures, last_error.message);
}

}  // namespace

Move::Move(const ClusterOptions& options, const AccountRecord& record, TimePoint now)
    : options_(options),
      status_{.id = record.move.value().id,
              .account_name = record.name,
              .source = record.owner.server,
              .destination = record.move->destination},
      fence_timer_(now),
      progress_time_(now),
      backoff_(kInitialBackoff) {}

Move::Step Move::choose_step(TimePoint now, const ReplicaView& destination, bool is_published) {
  wake_time_ = kNoDeadline;
  track_feed_losses(now, destination);
  if (!failure_) {
    failure_ = find_failure(now, destination);
  }
  Step step = Step::kWait;
  if (failure_ || !destination.following_feed) {
    has_converged_ = false;
    progress_time_ = now;
  } else if (has_converged_ && !is_published && now < progress_time_ + options_.probe_timeout) {
    // No fence can follow a probe yet, so rare ones only keep the destination prepared.
    wake_time_ = progress_time_ + options_.probe_timeout;
  } else {
    step = choose_probe_step(now, *destination.following_feed, destination.feed, is_published);
    wake_time_ = probed_feed_ == destination.following_feed ? kNoDeadline : next_probe_time_;
  }
  if (destination.feed.phase == FeedPhase::kQueued ||
      destination.feed.phase == FeedPhase::kCopying) {
    slow_probe_time_ = degraded_time_ = kNoDeadline;
  } else {
    degraded_time_ = destination.is_disk_degraded ? std::min(degraded_time_, now) : kNoDeadline;
  }
  track_lag(now, destination);
  update_status(now, destination);
  return step;
}

// A destination whose syncs vary passes a probe now and then, which counts as progress, and loses
// its feed before each fence. Requires: track_lag() has yet to see `destination`.
void Move::track_feed_losses(TimePoint now, const ReplicaView& destination) {
  const Duration timeout = options_.move_stall_timeout;
  if (!was_following_) {
    following_start_time_ = now;
    return;
  }
  if (now - following_start_time_ > timeout) {
    lost_feed_count_ = 0;
  }
  if (destination.following_feed) {
    return;
  }
  if (++lost_feed_count_ == 1) {
    first_loss_time_ = now;
  }
  if (lost_feed_count_ >= kMaxLostFeedCount && now - first_loss_time_ > timeout) {
    fail(fmt::format("no progress for {:.0f} s: the destination has lost its feed {} times: {}",
                     to_seconds(now - first_loss_time_), lost_feed_count_,
                     destination.delay_reason));
  }
}

// A slow disk can keep a destination from ever catching up, or end each feed before its first
// answer. Every feed then makes progress, so only a new minimum of the lag counts.
void Move::track_lag(TimePoint now, const ReplicaView& destination) {
  const FeedPhase phase = destination.feed.phase;
  // One loss may be a mere restart, after which the lag starts high.
  const bool is_first_loss =
      std::exchange(was_following_, destination.following_feed.has_value()) &&
      !destination.following_feed && !std::exchange(has_lost_feed_, true);
  if (phase == FeedPhase::kQueued || phase == FeedPhase::kCopying || is_first_loss) {
    reset_lag();
  } else if (phase == FeedPhase::kCatchingUp || phase == FeedPhase::kFollowing) {
    const auto lower_minimum = [&](std::uint64_t& minimum, std::uint64_t value) {
      if (value < minimum - minimum / kLagProgressDivisor) {
        minimum = value;
        lag_progress_time_ = now;
      }
    };
    // While large commits are replayed, only the bytes shrink.
    lower_minimum(min_lag_commits_, destination.lag_commits);
    lower_minimum(min_lag_bytes_, destination.lag_bytes.value_or(min_lag_bytes_));
  }
}

void Move::reset_lag() {
  min_lag_commits_ = min_lag_bytes_ = std::numeric_limits<std::uint64_t>::max();
  lag_progress_time_ = kNoDeadline;
}

std::optional<std::string> Move::find_failure(TimePoint now, const ReplicaView& destination) const {
  if (destination.error && destination.error->code == ErrorCode::kPermissionDenied) {
    return "the destination refuses the account: " + destination.error->message;
  }
  if (destination.feed.is_peer_draining) {
    return fmt::format("the destination is draining or stopping: server={}", status_.destination);
  }
  if (destination.has_failed_repeatedly) {
    return describe_copy_failures(*destination.error);
  }
  const Duration timeout = options_.move_stall_timeout;
  // Such a destination can keep gaining a little, and would give the account up again.
  if (now - std::min(now, degraded_time_) > timeout) {
    return fmt::format("no progress for {:.0f} s: the destination's disk is degraded: server={}",
                       to_seconds(timeout), status_.destination);
  }
  if (destination.stall_duration > timeout ||
      now - std::min({progress_time_, slow_probe_time_, lag_progress_time_}) > timeout) {
    return fmt::format("no progress for {:.0f} s: {}", to_seconds(timeout),
                       status_.detail.empty()
                           ? fmt::format("the destination does not catch up: lag_commits={}",
                                         destination.lag_commits)
                           : status_.detail);
  }
  if (destination.pinned_tail_bytes >= kMinAbortedTailBytes && destination.exceeds_pinned_budget) {
    TDB_PROBE("cluster.move_over_budget");
    return fmt::format("the pinned-bytes budget is exhausted: tail_bytes={}",
                       destination.pinned_tail_bytes);
  }
  return std::nullopt;
}

Move::Step Move::choose_probe_step(TimePoint now, FeedId feed_id, const FeedStatus& feed,
                                   bool is_published) {
  if (probed_feed_ == feed_id) {
    return feed.probe_latency || feed.refusal ? evaluate_probe(now, feed, is_published)
                                              : Step::kWait;
  }
  if (now < next_probe_time_) {
    return Step::kWait;
  }
  status_.phase = MovePhase::kSwitching;
  probed_feed_ = feed_id;
  probe_start_ = sequenced_.value_or(Sequence{});
  return std::exchange(exported_feed_, feed_id) == feed_id ? Step::kSendProbe
                                                           : Step::kSendFirstProbe;
}

FenceTimer::Load Move::get_load() const {
  if (!sequenced_ || to_number(*sequenced_) > to_number(probe_start_) + kMaxLightLoadCommits) {
    return FenceTimer::Load::kBusy;
  }
  return is_idle_ ? FenceTimer::Load::kIdle : FenceTimer::Load::kLight;
}

// On a full link a hand-over can time out, which costs the account its standby. The wait is
// bounded, since the move may be what relieves the link.
bool Move::yields_to_commits(TimePoint now, const FeedStatus& feed) {
  if (!feed.are_links_congested) {
    return false;
  }
  first_yield_time_ = first_yield_time_.value_or(now);
  return now - *first_yield_time_ < options_.move_stall_timeout / 2;
}

Move::Step Move::evaluate_probe(TimePoint now, const FeedStatus& feed, bool is_published) {
  probed_feed_.reset();
  has_converged_ = false;
  if (feed.refusal) {
    // A destination that is only not ready keeps its transactions, or else refuses the next probe.
    if (feed.refusal->code != ErrorCode::kUnavailable) {
      exported_feed_.reset();
      partial_probe_count_ = 0;
    }
    // A destination that is still replaying a backlog is making progress.
    const bool is_replaying = feed.applied > std::exchange(probed_applied_, feed.applied);
    if (is_replaying && feed.refusal->code == ErrorCode::kTimeout) {
      progress_time_ = now;
    }
    delay_reason_ = fmt::format("{}: {}", status_.destination, feed.refusal->message);
    next_probe_time_ = now + options_.retry_interval;
    return Step::kWait;
  }
  has_lost_feed_ = false;
  reset_lag();
  if (has_unexported_transactions_) {
    // A refusal restarts the export, so a move that is always refused at one point must time out.
    if (++partial_probe_count_ > max_partial_probe_count_) {
      max_partial_probe_count_ = partial_probe_count_;
      progress_time_ = now;
      delay_reason_ = "sending open transactions";
    }
    next_probe_time_ = now;
    return Step::kWait;
  }
  partial_probe_count_ = max_partial_probe_count_ = 0;
  if (!is_published && yields_to_commits(now, feed)) {
    progress_time_ = now;
    slow_probe_time_ = kNoDeadline;
    delay_reason_ = "waiting for commits, which fill a link";
    next_probe_time_ = now + kCongestedProbeInterval;
    return Step::kWait;
  }
  has_converged_ = fence_timer_.add_probe(now, *feed.probe_latency, feed.round_trip, get_load());
  if (has_converged_) {
    progress_time_ = now;
    slow_probe_time_ = kNoDeadline;
  } else {
    slow_probe_time_ = std::min(slow_probe_time_, now);
  }
  next_probe_time_ = fence_timer_.get_next_probe_time();
  // A converged move that stays in this phase lacks only its destination's publication.
  delay_reason_ = has_converged_ ? "waiting for the directory"
                                 : fmt::format("waiting for a shorter pause: predicted_ms={:.1f}",
                                               to_milliseconds(*feed.probe_latency));
  return has_converged_ ? Step::kCutOver : Step::kWait;
}

void Move::record_probe(bool has_unexported_transactions) {
  has_unexported_transactions_ = has_unexported_transactions;
}

bool Move::record_fence(TimePoint now) {
  ++status_.fence_count;
  first_fence_time_ = first_fence_time_.value_or(now);
  return now - *first_fence_time_ > options_.large_transaction_timeout;
}

void Move::record_pause(Duration pause) {
  status_.write_pause = std::max(status_.write_pause, pause);
}

void Move::record_copy_failure(const Error& error) {
  if (++copy_failure_count_ >= kMaxCopyFailures) {
    failure_ = describe_copy_failures(error);
  }
}

void Move::back_off(TimePoint now, std::string reason) {
  probed_feed_.reset();
  delay_reason_ = std::move(reason);
  next_probe_time_ = now + backoff_;
  backoff_ = std::min(kMaxBackoff, 2 * backoff_);
}

void Move::record_lifted_fence(TimePoint now, Duration pause, std::string reason) {
  record_pause(pause);
  backoff_ = std::clamp(kMaxBackoffPerPause * pause, kInitialBackoff, backoff_);
  back_off(now, std::move(reason));
}

MoveStatus Move::finish(MovePhase phase, std::string detail) {
  status_.phase = phase;
  status_.detail = std::move(detail);
  status_.retained_bytes = status_.lag_commits = 0;
  status_.write_rate_limit.reset();
  status_.estimated_remaining.reset();
  return status_;
}

void Move::update_status(TimePoint now, const ReplicaView& destination) {
  const FeedPhase phase = destination.feed.phase;
  if (phase == FeedPhase::kQueued) {
    status_.phase = MovePhase::kQueued;
  } else if (phase == FeedPhase::kCopying) {
    status_.phase = MovePhase::kCopying;
  } else if (phase == FeedPhase::kCatchingUp) {
    status_.phase = MovePhase::kCatchingUp;
  }
  status_.detail = phase == FeedPhase::kFollowing ? delay_reason_ : destination.delay_reason;
  status_.copied_bytes = destination.copied_bytes;
  status_.total_bytes = destination.total_bytes;
  status_.retained_bytes = destination.pinned_snapshot_bytes + destination.pinned_tail_bytes;
  status_.lag_commits = destination.lag_commits;
  const std::uint64_t rate_limit = destination.write_rate_limit;
  status_.write_rate_limit =
      rate_limit == 0 ? std::nullopt : std::optional(static_cast<double>(rate_limit));
  status_.estimated_remaining = destination.catch_up_time;
  if (phase == FeedPhase::kCopying) {
    copy_start_time_ = copy_start_time_.value_or(now);
    if (status_.copied_bytes > 0 && status_.total_bytes > status_.copied_bytes) {
      status_.estimated_remaining = std::chrono::duration_cast<Duration>(
          (now - *copy_start_time_) *
          (static_cast<double>(status_.total_bytes) / static_cast<double>(status_.copied_bytes) -
           1));
    }
  }
}

}  // namespace tenantdb::cluster
