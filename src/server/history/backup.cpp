#include "archive/commit_batch.h"
#include "archive/restore.h"
#include "server/history/commit_feed.h"
#include "server/history/damaged_copy.h"
#include "server/history/operations.h"
#include "server/history/original_passwords.h"
#include "server/history/restore_point.h"
#include "server/history/snapshot_archive.h"
#include "server/units.h"
#include "sql/inspect/restored_defaults.h"
#include "sql/inspect/restored_events.h"
#include "sql/inspect/restored_logins.h"

namespace tenantdb::server {
namespace {

// A restore takes as long as its data needs; a client that disconnects cancels it.
constexpr Duration kRestoreTimeout = 24h;

struct VerifiedSnapshot {
  std::unique_ptr<txn::FileSnapshot> files;
  std::optional<std::string> log_damage;
};

// Omits the history if it is damaged.
Result<VerifiedSnapshot> create_verified_snapshot(const ServerParts& server, txn::Account& account,
                                                  bool may_retry = true) {
  VerifiedSnapshot snapshot;
  for (const auto scope : {txn::SnapshotScope::kWithHistory, txn::SnapshotScope::kTablesOnly}) {
    TDB_ASSIGN(snapshot.files, account.create_snapshot(scope));
    const Result<std::optional<Error>> log_damage = server.store.verify_snapshot(
        snapshot.files->get_directory(), snapshot.files->get_contents().head);
    if (log_damage.ok() && (!*log_damage || snapshot.log_damage)) {
      break;
    }
    if (may_retry && log_damage.has_error(ErrorCode::kCorruption)) {
      // A compaction can have replaced the damaged file from the block cache since it was linked.
      TDB_TRY(account.verify_contents());
      return create_verified_snapshot(server, account, /*may_retry=*/false);
    }
    if (!log_damage.ok()) {
      return check_copy_after_error(account, log_damage.error());
    }
    snapshot.log_damage = check_copy_after_error(account, **log_damage).message;
  }
  return snapshot;
}

SnapshotManifest make_manifest(const LocalCopy& copy, const VerifiedSnapshot& snapshot) {
  const txn::AccountContents& contents = snapshot.files->get_contents();
  return {.account_name = copy.status.record.name,
          .account_id = copy.status.record.id,
          .head = contents.head,
          .time = contents.time,
          .files = snapshot.files->get_files(),
          .log_damage = snapshot.log_damage};
}

class Restore {
 public:
  Restore(const ServerParts& server, Request& request)
      : server_(server),
        request_(request),
        parameters_(request.get_parameters()),
        archive_([&request] { return request.read_attachment_part(); }) {}

  OperationResult run() {
    // Without it, the caller would not know that it has to activate the logins.
    if (!find_number(parameters_, "request_id")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "`restore` needs a command that is as new as server={}", server_.name);
    }
    TDB_TRY(
        check_new_account_name(get_text(parameters_, "account"), get_text(parameters_, "source")));
    TDB_TRY(check_directory_initialized(server_));
    if (get_flag(parameters_, "has_source")) {
      TDB_ASSIGN(source_, get_source_copy(server_, get_text(parameters_, "source")));
      history_.emplace(server::open_history(server_, source_));
      is_source_quarantined_ = source_.account->get_quarantine_reason().has_value();
    }
    TDB_TRY(read_snapshot_manifest());
    const Sequence source_end =
        source_.account ? source_.account->get_progress().sequenced.sequence : Sequence{0};
    TDB_TRY(choose_target());
    // Only the original account can show that no event has run since the snapshot.
    const bool has_original =
        source_.account &&
        (!manifest_ || replays_history() || manifest_->account_id == source_.status.record.id);
    is_rewound_ =
        !has_original || (replays_history() ? target_ < source_end : target_ != source_end);
    TDB_TRY(open_feed());
    cluster::AccountSeed seed{.fill = [this](txn::Account& account) { return fill_copy(account); }};
    seed.copy_count = source_.account ? source_.status.record.copy_count : 0;
    if (manifest_) {
      seed.snapshot_head = manifest_->head;
    } else if (archived_snapshot_) {
      seed.snapshot_head = archived_snapshot_->head;
    }
    TDB_TRY(server_.node.create_account(
        get_text(parameters_, "account"),
        [this](const auto& account) -> Result<void> {
          TDB_TRY(replace_logins(*account));
          if (!is_rewound_) return {};
          TDB_ASSIGN(const bool has_removed_defaults, sql::remove_refused_defaults(*account));
          if (has_removed_defaults) result_["has_removed_defaults"] = true;
          return sql::skip_past_event_times(*account, server_.runtime.get_wall_time());
        },
        server_.runtime.now() + kRestoreTimeout, seed));
    return std::move(result_);
  }

