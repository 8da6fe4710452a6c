#include "cluster/roles/role_machine.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

using enum RoleState;

bool is_legal_transition(RoleState from, RoleState to) {
  switch (to) {
    case kRetired:
      return true;
    case kConfirming:
    case kFollowing:
      return from != kFenced;
    case kBlocked:
      return from == kConfirming || from == kFollowing || from == kAttaching;
    case kAttaching:
      return from == kBlocked || from == kFollowing;
    case kServing:
      return from == kAttaching || from == kFenced;
    case kFenced:
      return from == kServing;
    case kHandedOver:
      return from == kFenced;
  }
  return false;
}

bool is_active_owner(RoleState state) {
  return state == kAttaching || state == kServing || state == kFenced;
}

bool has_outgoing_feeds(RoleState state) {
  return is_active_owner(state) || state == kHandedOver;
}

}  // namespace

std::string_view get_state_name(RoleState state) {
  static constexpr std::array<std::string_view, 8> kNames = {"confirming",  "following", "blocked",
                                                             "attaching",   "serving",   "fenced",
                                                             "handed_over", "retired"};
  return kNames.at(to_number(state));
}

RoleMachine::RoleMachine(const ClusterOptions& options, std::string server, AccountRecord record,
                         std::optional<CopyHealth> restart_health, TimePoint now)
    : options_(options),
      server_(std::move(server)),
      input_{.now = now},
      state_(restart_health                   ? kConfirming
             : record.owner.server == server_ ? kBlocked
                                              : kFollowing),
      record_(std::move(record)),
      unconfirmed_health_(restart_health.value_or(CopyHealth::kIntact)),
      poll_time_(now + options.standby_timeout),
      poll_interval_(options.retry_interval) {
  if (get_role() == CopyRole::kRetired) {
    enter_state(kRetired);
  }
}

void RoleMachine::resume_takeover() {
  if (get_role() == CopyRole::kStandby) {
    TDB_PROBE("cluster.takeover_resumed");
    intent_revision_ = record_.revision;
    has_inherited_intent_ = is_current_ = true;
    enter_state(kFollowing);
  }
}

CopyRole RoleMachine::get_role() const {
  return is_dropped_ ? CopyRole::kRetired : cluster::get_role(record_, server_);
}

void RoleMachine::observe(Observation observation) {
  input_ = std::move(observation);
  is_current_ |= state_ == kFollowing && input_.has_caught_up;
}

std::optional<Action> RoleMachine::take_action() {
  check_invariants();
  if (actions_.empty()) {
    return std::nullopt;
  }
  Action action = std::move(actions_.front());
  actions_.pop_front();
  return action;
}

bool RoleMachine::check_timer(TimePoint time) {
  if (input_.now < time) {
    wake_time_ = std::min(wake_time_, time);
  }
  return input_.now >= time;
}

void RoleMachine::enter_state(RoleState next) {
  const RoleState previous = std::exchange(state_, next);
  if (previous == next) {
    return;
  }
  TDB_CHECK(is_legal_transition(previous, next), "account={} state={} next_state={}", record_.name,
            get_state_name(previous), get_state_name(next));
  // Only a hand-over leads straight to kAttaching, and BeginOwnership then closes the feed.
  if (previous == kFollowing && next != kAttaching) {
    emit(action::CloseFeed{});
  }
  if (has_outgoing_feeds(previous) && !has_outgoing_feeds(next)) {
    emit(action::EndOwnership{});
  }
  if (!is_active_owner(next)) {
    ownership_.reset();
  }
  has_diverged_ = false;
  takeover_time_ = kNoDeadline;
  poll_interval_ = options_.retry_interval;
  poll_time_ =
      input_.now + (next == kRetired ? options_.placement_interval : options_.standby_timeout);
}

