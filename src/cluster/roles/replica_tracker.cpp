#include "cluster/roles/replica_tracker.h"

#include <algorithm>

#include "cluster/ownership.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kSampleInterval = 100ms;
// A candidate is ready once making commits wait for it, or failing over to it, costs little.
constexpr std::uint64_t kMaxReadyLagCommits = 2048;
constexpr std::uint64_t kMaxReadyBacklogBytes = std::uint64_t{32} << 20;

// The replica is alive, and the next feed may well succeed.
bool is_transient(const Error& error) {
  return error.code == ErrorCode::kStaleEpoch || error.code == ErrorCode::kAborted ||
         error.code == ErrorCode::kResourceExhausted;
}

bool invalidates_copy(const Error& error) {
  return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kNotFound ||
         error.code == ErrorCode::kFailedPrecondition;
}

}  // namespace

ReplicaTracker::ReplicaTracker(NodeContext& context, const Actor& actor,
                               OutgoingFeed::Parameters parameters)
    : context_(context),
      actor_(actor),
      parameters_(std::move(parameters)),
      retry_time_(context.now()),
      retry_delay_(context.get_options().retry_interval),
      following_time_(retry_time_),
      progress_time_(retry_time_),
      tail_bytes_(context.replication.transfers),
      released_rate_(context.replication.transfers) {
  parameters_.progress = std::make_shared<CopyProgress>(context.replication.transfers);
}

ReplicaTracker::~ReplicaTracker() {
  close_feed();
  parameters_.quorum->remove_copy(parameters_.replica.copy_id);
}

TimePoint ReplicaTracker::update(const AccountRecord& record, bool is_owner_current) {
  const TimePoint now = context_.now();
  const Epoch previous_epoch = parameters_.record.epoch;
  if (is_newer(record, parameters_.record)) {
    parameters_.record = record;
    if (feed_) {
      feed_->send_record(record);
    }
  }
  if (record.epoch != previous_epoch) {
    retry_time_ = now;
    if (error_ && error_->code != ErrorCode::kCorruption) {
      error_.reset();
    }
  }
  // A move keeps its transfer until it times out.
  if (!feed_ && !is_destination_ && get_stall_duration() > context_.get_options().rebuild_delay) {
    release_transfer();
  }
  const bool lacks_standby = !has_all_standbys(record, context_.get_options().copy_count);
  parameters_.progress->purpose =
      lacks_standby ? TransferPurpose::kRepair : TransferPurpose::kPlacement;
  parameters_.progress->exposure = get_exposure(record);
  poll_feed();
  if (!feed_ && now >= retry_time_) {
    parameters_.is_owner_current = is_owner_current;
    parameters_.is_in_use = actor_.get_urgency(now) == Urgency::kInUse;
    feed_ = std::make_shared<OutgoingFeed>(context_.replication, context_.links, parameters_);
    feed_->start();
    feed_->watch_durable(parameters_.base.sequence);
    parameters_.follows_handover = false;
    status_ = {};
    poll_feed();
  }
  const bool is_standby = is_synchronous(record, parameters_.replica);
  is_destination_ = record.move && record.move->destination == parameters_.replica.server &&
                    !is_witness(record, parameters_.replica);
  if (feed_) {
    feed_->set_eager(!is_standby || is_destination_);
  }
  if (is_standby && !is_destination_ && !status_.has_replay_backlog) {
    reset_lag();
    if (status_.phase == FeedPhase::kFollowing) {
      // A later move to this standby copies none of those bytes.
      parameters_.progress->copied_bytes = parameters_.progress->total_bytes = 0;
      return kNoDeadline;
    }
  } else {
    sample_lag(now);
  }
  if (!feed_) {
    return is_standby ? std::min(retry_time_, now + kSampleInterval) : retry_time_;
  }
  return now + kSampleInterval;
}