 private:
  // Whether a read of the source has met damaged tables that no other copy can replace. Its change
  // logs are then read like those of a quarantined copy.
  template <typename T>
  bool has_damaged_tables(const Result<T>& result) const {
    const auto damage = source_.account->get_tolerated_damage();
    return (result.has_error(ErrorCode::kCorruption) || result.has_error(ErrorCode::kIoError)) &&
           damage && damage->affects_tables;
  }

  Result<void> read_snapshot_manifest() {
    if (get_flag(parameters_, "has_snapshot")) {
      TDB_ASSIGN(manifest_, archive_.read_manifest());
    } else if (source_.account && !is_source_quarantined_ && get_flag(parameters_, "replays") &&
               !find_number(parameters_, "to_sequence") && !find_text(parameters_, "to_time")) {
      // The latest state needs none of the history that retention may have removed.
      if (auto snapshot = create_verified_snapshot(server_, *source_.account);
          !has_damaged_tables(snapshot)) {
        TDB_ASSIGN(source_snapshot_, std::move(snapshot));
        manifest_ = make_manifest(source_, source_snapshot_);
      }
    }
    if (manifest_) {
      TDB_ASSIGN(reservation_,
                 server_.store.reserve_disk(manifest_->get_total_bytes(), manifest_->files.size()));
    }
    return {};
  }

  bool replays_history() const { return history_ && get_flag(parameters_, "replays"); }

