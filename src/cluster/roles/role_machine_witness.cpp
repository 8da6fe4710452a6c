// How a RoleMachine names a witness, and continues its own log from one. See docs/replication.md.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/roles/role_machine.h"

namespace tenantdb::cluster {
namespace {

// Commits wait while a new witness receives its log, so it inherits only a short one.
constexpr std::uint64_t kMaxInheritedBytes = std::uint64_t{16} << 20;
// The write that follows a choice or a check may first have to wait for the directory.
constexpr Duration kResultLifetime = 1s;

}  // namespace

bool RoleMachine::is_successor() const {
  const CopyLocation* predecessor = find_predecessor(record_);
  return get_role() == CopyRole::kStandby ||
         (!is_dropped_ && predecessor != nullptr && predecessor->server == server_);
}

bool RoleMachine::is_unprotected() const {
  return get_copy_count() > 1 && record_.standbys.empty() && !record_.witness &&
         !(record_.commits_alone && options_.allows_commits_alone);
}

bool RoleMachine::is_committing_alone() const {
  return ownership_ && record_.commits_alone && !record_.witness && !is_unprotected();
}

bool RoleMachine::refuses_commits() const {
  return is_unprotected() && !options_.allows_commits_alone && ownership_->has_found_no_witness;
}

std::string RoleMachine::describe_protection(const AccountRecord& record) {
  if (record.witness) {
    return fmt::format(" witness={}", record.witness->location.server);
  }
  return record.commits_alone ? " commits_alone=true" : "";
}

// The owner's side.

WitnessState RoleMachine::get_witness_state() {
  if (record_.witness) {
    // After a takeover from the archive, it is no second disk.
    if (record_.witness->location.server == server_) {
      return WitnessState::kFailed;
    }
    const std::optional<ReplicaView>& witness = input_.witness;
    if (!witness || !is_witness(record_, witness->location)) {
      return WitnessState::kJoining;
    }
    if (witness->state == ReplicaState::kLost || witness->state == ReplicaState::kUnusable ||
        witness->feed.is_peer_draining || witness->witness_bytes > options_.max_witness_bytes) {
      return WitnessState::kFailed;
    }
    return witness->state == ReplicaState::kReady ? WitnessState::kReady : WitnessState::kJoining;
  }
  if (get_copy_count() == 1 || !record_.standbys.empty()) {
    return WitnessState::kNotNeeded;
  }
  if (is_unprotected() && !refuses_commits()) {
    return check_timer(ownership_->protection_time) ? WitnessState::kMissing
                                                    : WitnessState::kDeferred;
  }
  // Without a candidate, the search for a standby shows when another server is available.
  return !record_.candidates.empty() && check_timer(ownership_->witness_time)
             ? WitnessState::kSought
             : WitnessState::kDeferred;
}

bool RoleMachine::add_witness(AccountRecord& next, CopyId predecessor,
                              const std::string& failed_server) {
  if (next.witness) {
    next.witness->predecessor = predecessor;
  }
  if (next.witness || !next.standbys.empty() || get_copy_count() == 1) {
    return true;
  }
  if (input_.now >= witness_results_.choice_expiry_time ||
      witness_results_.chosen_server == failed_server) {
    choose_witness(failed_server);
    return false;
  }
  if (witness_results_.chosen_server && !pause_commits()) {
    return false;
  }
  std::optional<Witness> witness;
  if (const std::optional<std::string>& server = witness_results_.chosen_server) {
    witness = {{*server, CopyId{input_.random_number}}, input_.committed, predecessor};
  }
  if (ownership_) {
    ownership_->has_found_no_witness = !witness;
    ownership_->witness_time =
        witness ? TimePoint::min() : input_.now + options_.placement_interval;
  }
  if (witness || !next.commits_alone) {
    // Until it serves, a copy does not know which of its last records an owner has committed.
    next.min_owner_sequence = is_serving() ? input_.committed : input_.durable;
  }
  next = assign_witness(std::move(next), std::move(witness), options_.allows_commits_alone);
  witness_results_.choice_expiry_time = TimePoint::min();
  return true;
}

// A later commit through the leaving member would be neither within the record's
// `min_owner_sequence` nor on the new witness, so a restart from an old image could miss it.
bool RoleMachine::pause_commits() {
  if (!ownership_ || ownership_->quorum.required_copies.empty()) {
    return true;
  }
  if (std::exchange(ownership_->is_paused, true) && input_.committed >= input_.acknowledged) {
    ownership_->pause_end_time = input_.now + options_.standby_timeout;
    return true;
  }
  ownership_->is_awaiting_pause = true;
  update_quorum();
  check_timer(input_.now + 1ms);
  return false;
}

void RoleMachine::resume_commits() {
  if (ownership_ && ownership_->is_paused && !std::exchange(ownership_->is_awaiting_pause, false) &&
      (!has_unanswered_write() || check_timer(ownership_->pause_end_time))) {
    ownership_->is_paused = false;
    update_quorum();
  }
}

void RoleMachine::choose_witness(const std::string& failed_server) {
  std::vector<std::string>& tried_servers = witness_results_.tried_servers;
  if (std::exchange(witness_results_.tried_sequence, input_.committed) != input_.committed) {
    tried_servers.clear();
  }
  if (!failed_server.empty() && std::ranges::count(tried_servers, failed_server) == 0) {
    tried_servers.push_back(failed_server);
  }
  request_ = Request{};
  emit(action::ChooseWitness{failed_server, tried_servers, is_committing_alone()});
}

void RoleMachine::handle_witness_choice(const Result<std::optional<std::string>>& server) {
  request_.reset();
  if (server.ok()) {
    witness_results_.chosen_server = *server;
    witness_results_.choice_expiry_time = input_.now + kResultLifetime;
  } else if (is_committing_alone()) {
    ownership_->witness_time = input_.now + options_.placement_interval;
  } else {
    retry_time_ = input_.now + options_.retry_interval;
  }
}

void RoleMachine::replace_witness() {
  const ReplicaView* previous = record_.witness && input_.witness ? &*input_.witness : nullptr;
  const bool has_failed = previous != nullptr && (previous->state == ReplicaState::kLost ||
                                                  previous->feed.is_peer_draining);
  AccountRecord next = record_;
  next.witness.reset();
  // As for a standby's removal, the owner must be able to learn the result.
  if (input_.is_disk_hung || (previous != nullptr && !verify_directory()) ||
      !add_witness(next, CopyId{}, has_failed ? previous->location.server : "")) {
    return;
  }
  if (next == record_) {
    return update_quorum();
  }
  if (next.witness && has_failed && previous->witness_bytes <= kMaxInheritedBytes) {
    next.witness->start = record_.witness->start;
    next.witness->predecessor = record_.witness->predecessor;
  }
  std::string message =
      fmt::format("the account has no standby: account={}{}", next.name, describe_protection(next));
  const bool is_routine = previous == nullptr && record_.candidates.empty();
  write_record(std::move(next), is_routine ? RecordChange::kOther : RecordChange::kWitnessChange,
               std::move(message));
}

// The side of a copy that continues from the witness.

void RoleMachine::fetch_witness_log(WitnessFetch purpose) {
  request_ = Request{.witness_fetch = purpose, .revision = record_.revision};
  emit(action::FetchWitnessLog{purpose});
}

void RoleMachine::handle_witness_fetch(const Result<void>& result) {
  const Request request = std::exchange(request_, std::nullopt).value();
  WitnessResults& results = witness_results_;
  results.fetch_interval = result.ok()
                               ? Duration::zero()
                               : std::clamp(2 * results.fetch_interval, options_.retry_interval,
                                            options_.placement_interval);
  results.fetch_time = input_.now + results.fetch_interval;
  results.purpose = *request.witness_fetch;
  results.revision = request.revision;
  results.result = result;
  // Commits wait for the witness, so nothing can have been committed since it was fenced.
  is_current_ |= result.ok() && results.purpose == WitnessFetch::kComplete &&
                 state_ == RoleState::kBlocked && record_.revision == request.revision;
}

bool RoleMachine::has_recent_fetch(WitnessFetch purpose) const {
  const WitnessResults& results = witness_results_;
  return results.purpose == purpose && results.revision == record_.revision &&
         input_.now < results.fetch_time + kResultLifetime;
}

bool RoleMachine::check_witness_log() {
  if (has_recent_fetch(WitnessFetch::kCheck) && witness_results_.result.ok()) {
    return true;
  }
  if (input_.health == CopyHealth::kIntact && check_timer(witness_results_.fetch_time)) {
    fetch_witness_log(WitnessFetch::kCheck);
  }
  return false;
}

std::optional<Result<void>> RoleMachine::advance_restored_takeover() {
  if (is_dropped_ || !is_witness(record_, command_->witness) || !record_.standbys.empty() ||
      get_role() == CopyRole::kOwner || input_.is_attached) {
    return make_error(ErrorCode::kCancelled, "the account has an owner again: account={}",
                      record_.name);
  }
  if (can_write() && state_ != RoleState::kConfirming) {
    AccountRecord next = add_candidate(record_, {server_, command_->copy_id});
    next.witness->predecessor = command_->copy_id;
    write_record(promote_predecessor(std::move(next)), RecordChange::kCommand,
                 fmt::format("took over from the archive: account={} previous_owner={}",
                             record_.name, record_.owner.server));
  }
  return std::nullopt;
}

bool RoleMachine::extend_log() {
  if (!record_.witness || has_recent_fetch(WitnessFetch::kExtend)) {
    return true;
  }
  if (can_send_request()) {
    fetch_witness_log(WitnessFetch::kExtend);
  }
  return false;
}

// A restarted owner may have come from an old image of its disk.
bool RoleMachine::check_restarted_log() {
  const Result<void>& result = witness_results_.result;
  const bool has_result = has_recent_fetch(WitnessFetch::kExtend);
  if (input_.sequenced < record_.min_owner_sequence ||
      (has_result && result.has_error(ErrorCode::kFailedPrecondition))) {
    TDB_PROBE("cluster.owner_found_outdated");
    require_confirmation(CopyHealth::kOutdated);
    return false;
  }
  // A witness without a log has acknowledged nothing, or has lost its disk. A silent one may hold
  // commits that this copy lacks, and only a standby can answer in its place.
  const bool is_conclusive =
      result.ok() || result.has_error(ErrorCode::kNotFound) ||
      (result.has_error(ErrorCode::kUnavailable) && !record_.standbys.empty());
  if (!record_.witness || (has_result && is_conclusive)) {
    return true;
  }
  if (can_send_request() && check_timer(witness_results_.fetch_time)) {
    fetch_witness_log(WitnessFetch::kExtend);
  }
  return false;
}

bool RoleMachine::complete_log() {
  if (request_ && request_->witness_fetch) {
    return false;
  }
  if (!record_.is_owner_incomplete) {
    return is_current_ || (!record_.witness && !record_.standbys.empty()) || check_restarted_log();
  }
  // After a failure, the former owner may answer, and then takes the account back.
  if (is_current_ || (has_recent_fetch(WitnessFetch::kComplete) && !record_.standbys.empty())) {
    return true;
  }
  if (can_send_request() && check_timer(witness_results_.fetch_time)) {
    fetch_witness_log(WitnessFetch::kComplete);
  }
  return false;
}

}  // namespace tenantdb::cluster
