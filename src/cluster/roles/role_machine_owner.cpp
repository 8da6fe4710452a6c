// How a RoleMachine starts to serve, and keeps its replicas as choose_owner_action() decides.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/roles/role_machine.h"

namespace tenantdb::cluster {
namespace {

bool is_ready(const ReplicaView& replica) {
  return replica.state == ReplicaState::kReady;
}

bool is_draining(const ReplicaView& replica) {
  return replica.feed.is_peer_draining;
}

bool has_former_members(const AccountRecord& record) {
  return record.predecessor || !record.former_witnesses.empty();
}

bool must_leave(const ReplicaView& standby) {
  return standby.feed.is_peer_draining || standby.is_disk_degraded;
}

}  // namespace

void RoleMachine::begin_ownership(bool follows_handover) {
  enter_state(RoleState::kAttaching);
  ownership_ = Ownership{.inherited_replicas = record_.candidates, .begin_time = input_.now};
  // A new account has no clients yet, and normally gets its standby at once.
  if (record_.epoch == Epoch{1}) {
    ownership_->protection_time = input_.now + options_.get_feed_timeout();
  }
  std::ranges::copy(record_.standbys, std::back_inserter(ownership_->inherited_replicas));
  emit(action::BeginOwnership{follows_handover});
  update_quorum();
}

void RoleMachine::update_quorum() {
  is_current_ |= record_.standbys.empty() && !record_.is_owner_incomplete;
  action::SetQuorum quorum{.epoch = record_.epoch};
  for (const CopyLocation& standby : record_.standbys) {
    quorum.required_copies.push_back(standby.copy_id);
  }
  if (ownership_->promoted_candidate) {
    quorum.required_copies.push_back(ownership_->promoted_candidate->copy_id);
  }
  quorum.holds_commits = is_unprotected();
  quorum.is_paused = ownership_->is_paused;
  quorum.requires_lease = requires_lease();
  quorum.redundancy = {.is_last_full_copy = quorum.required_copies.empty(),
                       .refuses_commits = refuses_commits(),
                       .unreplicated = ownership_->unreplicated};
  if (record_.witness) {
    quorum.required_copies.push_back(record_.witness->location.copy_id);
  }
  if (quorum != ownership_->quorum) {
    emit(ownership_->quorum = std::move(quorum));
  }
}

void RoleMachine::handle_serving_result(const Result<void>& result) {
  if (result.ok()) {
    enter_state(RoleState::kServing);
  } else {
    ownership_->last_error = result.error().message;
    ownership_->start_time = input_.now + options_.retry_interval;
  }
}

// A restarted owner learns whether it holds every committed record from a standby that has kept
// running, or else from all of them: any that has restarted may have come from an old image too.
bool RoleMachine::compare_with_standbys() {
  if (const ReplicaView* longer = find_standby(
          [](const ReplicaView& standby) { return standby.feed.action == AttachAction::kYield; })) {
    TDB_PROBE("cluster.owner_yielded");
    successor_ = longer->location.server;
    require_confirmation(CopyHealth::kOutdated);
    return false;
  }
  const bool are_all_compared =
      !record_.standbys.empty() &&
      std::ranges::all_of(record_.standbys, [this](const CopyLocation& standby) {
        const ReplicaView* replica = find_replica(standby.server);
        return replica != nullptr && replica->was_deferred;
      });
  if (!are_all_compared && find_standby([](const ReplicaView& standby) {
                             return standby.feed.action == AttachAction::kContinue ||
                                    standby.feed.action == AttachAction::kSupersede;
                           }) == nullptr) {
    return true;
  }
  // Committed records that it has caught up on count only once they are durable. The standbys'
  // timeouts start with the next observation.
  is_current_ = input_.is_synced;
  wake_time_ = input_.now + (is_current_ ? Duration::zero() : options_.retry_interval);
  return false;
}

void RoleMachine::advance_owner() {
  if (!is_current_ && !compare_with_standbys()) {
    return;
  }
  // An incomplete owner asks the witness again if the former owner does not answer either.
  if (!is_current_ && record_.is_owner_incomplete &&
      check_timer(ownership_->begin_time + options_.placement_interval +
                  options_.get_feed_timeout())) {
    return enter_state(RoleState::kBlocked);
  }
  const OwnerView view = make_owner_view();
  // The standby closes its feed before it serves, so this copy may serve until it learns the
  // result. One that has returned with an old disk follows before it holds every committed record.
  const bool is_failover_due =
      input_.departure == Departure::kByFailover && find_standby(is_ready) != nullptr;
  const ReplicaView* successor = find_standby(
      [](const ReplicaView& standby) { return is_ready(standby) && standby.has_all_commits; });
  if (is_failover_due && successor == nullptr) {
    check_timer(input_.now + options_.retry_interval);
  } else if (is_failover_due && can_write() && verify_directory()) {
    AccountRecord next = promote_standby(record_, successor->location.server);
    set_predecessor(next, record_.owner);
    // Until the successor has named a witness, nothing else would reveal an old image of its disk.
    if (next.standbys.empty()) {
      next.min_owner_sequence = std::max(input_.committed, successor->feed.durable);
    }
    return write_record(
        next, RecordChange::kOther,
        fmt::format("left a slow disk or an unreadable copy: account={} owner={} epoch={}",
                    next.name, next.owner.server, to_number(next.epoch)));
  }
  const OwnerDecision decision = choose_owner_action(view);
  // Storing the hand-over first shows that the directory accepts writes, before commits come to
  // depend on a third copy. They do not depend on a new candidate.
  if (!record_.is_stored && decision.action != OwnerAction::kRemoveStandby &&
      decision.action != OwnerAction::kAddCandidate) {
    write_record(record_);
  }
  update_unreplicated_sequence();
  apply_decision(decision, view);
  record_witness_progress(view.witness);
  if (state_ == RoleState::kServing && !ownership_->is_awaiting_pause) {
    review_standby();
    advance_move();
  }
}

const ReplicaView* RoleMachine::find_replica(const std::string& server) const {
  const auto replica = std::ranges::find(
      input_.replicas, server, [](const ReplicaView& view) { return view.location.server; });
  return replica == input_.replicas.end() ? nullptr : &*replica;
}

const ReplicaView* RoleMachine::find_standby(
    absl::FunctionRef<bool(const ReplicaView&)> predicate) const {
  const auto standby = std::ranges::find_if(input_.replicas, [&](const ReplicaView& replica) {
    return is_standby(record_, replica.location) && predicate(replica);
  });
  return standby == input_.replicas.end() ? nullptr : &*standby;
}

StandbyPlacement RoleMachine::get_standby_placement(const CopyLocation& standby) const {
  const auto entry = ownership_->standby_placements.find(standby.copy_id);
  return entry == ownership_->standby_placements.end() ? StandbyPlacement::kFinal : entry->second;
}

bool RoleMachine::awaits_disk_confirmation(const ReplicaView& candidate) const {
  return input_.has_unconfirmed_disk && record_.standbys.size() == 1 && get_copy_count() < 3 &&
         !is_destination(record_, candidate.location.server) &&
         candidate.state == ReplicaState::kReady && !candidate.feed.is_peer_disk_confirmed;
}

// An unconfirmed disk may be the mount point of a missing volume, so it must not become the only
// copy.
int RoleMachine::get_required_copy_count() const {
  const bool is_replicated = !record_.standbys.empty() || !record_.candidates.empty() ||
                             record_.witness || record_.predecessor || record_.commits_alone;
  return std::max(get_copy_count(), input_.has_unconfirmed_disk && is_replicated ? 2 : 1);
}

bool RoleMachine::must_keep_destination(const AccountRecord& next) const {
  if (!record_.move || next.move || next.epoch != record_.epoch || !next.standbys.empty()) {
    return false;
  }
  if (get_copy_count() == 1) {
    return input_.has_unconfirmed_disk && next.candidates.empty();
  }
  // It may be the only other copy of some commits.
  const ReplicaView* replica = find_replica(record_.move->destination);
  return !ownership_ || replica == nullptr || replica->has_followed ||
         std::ranges::count(ownership_->inherited_replicas, replica->location) != 0;
}

OwnerView RoleMachine::make_owner_view() {
  OwnerView view{.copy_count = get_required_copy_count(),
                 .is_current = is_current_,
                 .is_serving = is_serving(),
                 .witness = get_witness_state(),
                 .has_former_members = has_former_members(record_),
                 .has_move = record_.move.has_value(),
                 .has_move_converged = move_ && move_->has_converged(),
                 .allows_handover = allows_handover(record_),
                 .may_choose_server = check_timer(ownership_->choice_time)};
  for (const CopyLocation& location : record_.standbys) {
    StandbyView& standby = view.standbys.emplace_back(StandbyView{location.server});
    if (const ReplicaView* replica = find_replica(location.server)) {
      const bool is_removal_due =
          replica->is_excluded && is_serving() && check_timer(ownership_->exclusion_time);
      standby.state = is_removal_due ? ReplicaState::kLost : replica->state;
      standby.is_misplaced = is_ready(*replica) && !view.has_move &&
                             (must_leave(*replica) ||
                              get_standby_placement(location) >= StandbyPlacement::kNeedsOtherZone);
    }
  }
  for (const CopyLocation& location : record_.candidates) {
    if (const ReplicaView* replica = find_replica(location.server)) {
      CandidateView& candidate = view.candidates.emplace_back(CandidateView{
          .server = location.server,
          .state = awaits_disk_confirmation(*replica) ? ReplicaState::kJoining : replica->state,
          .is_destination = is_destination(record_, location.server),
          .has_followed = replica->has_followed,
          .is_inherited = std::ranges::count(ownership_->inherited_replicas, location) != 0});
      if (ownership_->promoted_candidate == location) {
        candidate.promotion =
            replica->has_earlier_commits ? PromotionState::kReached : PromotionState::kWaiting;
      }
    }
  }
  view.must_leave =
      input_.departure == Departure::kToAnyServer ||
      (input_.departure == Departure::kToStandby && find_standby(is_ready) != nullptr);
  return view;
}

void RoleMachine::apply_decision(const OwnerDecision& decision, const OwnerView& view) {
  const std::string& server = decision.server;
  if (decision.action == OwnerAction::kStartServing && !ownership_->is_paused &&
      check_timer(ownership_->start_time)) {
    return emit(action::StartServing{});
  }
  if (decision.action == OwnerAction::kCancelPromotion && !has_unanswered_write()) {
    TDB_PROBE("cluster.promotion_cancelled");
    ownership_->promoted_candidate.reset();
    return update_quorum();
  }
  if (decision.action == OwnerAction::kWait || !can_write()) {
    return;
  }
  switch (decision.action) {
    case OwnerAction::kWait:
    case OwnerAction::kStartServing:
    case OwnerAction::kCancelPromotion:
      return;
    case OwnerAction::kRemoveStandby:
      return remove_failed_standby(*find_replica(server));
    case OwnerAction::kReplaceWitness:
      return replace_witness(view.witness);
    case OwnerAction::kRetireWitness:
      return write_record(retire_witnesses(record_));
    case OwnerAction::kRetireStandby:
      return write_record(retire_standby(record_, server));
    case OwnerAction::kRetireReplicas:
      return write_record(retire_replicas(record_));
    case OwnerAction::kAddCandidate:
      return choose_server();
    case OwnerAction::kRenewCandidate:
      return renew_candidate(server);
    case OwnerAction::kRetireCandidate:
      emit(action::AvoidServer{server});
      return write_record(retire_candidate(record_, server), RecordChange::kOther,
                          fmt::format("removed a candidate: account={} server={}: {}", record_.name,
                                      server, find_replica(server)->delay_reason));
    case OwnerAction::kBeginPromotion:
      // With the directory down, commits would depend on a candidate that cannot be removed.
      if (input_.now < input_.directory_answer_time + options_.retry_interval ||
          verify_directory()) {
        ownership_->promoted_candidate = find_replica(server)->location;
        update_quorum();
      }
      return;
    case OwnerAction::kPublishCandidate:
      return publish_standby(server, view);
    case OwnerAction::kMoveAway:
      return move_away();
  }
}

void RoleMachine::remove_failed_standby(const ReplicaView& standby) {
  const std::string& server = standby.location.server;
  AccountRecord next = remove_standby(record_, server);
  set_predecessor(next, standby.location);
  const bool has_failed =
      standby.state == ReplicaState::kLost || standby.state == ReplicaState::kUnusable;
  // An owner that can send but not receive would remove the standby and never learn of it, which
  // leaves nobody to serve. The directory has answered before each probe of a lost peer.
  if (!(standby.is_peer_lost || verify_directory()) || input_.is_disk_hung ||
      !add_witness(next, standby.state == ReplicaState::kUnusable ? "" : server)) {
    return;
  }
  // A slow second disk is better than none.
  if (!has_failed && next.standbys.empty() && !next.witness) {
    ownership_->exclusion_time = input_.now + options_.placement_interval;
    wake_time_ = input_.now;
    return;
  }
  std::string message =
      fmt::format("removed the standby: account={} standby={} epoch={}{}: {}", next.name, server,
                  to_number(next.epoch), describe_protection(next), standby.delay_reason);
  write_record(std::move(next), RecordChange::kStandbyRemoval, std::move(message));
}

void RoleMachine::publish_standby(const std::string& server, const OwnerView& view) {
  // After a hand-over, the owner can serve before each standby has reported what it supports.
  if (view.copy_count > 2 && find_standby([](const ReplicaView& standby) {
                               return !standby.supports_member_lists &&
                                      !standby.feed.supports_member_lists.has_value();
                             }) != nullptr) {
    check_timer(input_.now + options_.retry_interval);
    return;
  }
  // A server that does not know of a second standby would neither wait for it nor remove it.
  const bool are_all_aware =
      find_replica(server)->supports_member_lists && find_standby([](const ReplicaView& standby) {
                                                       return !standby.supports_member_lists;
                                                     }) == nullptr;
  write_record(publish_candidate(record_, server,
                                 are_all_aware ? std::max(1, view.copy_count - 1) : 1,
                                 choose_leaving_standby(view)));
}

void RoleMachine::renew_candidate(const std::string& server) {
  send_write(add_candidate(record_, {server, CopyId{input_.random_number}}),
             {RecordChange::kCandidateRenewal,
              fmt::format("copying again: account={} server={}: {}", record_.name, server,
                          find_replica(server)->error.value().message)});
  request_->renewed_server = server;
}

void RoleMachine::move_away() {
  ownership_->choice_time = input_.now + options_.placement_interval;
  for (const ReplicaView& replica : input_.replicas) {
    if (replica.following_feed && !replica.feed.is_peer_draining) {
      return write_move(replica.location.server, RecordChange::kOther);
    }
  }
  choose_server();
}

void RoleMachine::choose_server() {
  request_ = Request{};
  const bool requires_other_zone =
      has_all_standbys(record_, options_.copy_count) && find_standby(must_leave) == nullptr &&
      input_.departure == Departure::kNone &&
      find_standby([&](const ReplicaView& standby) {
        return get_standby_placement(standby.location) == StandbyPlacement::kNeedsOtherZone;
      }) != nullptr;
  emit(action::ChooseServer{get_copy_servers(record_), requires_other_zone,
                            get_copy_count() > 2 && !record_.standbys.empty(),
                            /*requires_confirmed_disk=*/get_copy_count() == 1});
}

void RoleMachine::handle_server_choice(const Result<std::string>& server) {
  request_.reset();
  if (state_ != RoleState::kServing) {
    return;
  }
  const bool is_leaving = input_.departure == Departure::kToAnyServer && !record_.move;
  if (server.ok() && is_leaving) {
    write_move(*server, RecordChange::kOther);
  } else if (server.ok() && !find_copy_id(record_, *server)) {
    ownership_->chosen_server = *server;
    write_record(add_candidate(record_, {*server, CopyId{input_.random_number}}));
  } else if (!server.ok()) {
    // Every other server is draining, which is the operator's decision for a single copy.
    const bool is_last_server =
        server.has_error(ErrorCode::kNotFound) && !input_.has_unconfirmed_disk;
    ownership_->last_error = server.error().message;
    ownership_->protection_time = TimePoint::min();
    if (input_.has_unconfirmed_disk) {
      ownership_->last_error += "; " + describe_unconfirmed_disk(server_);
    }
    ownership_->choice_time =
        input_.now + (is_last_server ? options_.max_poll_interval : options_.placement_interval);
    const bool has_other_copies = !record_.candidates.empty() || has_former_members(record_) ||
                                  (input_.witness && is_draining(*input_.witness));
    if (is_last_server && !is_leaving && !record_.move &&
        (record_.standbys.empty() ? has_other_copies : find_standby(is_draining) != nullptr)) {
      write_record(retire_replicas(record_));
    }
  }
}

// choose_owner_action() publishes the candidate once it is ready, which retires the standby.
std::optional<Result<void>> RoleMachine::advance_standby_move(const std::string& destination) {
  if (destination == server_ || get_copy_count() == 1 || record_.move) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the account has one copy, is moving, or is owned by the destination: "
                      "account={} destination={}",
                      record_.name, destination);
  }
  if (find_copy_id(record_, destination)) {
    return Result<void>();
  }
  ownership_->chosen_server = destination;
  write_record(add_candidate(record_, {destination, CopyId{input_.random_number}}),
               RecordChange::kCommand);
  return std::nullopt;
}