void RoleMachine::check_invariants() const {
  const CopyRole role = get_role();
  const auto check = [&](bool holds, std::string_view invariant) {
    TDB_CHECK(holds, "{}: account={} state={} role={} epoch={}", invariant, record_.name,
              get_state_name(state_), get_role_name(role), to_number(record_.epoch));
  };
  check((state_ == kRetired) == (role == CopyRole::kRetired || is_stopped_),
        "a copy is retired exactly if the record does not name it");
  check(state_ == kConfirming || state_ == kRetired ||
            (role == CopyRole::kOwner) == (is_active_owner(state_) || state_ == kBlocked),
        "only the record's owner acts as the owner");
  check(ownership_.has_value() == is_active_owner(state_), "only an active owner has a quorum");
  check(!is_serving() || is_current_, "a serving copy holds every committed record");
  for (const CopyLocation& standby : record_.standbys) {
    check(
        !ownership_ || std::ranges::count(ownership_->quorum.required_copies, standby.copy_id) == 1,
        "commits wait for each standby");
  }
  check(!ownership_ || !record_.witness ||
            std::ranges::count(ownership_->quorum.required_copies,
                               record_.witness->location.copy_id) == 1,
        "commits wait for the witness");
  check(!ownership_ || !is_unprotected() || ownership_->quorum.holds_commits,
        "no commit completes on one disk unless the record allows that");
  check(state_ != kFenced || (cutover_ && allows_handover(record_) && !has_unanswered_write()),
        "a fence needs a published destination and no unanswered write");
  check(state_ != kHandedOver || (cutover_ && !record_.is_stored && role == CopyRole::kStandby),
        "a hand-over makes the source the standby");
}

TimePoint RoleMachine::advance() {
  wake_time_ = kNoDeadline;
  if (is_stopped_) {
    return wake_time_;
  }
  const bool is_paired = !record_.standbys.empty() &&
                         (get_role() == CopyRole::kOwner || get_role() == CopyRole::kStandby);
  if (input_.health != CopyHealth::kIntact && (is_paired || ownership_)) {
    require_confirmation(input_.health);
  }
  // Whichever write changes the revision first, the others can no longer apply.
  if (has_unanswered_write() && can_send_request()) {
    TDB_PROBE("cluster.record_settled");
    send_write(record_, {});
  }
  if (is_read_due_ && can_send_request()) {
    read_record();
    request_->must_be_repeated = std::exchange(is_read_due_, false);
  }
  if (const auto result = command_ ? advance_command() : std::nullopt) {
    finish_command(*result);
  }
  switch (state_) {
    case kConfirming:
      advance_confirming();
      break;
    case kFollowing:
      advance_following();
      break;
    case kBlocked:
      if (input_.awaits_account_lease && requires_lease()) {
        check_timer(input_.now + options_.standby_timeout);
      } else if (input_.health == CopyHealth::kIntact && !record_.needs_recovery &&
                 complete_log()) {
        begin_ownership(/*follows_handover=*/false);
      }
      break;
    case kAttaching:
    case kServing:
      advance_owner();
      resume_commits();
      break;
    case kFenced:
      break;
    case kHandedOver:
      advance_handed_over();
      break;
    case kRetired:
      advance_retired();
      break;
  }
  poll_record_while_awaiting_member();
  update_move();
  return wake_time_;
}

void RoleMachine::handle_stop() {
  is_stopped_ = true;
  enter_state(kRetired);
  move_.reset();
  cutover_.reset();
  finish_command(make_error(ErrorCode::kNotOwner, "the server is stopping: server={}", server_));
}

// The record.

void RoleMachine::handle_record(const std::optional<AccountRecord>& record) {
  if (record && may_be_for_successor(*record)) {
    TDB_PROBE("cluster.record_distrusted");
    is_read_due_ = true;
    return;
  }
  adopt_record(record, /*is_own_write=*/false);
}

// Only the directory's own answers show that this process still has its server's name.
bool RoleMachine::may_be_for_successor(const AccountRecord& record) const {
  if (!(ownership_ || state_ == kBlocked) || record.id != record_.id ||
      record.owner.server != server_ || !is_newer(record, record_)) {
    return false;
  }
  if (!ownership_) {
    return true;
  }
  // A standby refuses a replaced process.
  const std::vector<CopyId>& copies = ownership_->quorum.required_copies;
  const auto is_required = [&](const CopyLocation& replica) {
    return std::ranges::count(copies, replica.copy_id) != 0;
  };
  const bool keeps_replica = std::ranges::any_of(record.standbys, is_required) ||
                             (record.witness && is_required(record.witness->location));
  // A successor raises the epoch and names itself before it acts as the owner.
  const bool names_this_process =
      record.epoch == record_.epoch || (record.owner.incarnation == input_.incarnation &&
                                        !is_rebuilt_between(record_.epoch, record.epoch));
  return !(keeps_replica || copies.empty()) || !names_this_process;
}