void ReplicaTracker::poll_feed() {
  if (!feed_) {
    return;
  }
  const TimePoint now = context_.now();
  const FeedStatus previous = std::exchange(status_, feed_->get_status());
  const std::uint64_t copied_bytes = parameters_.progress->copied_bytes;
  supports_member_lists_ = status_.supports_member_lists.value_or(supports_member_lists_);
  was_deferred_ |= status_.action == AttachAction::kDefer;
  witness_bytes_ = std::max(witness_bytes_, status_.witness_bytes);
  if (status_.phase == FeedPhase::kAttaching && !error_) {
    attach_progress_time_ = std::max(attach_progress_time_, feed_->get_attach_progress_time());
  }
  const bool is_following = status_.phase == FeedPhase::kFollowing;
  if (is_following || previous.phase == FeedPhase::kFollowing) {
    following_time_ = progress_time_ = now;
    has_followed_ = true;
    copy_failure_count_ = 0;
  }
  const bool has_advanced = std::exchange(observed_copied_bytes_, copied_bytes) != copied_bytes;
  if (is_following || has_advanced) {
    error_.reset();
    retry_delay_ = context_.get_options().retry_interval;
  }
  if (status_.phase == FeedPhase::kFailed) {
    error_ = status_.error;
    if (copy_failure_count_ < kMaxCopyFailures || !copy_failure_time_) {
      copy_failure_time_ = now;
    }
    copy_failure_count_ +=
        error_->code == ErrorCode::kIoError || error_->code == ErrorCode::kCorruption ? 1 : 0;
    close_feed();
    const bool is_standby = is_synchronous(parameters_.record, parameters_.replica);
    if (error_->code == ErrorCode::kCorruption && (is_standby || has_followed_)) {
      corruption_ = error_;
    }
    retry_time_ = now + (is_standby || is_transient(*error_) ? context_.get_options().retry_interval
                                                             : retry_delay_);
    retry_delay_ = std::min(kMaxRetryDelay, 2 * retry_delay_);
  } else if (status_.phase == FeedPhase::kCopying && error_ &&
             error_->code != ErrorCode::kNoSpace) {
    error_.reset();
  }
  const bool is_working = !error_ && status_.phase != FeedPhase::kAttaching;
  if (is_working || (error_ && error_->code == ErrorCode::kResourceExhausted)) {
    progress_time_ = now;
  }
}

void ReplicaTracker::close_feed() {
  if (feed_) {
    std::exchange(feed_, nullptr)->close();
  }
}

void ReplicaTracker::release_transfer() {
  if (parameters_.progress->snapshot_bytes.get_size() > 0) {
    parameters_.progress = std::make_shared<CopyProgress>(context_.replication.transfers);
    observed_copied_bytes_ = 0;
  }
}

bool ReplicaTracker::has_failed_repeatedly() const {
  return error_ && copy_failure_count_ >= kMaxCopyFailures;
}

void ReplicaTracker::sample_lag(TimePoint now) {
  const bool has_snapshot = parameters_.progress->snapshot_bytes.get_size() > 0;
  const bool is_replaying =
      status_.phase == FeedPhase::kCatchingUp || status_.phase == FeedPhase::kFollowing;
  if (!has_snapshot && !is_replaying) {
    reset_lag();
    return;
  }
  txn::Account& account = *parameters_.account;
  const txn::Progress progress = account.get_progress();
  // The account's pinned bytes include those of other readers, such as a verification.
  const std::uint64_t new_bytes =
      progress.sequenced_bytes -
      std::min(progress.sequenced_bytes, parameters_.progress->initial_sequenced_bytes.load());
  tail_bytes_.set_size(status_.phase == FeedPhase::kFollowing
                           ? 0
                           : std::min(new_bytes, account.get_statistics().pinned_excess_bytes));
  const AccountRecord& record = parameters_.record;
  const std::uint64_t copied_bytes = parameters_.progress->copied_bytes;
  const WriteThrottle::Transfer transfer{
      .sent_bytes = copied_bytes,
      .has_unsent_files =
          status_.phase == FeedPhase::kCopying && copied_bytes < parameters_.progress->total_bytes,
      .replica_durable = status_.durable,
      .competing_feed_count = record.standbys.size() + (record.witness ? 1 : 0) -
                              (is_synchronous(record, parameters_.replica) ? 1 : 0)};
  throttle_.add_sample(
      {.time = now,
       .sequenced = progress.sequenced.sequence,
       .sequenced_bytes = progress.sequenced_bytes,
       .replica_applied = is_replaying ? std::optional(status_.applied) : std::nullopt,
       .transfer = status_.phase == FeedPhase::kFollowing ? std::nullopt : std::optional(transfer),
       .must_stop_tail_growth =
           tail_bytes_.get_size() > 0 &&
           context_.replication.transfers.get_disk_pressure() != DiskPressure::kNormal,
       .link_round_trip = status_.round_trip,
       .are_links_congested = status_.are_links_congested});
  released_rate_.set_size(throttle_.get_rate_reduction() * transfer.competing_feed_count);
}

void ReplicaTracker::reset_lag() {
  throttle_ = {};
  tail_bytes_.set_size(0);
  released_rate_.set_size(0);
}

