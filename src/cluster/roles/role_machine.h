#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/directory/placement.h"
#include "cluster/move/move.h"
#include "cluster/roles/replica_policy.h"
#include "cluster/roles/role_io.h"

namespace tenantdb::cluster {

// docs/replication.md has the diagram, and role_machine.cpp the table of transitions.
enum class RoleState : std::uint8_t {
  kConfirming,  // It must write the record before it serves or acknowledges anything.
  kFollowing,   // It is the standby or a candidate.
  kBlocked,     // It is the owner, but has not found its copy usable.
  kAttaching,   // It is the owner, and waits until the standby holds its log.
  kServing,
  kFenced,      // It is the owner, has stopped all statements, and can still resume them.
  kHandedOver,  // It has sent the hand-over, and is the standby of an owner that may not know yet.
  kRetired,     // The record does not name it, or its server is stopping.
};

std::string_view get_state_name(RoleState state);

// Decides one server's role for one account, with its cutovers and failovers. It does no I/O and
// reads no clock. The caller passes an Observation and an event, carries out the resulting actions
// in order, and calls advance() until that yields none.
//
// role_machine.cpp follows the record, role_machine_owner.cpp keeps an owner's replicas,
// role_machine_witness.cpp names and uses witnesses, and role_machine_cutover.cpp moves the
// account.
class RoleMachine {
 public:
  struct DirectoryReply {
    bool is_applied = false;              // False for a read.
    std::optional<AccountRecord> record;  // As the directory now holds it.
  };

  // With `restart_health`, it begins in kConfirming. Otherwise this process has written `record` if
  // that names it as the owner.
  RoleMachine(const ClusterOptions& options, std::string server, AccountRecord record,
              std::optional<CopyHealth> restart_health, TimePoint now);

  // An earlier process has added a takeover intent for this revision of the record, so the takeover
  // may replace the confirmation. Call it first.
  void resume_takeover();

  RoleState get_state() const { return state_; }
  // The newest version that this server knows.
  const AccountRecord& get_record() const { return record_; }
  bool is_dropped() const { return is_dropped_; }
  CopyRole get_role() const;
  bool is_serving() const { return state_ == RoleState::kServing || state_ == RoleState::kFenced; }
  // Whether the copy is known to hold every committed record.
  bool is_current() const { return is_current_; }
  // Whether the record lets this copy take over: as a standby, or as the witness's predecessor.
  bool is_successor() const;
  // Whether the latest recovery has ended with the log of a witness that had every commit.
  bool has_witness_log() const {
    const WitnessResults& results = witness_results_;
    return results.purpose == WitnessFetch::kRecover && results.result.ok() && *results.result;
  }
  // Whether no command or request is running, and no write can still apply.
  bool is_settled() const { return !request_ && !command_ && !has_unanswered_write(); }
  // Whether it serves and has its standby, or has found that it cannot have one now.
  bool is_placement_settled() const;
  // nullptr unless this server is the source of a move.
  const MoveStatus* get_move_status() const { return move_ ? &move_->get_status() : nullptr; }
  std::string describe_delay() const;

  // Precedes each of the calls below.
  void observe(Observation observation);
  // Makes the decisions that the observation calls for. Returns when to call it again.
  TimePoint advance();
  std::optional<Action> take_action();

  // Ignores an older version. nullopt, or another account of the same name, means a drop. For a
  // version that may be meant for a later process of this server, it reads the directory instead.
  void handle_record(const std::optional<AccountRecord>& record);
  // The owner cannot find out whether its write of `record` has applied. A replica settles that
  // by a rewrite, and sends it the result.
  void handle_rewrite_request(const AccountRecord& record);
  // Succeeds if this server follows the owner of `record` with the copy `copy_id` from now on.
  Result<void> handle_attach(const AccountRecord& record, CopyId copy_id);
  // `has_whole_log`: it arrived on the current feed, and the log ends where the source's does.
  // Returns whether the carried transactions continue here.
  bool handle_handover(const AccountRecord& record, bool has_whole_log);
  // The destination has begun to serve, `delay` after it received the hand-over. Without `delay`,
  // it has attached in the ordinary way, since the hand-over or its first feed was lost.
  void handle_cutover_end(TimePoint arrival_time, std::optional<Duration> delay);
  // Requires: the previous command has finished.
  void handle_command(Command command);
  // The serving copy lacks acknowledged commits. The standby takes over, or an operator must act.
  void handle_missing_commits() { require_confirmation(CopyHealth::kOutdated); }
  // So do all other copies: the account stops until an operator recovers it. Ignored unless this
  // copy is in kServing.
  void handle_diverged_history();
  // The takeovers from `owner` are paced. Adds a takeover intent if this copy is able to take over.
  void handle_intent_request(const std::string& owner);
  void handle_stop();