void RoleMachine::adopt_record(const std::optional<AccountRecord>& record, bool is_own_write) {
  const bool exists = record && record->id == record_.id;
  if (is_stopped_ || is_dropped_ || (exists && !is_newer(*record, record_))) {
    return;
  }
  const bool was_owner = get_role() == CopyRole::kOwner;
  const bool was_candidate = get_role() == CopyRole::kCandidate;
  const bool has_same_copy =
      exists && find_copy_id(*record, server_) == find_copy_id(record_, server_);
  const bool has_other_owner = exists && record->owner != record_.owner;
  is_dropped_ = !exists;
  if (exists) {
    // The witness's predecessor has missed the commits since its removal.
    const bool may_lack_commits =
        (record->is_owner_incomplete && !was_owner) || (record->witness && was_candidate);
    is_current_ &= !(may_lack_commits && record->owner.server == server_);
    record_ = *record;
  }
  // The earlier process may still run, and its intent ends with the revision.
  if (has_inherited_intent_ && !(is_own_write && get_role() == CopyRole::kOwner)) {
    require_confirmation(CopyHealth::kIntact);
  }
  has_inherited_intent_ = false;
  if (!has_same_copy) {
    is_current_ = false;
    if (state_ != kConfirming) {
      enter_state(kRetired);
    }
  }
  const CopyRole role = get_role();
  if (role == CopyRole::kRetired) {
    enter_state(kRetired);
  } else if (role != CopyRole::kOwner && state_ != kConfirming) {
    // The former owner's feed would keep this standby from watching the new one.
    if (state_ == kFollowing && role == CopyRole::kStandby && has_other_owner) {
      emit(action::CloseFeed{});
    }
    // A destination that has stored the hand-over is no longer silent, although its attach may wait
    // for a full link. From here on it is watched like any owner.
    if (has_other_owner || record_.is_stored) {
      takeover_time_ = kNoDeadline;
    }
    enter_state(kFollowing);
  } else if (ownership_) {
    ownership_->promoted_candidate.reset();
    update_quorum();
  } else if (state_ == kFollowing && (is_own_write || !record_.is_stored)) {
    enter_state(kBlocked);
  } else if (state_ != kBlocked && state_ != kConfirming) {
    // The record may be meant for a later process of this server, and only a write detects that.
    TDB_PROBE("cluster.ownership_learned");
    require_confirmation(CopyHealth::kIntact);
  }
  if (was_owner && exists && role != CopyRole::kOwner) {
    emit(action::PublishOwner{});
  }
  update_move();
}

bool RoleMachine::can_send_request() {
  return !request_ && !is_dropped_ && check_timer(retry_time_);
}

void RoleMachine::read_record() {
  if (can_send_request()) {
    request_ = Request{.was_uncertain = has_unanswered_write()};
    emit(action::ReadRecord{});
  }
}

bool RoleMachine::is_awaiting_member() const {
  if (state_ == kFollowing) {
    return is_current_ && get_role() == CopyRole::kStandby && !input_.is_attached;
  }
  const auto is_joining = [](const ReplicaView& member) {
    return member.state == ReplicaState::kJoining;
  };
  return state_ == kBlocked || state_ == kAttaching ||
         (state_ == kServing &&
          (find_standby(is_joining) != nullptr || (input_.witness && is_joining(*input_.witness))));
}

// The one message about a copy's removal may be lost. A write would reveal it too, but the failure
// detector defers that during a backlog, and a restarted owner makes none.
void RoleMachine::poll_record_while_awaiting_member() {
  if (!is_awaiting_member()) {
    stall_read_time_ = kNoDeadline;
    return;
  }
  const TimePoint next_time = input_.now + options_.max_poll_interval;
  stall_read_time_ = std::min(stall_read_time_, next_time);
  if (check_timer(stall_read_time_) && can_send_request()) {
    TDB_PROBE("cluster.stalled_member_read_record");
    stall_read_time_ = next_time;
    read_record();
  }
}

bool RoleMachine::verify_directory() {
  const bool has_answered = input_.now < reply_time_ + options_.retry_interval;
  if (!has_answered) {
    read_record();
  }
  return has_answered;
}

void RoleMachine::write_record(std::optional<AccountRecord> next, RecordChange change,
                               std::string message) {
  if (!can_write()) {
    return;
  }
  if (next && next->owner.server == server_) {
    next->owner.incarnation = input_.incarnation;
    next->commits_alone &=
        cluster::get_copy_count(*next, options_.copy_count) > 1 || input_.has_unconfirmed_disk;
    if (must_keep_destination(*next)) {
      next->candidates = record_.candidates;
    }
    next->is_owner_incomplete &= !(ownership_ && is_current_);
    if (!needs_predecessor(*next)) {
      next->predecessor.reset();
    }
  }
  send_write(std::move(next), {change, std::move(message)});
}