ReplicaState ReplicaTracker::get_state(bool is_standby) const {
  const ClusterOptions& options = context_.get_options();
  const std::string& server = get_location().server;
  if (!is_standby && !is_destination_ && context_.replication.disks.is_peer_degraded(server)) {
    return ReplicaState::kLost;
  }
  if (!is_standby && !describe_exclusion().empty()) {
    return ReplicaState::kLost;
  }
  if (status_.phase == FeedPhase::kFollowing) {
    if (!is_standby && corruption_) {
      return ReplicaState::kUnusable;
    }
    const bool is_ready = status_.durable >= parameters_.base.sequence &&
                          (is_standby || (get_lag_commits() <= kMaxReadyLagCommits &&
                                          status_.backlog_bytes <= kMaxReadyBacklogBytes));
    if (!is_standby && status_.is_peer_draining) {
      return ReplicaState::kLost;
    }
    return is_ready && (is_standby || !is_on_probation()) ? ReplicaState::kReady
                                                          : ReplicaState::kJoining;
  }
  // The owner gets some time to choose another server before it copies to this one again.
  if (!is_standby && has_failed_repeatedly() && get_stall_duration() <= options.rebuild_delay) {
    // Each attempt counts as progress, so the stall never grows while a damaged copy is retried.
    const bool is_renewal_due =
        invalidates_copy(*error_) && context_.now() - *copy_failure_time_ > options.rebuild_delay;
    return is_renewal_due ? ReplicaState::kUnusable : ReplicaState::kLost;
  }
  if (error_ && invalidates_copy(*error_)) {
    return ReplicaState::kUnusable;
  }
  const bool is_lost = is_standby ? has_standby_failed()
                                  : (error_ && error_->code == ErrorCode::kPermissionDenied) ||
                                        get_stall_duration() > options.rebuild_delay;
  return is_lost ? ReplicaState::kLost : ReplicaState::kJoining;
}

// A move goes where the operator has asked.
std::string ReplicaTracker::describe_exclusion() const {
  return is_destination_
             ? ""
             : context_.replication.peer_classifier.describe_exclusion(get_location().server);
}

// An unstable second disk is better than none.
bool ReplicaTracker::is_on_probation() const {
  return !is_destination_ && get_exposure(parameters_.record) != Exposure::kOneDisk &&
         context_.replication.peer_classifier.is_on_probation(get_location().server,
                                                              context_.now());
}

bool ReplicaTracker::has_standby_failed() const {
  if (error_ && !is_transient(*error_) && error_->code != ErrorCode::kUnavailable) {
    return true;
  }
  const bool is_suspected =
      error_ || context_.now() - following_time_ > context_.get_options().get_suspicion_timeout();
  return is_suspected && context_.detector.has_peer_failed(
                             get_location().server, CopyRole::kStandby,
                             std::max(following_time_, attach_progress_time_), actor_.get_demand());
}

OutgoingFeed* ReplicaTracker::get_following_feed() const {
  return status_.phase == FeedPhase::kFollowing ? feed_.get() : nullptr;
}

std::uint64_t ReplicaTracker::get_lag_commits() const {
  const Sequence sequenced = parameters_.account->get_progress().sequenced.sequence;
  const bool is_known =
      status_.phase == FeedPhase::kCatchingUp || status_.phase == FeedPhase::kFollowing;
  return is_known && sequenced > status_.applied ? to_number(sequenced) - to_number(status_.applied)
                                                 : 0;
}

ReplicaView ReplicaTracker::make_view(bool is_standby) const {
  const CopyProgress& progress = *parameters_.progress;
  const OutgoingFeed* const feed = get_following_feed();
  const ReplicaState state = get_state(is_standby);
  const std::string problem = error_ ? error_->message : describe_exclusion();
  return {.location = parameters_.replica,
          .state = state,
          .feed = status_,
          .following_feed = feed != nullptr ? std::optional(feed->get_id()) : std::nullopt,
          .has_followed = has_followed_,
          .was_deferred = was_deferred_,
          .is_peer_lost = is_standby && state == ReplicaState::kLost &&
                          context_.detector.is_peer_lost(get_location().server, CopyRole::kStandby),
          .is_disk_degraded = context_.replication.disks.is_peer_degraded(get_location().server),
          // A slow standby delays only the clients that an account has now.
          .is_excluded =
              !is_destination_ &&
              context_.replication.peer_classifier.is_delaying_clients(get_location().server) &&
              (!actor_.defer_until_use(Urgency::kRecent) ||
               (feed != nullptr && feed->has_waiting_commit())),
          .supports_member_lists = supports_member_lists_,
          .has_all_commits = status_.durable >= parameters_.account->get_progress().committed,
          .error = state == ReplicaState::kUnusable && !error_ ? corruption_ : error_,
          .has_failed_repeatedly = has_failed_repeatedly(),
          .delay_reason = problem.empty()
                              ? status_.detail
                              : fmt::format("{}: {}", parameters_.replica.server, problem),
          .stall_duration = get_stall_duration(),
          .copied_bytes = progress.copied_bytes,
          .total_bytes = progress.total_bytes,
          .pinned_snapshot_bytes = progress.snapshot_bytes.get_size(),
          .pinned_tail_bytes = tail_bytes_.get_size(),
          .exceeds_pinned_budget =
              context_.replication.transfers.get_disk_pressure() == DiskPressure::kAbortTransfers,
          .witness_bytes = witness_bytes_,
          .lag_commits = get_lag_commits(),
          .lag_bytes = throttle_.get_lag_bytes(),
          .write_rate_limit = throttle_.get_rate_limit(),
          .catch_up_time = throttle_.get_catch_up_time()};
}

}  // namespace tenantdb::cluster
