#include "cluster/move/move.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/ownership.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

// Between failed fences, so that the account's writes get most of the time.
constexpr Duration kInitialBackoff = 100ms;
constexpr Duration kMaxBackoff = 5s;
constexpr int kMaxCopyFailures = 3;
// Probes that only send further open transactions ahead of the fence.
constexpr int kMaxExtraProbeCount = 16;
// A tail below this size is not what exhausts the pinned-bytes budget.
constexpr std::uint64_t kMinAbortedTailBytes = std::uint64_t{1} << 20;

}  // namespace

Move::Move(NodeContext& context, TrackedRecord& record, txn::Account& account)
    : context_(context),
      record_(record),
      account_(account),
      status_{.id = record->move->id,
              .account_name = record->name,
              .source = context.get_server(),
              .destination = record->move->destination},
      passed_probe_time_(context.now()),
      backoff_(kInitialBackoff) {
  context_.moves.update_move(status_);
}

Move::~Move() {
  if (fence_) {
    record_pause(fence_->start_time);
  }
  status_.detail.clear();
  if (record_.is_dropped()) {
    failure_ = "the account was dropped";
  } else if (record_->owner.server != status_.source) {
    failure_ = fmt::format("the account failed over: owner={}", record_->owner.server);
  } else if (record_->move && record_->move->id == status_.id) {
    failure_ = "the source has stopped serving the account";
  }
  if (!record_.is_dropped() && record_->owner.server == status_.destination) {
    status_.phase = MovePhase::kCompleted;
  } else if (failure_) {
    status_.phase = MovePhase::kFailed;
    status_.detail = *failure_;
  } else {
    status_.phase = MovePhase::kCancelled;
  }
  status_.retained_bytes = status_.lag_commits = 0;
  status_.write_rate_limit.reset();
  status_.estimated_remaining.reset();
  context_.moves.update_move(status_);
  log_info(
      "move {}: account={} destination={} write_pause_ms={:.2f} fence_count={} fence_time_us={} {}",
      get_phase_name(status_.phase), status_.account_name, status_.destination,
      to_milliseconds(status_.write_pause), status_.fence_count,
      last_fence_wall_time_.time_since_epoch().count(), status_.detail);
}

void Move::check_fence() {
  if (fence_ && record_->revision != fence_->revision) {
    TDB_PROBE("cluster.switch_aborted");
    fence_->transactions->unfence();
    record_pause(fence_->start_time);
    fence_.reset();
    back_off("the switch was aborted");
  }
}

TimePoint Move::step(const ReplicaTracker& destination) {
  TimePoint next_time = kNoDeadline;
  OutgoingFeed* const feed = destination.get_following_feed();
  if (fence_) {
    next_time = await_switch(destination);
  } else if (failure_ || (failure_ = find_failure(destination))) {
    const bool is_recorded = record_.update(cancel_move(*record_)).ok();
    next_time = context_.now() + (is_recorded ? Duration::zero() : kRetryInterval);
  } else if (feed != nullptr) {
    next_time = probe_destination(*feed, destination.get_status());
  } else {
    passed_probe_time_ = context_.now();
  }
  publish_status(destination);
  return next_time;
}

void Move::record_copy_failure(const Error& error) {
  if (++copy_failure_count_ >= kMaxCopyFailures) {
    failure_ = fmt::format("the copy failed {} times: {}", copy_failure_count_, error.message);
  }
}

std::optional<std::string> Move::find_failure(const ReplicaTracker& destination) const {
  const std::optional<Error>& error = destination.get_error();
  if (destination.get_status().is_peer_draining ||
      (error && error->code == ErrorCode::kPermissionDenied)) {
    return fmt::format("the destination is draining or stopping: server={}", status_.destination);
  }
  const Duration timeout = context_.get_options().move_stall_timeout;
  if (destination.get_stall_duration() > timeout || context_.now() - passed_probe_time_ > timeout) {
    return fmt::format("no progress for {:.0f} s: {}", to_seconds(timeout), status_.detail);
  }
  const std::uint64_t tail_bytes =
      destination.get_pinned_bytes() - destination.get_progress().snapshot_bytes.get_size();
  if (tail_bytes >= kMinAbortedTailBytes &&
      context_.replication.transfers.get_disk_pressure() == DiskPressure::kAbortTransfers) {
    TDB_PROBE("cluster.move_over_budget");
    return fmt::format("the pinned-bytes budget is exhausted: tail_bytes={}", tail_bytes);
  }
  return std::nullopt;
}

TimePoint Move::await_switch(const ReplicaTracker& destination) {
  const OutgoingFeed* const feed = destination.get_following_feed();
  const TimePoint deadline = get_switch_deadline();
  if (record_.is_uncertain()) {
    return kNoDeadline;
  }
  if (context_.now() < deadline && feed != nullptr && feed->get_id() == fence_->feed_id &&
      !destination.get_status().refusal) {
    return deadline;
  }
  // The destination may have switched or may still do so. Only a new revision tells.
  record_.mark_uncertain();
  return context_.now();
}

