// How a RoleMachine names a witness, and continues its own log from one. See docs/replication.md.

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "cluster/lineage.h"
#include "cluster/roles/role_machine.h"

namespace tenantdb::cluster {
namespace {

// The write that follows a choice or a check may first have to wait for the directory.
constexpr Duration kResultLifetime = 1s;
// While a full log limits the account's writes, and fills the witness's disk.
constexpr Duration kUrgentArchiveCheckInterval = 250ms;

// Where a new witness's log would replace a former one, or close the gap after them.
std::vector<Sequence> list_earlier_starts(const AccountRecord& record, Sequence committed) {
  std::set<Sequence, std::greater<>> starts;
  for (const Witness& former : record.former_witnesses) {
    starts.insert(former.start);
  }
  if (record.predecessor) {
    starts.insert(record.predecessor->sequence);
  }
  return {starts.upper_bound(committed), starts.end()};
}

}  // namespace

bool RoleMachine::is_successor() const {
  // The archive may have the commits between the predecessor's copy and the witness's log.
  const bool may_use_archive = options_.history_archive != nullptr && record_.witness &&
                               record_.standbys.empty() && record_.predecessor;
  const CopyLocation* predecessor =
      may_use_archive ? &record_.predecessor->location : find_predecessor(record_);
  return get_role() == CopyRole::kStandby ||
         (!is_dropped_ && predecessor != nullptr && predecessor->server == server_);
}

bool RoleMachine::is_unprotected() const {
  return get_required_copy_count() > 1 && record_.standbys.empty() && !record_.witness &&
         !(record_.commits_alone && options_.allows_commits_alone);
}

bool RoleMachine::is_committing_alone() const {
  return ownership_ && record_.commits_alone && !record_.witness && !is_unprotected();
}

bool RoleMachine::refuses_commits() const {
  return is_unprotected() && !options_.allows_commits_alone && ownership_->has_found_no_witness;
}

// An owner commits its whole log when it begins to serve, whether or not another disk has the end.
void RoleMachine::update_unreplicated_sequence() {
  Sequence sequence = is_serving() ? ownership_->unreplicated : input_.sequenced;
  const auto has_commits = [&](const ReplicaView& member) {
    return member.state == ReplicaState::kReady && member.feed.durable >= sequence;
  };
  if (options_.allows_commits_alone || get_required_copy_count() == 1 ||
      find_standby(has_commits) != nullptr) {
    sequence = {};
  } else if (input_.witness && is_witness(record_, input_.witness->location) &&
             has_commits(*input_.witness)) {
    const bool has_earlier_commits =
        record_.predecessor && record_.predecessor->sequence >= record_.witness->start;
    sequence = has_earlier_commits ? Sequence{} : std::min(sequence, record_.witness->start);
  }
  if (std::exchange(ownership_->unreplicated, sequence) != sequence) {
    update_quorum();
  }
}

// A commit after a gap would be on the witness, but no takeover could reach it.
std::optional<Sequence> RoleMachine::find_required_start(const AccountRecord& next) const {
  if (!ownership_ || !next.predecessor) {
    return std::nullopt;
  }
  // If a log begins later, the archive has taken the place of those before it. The record does not
  // show where such a log ends, so the new witness inherits all of it.
  Sequence end = next.predecessor->sequence;
  if (record_.witness) {
    end = std::max(end, record_.witness->start);
  }
  for (const Witness& former : next.former_witnesses) {
    end = std::max(end, former.start);
  }
  if (ownership_->unreplicated <= std::max(end, ownership_->archived)) {
    return std::nullopt;
  }
  return std::min(end, input_.committed);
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
    if (witness->state == ReplicaState::kLost || witness->state == ReplicaState::kUnusable) {
      return WitnessState::kFailed;
    }
    if (witness->state != ReplicaState::kReady) {
      return WitnessState::kJoining;
    }
    const std::optional<FullLog>& full_log = ownership_->full_log;
    const bool is_full_and_archived = full_log && full_log->location == witness->location &&
                                      ownership_->archived >= full_log->sequence;
    const bool needs_successor = (witness->feed.is_peer_draining || is_full_and_archived ||
                                  ownership_->is_inheritance_deferred) &&
                                 is_serving() && record_.standbys.empty();
    return needs_successor && check_timer(ownership_->witness_time) ? WitnessState::kSought
                                                                    : WitnessState::kReady;
  }
  if (get_required_copy_count() == 1 || !record_.standbys.empty()) {
    return WitnessState::kNotNeeded;
  }
  if (is_unprotected() && !refuses_commits()) {
    return check_timer(ownership_->protection_time) ? WitnessState::kMissing
                                                    : WitnessState::kDeferred;
  }
  // For an idle account, the slower search for a standby shows when another server is available.
  return !input_.is_idle && check_timer(ownership_->witness_time) ? WitnessState::kSought
                                                                  : WitnessState::kDeferred;
}

