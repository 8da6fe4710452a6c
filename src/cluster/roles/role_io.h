#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cluster/actor_scheduler.h"
#include "cluster/ownership.h"
#include "cluster/replication/recovery_fetch.h"
#include "cluster/replication/replica_view.h"
#include "cluster/replication/witness_fetch.h"

// The values that go into a RoleMachine and come out of it.
namespace tenantdb::cluster {

// Why an owner should move its account away.
enum class Departure : std::uint8_t {
  kNone,
  kToStandby,    // Its server is stopping, its disk is degraded, or its copy must be rebuilt.
  kToAnyServer,  // Its server is draining.
  kByFailover,   // Its disk is too slow for a cutover.
};

// The conditions that the machine does not control, at one moment.
struct Observation {
  TimePoint now;
  Incarnation incarnation{};                // Of this process.
  std::uint64_t random_number = 0;          // For a new identifier.
  CopyHealth health = CopyHealth::kIntact;  // Of the copy that the record names.
  bool is_synced = true;                    // Its whole log is durable.
  Sequence sequenced{};
  Sequence durable{};
  Sequence committed{};
  Sequence acknowledged{};  // By an owner's required copies. Commits through it will complete.
  TimePoint directory_answer_time = TimePoint::min();  // To any account; see DirectoryWriter.
  Urgency urgency = Urgency::kInUse;
  bool is_disk_hung = false;
  bool is_idle = false;  // See Actor::defer_until_use(); only for an owner without another copy.
  bool has_unconfirmed_disk = false;  // See Registration.
  bool awaits_account_lease = false;  // Likewise.
  Departure departure = Departure::kNone;

  bool is_attached = false;       // The owner's feed is open.
  bool has_owner_failed = false;  // See FailureDetector; only for a copy that may take over.
  bool is_owner_lost =
      false;  // That verdict rests on a probe, before which the directory answered.
  // The owner may have removed this standby in a state that the directory lacks; see PauseMonitor.
  bool may_have_missed_removal = false;
  // The latest feed has made every record that its owner had committed durable here.
  bool has_caught_up = false;

  std::vector<ReplicaView> replicas;   // Of an owner.
  std::optional<ReplicaView> witness;  // Of a current owner.
};

struct WitnessChoice {
  std::optional<std::string> server;  // nullopt if no server can be the witness.
  // The earliest of `earlier_starts` after which the owner's log is short enough to send.
  std::optional<Sequence> start;
  // The link has no room for the earlier commits now, so a later witness must inherit them.
  bool is_inheritance_deferred = false;
  // No server is chosen, since the owner cannot read the commits that a witness must inherit.
  bool has_unreadable_gap = false;
};

// An operator's request; see Node.
struct Command {
  enum class Kind : std::uint8_t {
    kStartMove,
    kCancelMove,
    kMoveStandby,
    kPurge,
    kRecover,
    kRename,
    kSetCopyCount,
    kPromoteRestoredCopy
  };