TimePoint Move::probe_destination(OutgoingFeed& feed, const FeedStatus& feed_status) {
  const TimePoint now = context_.now();
  if (probed_feed_ != feed.get_id()) {
    if (now < next_probe_time_) {
      return next_probe_time_;
    }
    if (std::exchange(status_.phase, MovePhase::kSwitching) != MovePhase::kSwitching) {
      context_.route_publisher.announce_move(*record_);
    }
    if (const Result<void> result = send_probe(feed); !result.ok()) {
      back_off(result.error().message);
      return next_probe_time_;
    }
    return kNoDeadline;
  }
  if (!feed_status.probe_latency && !feed_status.refusal) {
    return kNoDeadline;
  }
  probed_feed_.reset();
  if (feed_status.refusal) {
    exported_feed_.reset();
    // A destination that is still replaying a backlog is making progress.
    const bool is_replaying =
        feed_status.applied > std::exchange(probed_applied_, feed_status.applied);
    if (is_replaying && feed_status.refusal->code == ErrorCode::kTimeout) {
      passed_probe_time_ = now;
    }
    delay_reason_ = fmt::format("{}: {}", status_.destination, feed_status.refusal->message);
    return next_probe_time_ = now + kRetryInterval;
  }
  passed_probe_time_ = now;
  if (has_unexported_transactions_ && ++extra_probe_count_ <= kMaxExtraProbeCount) {
    return next_probe_time_ = now;
  }
  if (!fence_timer_.add_probe(now, *feed_status.probe_latency, feed_status.round_trip) ||
      record_.is_uncertain()) {
    delay_reason_ = fmt::format("waiting for a shorter pause: predicted_ms={:.1f}",
                                to_milliseconds(*feed_status.probe_latency));
    return next_probe_time_ = fence_timer_.get_next_probe_time();
  }
  if (const Result<void> result = fence_account(feed); !result.ok()) {
    TDB_PROBE("cluster.fence_released");
    back_off(result.error().message);
    return next_probe_time_;
  }
  delay_reason_.clear();
  return get_switch_deadline();
}

Result<void> Move::send_probe(OutgoingFeed& feed) {
  TDB_ASSIGN(const auto transactions, account_.get_transactions());
  txn::AdvanceExport exported = transactions->export_ahead(
      /*is_first=*/std::exchange(exported_feed_, feed.get_id()) != feed.get_id());
  has_unexported_transactions_ = !exported.is_complete;
  probed_feed_ = feed.get_id();
  feed.send_probe(std::move(exported.bytes));
  return {};
}

Result<void> Move::fence_account(OutgoingFeed& feed) {
  const ClusterOptions& options = context_.get_options();
  TDB_ASSIGN(auto transactions, account_.get_transactions());
  const TimePoint start_time = context_.now();
  first_fence_time_ = first_fence_time_.value_or(start_time);
  last_fence_wall_time_ = context_.replication.runtime.get_wall_time();
  ++status_.fence_count;
  Result<std::string> carried = std::string();
  if (const Result<void> fenced = transactions->fence(start_time + options.fence_drain_timeout);
      !fenced.ok()) {
    carried = fenced.error();
  } else if (carried = transactions->export_transactions(
                 /*force=*/start_time - *first_fence_time_ > options.large_transaction_timeout);
             !carried.ok()) {
    transactions->unfence();
  }
  if (!carried.ok()) {
    record_pause(start_time);
    return carried.error();
  }
  wire::Fence message;
  *message.mutable_record() = to_wire(*record_);
  *message.mutable_head() = to_wire(account_.get_progress().sequenced);
  message.set_carried_transactions(std::move(*carried));
  fence_ = Fence{std::move(transactions), feed.get_id(), record_->revision, start_time};
  feed.send_fence(std::move(message));
  return {};
}

void Move::record_pause(TimePoint start_time) {
  status_.write_pause = std::max(status_.write_pause, context_.now() - start_time);
}

void Move::back_off(std::string reason) {
  delay_reason_ = std::move(reason);
  next_probe_time_ = context_.now() + backoff_;
  backoff_ = std::min(kMaxBackoff, 2 * backoff_);
}

void Move::publish_status(const ReplicaTracker& destination) {
  const FeedPhase phase = destination.get_status().phase;
  if (phase == FeedPhase::kQueued) {
    status_.phase = MovePhase::kQueued;
  } else if (phase == FeedPhase::kCopying) {
    status_.phase = MovePhase::kCopying;
  } else if (phase == FeedPhase::kCatchingUp) {
    status_.phase = MovePhase::kCatchingUp;
  }
  status_.detail = phase == FeedPhase::kFollowing ? delay_reason_ : destination.describe_delay();
  status_.copied_bytes = destination.get_progress().copied_bytes;
  status_.total_bytes = destination.get_progress().total_bytes;
  status_.retained_bytes = destination.get_pinned_bytes();
  status_.lag_commits = destination.get_lag_commits();
  const std::uint64_t rate_limit = destination.get_throttle().get_rate_limit();
  status_.write_rate_limit =
      rate_limit == 0 ? std::nullopt : std::optional(static_cast<double>(rate_limit));
  status_.estimated_remaining = destination.get_throttle().get_catch_up_time();
  if (phase == FeedPhase::kCopying) {
    copy_start_time_ = copy_start_time_.value_or(context_.now());
    if (status_.copied_bytes > 0 && status_.total_bytes > status_.copied_bytes) {
      status_.estimated_remaining = std::chrono::duration_cast<Duration>(
          (context_.now() - *copy_start_time_) *
          (static_cast<double>(status_.total_bytes) / static_cast<double>(status_.copied_bytes) -
           1));
    }
  }
  context_.moves.update_move(status_);
}

}  // namespace tenantdb::cluster