void RoleMachine::send_write(std::optional<AccountRecord> next, action::ReportChange report) {
  request_ = Request{.report = std::move(report), .was_uncertain = has_unanswered_write()};
  written_revision_ = record_.revision;
  if (next) {
    next->is_stored = true;
  }
  emit(action::WriteRecord{record_, std::move(next)});
}

void RoleMachine::handle_directory_reply(const Result<DirectoryReply>& reply) {
  const Request request = std::exchange(request_, std::nullopt).value();
  if (ownership_) {
    ownership_->last_error = reply.ok() ? "" : reply.error().message;
  }
  if (!reply.ok()) {
    if (!request.was_uncertain && !reply.has_error(ErrorCode::kOutcomeUnknown)) {
      written_revision_ = kAbsent;
    }
    retry_time_ = input_.now + options_.retry_interval;
    is_read_due_ |= request.must_be_repeated;
    finish_command(reply.error());
    // Commits wait for all these replicas, and one may be out of reach like the directory.
    if (ownership_ && ownership_->promoted_candidate && !record_.standbys.empty() &&
        has_unanswered_write()) {
      for (const CopyLocation& standby : record_.standbys) {
        emit(action::SendRecord{standby.server, /*requests_rewrite=*/true});
      }
      emit(action::SendRecord{ownership_->promoted_candidate->server, /*requests_rewrite=*/true});
    }
    return;
  }
  reply_time_ = input_.now;
  const std::vector<std::string> previous_servers = get_copy_servers(record_);
  adopt_record(reply->record, reply->is_applied);
  if (!reply->is_applied) {
    return;
  }
  const RecordChange change = request.report.change;
  const bool is_recovery =
      change == RecordChange::kCommand && command_ && command_->kind == Command::Kind::kRecover;
  if (state_ == kConfirming && (change == RecordChange::kConfirmation || is_recovery)) {
    end_confirmation();
  }
  if (move_ && request.renewed_server == move_->get_status().destination) {
    move_->record_copy_failure({ErrorCode::kAborted, request.report.message});
  }
  // An owner's feeds carry the record to its replicas.
  for (const std::string& server : previous_servers) {
    const bool has_feed = get_role() == CopyRole::kOwner && find_copy_id(record_, server);
    if (!is_dropped_ && server != server_ && !has_feed) {
      emit(action::SendRecord{server});
    }
  }
  if (!request.report.message.empty()) {
    emit(request.report);
  }
  if (change == RecordChange::kCommand) {
    finish_command({});
  }
}

// Confirmation.

void RoleMachine::require_confirmation(CopyHealth health) {
  unconfirmed_health_ = state_ == kConfirming ? std::max(unconfirmed_health_, health) : health;
  is_current_ &= !std::exchange(has_inherited_intent_, false) && health == CopyHealth::kIntact;
  enter_state(kConfirming);
}

void RoleMachine::handle_diverged_history() {
  if (state_ == kServing) {
    require_confirmation(CopyHealth::kIntact);
    has_diverged_ = true;
  }
}

void RoleMachine::advance_confirming() {
  const CopyHealth health = std::max(unconfirmed_health_, input_.health);
  const CopyRole role = get_role();
  // No publication is ever based on such a record, and a write would void the pair's hand-over.
  if (role == CopyRole::kCandidate && allows_handover(record_) && health != CopyHealth::kMissing) {
    end_confirmation();
    return advance_following();
  }
  // After a takeover, the new owner repeats the comparison.
  if (has_diverged_ && role == CopyRole::kOwner && health == CopyHealth::kIntact && is_current_) {
    return write_record(require_recovery(record_), RecordChange::kConfirmation);
  }
  const AccountRecord next = confirm_record(record_, server_, health, successor_);
  std::string message;
  if (health != CopyHealth::kIntact && role != CopyRole::kCandidate) {
    message = fmt::format("the copy is {}: account={} previous_role={} owner={} needs_recovery={}",
                          health == CopyHealth::kDamaged ? "damaged" : "missing or outdated",
                          next.name, get_role_name(role), next.owner.server, next.needs_recovery);
  }
  write_record(next, RecordChange::kConfirmation, std::move(message));
}

void RoleMachine::end_confirmation() {
  successor_.clear();
  enter_state(get_role() == CopyRole::kOwner ? kBlocked : kFollowing);
}