// A standby that another owner has chosen may be a poor choice for this one, and so may one that
// was chosen while the other zones were down.
void RoleMachine::review_standby() {
  if (get_copy_count() == 1 || record_.move || !record_.candidates.empty() || !can_write()) {
    return;
  }
  auto& placements = ownership_->standby_placements;
  const bool is_review_due = check_timer(ownership_->review_time);
  if (is_review_due) {
    ownership_->review_time = kNoDeadline;
  }
  std::erase_if(placements, [&](const auto& entry) {
    return (is_review_due && entry.second != StandbyPlacement::kFinal) ||
           std::ranges::count(record_.standbys, entry.first, &CopyLocation::copy_id) == 0;
  });
  for (const CopyLocation& standby : record_.standbys) {
    if (placements.emplace(standby.copy_id, StandbyPlacement::kFinal).second) {
      ownership_->reviewed_standby = standby.copy_id;
      request_ = Request{};
      return emit(
          action::ReviewStandby{standby.server, standby.server != ownership_->chosen_server});
    }
  }
}

void RoleMachine::handle_standby_review(StandbyPlacement placement) {
  constexpr Duration kReviewInterval = 30s;
  request_.reset();
  if (ownership_ && placement != StandbyPlacement::kFinal) {
    ownership_->standby_placements[ownership_->reviewed_standby] = placement;
    // All accounts are due together, and so share one read of the registrations.
    ownership_->review_time =
        input_.now + kReviewInterval - input_.now.time_since_epoch() % kReviewInterval;
  }
}

