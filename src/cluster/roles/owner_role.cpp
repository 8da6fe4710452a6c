#include "cluster/roles/owner_role.h"

#include <algorithm>
#include <array>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/ownership.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kChoiceInterval = 2s;
constexpr Duration kSingleServerChoiceInterval = 10s;
constexpr Duration kSyncTimeout = 1s;
// After a switch, changes of the standby wait this long. They write to the directory and make
// commits wait for a third copy, just when the held statements are catching up.
constexpr Duration kPromotionDelay = 20ms;
constexpr Duration kFirstWriteTimeout = 250ms;

}  // namespace

OwnerRole::OwnerRole(NodeContext& context, TrackedRecord& record,
                     std::shared_ptr<txn::Account> account, RoleInheritance inheritance,
                     std::function<void()> wake)
    : context_(context),
      record_(record),
      account_(std::move(account)),
      quorum_(std::make_shared<Quorum>(context.replication.runtime, account_)),
      base_(account_->get_progress().sequenced),
      wake_(std::move(wake)),
      carried_transactions_(std::move(inheritance.carried_transactions)),
      fence_time_(inheritance.fence_time),
      start_time_(context.now()),
      is_current_(inheritance.is_current) {
  // The source's waiting commits complete by what this server's first feed reports as durable.
  std::ignore = account_->wait_until_durable(base_.sequence, context_.now() + kSyncTimeout);
  durable_time_ = context_.now();
}

OwnerRole::~OwnerRole() {
  quorum_->stop_serving();
  account_->set_write_rate_limit(0);
}

TimePoint OwnerRole::step(bool needs_replacement) {
  // The controller is about to end this role. Until then, feeds that fail because of the damage
  // must not cost the account its standby.
  if (account_->get_quarantine_reason()) {
    return kNoDeadline;
  }
  update_move();
  TimePoint next_time = update_replicas();
  if (!move_ || !move_->is_fenced()) {
    const auto [action, server] = choose_owner_action(make_view(needs_replacement));
    if ((action == OwnerAction::kBeginPromotion || action == OwnerAction::kRetireReplicas) &&
        context_.now() < promotion_time_) {
      next_time = std::min(next_time, promotion_time_);
    } else if (action != OwnerAction::kWait) {
      const Result<void> result = perform_action(action, server);
      if (result.ok() || result.has_error(ErrorCode::kAborted)) {
        last_error_.reset();
        return context_.now();
      }
      last_error_ = result.error();
      return context_.now() + kRetryInterval;
    }
  }
  if (next_choice_time_ > context_.now()) {
    next_time = std::min(next_time, next_choice_time_);
  }
  return std::min(next_time, step_move());
}

void OwnerRole::update_move() {
  if (move_) {
    move_->check_fence();
    if (!record_->move || record_->move->id != move_->get_id()) {
      move_.reset();
    }
  }
  if (record_->move && !move_) {
    move_.emplace(context_, record_, *account_);
  }
}

TimePoint OwnerRole::step_move() {
  if (!move_ || !is_serving_ || promotion_) {
    return kNoDeadline;
  }
  if (const ReplicaTracker* tracker = find_tracker(move_->get_destination())) {
    return move_->step(*tracker);
  }
  return kNoDeadline;
}

TimePoint OwnerRole::update_replicas() {
  if (promotion_ && promotion_->revision != record_->revision) {
    promotion_.reset();
  }
  if (is_serving_ && epoch_ != record_->epoch) {
    account_->set_epoch(epoch_ = record_->epoch);
  }
  is_current_ |= !record_->standby;
  update_quorum();
  std::erase_if(trackers_, [&](const auto& entry) {
    return find_copy_id(*record_, entry.second.get_location().server) != entry.first;
  });

  TimePoint next_time = kNoDeadline;
  std::uint64_t rate_limit = 0;
  // A candidate may be told to discard records, so it waits until the owner's log is settled.
  std::vector<CopyLocation> locations =
      is_serving_ ? record_->candidates : std::vector<CopyLocation>();
  if (record_->standby) {
    locations.insert(locations.begin(), *record_->standby);
  }
  for (const CopyLocation& location : locations) {
    const OutgoingFeed::Parameters parameters{.replica = location,
                                              .base = base_,
                                              .account = account_,
                                              .quorum = quorum_,
                                              .notify_owner = wake_};
    ReplicaTracker& tracker =
        trackers_.try_emplace(location.copy_id, context_, parameters).first->second;
    if (has_failed_copy_) {
      tracker.forbid_history_replay();
    }
    next_time = std::min(next_time, tracker.update(*record_, is_current_));
    rate_limit = std::max(rate_limit, tracker.get_throttle().get_rate_limit());
    const std::optional<AttachAction> action = tracker.get_status().action;
    if (!is_current_ && (action == AttachAction::kContinue || action == AttachAction::kSupersede)) {
      is_current_ = true;
      tracker.restart_timeout();
    }
  }
  if (std::exchange(rate_limit_, rate_limit) != rate_limit) {
    TDB_PROBE("cluster.write_rate_limit_changed");
    account_->set_write_rate_limit(rate_limit);
  }
  return next_time;
}