  Result<void> choose_target() {
    RestorePointSearch::Commit start;
    if (manifest_) {
      start = {manifest_->head.sequence, manifest_->time};
    }
    Sequence end = start.sequence;
    // Every commit up to this time has been sequenced.
    const WallTime now = server_.runtime.get_wall_time();
    if (replays_history()) {
      history_pin_ = source_.account->pin_history(start.sequence);
      if (manifest_) {
        TDB_ASSIGN(feed_, CommitFeed::open_after_snapshot(*history_, start.sequence));
      }
      end = source_.account->get_progress().sequenced.sequence;
      const TimePoint deadline = server_.runtime.now() + kOperationTimeout;
      TDB_TRY(is_source_quarantined_ ? source_.account->wait_until_durable(end, deadline)
                                     : source_.account->wait_until_applied(end, deadline));
      if (manifest_) {
        TDB_TRY(check_history_continues(*history_, manifest_->head));
      }
    }
    target_ = Sequence{find_number(parameters_, "to_sequence").value_or(to_number(end))};
    if (target_ < start.sequence || target_ > end) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot restore to sequence={}: sequences {} to {} are available",
                        to_number(target_), to_number(start.sequence), to_number(end));
    }
    const auto text = find_text(parameters_, "to_time");
    if (!text) {
      return {};
    }
    TDB_ASSIGN(const WallTime time, parse_time(*text));
    if (replays_history() && !manifest_ && !is_source_quarantined_) {
      TDB_ASSIGN(target_,
                 find_retained_sequence_at(server_.runtime, request_, *history_, time, {end, now}));
    } else {
      TDB_ASSIGN(target_, find_sequence_at(server_.runtime, request_,
                                           replays_history() ? &*history_ : nullptr, time, start,
                                           {end, now}));
    }
    return {};
  }

  // A copy that has its whole history passes that on. Otherwise an archived snapshot saves time.
  Result<void> open_feed() {
    if (replays_history() && !manifest_) {
      const auto local_start = history_->find_local_start();
      if (!local_start.ok() || local_start->sequence > Sequence{0}) {
        // A quarantined copy may need no archive.
        auto snapshot = history_->find_snapshot(target_);
        TDB_ASSIGN(archived_snapshot_, snapshot.ok() || local_start.ok()
                                           ? snapshot
                                           : std::optional<archive::Snapshot>());
      }
      TDB_ASSIGN(feed_,
                 CommitFeed::open(*history_, archived_snapshot_ ? archived_snapshot_->head.sequence
                                                                : Sequence{0}));
    }
    history_pin_.reset();
    return {};
  }

  Result<void> write_snapshot_files(txn::Account& account) {
    const auto open_target = [&](const std::string& name) {
      return account.open_snapshot_file(name);
    };
    if (!source_snapshot_.files) {
      return archive_.extract_files(server_.runtime, open_target);
    }
    return copy_snapshot_files(server_.runtime, server_.file_system, *manifest_,
                               source_snapshot_.files->get_directory(), open_target);
  }

  Result<void> fill_copy(txn::Account& account) {
    std::optional<txn::ToleratedDamage> log_damage;
    if (manifest_) {
      TDB_TRY(write_snapshot_files(account));
      reservation_.reset();
      TDB_TRY(account.install_snapshot(/*tolerates_log_damage=*/true));
      log_damage = account.get_tolerated_damage();
      if (log_damage) {
        TDB_TRY(account.discard_history());
      }
    } else if (archived_snapshot_) {
      TDB_TRY(archive::install_archived_snapshot(*server_.archive, *archived_snapshot_,
                                                 server_.store, account,
                                                 [this] { return request_.check_connected(); }));
    }
    if (feed_) {
      TDB_TRY(feed_->feed_commits(target_, [&](std::string_view records) -> Result<void> {
        TDB_TRY(request_.check_connected());
        // Unlike a replica, a restore leaves the headroom of the other accounts free.
        TDB_TRY(server_.store.reserve_disk(records.size(), /*file_count=*/1));
        TDB_TRY(account.append_records(records));
        const Sequence sequence = account.get_progress().sequenced.sequence;
        account.commit_through(sequence);
        return account.wait_until_applied(sequence, kNoDeadline);
      }));
      feed_.reset();
    }
    TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
    if (contents.head.sequence == Sequence{0}) {
      return make_error(ErrorCode::kInvalidArgument, "account={} did not exist at that point",
                        get_text(parameters_, "source"));
    }
    TDB_ASSIGN(const engine::Snapshot snapshot, account.get_snapshot());
    TDB_ASSIGN(json::array databases, describe_databases(contents, snapshot));
    result_ = {{"server", server_.name},
               {"sequence", to_number(contents.head.sequence)},
               {"time", format_time(contents.time)},
               {"databases", std::move(databases)}};
    if (log_damage) {
      result_["log_damage"] = manifest_->log_damage.value_or(log_damage->error.message);
    }
    return {};
  }

  Result<sql::LatestCredentials> read_latest_credentials() {
    txn::Account& account = *source_.account;
    const auto pin = account.pin_history(Sequence{0});
    TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
    const auto system =
        std::ranges::find(contents.databases, kSystemDatabase, &txn::DatabaseStatus::id);
    TDB_CHECK(system != contents.databases.end(), "the account has no system database");
    // Without the archive, more of the dropped logins lose their passwords, as after retention.
    const Result<LogPosition> oldest = history_->find_oldest_position(*system);
    TDB_ASSIGN(
        const auto reader,
        history_->open_log(kSystemDatabase, oldest.ok() ? *oldest : system->oldest_position));
    return sql::read_latest_credentials(account, *reader);
  }

  // The passwords are read last, so that a change during a long restore counts too.
  Result<void> replace_logins(txn::Account& account) {
    std::optional<sql::LatestCredentials> latest;
    if (source_.account && !is_source_quarantined_) {
      if (auto credentials = read_latest_credentials(); !has_damaged_tables(credentials)) {
        TDB_ASSIGN(latest, std::move(credentials));
      }
    }
    if (const json::value* passwords = parameters_.if_contains("original_passwords");
        passwords != nullptr && latest) {
      TDB_TRY(apply_later_passwords(*passwords, *latest));
    }
    if (source_.account && !latest) {
      result_["has_old_passwords"] = target_ < source_.account->get_progress().durable;
    }
    TDB_ASSIGN(const auto transactions, account.get_transactions());
    TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
    const sql::RestoredCommit commit{manifest_ && target_ == manifest_->head.sequence
                                         ? manifest_->account_id
                                         : source_.status.record.id,
                                     archive::remove_drop_suffix(get_text(parameters_, "source")),
                                     target_, contents.time, get_number(parameters_, "request_id")};
    TDB_TRY(sql::begin_restored_account(*transactions, get_text(parameters_, "account"), commit,
                                        find_text(parameters_, "password"), latest,
                                        server_.runtime.get_wall_time()));
    return {};
  }

  const ServerParts& server_;
  Request& request_;
  const json::object& parameters_;
  SnapshotArchiveReader archive_;
  std::optional<SnapshotManifest> manifest_;
  std::unique_ptr<txn::DiskReservation> reservation_;
  LocalCopy source_;
  std::optional<archive::AccountHistory> history_;  // Of `source_`.
  std::unique_ptr<txn::RetentionPin> history_pin_;
  bool is_source_quarantined_ = false;
  std::optional<archive::Snapshot> archived_snapshot_;
  VerifiedSnapshot source_snapshot_;
  std::optional<CommitFeed> feed_;
  Sequence target_{};
  bool is_rewound_ = false;  // The original account may have later commits.
  json::object result_;
};

}  // namespace