  void handle_directory_reply(const Result<DirectoryReply>& reply);
  void handle_server_choice(const Result<std::string>& server);
  void handle_witness_choice(const Result<WitnessChoice>& choice);
  void handle_witness_fetch(const Result<bool>& result);
  void handle_recovery_fetch(const RecoveredLog& log);
  void handle_former_log_measurement(const Result<std::optional<CopyLocation>>& full_log);
  void handle_archive_check(const Result<Sequence>& archived);
  void handle_standby_review(StandbyPlacement placement);
  void handle_serving_result(const Result<void>& result);
  // The value is whether open transactions remain to be sent ahead.
  void handle_probe_result(const Result<bool>& result);
  void handle_fence_result(const Result<void>& result);

 private:
  // The action that is running in the background.
  struct Request {
    action::ReportChange report;  // Takes effect if a write applies.
    std::string renewed_server;
    bool was_uncertain = false;     // An earlier write could still apply when it began.
    bool must_be_repeated = false;  // A read that is due again after a failure.
    std::optional<action::FetchWitnessLog> witness_fetch;
    Revision revision = kAbsent;  // Of the record on which that fetch is based.
  };
  // The latest results of the requests that concern a witness.
  struct WitnessResults {
    WitnessChoice choice;
    TimePoint choice_expiry_time = TimePoint::min();
    // The servers that have failed as members while the committed sequence was `tried_sequence`.
    std::vector<std::string> tried_servers;
    Sequence tried_sequence{};
    // The rest describe the latest fetch.
    WitnessFetch purpose = WitnessFetch::kCheck;
    CopyId copy_id{};
    Revision revision = kAbsent;
    Result<bool> result = Error{ErrorCode::kNotFound, "there has been no fetch"};
    Result<void> completion;  // See RecoveredLog.
    std::optional<LogEnd> end;
    TimePoint fetch_time = TimePoint::min();  // The next one does not begin before it.
    Duration fetch_interval{};
  };
  // The state of the cutover, from the fence until the move has ended or is retried.
  struct Cutover {
    TimePoint fence_time;
    TimePoint handover_time = kNoDeadline;
    bool has_ended = false;  // The destination has begun to serve.
  };
  // A witness whose log has exceeded ClusterOptions::max_witness_bytes.
  struct FullLog {
    CopyLocation location;
    Sequence sequence{};  // The committed one at that time.
  };
  // The state of one uninterrupted time as the owner.
  struct Ownership {
    action::SetQuorum quorum;
    // Commits wait for this candidate until the record's next revision.
    std::optional<CopyLocation> promoted_candidate;
    std::vector<CopyLocation> inherited_replicas;
    std::string chosen_server;            // This owner has placed a candidate there.
    std::optional<MoveId> drain_move_id;  // This owner has chosen that move's destination.
    std::map<CopyId, StandbyPlacement> standby_placements;  // Of those that have been reviewed.
    CopyId reviewed_standby{};                              // The latest.
    TimePoint review_time = kNoDeadline;          // When to review those again that are not final.
    TimePoint choice_time = TimePoint::min();     // No server is chosen before it.
    TimePoint witness_time = TimePoint::min();    // Likewise, for a missing or draining witness.
    TimePoint exclusion_time = TimePoint::min();  // An excluded standby stays until then.
    std::optional<FullLog> full_log;              // The latest.
    std::optional<FullLog> last_former_log;       // `sequence` is from after its removal.
    std::optional<CopyLocation> measured_log;     // The last former one at the latest measurement.
    TimePoint measurement_time = kNoDeadline;
    Sequence archived{};                              // By the checks that `full_log` has needed.
    TimePoint archive_check_time = TimePoint::min();  // kNoDeadline while one is running.
    Sequence unreplicated{};                          // See txn::Redundancy.
    bool has_found_no_witness = false;
    bool is_inheritance_deferred = false;  // See WitnessChoice.
    bool has_unreadable_gap = false;       // Likewise.
    bool is_paused = false;                // See pause_commits().
    bool is_awaiting_pause = false;
    TimePoint pause_end_time;  // A directory that accepts no writes must not stop the account.
    TimePoint begin_time;
    TimePoint protection_time = TimePoint::min();  // Until then, commits wait for a first standby.
    TimePoint start_time = TimePoint::min();       // Serving is not attempted before it.
    std::string last_error;
  };