Sequence OwnerRole::update_quorum() {
  std::vector<CopyId> copies;
  if (record_->standby) {
    copies.push_back(record_->standby->copy_id);
  }
  if (promotion_) {
    copies.push_back(promotion_->copy_id);
  }
  return quorum_->set_required_copies(std::move(copies));
}

const ReplicaTracker* OwnerRole::find_tracker(const std::string& server) const {
  const std::optional<CopyId> copy_id = find_copy_id(*record_, server);
  const auto entry = copy_id ? trackers_.find(*copy_id) : trackers_.end();
  return entry == trackers_.end() ? nullptr : &entry->second;
}

const ReplicaTracker* OwnerRole::find_standby() const {
  return record_->standby ? find_tracker(record_->standby->server) : nullptr;
}

OwnerView OwnerRole::make_view(bool needs_replacement) {
  const ReplicaTracker* standby = find_standby();
  OwnerView view{.copy_count = context_.get_options().copy_count,
                 .is_current = is_current_,
                 .is_serving = is_serving_,
                 .has_move = record_->move.has_value(),
                 .may_choose_server = context_.now() >= next_choice_time_};
  if (standby != nullptr) {
    view.standby = standby->get_state(/*is_standby=*/true);
  }
  for (const CopyLocation& location : record_->candidates) {
    if (const ReplicaTracker* tracker = find_tracker(location.server)) {
      CandidateView& candidate = view.candidates.emplace_back(
          CandidateView{.server = location.server,
                        .state = tracker->get_state(/*is_standby=*/false),
                        .is_destination = is_destination(*record_, location.server),
                        .has_followed = tracker->has_followed()});
      if (promotion_ && promotion_->copy_id == location.copy_id) {
        const bool is_reached = tracker->get_status().durable >= promotion_->sequence;
        candidate.promotion = is_reached ? PromotionState::kReached : PromotionState::kWaiting;
      }
    }
  }
  const bool is_standby_ready = view.standby == ReplicaState::kReady;
  // A damaged copy is rebuilt once it is the standby.
  const bool prefers_standby = context_.replication.is_handing_over || needs_replacement;
  view.must_leave = context_.replication.is_draining || (prefers_standby && is_standby_ready);
  if (is_serving_ && is_standby_ready && view.copy_count > 1 && !view.has_move &&
      record_->candidates.empty()) {
    view.is_standby_misplaced = standby->get_status().is_peer_draining || is_standby_misplaced();
  }
  return view;
}

bool OwnerRole::is_standby_misplaced() {
  if (std::exchange(reviewed_standby_, record_->standby->copy_id) != record_->standby->copy_id) {
    const Result<bool> is_misplaced =
        context_.peers.is_misplaced(record_->standby->server, context_.links.get_link_count());
    is_reviewed_standby_misplaced_ = is_misplaced.ok() && *is_misplaced;
  }
  return is_reviewed_standby_misplaced_;
}