OperationResult export_snapshot(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  const Result<VerifiedSnapshot> verified = create_verified_snapshot(server, *copy.account);
  if (!verified.ok() && copy.account->get_quarantine_reason() &&
      !copy.status.record.standbys.empty()) {
    return Error{ErrorCode::kNotOwner, verified.error().message};  // The standby takes over.
  }
  TDB_TRY(verified);
  const auto& snapshot = verified->files;
  const txn::AccountContents& contents = snapshot->get_contents();
  SnapshotManifest manifest = make_manifest(copy, *verified);
  {
    TDB_ASSIGN(const engine::Snapshot names, copy.account->get_snapshot());
    TDB_ASSIGN(manifest.databases, describe_databases(contents, names));
  }
  TDB_TRY(write_snapshot_archive(
      server.runtime, server.file_system, manifest, snapshot->get_directory(),
      [&](std::string_view part) { return request.write_output(part); }));
  return json::object();
}

OperationResult restore_account(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  const auto is_source_quarantined = [&] {
    if (!get_flag(parameters, "has_source")) {
      return false;
    }
    const Result<LocalCopy> source = get_local_copy(server, get_text(parameters, "source"));
    return source.ok() && source->account->get_quarantine_reason().has_value();
  };
  const bool was_source_quarantined = is_source_quarantined();
  OperationResult result = Restore(server, request).run();
  // The command repeats the request, which then reads the standby or only the change logs.
  if (result.has_error(ErrorCode::kCorruption) && !was_source_quarantined &&
      is_source_quarantined()) {
    return Error{ErrorCode::kUnavailable, result.error().message};
  }
  return result;
}

}  // namespace tenantdb::server