// The replica's side.

Result<void> RoleMachine::handle_attach(const AccountRecord& record, CopyId copy_id) {
  handle_record(record);
  if (record.epoch != record_.epoch || record.owner != record_.owner || is_dropped_ ||
      find_copy_id(record_, server_) != copy_id) {
    TDB_PROBE("cluster.stale_attach");
    emit(action::SendRecord{record.owner.server});
    return make_error(ErrorCode::kStaleEpoch, "stale record: account={} epoch={} current_epoch={}",
                      record_.name, to_number(record.epoch), to_number(record_.epoch));
  }
  if (state_ == kHandedOver) {
    enter_state(kFollowing);
  }
  if (state_ == kFollowing && intent_revision_ == record_.revision) {
    TDB_PROBE("cluster.takeover_intent_withdrawn");
    require_confirmation(CopyHealth::kIntact);
  }
  if (state_ != kFollowing || (request_ && request_->witness_fetch)) {
    return make_error(ErrorCode::kAborted, "the copy cannot follow: account={} server={} state={}",
                      record_.name, server_, get_state_name(state_));
  }
  emit(action::CloseFeed{});
  takeover_time_ = kNoDeadline;
  poll_time_ = kNoDeadline;
  poll_interval_ = options_.retry_interval;
  return {};
}

void RoleMachine::handle_rewrite_request(const AccountRecord& record) {
  handle_record(record);
  if (is_newer(record_, record)) {
    emit(action::SendRecord{record.owner.server});
  } else if (state_ == kFollowing) {
    TDB_PROBE("cluster.record_settled_by_replica");
    write_record(record_);
  }
}

bool RoleMachine::is_takeover_due() {
  if (!owner_failure_time_) {
    return check_timer(takeover_time_);
  }
  const auto index = std::ranges::find(record_.standbys, server_, &CopyLocation::server) -
                     record_.standbys.begin();
  return check_timer(*owner_failure_time_ + index * options_.retry_interval);
}

void RoleMachine::advance_following() {
  if (input_.is_attached) {
    owner_failure_time_.reset();
    return;
  }
  if (poll_time_ == kNoDeadline) {
    poll_time_ = input_.now + options_.standby_timeout;
  }
  const bool is_current_standby = get_role() == CopyRole::kStandby && is_current_;
  if (check_timer(poll_time_)) {
    // The owner may lack this version, which the directory may be unable to give it.
    emit(action::SendRecord{record_.owner.server});
    if (!is_current_standby) {
      read_record();
    }
    poll_time_ = input_.now + poll_interval_;
    poll_interval_ = std::min(2 * poll_interval_, record_.is_stored ? options_.max_poll_interval
                                                                    : options_.handover_timeout);
  }
  check_timer(poll_time_);
  watch_owner();
}

void RoleMachine::watch_owner() {
  owner_failure_time_ = input_.has_owner_failed
                            ? std::optional(owner_failure_time_.value_or(input_.now))
                            : std::nullopt;
  if (!is_successor() || (get_role() == CopyRole::kStandby && !is_current_)) {
    return;
  }
  check_timer(input_.now + options_.retry_interval);
  if (is_takeover_due() && !input_.is_disk_hung && !input_.may_have_missed_removal) {
    take_over();
  }
}

void RoleMachine::take_over() {
  const bool is_standby = get_role() == CopyRole::kStandby;
  // With the directory down, no takeover is left pending that could depose an owner that returns.
  if (!can_write() || !(is_standby || check_witness_log()) ||
      !(input_.is_owner_lost || verify_directory())) {
    return;
  }
  AccountRecord next =
      is_standby ? promote_standby(record_, server_) : promote_predecessor(record_);
  set_predecessor(next, record_.owner);
  if (add_witness(next, record_.owner.server)) {
    std::string message =
        fmt::format("took over: account={} previous_owner={} epoch={}{}", next.name,
                    record_.owner.server, to_number(next.epoch), describe_protection(next));
    write_record(std::move(next), RecordChange::kTakeover, std::move(message));
  }
}

// A hand-over changes the owner within one revision, so a moving account has no intent.
void RoleMachine::handle_intent_request(const std::string& owner) {
  const bool can_take_over = state_ == kFollowing && get_role() == CopyRole::kStandby &&
                             is_current_ && input_.health == CopyHealth::kIntact &&
                             !input_.is_attached && !input_.may_have_missed_removal;
  if (can_take_over && record_.owner.server == owner && record_.is_stored && !record_.move &&
      !record_.witness && std::exchange(intent_revision_, record_.revision) != record_.revision) {
    TDB_PROBE("cluster.takeover_intent_added");
    emit(action::CloseFeed{});
    emit(action::AddTakeoverIntent{});
  }
}