  template <typename ActionType>
  void emit(ActionType action) {
    actions_.emplace_back(std::move(action));
  }
  // Returns whether `time` has come, and otherwise has advance() called then.
  bool check_timer(TimePoint time);
  void enter_state(RoleState next);
  void check_invariants() const;

  void adopt_record(const std::optional<AccountRecord>& record, bool is_own_write);
  bool may_be_for_successor(const AccountRecord& record) const;
  void require_confirmation(CopyHealth health);
  void end_confirmation();
  void advance_confirming();
  void advance_following();
  void watch_owner();
  // Whether the standby has waited long enough for those before it in the record to take over.
  bool is_takeover_due();
  void take_over();
  void advance_retired();
  // Returns nullopt until the command has a result.
  std::optional<Result<void>> advance_command();
  std::optional<Result<void>> advance_standby_move(const std::string& destination);
  std::optional<Result<void>> advance_drop_change();
  std::optional<Result<void>> advance_recovery();
  std::optional<Result<void>> advance_restored_takeover();
  void finish_command(Result<void> result);

  // A write without a reply can apply until the record's revision changes.
  bool has_unanswered_write() const {
    return !is_dropped_ && written_revision_ == record_.revision;
  }
  bool can_send_request();
  bool can_write() { return can_send_request() && !has_unanswered_write(); }
  void read_record();
  // Whether the copy waits for another member, and nothing else makes it read the record.
  bool is_awaiting_member() const;
  void poll_record_while_awaiting_member();
  // Returns whether the directory has just answered. Otherwise it reads the record.
  bool verify_directory();
  // Does nothing unless can_write(). A non-empty `message` is logged if the write applies.
  void write_record(std::optional<AccountRecord> next, RecordChange change = RecordChange::kOther,
                    std::string message = "");
  void send_write(std::optional<AccountRecord> next, action::ReportChange report);

  void begin_ownership(bool follows_handover);
  void update_quorum();
  void advance_owner();
  const ReplicaView* find_replica(const std::string& server) const;
  // The first standby with a view for which `predicate` holds, or nullptr.
  const ReplicaView* find_standby(absl::FunctionRef<bool(const ReplicaView&)> predicate) const;
  int get_copy_count() const { return cluster::get_copy_count(record_, options_.copy_count); }
  int get_required_copy_count() const;
  // Whether `next` cancels the move, although the account needs the destination's copy.
  bool must_keep_destination(const AccountRecord& next) const;
  // Whether only the ServerLease keeps an earlier process of the owner from serving.
  bool requires_lease() const {
    return record_.copy_count == 1 && record_.standbys.empty() && !record_.witness;
  }
  // Returns false if this owner has just yielded, or has to observe again.
  bool compare_with_standbys();
  // Whether publishing `candidate` would leave both members on disks that a mount can hide.
  bool awaits_disk_confirmation(const ReplicaView& candidate) const;
  OwnerView make_owner_view();
  void apply_decision(const OwnerDecision& decision, const OwnerView& view);
  void remove_failed_standby(const ReplicaView& standby);
  void publish_standby(const std::string& server, const OwnerView& view);
  void renew_candidate(const std::string& server);
  void move_away();
  void choose_server();
  void review_standby();
  StandbyPlacement get_standby_placement(const CopyLocation& standby) const;