bool RoleMachine::needs_predecessor(const AccountRecord& record) const {
  return record.witness || !has_all_standbys(record, options_.copy_count) ||
         (record.standbys.empty() && input_.has_unconfirmed_disk);
}

void RoleMachine::set_predecessor(AccountRecord& next, CopyLocation member) const {
  if (needs_predecessor(next)) {
    next.predecessor = {std::move(member), next.witness ? next.witness->start : input_.committed};
  }
}

std::optional<ReplacedMember> RoleMachine::find_replaced_member() const {
  const std::optional<CopyLocation> location = !ownership_       ? record_.owner
                                               : record_.witness ? record_.witness->location
                                                                 : record_.get_first_standby();
  if (!location || record_.commits_alone) {
    return std::nullopt;
  }
  return ReplacedMember{*location, record_.revision};
}

// Commits resume through the present witness if the write of `next` is overdue.
void RoleMachine::keep_replaced_log(AccountRecord& next) {
  if (!record_.witness || !next.witness || !next.witness->replaced_member ||
      names_witness_log(next, record_.witness->location)) {
    return;
  }
  if (next.former_witnesses.size() < kMaxFormerWitnesses) {
    next.former_witnesses.push_back({record_.witness->location, record_.witness->start});
  } else {
    next.witness->replaced_member.reset();
    ownership_->pause_end_time = kNoDeadline;
  }
}