// No feed brings a retired copy newer records.
void RoleMachine::advance_retired() {
  if (check_timer(poll_time_) && can_send_request()) {
    poll_time_ = input_.now + options_.placement_interval;
    read_record();
  }
  watch_owner();
}

// Commands.

void RoleMachine::handle_command(Command command) {
  TDB_CHECK(!command_, "account={}", record_.name);
  command_ = std::move(command);
}

void RoleMachine::finish_command(Result<void> result) {
  if (std::exchange(command_, std::nullopt)) {
    emit(action::FinishCommand{std::move(result)});
  }
}

std::optional<Result<void>> RoleMachine::advance_command() {
  using enum Command::Kind;
  if (command_->kind == kRecover) {
    return advance_recovery();
  }
  if (command_->kind == kPromoteRestoredCopy) {
    return advance_restored_takeover();
  }
  if (command_->kind == kPurge && is_dropped_) {
    return Result<void>();
  }
  if (get_role() != CopyRole::kOwner) {
    return make_error(ErrorCode::kNotOwner, "not the owner: account={} server={} owner={}",
                      record_.name, server_, record_.owner.server);
  }
  if (!can_write() || state_ == kConfirming) {
    return std::nullopt;
  }
  if (command_->kind == kPurge || command_->kind == kRename) {
    return advance_drop_change();
  }
  if (command_->kind == kCancelMove) {
    if (!record_.move) {
      return make_error(ErrorCode::kNotFound, "the account is not moving: account={}",
                        record_.name);
    }
    write_record(cancel_move(record_), RecordChange::kCommand);
  } else if (command_->kind == kSetCopyCount) {
    AccountRecord next = record_;
    next.copy_count = command_->copy_count;
    write_record(std::move(next), RecordChange::kCommand);
  } else if (!ownership_) {
    return make_error(ErrorCode::kUnavailable, "the owner does not serve yet: account={}",
                      record_.name);
  } else if (command_->kind == kMoveStandby) {
    return advance_standby_move(command_->destination);
  } else if (!record_.move) {
    write_move(command_->destination, RecordChange::kCommand);
  } else if (record_.move->destination != command_->destination) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the account is moving to another server: account={} destination={}",
                      record_.name, record_.move->destination);
  } else {
    return Result<void>();
  }
  return std::nullopt;
}

std::optional<Result<void>> RoleMachine::advance_drop_change() {
  const bool is_purge = command_->kind == Command::Kind::kPurge;
  if (!is_purge && record_.name == command_->name && record_.drop == command_->drop) {
    return Result<void>();
  }
  if (record_.drop != command_->expected_drop) {
    return make_error(ErrorCode::kNotOwner, "the record changed concurrently: account={}",
                      record_.name);
  }
  if (is_purge) {
    write_record(std::nullopt, RecordChange::kCommand);
    return std::nullopt;
  }
  const bool has_new_name = record_.name != command_->name;
  AccountRecord next = has_new_name && record_.move ? cancel_move(record_) : record_;
  next.name = command_->name;
  next.drop = command_->drop;
  next.was_renamed = true;
  write_record(std::move(next), RecordChange::kCommand);
  return std::nullopt;
}

std::optional<Result<void>> RoleMachine::advance_recovery() {
  if (is_dropped_) {
    return make_error(ErrorCode::kNotFound, "the account was dropped: account={}", record_.name);
  }
  if (!can_write() || !verify_directory()) {
    return std::nullopt;
  }
  if (is_serving()) {
    return Result<void>();
  }
  if (state_ == kFollowing && input_.is_attached) {
    return make_error(ErrorCode::kFailedPrecondition, "the owner is running: account={} owner={}",
                      record_.name, record_.owner.server);
  }
  if (state_ != kRetired) {
    require_confirmation(CopyHealth::kIntact);
  }
  if (!extend_log()) {
    return std::nullopt;
  }
  const Result<AccountRecord> next = make_recovered_record();
  if (!next.ok()) {
    return next.error();
  }
  write_record(*next, RecordChange::kCommand,
               fmt::format("recovered by an operator: account={} epoch={}", next->name,
                           to_number(next->epoch)));
  return std::nullopt;
}

}  // namespace tenantdb::cluster