Result<void> OwnerRole::perform_action(OwnerAction action, const std::string& server) {
  switch (action) {
    case OwnerAction::kWait:
      break;
    case OwnerAction::kStartServing:
      return start_serving();
    case OwnerAction::kRemoveStandby:
      return drop_standby();
    case OwnerAction::kRetireReplicas:
      return record_.update(retire_replicas(*record_));
    case OwnerAction::kAddCandidate:
      return choose_candidate();
    case OwnerAction::kRenewCandidate:
      return renew_candidate(server);
    case OwnerAction::kRetireCandidate:
      context_.peers.avoid_server(server);
      return record_.update(retire_candidate(*record_, server));
    case OwnerAction::kBeginPromotion:
      return begin_promotion(server);
    case OwnerAction::kCancelPromotion:
      if (record_.is_uncertain()) {
        return Error{ErrorCode::kUnavailable, "the candidate may have been published"};
      }
      TDB_PROBE("cluster.promotion_cancelled");
      promotion_.reset();
      break;
    case OwnerAction::kPublishCandidate:
      reviewed_standby_ = has_chosen_candidate_ ? std::optional(promotion_->copy_id) : std::nullopt;
      is_reviewed_standby_misplaced_ = false;
      return record_.update(publish_candidate(*record_, server));
    case OwnerAction::kMoveAway:
      return move_away();
  }
  return {};
}

Result<void> OwnerRole::start_serving() {
  TDB_TRY(account_->wait_until_durable(base_.sequence, context_.now() + kSyncTimeout));
  const TimePoint attach_time = context_.now();
  TDB_TRY(quorum_->start_serving(epoch_ = record_->epoch, carried_transactions_,
                                 attach_time - fence_time_.value_or(attach_time)));
  if (fence_time_) {
    log_switch(attach_time);
    promotion_time_ = context_.now() + kPromotionDelay;
  }
  carried_transactions_ = {};
  is_serving_ = true;
  return {};
}

// With the fence time in the source's log, this gives the time from fence to first write. A task
// writes the lines, so that they do not delay that write.
void OwnerRole::log_switch(TimePoint attach_time) {
  const std::array steps = {start_time_ - *fence_time_, durable_time_ - start_time_,
                            attach_time - durable_time_, context_.now() - attach_time};
  context_.replication.tasks.spawn(
      "first write",
      [&runtime = context_.replication.runtime, account = account_, name = record_->name,
       sequence = get_successor(base_.sequence), steps] {
        log_info(
            "switched: account={} directory_ms={:.2f} sync_ms={:.2f} attach_ms={:.2f} "
            "import_ms={:.2f}",
            name, to_milliseconds(steps[0]), to_milliseconds(steps[1]), to_milliseconds(steps[2]),
            to_milliseconds(steps[3]));
        if (account->wait_until_applied(sequence, runtime.now() + kFirstWriteTimeout).ok()) {
          log_info("first write after a switch: account={} time_us={}", name,
                   runtime.get_wall_time().time_since_epoch().count());
        }
      },
      Placement::kCurrentLoop);
}

Result<void> OwnerRole::drop_standby() {
  const std::string reason = find_standby()->describe_delay();
  const std::string server = record_->standby->server;
  // An owner that can send but not receive would remove the standby and never learn of it, which
  // leaves nobody to serve. The read shows that replies arrive.
  const Revision revision = record_->revision;
  TDB_TRY(record_.refresh());
  if (record_->revision != revision) {
    return {};
  }
  TDB_TRY(context_.replication.check_disk());
  TDB_TRY(record_.update(remove_standby(*record_)));
  TDB_PROBE("cluster.standby_removed");
  ++context_.standby_removal_count;
  log_warning("removed the standby: account={} standby={} epoch={}: {}", record_->name, server,
              to_number(record_->epoch), reason);
  return {};
}

Result<std::string> OwnerRole::choose_peer() {
  Result<std::string> peer = context_.peers.choose_peer(get_copy_servers(*record_));
  if (!peer.ok()) {
    next_choice_time_ =
        context_.now() +
        (peer.has_error(ErrorCode::kNotFound) ? kSingleServerChoiceInterval : kChoiceInterval);
  }
  return peer;
}

Result<void> OwnerRole::choose_candidate() {
  const Result<std::string> peer = choose_peer();
  if (peer.has_error(ErrorCode::kNotFound) && !record_->move &&
      (record_->standby || !record_->candidates.empty())) {
    // Every other server is draining, which is the operator's decision for a single copy.
    const ReplicaTracker* standby = find_standby();
    if (standby == nullptr || standby->get_status().is_peer_draining) {
      return record_.update(retire_replicas(*record_));
    }
  }
  TDB_TRY(peer);
  has_chosen_candidate_ = true;
  return record_.update(
      add_candidate(*record_, CopyLocation{*peer, context_.generate_id<CopyId>()}));
}

