// How a RoleMachine moves its account: probe, fence, hand-over and result. See docs/moves.md.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/roles/role_machine.h"

namespace tenantdb::cluster {

void RoleMachine::write_move(const std::string& destination, RecordChange change) {
  const MoveId move_id{input_.random_number};
  if (change != RecordChange::kCommand) {
    ownership_->drain_move_id = move_id;
  }
  write_record(begin_move(record_, {move_id, destination}, CopyId{input_.random_number}), change,
               fmt::format("move started: account={} destination={}", record_.name, destination));
}

void RoleMachine::advance_move() {
  const ReplicaView* destination = move_ ? find_replica(move_->get_status().destination) : nullptr;
  if (destination == nullptr) {
    return;
  }
  // The copy to a third server may take hours, and the standby can take the account now.
  if (input_.departure == Departure::kToStandby && !allows_handover(record_) &&
      !move_->has_converged() && find_standby([](const ReplicaView& standby) {
                                   return standby.state == ReplicaState::kReady &&
                                          !standby.feed.is_peer_draining;
                                 }) != nullptr) {
    move_->fail("the source is stopping or degraded, and hands the account to its standby");
  }
  // Any other server would do, so the destination is given up like a candidate for a standby.
  const bool is_destination_lost = ownership_->drain_move_id == move_->get_status().id &&
                                   !is_standby(record_, destination->location) &&
                                   destination->error &&
                                   destination->stall_duration > options_.rebuild_delay;
  if (is_destination_lost) {
    move_->fail("the drain's destination is lost: " + destination->error->message);
  }
  move_->observe_account(input_.sequenced, input_.urgency == Urgency::kIdle);
  const bool had_converged = move_->has_converged();
  const Move::Step step =
      move_->choose_step(input_.now, *destination, /*is_published=*/allows_handover(record_));
  wake_time_ = std::min(wake_time_, move_->get_wake_time());
  if (move_->has_converged() && !had_converged) {
    wake_time_ = input_.now;  // The destination's promotion may begin.
  }
  // Servers that are drained together may choose each other before they have learned of that.
  if ((destination->feed.is_peer_draining || is_destination_lost) && can_write()) {
    emit(action::AvoidServer{destination->location.server});
    ownership_->choice_time =
        std::min(ownership_->choice_time, input_.now + options_.retry_interval);
  }
  if (move_->get_failure()) {
    write_record(cancel_move(record_));
  } else if (step == Move::Step::kSendFirstProbe || step == Move::Step::kSendProbe) {
    emit(action::SendProbe{.is_first = step == Move::Step::kSendFirstProbe});
  } else if (step == Move::Step::kCutOver && allows_handover(record_) && !record_.witness &&
             !has_unanswered_write()) {
    cutover_ = Cutover{.fence_time = input_.now};
    enter_state(RoleState::kFenced);
    emit(action::Fence{.may_roll_back = move_->record_fence(input_.now)});
  }
}

void RoleMachine::handle_probe_result(const Result<bool>& result) {
  if (result.ok()) {
    move_->record_probe(*result);
  } else {
    move_->back_off(input_.now, result.error().message);
  }
}

void RoleMachine::handle_fence_result(const Result<void>& result) {
  if (!result.ok()) {
    TDB_PROBE("cluster.fence_released");
    move_->record_lifted_fence(input_.now, input_.now - cutover_->fence_time,
                               result.error().message);
    cutover_.reset();
    enter_state(RoleState::kServing);
    return emit(action::Unfence{});
  }
  // From here on, this server serves again only after a directory write of its own.
  record_ = hand_over(record_);
  cutover_->handover_time = input_.now;
  enter_state(RoleState::kHandedOver);
  emit(action::SendHandover{});
  emit(action::PublishOwner{});
}

// The state ends when the destination attaches, or the record changes. Until then, the source's
// feed completes its last commits.
void RoleMachine::advance_handed_over() {
  const TimePoint deadline = cutover_->handover_time + options_.handover_timeout;
  const ReplicaView* destination = find_replica(record_.owner.server);
  if (check_timer(deadline) || destination == nullptr || !destination->following_feed) {
    TDB_PROBE("cluster.handover_unanswered");
    enter_state(RoleState::kFollowing);
    // The record alone makes the destination the owner, so it gets one before the takeover.
    poll_time_ = input_.now;
    takeover_time_ = std::min(deadline, input_.now + options_.retry_interval);
  }
}

bool RoleMachine::handle_handover(const AccountRecord& record, bool has_whole_log) {
  if (state_ != RoleState::kFollowing || !has_whole_log || !is_current_ ||
      !is_newer(record, record_)) {
    TDB_PROBE("cluster.handover_declined");
    handle_record(record);
    emit(action::SendRecord{record.standbys.at(0).server});
    return false;
  }
  TDB_PROBE("cluster.handover_accepted");
  record_ = record;
  // The source has synced the same log, so there is nothing to compare or to wait for.
  begin_ownership(/*follows_handover=*/true);
  emit(action::StartServing{});
  return true;
}

void RoleMachine::handle_cutover_end(TimePoint arrival_time, std::optional<Duration> delay) {
  if (cutover_ && state_ != RoleState::kFenced && !std::exchange(cutover_->has_ended, true)) {
    const Duration round_trip =
        delay ? arrival_time - cutover_->handover_time - *delay : Duration::zero();
    move_->record_pause(arrival_time - cutover_->fence_time - round_trip / 2);
  }
}

void RoleMachine::update_move() {
  if (const std::optional<MoveStatus> result = move_ ? find_move_result() : std::nullopt) {
    emit(action::ReportMoveEnd{*result});
    move_.reset();
    cutover_.reset();
  }
  if (cutover_ && state_ != RoleState::kFenced && record_.move) {
    TDB_PROBE("cluster.handover_voided");
    move_->record_pause(input_.now - cutover_->fence_time);
    move_->back_off(input_.now, "a concurrent directory write has voided the hand-over");
    cutover_.reset();
  }
  if (!move_ && record_.move && ownership_) {
    move_.emplace(options_, record_, input_.now);
  }
}

std::optional<MoveStatus> RoleMachine::find_move_result() {
  const auto finish = [&](MovePhase phase, std::string detail) {
    if (cutover_ && !cutover_->has_ended) {
      move_->record_pause(input_.now - cutover_->fence_time);
    }
    return move_->finish(phase, std::move(detail));
  };
  if (is_dropped_) {
    return finish(MovePhase::kFailed, "the account was dropped");
  }
  if (record_.move && record_.move->id == move_->get_status().id) {
    return state_ == RoleState::kBlocked && input_.health != CopyHealth::kIntact
               ? std::optional(finish(MovePhase::kFailed, "the source's copy is damaged"))
               : std::nullopt;
  }
  const bool has_served = cutover_ && cutover_->has_ended;
  if (record_.owner.server == move_->get_status().destination) {
    // Operators read the owner from the directory, so the result waits briefly for that write.
    const bool is_complete =
        has_served ? record_.is_stored ||
                         check_timer(cutover_->handover_time + options_.get_decision_timeout())
                   : !cutover_ || get_role() != CopyRole::kStandby;
    return is_complete ? std::optional(finish(MovePhase::kCompleted, "")) : std::nullopt;
  }
  if (record_.owner.server != server_) {
    return finish(MovePhase::kFailed,
                  fmt::format("the account failed over: owner={}", record_.owner.server));
  }
  if (cutover_) {
    return finish(MovePhase::kFailed, "the destination was lost during the cutover");
  }
  return finish(move_->get_failure() ? MovePhase::kFailed : MovePhase::kCancelled,
                move_->get_failure().value_or(""));
}

}  // namespace tenantdb::cluster