bool RoleMachine::add_witness(AccountRecord& next, const std::string& failed_server) {
  if (next.witness || !next.standbys.empty() || get_required_copy_count() == 1) {
    return true;
  }
  const WitnessChoice& choice = witness_results_.choice;
  if (input_.now >= witness_results_.choice_expiry_time || choice.server == failed_server) {
    choose_witness(next, failed_server);
    return false;
  }
  if (choice.server && !pause_commits()) {
    return false;
  }
  std::optional<Witness> witness;
  if (choice.server) {
    witness = {{*choice.server, CopyId{input_.random_number}},
               choice.start.value_or(input_.committed),
               find_replaced_member()};
  }
  if (ownership_) {
    if (!std::exchange(ownership_->has_unreadable_gap, choice.has_unreadable_gap) &&
        choice.has_unreadable_gap) {
      emit(action::ReportChange{
          RecordChange::kWitnessChange,
          fmt::format("writes are refused until a standby or the archive has the commits that the "
                      "change logs no longer hold: account={} sequence={}",
                      record_.name, to_number(ownership_->unreplicated))});
    }
    ownership_->has_found_no_witness = !witness;
    ownership_->is_inheritance_deferred = choice.is_inheritance_deferred;
    ownership_->witness_time = witness && !choice.is_inheritance_deferred
                                   ? TimePoint::min()
                                   : input_.now + options_.placement_interval;
    // The owner may begin to serve before the write has its result, and must then refuse commits.
    if (!witness) {
      update_quorum();
    }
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
// `min_owner_sequence` nor on the new witness, so a restart from an old image would depend on that
// member.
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

void RoleMachine::choose_witness(const AccountRecord& next, const std::string& failed_server) {
  std::vector<std::string>& tried_servers = witness_results_.tried_servers;
  if (std::exchange(witness_results_.tried_sequence, input_.committed) != input_.committed) {
    tried_servers.clear();
  }
  action::ChooseWitness request{.commits_alone = is_committing_alone(),
                                .has_failed_attempt = record_.witness && record_.commits_alone,
                                .earlier_starts = list_earlier_starts(next, input_.committed),
                                .may_defer_inheritance = ownership_ && !record_.commits_alone};
  if (const std::optional<Sequence> start = find_required_start(next)) {
    request.earlier_starts = {*start};
    request.may_defer_inheritance = false;
    request.requires_inheritance = true;
  }
  if (ownership_ && record_.witness && get_witness_state() == WitnessState::kSought) {
    // That witness stays available, and another draining server would be no better.
    request.leaving_server = failed_server;
    // A successor that inherited a full log would be full too.
    if (ownership_->full_log && ownership_->full_log->location == record_.witness->location &&
        !request.requires_inheritance) {
      request.earlier_starts.clear();
      request.full_log_server = record_.witness->location.server;
    }
    if (ownership_->is_inheritance_deferred && failed_server.empty()) {
      request.deferred_start = record_.witness->start;
    }
  } else {
    request.failed_server = failed_server;
    for (const Witness& former : next.former_witnesses) {
      request.log_servers.push_back(former.location.server);
    }
  }
  if (!request.failed_server.empty() && std::ranges::count(tried_servers, failed_server) == 0) {
    tried_servers.push_back(failed_server);
  }
  request.tried_servers = tried_servers;
  request_ = Request{};
  emit(std::move(request));
}

void RoleMachine::handle_witness_choice(const Result<WitnessChoice>& choice) {
  request_.reset();
  if (choice.ok()) {
    witness_results_.choice = *choice;
    witness_results_.choice_expiry_time = input_.now + kResultLifetime;
  } else if (is_committing_alone()) {
    ownership_->witness_time = input_.now + options_.placement_interval;
  } else {
    retry_time_ = input_.now + options_.retry_interval;
  }
}

void RoleMachine::replace_witness(WitnessState state) {
  // A draining or full witness that answers stays until a search has found its successor.
  if (record_.witness && state == WitnessState::kSought &&
      input_.now < witness_results_.choice_expiry_time && !witness_results_.choice.server) {
    ownership_->is_inheritance_deferred = witness_results_.choice.is_inheritance_deferred;
    witness_results_.choice_expiry_time = TimePoint::min();
    ownership_->witness_time = input_.now + options_.placement_interval;
    wake_time_ = input_.now;  // This advance() has set no timer for the next search.
    return;
  }
  const ReplicaView* previous = record_.witness && input_.witness ? &*input_.witness : nullptr;
  const bool has_failed = previous != nullptr && (previous->state == ReplicaState::kLost ||
                                                  previous->feed.is_peer_draining);
  const Sequence durable = previous != nullptr ? previous->feed.durable : Sequence{};
  // Until it serves, a copy does not know which of its last records an owner has committed.
  const bool is_surplus =
      record_.former_witnesses.size() >= kMaxFormerWitnesses && is_serving() && record_.witness &&
      (input_.committed <= record_.witness->start ||
       (record_.predecessor && (input_.committed <= record_.predecessor->sequence ||
                                (input_.committed <= ownership_->unreplicated &&
                                 durable <= record_.predecessor->sequence))));
  const bool keeps_log =
      record_.witness && input_.sequenced > record_.witness->start && !is_surplus;
  AccountRecord next = keeps_log ? supersede_witness(record_, input_.committed) : record_;
  next.witness.reset();
  // The witness may lack the commits that this owner made when it began to serve.
  if (ownership_->unreplicated != Sequence{} && next.predecessor) {
    next.predecessor->sequence =
        std::clamp(durable, record_.predecessor->sequence, next.predecessor->sequence);
  }
  // As for a standby's removal, the owner must be able to learn the result.
  if (input_.is_disk_hung || (previous != nullptr && !verify_directory()) ||
      !add_witness(next, has_failed ? previous->location.server : "")) {
    return;
  }
  keep_replaced_log(next);
  if (next == record_) {
    wake_time_ = input_.now;  // This advance() has set no timer for the next search.
    return;
  }
  std::string message =
      fmt::format("the account has no standby: account={}{}", next.name, describe_protection(next));
  const bool is_routine = previous == nullptr && record_.candidates.empty();
  write_record(std::move(next), is_routine ? RecordChange::kOther : RecordChange::kWitnessChange,
               std::move(message));
}

void RoleMachine::record_witness_progress(WitnessState state) {
  const bool is_ready = state_ == RoleState::kServing && state == WitnessState::kReady;
  // Servers that failed before the account was last protected may have recovered since.
  if (input_.committed == input_.sequenced && (is_ready || find_standby([](const auto& standby) {
                                                             return standby.state ==
                                                                    ReplicaState::kReady;
                                                           }) != nullptr)) {
    witness_results_.tried_servers.clear();
  }
  if (is_ready && confirm_witness(record_) != record_) {
    if (input_.witness->has_earlier_commits) {
      return write_record(confirm_witness(record_));
    }
    check_timer(input_.now + options_.retry_interval);
  }
  if (state_ == RoleState::kServing && options_.history_archive != nullptr) {
    measure_former_logs();
    release_full_log(is_ready);
    if (ownership_->has_unreadable_gap && !record_.witness) {
      check_archive(ownership_->unreplicated);
    }
  }
  // While the owner is marked as incomplete, a restart makes it depend on the witness again.
  if (is_current_ && record_.is_owner_incomplete) {
    write_record(record_);
  }
}

bool RoleMachine::names_full_log() const {
  return ownership_->full_log && names_witness_log(record_, ownership_->full_log->location);
}

// A log may have become full under an earlier owner, or only together with others on its server.
void RoleMachine::measure_former_logs() {
  if (record_.former_witnesses.empty() || names_full_log()) {
    return;
  }
  // A successor usually releases the logs within this delay.
  if (const CopyLocation& last_log = record_.former_witnesses.back().location;
      std::exchange(ownership_->measured_log, last_log) != last_log) {
    ownership_->measurement_time = input_.now + options_.placement_interval;
  }
  if (check_timer(ownership_->measurement_time)) {
    ownership_->measurement_time = kNoDeadline;
    emit(action::MeasureFormerLogs{});
  }
}

void RoleMachine::handle_former_log_measurement(
    const Result<std::optional<CopyLocation>>& full_log) {
  if (!ownership_ || names_full_log()) {
    return;
  }
  if (!full_log.ok()) {
    ownership_->measurement_time =
        std::min(ownership_->measurement_time, input_.now + options_.max_poll_interval);
  } else if (*full_log) {
    TDB_PROBE("cluster.former_log_found_full");
    ownership_->full_log = {**full_log, input_.committed};
  }
}

// Only the archive can take the place of a log. A full witness is replaced once the archive has the
// commits that filled it, and its log is released once the archive reaches its successor's start.
void RoleMachine::release_full_log(bool is_witness_ready) {
  if (!record_.witness) {
    return release_logs_without_witness();
  }
  if (!input_.witness || !is_witness(record_, input_.witness->location)) {
    return;
  }
  const Witness& witness = *record_.witness;
  std::optional<FullLog>& full_log = ownership_->full_log;
  const bool is_replaced = full_log && full_log->location != witness.location &&
                           names_witness_log(record_, full_log->location);
  if (!is_replaced) {
    if (input_.witness->witness_bytes <=
        std::min(options_.max_witness_bytes, input_.witness->feed.witness_share_bytes)) {
      return;
    }
    if (!full_log || full_log->location != witness.location) {
      full_log = {witness.location, input_.committed};
      wake_time_ = input_.now;
    }
  }
  if (!check_archive(is_replaced ? witness.start : full_log->sequence) || !is_replaced) {
    return;
  }
  if (is_witness_ready && input_.witness->has_earlier_commits) {
    TDB_PROBE("cluster.archived_witness_log_released");
    write_record(release_former_witnesses(record_));
  } else {
    check_timer(input_.now + options_.retry_interval);
  }
}

// A full log may occupy the disk of the only server that could hold its successor.
void RoleMachine::release_logs_without_witness() {
  if (!names_full_log()) {
    return;
  }
  // No later commit has waited for a witness that this record names as a former one.
  std::optional<FullLog>& last_log = ownership_->last_former_log;
  if (const CopyLocation& location = record_.former_witnesses.back().location;
      !last_log || last_log->location != location) {
    last_log = {location, input_.committed};
  }
  if (check_archive(last_log->sequence)) {
    TDB_PROBE("cluster.archived_log_released_without_witness");
    write_record(release_former_witnesses(record_));
  }
}

bool RoleMachine::check_archive(Sequence sequence) {
  if (ownership_->archived < sequence && check_timer(ownership_->archive_check_time)) {
    ownership_->archive_check_time = kNoDeadline;
    emit(action::CheckArchive{sequence});
  }
  return ownership_->archived >= sequence;
}

void RoleMachine::handle_archive_check(const Result<Sequence>& archived) {
  if (ownership_) {
    const bool is_disk_short =
        input_.witness && input_.witness->feed.witness_share_bytes < options_.max_witness_bytes;
    ownership_->archive_check_time =
        input_.now + (is_disk_short
                          ? std::min(kUrgentArchiveCheckInterval, options_.placement_interval)
                          : options_.placement_interval);
    ownership_->archived = std::max(ownership_->archived, archived.ok() ? *archived : Sequence{});
  }
}

// The side of a copy that continues from the witness.

void RoleMachine::fetch_witness_log(WitnessFetch purpose, CopyId copy_id) {
  request_ = Request{.witness_fetch = {{purpose, copy_id}}, .revision = record_.revision};
  emit(*request_->witness_fetch);
}

void RoleMachine::handle_witness_fetch(const Result<bool>& result) {
  const Request request = std::exchange(request_, std::nullopt).value();
  WitnessResults& results = witness_results_;
  results.fetch_interval = result.ok()
                               ? Duration::zero()
                               : std::clamp(2 * results.fetch_interval, options_.retry_interval,
                                            options_.placement_interval);
  results.fetch_time = input_.now + results.fetch_interval;
  results.purpose = request.witness_fetch->purpose;
  results.copy_id = request.witness_fetch->copy_id;
  results.revision = request.revision;
  results.result = result;
  results.completion = result.has_error(ErrorCode::kNoSpace) ? result.error() : Result<void>();
  results.end.reset();
  // Commits wait for the witness, so nothing can have been committed since it was fenced.
  is_current_ |= result.ok() && results.purpose == WitnessFetch::kComplete &&
                 state_ == RoleState::kBlocked && record_.revision == request.revision;
}

void RoleMachine::handle_recovery_fetch(const RecoveredLog& log) {
  handle_witness_fetch(log.has_all_commits);
  witness_results_.completion = log.completion;
  witness_results_.end = log.end;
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
  if (check_timer(witness_results_.fetch_time)) {
    fetch_witness_log(WitnessFetch::kCheck, record_.predecessor->location.copy_id);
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
    AccountRecord next = record_;
    next.predecessor = {{server_, command_->copy_id}, next.witness->start};
    write_record(promote_predecessor(std::move(next)), RecordChange::kCommand,
                 fmt::format("took over from the archive: account={} previous_owner={}",
                             record_.name, record_.owner.server));
  }
  return std::nullopt;
}

WitnessFetch RoleMachine::get_recovery_purpose() const {
  return is_complete_copy(record_, {server_, command_->copy_id}) ? WitnessFetch::kExtend
                                                                 : WitnessFetch::kRecover;
}

bool RoleMachine::has_recovery_fetch() const {
  return has_recent_fetch(get_recovery_purpose()) && witness_results_.copy_id == command_->copy_id;
}

bool RoleMachine::extend_log() {
  const WitnessFetch purpose = get_recovery_purpose();
  const bool uses_archive =
      purpose == WitnessFetch::kRecover && options_.history_archive != nullptr;
  if ((!record_.witness && record_.former_witnesses.empty() && !uses_archive) ||
      has_recovery_fetch()) {
    return true;
  }
  fetch_witness_log(purpose, command_->copy_id);
  return false;
}

Result<AccountRecord> RoleMachine::make_recovered_record() const {
  const WitnessResults& results = witness_results_;
  const bool has_fetch = has_recovery_fetch();
  if (has_fetch && !(command_->has_tried_snapshot && requires_snapshot(results.completion))) {
    TDB_TRY(results.completion);
  }
  AccountRecord next = force_owner(record_, {server_, command_->copy_id});
  if (get_recovery_purpose() == WitnessFetch::kExtend || (has_fetch && has_witness_log())) {
    add_recovery(next, make_lossless_end(record_),
                 has_fetch && results.end ? *results.end : command_->log_end);
  } else if (has_fetch && results.end && !record_.needs_recovery) {
    // An outdated owner may have diverged from a log with an earlier epoch and a lower sequence.
    add_recovery(next, *results.end);
  }
  return next;
}

// A restarted owner may have come from an old image of its disk.
bool RoleMachine::check_restarted_log() {
  const Result<bool>& result = witness_results_.result;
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
    fetch_witness_log(WitnessFetch::kExtend, record_.owner.copy_id);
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
    fetch_witness_log(WitnessFetch::kComplete, record_.owner.copy_id);
  }
  return false;
}

}  // namespace tenantdb::cluster