  // Whether the record names no second disk for commits, and does not allow them on one.
  bool is_unprotected() const;
  // Whether it will stay so until another server is available.
  bool refuses_commits() const;
  // The latest start of the witness of `next` that leaves no gap, if a gap is not allowed.
  std::optional<Sequence> find_required_start(const AccountRecord& next) const;
  bool is_committing_alone() const;
  // Call it before StartServing.
  void update_unreplicated_sequence();
  bool needs_predecessor(const AccountRecord& record) const;
  // Records that `next` has removed `member`, which holds the committed records.
  void set_predecessor(AccountRecord& next, CopyLocation member) const;
  std::optional<ReplacedMember> find_replaced_member() const;
  void keep_replaced_log(AccountRecord& next);
  // Adds a witness to `next` if that needs one. Returns false until a server has been chosen.
  bool add_witness(AccountRecord& next, const std::string& failed_server);
  // Returns true once no commit can complete until the next write has its result, or is overdue.
  bool pause_commits();
  void resume_commits();
  void choose_witness(const AccountRecord& next, const std::string& failed_server);
  void replace_witness(WitnessState state);
  // Writes the record if the witness has caught up, or this owner has become complete.
  void record_witness_progress(WitnessState state);
  bool names_full_log() const;
  void measure_former_logs();
  void release_full_log(bool is_witness_ready);
  void release_logs_without_witness();
  // Returns whether the archive is known to have the commit `sequence`, and otherwise asks it.
  bool check_archive(Sequence sequence);
  // These return whether the copy may go on to take over, to own the account, or to be recovered.
  bool check_witness_log();
  bool complete_log();
  bool extend_log();
  WitnessFetch get_recovery_purpose() const;
  bool has_recovery_fetch() const;
  // The record with which the recovery ends, or the reason for its refusal.
  Result<AccountRecord> make_recovered_record() const;
  bool check_restarted_log();
  void fetch_witness_log(WitnessFetch purpose, CopyId copy_id);
  bool has_recent_fetch(WitnessFetch purpose) const;
  WitnessState get_witness_state();
  static std::string describe_protection(const AccountRecord& record);

  void write_move(const std::string& destination, RecordChange change);
  // Makes `move_` reflect the record, and reports a move that has ended.
  void update_move();
  std::optional<MoveStatus> find_move_result();
  void advance_move();
  void advance_handed_over();

  const ClusterOptions& options_;
  const std::string server_;
  Observation input_;
  std::list<Action> actions_;
  TimePoint wake_time_ = kNoDeadline;

  RoleState state_;
  AccountRecord record_;
  bool is_dropped_ = false;
  bool is_stopped_ = false;
  bool is_current_ = false;
  CopyHealth unconfirmed_health_;  // In kConfirming.
  bool has_diverged_ = false;      // In kConfirming.
  std::string successor_;  // In kConfirming: the standby whose log is ahead, if one is known.
  std::optional<Ownership> ownership_;           // In kAttaching, kServing and kFenced.
  TimePoint takeover_time_ = kNoDeadline;        // In kFollowing, after an unanswered hand-over.
  std::optional<TimePoint> owner_failure_time_;  // In kFollowing and kRetired.
  Revision intent_revision_ = kAbsent;  // No feed is accepted under it; see TakeoverIntents.
  bool has_inherited_intent_ = false;   // In kFollowing: this process has not written the record.
  TimePoint poll_time_;                 // In kFollowing and kRetired.
  Duration poll_interval_;
  WitnessResults witness_results_;
  std::optional<Move> move_;
  std::optional<Cutover> cutover_;
  std::optional<Command> command_;

  std::optional<Request> request_;
  bool is_read_due_ = false;
  TimePoint stall_read_time_ = kNoDeadline;  // Set while is_awaiting_member().
  Revision written_revision_ = kAbsent;
  TimePoint reply_time_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace tenantdb::cluster