Result<void> OwnerRole::renew_candidate(const std::string& server) {
  const Error error = *find_tracker(server)->get_error();
  TDB_TRY(record_.update(
      add_candidate(*record_, CopyLocation{server, context_.generate_id<CopyId>()})));
  TDB_PROBE("cluster.candidate_renewed");
  log_warning("copying again: account={} server={}: {}", record_->name, server, error.message);
  has_failed_copy_ = true;
  if (move_ && move_->get_destination() == server) {
    move_->record_copy_failure(error);
  }
  return {};
}

Result<void> OwnerRole::begin_promotion(const std::string& server) {
  // With the directory down, commits would come to depend on a candidate that cannot be removed.
  const Revision revision = record_->revision;
  TDB_TRY(record_.refresh());
  if (record_.is_uncertain()) {
    return Error{ErrorCode::kUnavailable, "the directory is unavailable"};
  }
  if (record_->revision == revision && !record_.is_dropped()) {
    promotion_ = Promotion{*find_copy_id(*record_, server), revision};
    promotion_->sequence = update_quorum();
    find_tracker(server)->get_following_feed()->watch_durable(promotion_->sequence);
  }
  return {};
}

Result<void> OwnerRole::move_away() {
  if (!std::exchange(has_move_start_time_, true)) {
    next_choice_time_ = context_.moves.reserve_start_time();
    return {};
  }
  next_choice_time_ = context_.now() + kChoiceInterval;
  for (const std::string& server : get_copy_servers(*record_)) {
    const ReplicaTracker* tracker = find_tracker(server);
    if (tracker != nullptr && tracker->get_following_feed() != nullptr &&
        !tracker->get_status().is_peer_draining) {
      return start_move(server);
    }
  }
  TDB_ASSIGN(const std::string peer, choose_peer());
  return start_move(peer);
}

Result<void> OwnerRole::start_move(const std::string& destination) {
  if (!record_->move) {
    TDB_TRY(record_.update(begin_move(*record_, {context_.generate_id<MoveId>(), destination},
                                      context_.generate_id<CopyId>())));
    log_info("move started: account={} destination={}", record_->name, destination);
  } else if (record_->move->destination != destination) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the account is moving to another server: account={} destination={}",
                      record_->name, record_->move->destination);
  }
  update_move();
  return {};
}

void OwnerRole::acknowledge_switch(const std::string& new_owner, Sequence durable) {
  if (move_ && move_->is_fenced() && move_->get_destination() == new_owner) {
    account_->acknowledge(std::min(durable, account_->get_progress().sequenced.sequence));
  }
}

bool OwnerRole::is_finishing_commits() const {
  const txn::Progress progress = account_->get_progress();
  return move_ && move_->is_fenced() && context_.now() < move_->get_switch_deadline() &&
         progress.committed < progress.sequenced.sequence;
}

bool OwnerRole::must_yield() const {
  const ReplicaTracker* standby = find_standby();
  return !is_current_ && standby != nullptr && standby->get_status().action == AttachAction::kYield;
}

bool OwnerRole::is_placement_settled() const {
  return is_serving_ && (context_.get_options().copy_count == 1 || record_->standby ||
                         next_choice_time_ > context_.now() || !describe_delay().empty());
}

std::string OwnerRole::describe_delay() const {
  const ReplicaTracker* tracker = is_serving_ && !record_->candidates.empty()
                                      ? find_tracker(record_->candidates.back().server)
                                      : find_standby();
  const std::string delay = tracker != nullptr ? tracker->describe_delay() : "";
  if (!is_serving_ && record_->standby) {
    return fmt::format("waiting to compare logs with the standby{}{}", delay.empty() ? "" : ": ",
                       delay);
  }
  if (is_serving_ && (record_->standby || context_.get_options().copy_count == 1)) {
    return "";
  }
  return delay.empty() && last_error_ ? last_error_->message : delay;
}

}  // namespace tenantdb::cluster