  Kind kind = Kind::kStartMove;
  std::string destination;  // For kStartMove and kMoveStandby.
  CopyId copy_id{};         // For kPromoteRestoredCopy, and optional for kRecover.
  // kPurge and kRename fail unless the record has this state, so no expiry follows an undrop.
  std::optional<DropState> expected_drop;
  std::string name;                 // For kRename.
  std::optional<DropState> drop;    // For kRename.
  int copy_count = 0;               // For kSetCopyCount; as in AccountRecord.
  CopyLocation witness;             // For kPromoteRestoredCopy.
  bool has_tried_snapshot = false;  // For kRecover; see requires_snapshot().
  LogEnd log_end;                   // For kRecover: of the copy, before any transfer.
};

enum class RecordChange : std::uint8_t {
  kConfirmation,
  kTakeover,
  kStandbyRemoval,
  kWitnessChange,
  kCandidateRenewal,
  kCommand,
  kOther,
};

// Each action names the RoleMachine function that receives its result, if it has one.
namespace action {

// These run in the background, one at a time.

struct ReadRecord {};  // handle_directory_reply()
// Replaces or deletes `before` by a compare-and-swap. handle_directory_reply()
struct WriteRecord {
  AccountRecord before;
  std::optional<AccountRecord> after;
};
struct ChooseServer {  // handle_server_choice()
  std::vector<std::string> excluded_servers;
  bool requires_other_zone = false;
  bool requires_member_lists = false;  // See ServerRecord.
  bool requires_confirmed_disk = false;
};
struct ChooseWitness {         // handle_witness_choice()
  std::string failed_server;   // It has just failed as a member. May be empty.
  std::string leaving_server;  // Its witness answers, but it is draining. May be empty.
  // Those with a former witness's log. They may be chosen although they are draining.
  std::vector<std::string> log_servers;
  // Its witness's log is full. It may be chosen without spare disk space, since that frees the log.
  std::string full_log_server;
  // Those that have failed as members since the account's last commit.
  std::vector<std::string> tried_servers;
  bool commits_alone = false;  // No commit waits for the result.
  // `failed_server` was named to end the commits on one disk, and has not received the log.
  bool has_failed_attempt = false;
  // The earlier commits after which the log may begin, the latest first.
  std::vector<Sequence> earlier_starts;
  bool may_defer_inheritance = false;
  bool requires_inheritance = false;  // No limit in bytes applies to `earlier_starts`.
  // The start of a healthy witness, which only one that inherits earlier commits may replace.
  std::optional<Sequence> deferred_start;
};
struct FetchWitnessLog {  // handle_witness_fetch(), or handle_recovery_fetch() for kRecover
  WitnessFetch purpose = WitnessFetch::kCheck;
  CopyId copy_id{};  // The record need not name it.
};
struct ReviewStandby {  // handle_standby_review()
  std::string server;
  bool is_inherited = false;  // Another owner has chosen it.
};

// These run beside them, since the archive or a former witness may hang.

struct MeasureFormerLogs {};  // handle_former_log_measurement()
struct CheckArchive {         // handle_archive_check()
  Sequence min_sequence{};    // As for HistoryArchive::restore_copy().
};

// These complete before the next action begins.

// Shows another server the record.
struct SendRecord {
  std::string server;
  bool requests_rewrite = false;  // That server calls handle_rewrite_request().
};
struct AvoidServer {
  std::string server;
};
// Afterwards this copy acknowledges nothing more to the feed's owner.
struct CloseFeed {};
struct AddTakeoverIntent {};  // See TakeoverIntents.
// Starts feeds to the replicas. After a hand-over, it first syncs and acknowledges the source's
// last records, and closes the source's feed.
struct BeginOwnership {
  bool follows_handover = false;
};
// Makes commits and reads wait for `required_copies`.
struct SetQuorum {
  Epoch epoch{};
  std::vector<CopyId> required_copies;
  bool holds_commits = false;   // They wait although no copy is required.
  bool is_paused = false;       // Further acknowledgements complete no commit.
  bool requires_lease = false;  // See ServerLease.
  txn::Redundancy redundancy;

  bool operator==(const SetQuorum&) const = default;
};
// Commits the whole log and admits sessions. handle_serving_result()
struct StartServing {};
// Stops serving, and closes the feeds to the replicas.
struct EndOwnership {};
// Tells routers that the account has left this server.
struct PublishOwner {};
struct SendProbe {  // handle_probe_result()
  bool is_first = false;
};
// Stops all statements, exports the open transactions and syncs the log. handle_fence_result()
struct Fence {
  bool may_roll_back = false;  // Applies to transactions that are too large to carry.
};
struct Unfence {};
// Sends the record and the exported transactions behind the last log record, and stops serving.
struct SendHandover {};

struct ReportChange {
  RecordChange change = RecordChange::kOther;
  std::string message;
};
struct ReportMoveEnd {
  MoveStatus status;
};
struct FinishCommand {
  Result<void> result;
};

}  // namespace action

using Action = std::variant<
    action::ReadRecord, action::WriteRecord, action::ChooseServer, action::ChooseWitness,
    action::FetchWitnessLog, action::ReviewStandby, action::MeasureFormerLogs, action::CheckArchive,
    action::SendRecord, action::AvoidServer, action::CloseFeed, action::AddTakeoverIntent,
    action::BeginOwnership, action::SetQuorum, action::StartServing, action::EndOwnership,
    action::PublishOwner, action::SendProbe, action::Fence, action::Unfence, action::SendHandover,
    action::ReportChange, action::ReportMoveEnd, action::FinishCommand>;

}  // namespace tenantdb::cluster