bool RoleMachine::is_placement_settled() const {
  return is_serving() && (!is_unprotected() || refuses_commits()) &&
         (has_all_standbys(record_, options_.copy_count) || ownership_->choice_time > input_.now ||
          !describe_delay().empty());
}

std::string RoleMachine::describe_delay() const {
  if (state_ == RoleState::kConfirming) {
    return "confirming the record in the directory";
  }
  if (state_ == RoleState::kBlocked && input_.awaits_account_lease && requires_lease()) {
    return "waiting for the lease of the server's previous process";
  }
  if (!witness_results_.result.ok() && witness_results_.revision == record_.revision &&
      (witness_results_.purpose < WitnessFetch::kExtend || state_ == RoleState::kBlocked) &&
      !input_.is_attached && !is_serving()) {
    return fmt::format("cannot continue from the witness: {}",
                       witness_results_.result.error().message);
  }
  if (state_ == RoleState::kHandedOver ||
      (state_ == RoleState::kFollowing && !input_.is_attached)) {
    return fmt::format("no connection from the owner: owner={}", record_.owner.server);
  }
  if (state_ == RoleState::kAttaching && !record_.standbys.empty()) {
    const ReplicaView* standby = find_standby(std::not_fn(is_ready));
    const std::string reason = standby != nullptr ? standby->delay_reason : "";
    return fmt::format("waiting to compare logs with the standby{}{}", reason.empty() ? "" : ": ",
                       reason);
  }
  if (!ownership_) {
    return "";
  }
  const ReplicaView* candidate =
      record_.candidates.empty() ? nullptr : find_replica(record_.candidates.back().server);
  for (const ReplicaView& replica : input_.replicas) {
    if (!is_standby(record_, replica.location) && awaits_disk_confirmation(replica)) {
      return fmt::format(
          "the owner and the next standby both have new disks; if the volume is mounted, confirm "
          "that with `tenantdb drain {} --cancel`",
          server_);
    }
  }
  const bool needs_new_copy = record_.standbys.empty() ? input_.departure == Departure::kToAnyServer
                                                       : find_standby(is_draining) != nullptr;
  if (is_serving() && has_all_standbys(record_, options_.copy_count) && !needs_new_copy) {
    return "";
  }
  return candidate != nullptr && !candidate->delay_reason.empty() ? candidate->delay_reason
                                                                  : ownership_->last_error;
}

}  // namespace tenantdb::cluster
