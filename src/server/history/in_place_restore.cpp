#include <algorithm>

#include "server/history/commit_feed.h"
#include "server/history/damaged_copy.h"
#include "server/history/operations.h"
#include "server/history/restore_point.h"
#include "server/history/uploaded_snapshot.h"
#include "server/units.h"
#include "sql/inspect/counter_history.h"
#include "sql/inspect/database_restore.h"
#include "txn/replay.h"

namespace tenantdb::server {
namespace {

// Rebuilds the earlier state in scratch space without any lock, and then commits its differences
// from the live data. Blocks in system calls, so it needs a thread of its own.
class InPlaceRestore {
 public:
  InPlaceRestore(const ServerParts& server, Request& request, const LocalCopy& copy)
      : server_(server),
        request_(request),
        parameters_(request.get_parameters()),
        record_(copy.status.record),
        account_(*copy.account),
        history_(open_history(server, copy)),
        history_pin_(account_.pin_history(Sequence{0})) {}

  OperationResult run() {
    if (get_flag(parameters_, "has_snapshot")) {
      TDB_TRY(receive_snapshot());
    }
    TDB_TRY(find_retained_range());
    TDB_TRY(choose_target());
    if (upload_ && (find_text(parameters_, "to_time") || find_number(parameters_, "to_sequence"))) {
      TDB_TRY(check_history_continues(history_, manifest_.head));
    }
    TDB_TRY(upload_ ? replay_onto_snapshot() : reconstruct_from_history());
    const sql::RestoreSource source{
        target_, replay_->get_snapshot(), std::move(missing_spaces_),
        [this](txn::Space space) { return replay_->get_counter(space); },
        std::move(later_counters_)};
    TDB_ASSIGN(const Sequence undo_sequence,
               sql::restore_databases(
                   server_.runtime, account_, source,
                   {find_text(parameters_, "database"), find_text(parameters_, "table"),
                    find_text(parameters_, "clone"), server_.sql_options.max_storage_bytes,
                    [this] { return request_.check_connected(); }}));
    return json::object{{"server", server_.name},
                        {"sequence", to_number(target_)},
                        {"undo_sequence", to_number(undo_sequence)}};
  }

 private:
  Result<void> receive_snapshot() {
    TDB_ASSIGN(manifest_, upload_.emplace(server_).receive_files(request_));
    TDB_ASSIGN(const bool is_own,
               is_snapshot_of(record_.id, history_, manifest_.account_id, manifest_.head));
    if (!is_own) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the snapshot belongs to another account: snapshot_account={}",
                        manifest_.account_name);
    }
    return {};
  }

  Result<void> find_retained_range() {
    end_time_ = server_.runtime.get_wall_time();
    end_ = account_.get_progress().sequenced.sequence;
    TDB_TRY(account_.wait_until_applied(end_, server_.runtime.now() + kOperationTimeout));
    TDB_ASSIGN(const archive::AccountHistory::Start start, history_.find_local_start());
    oldest_ = start.sequence;
    return {};
  }

  // Only a restore that needs the archive accesses it.
  Result<void> extend_retained_range(Sequence after) {
    if (after < oldest_) {
      TDB_ASSIGN(const archive::AccountHistory::Start start, history_.find_start());
      oldest_ = start.sequence;
    }
    return {};
  }

  Result<void> choose_target() {
    if (const auto text = find_text(parameters_, "to_time")) {
      TDB_ASSIGN(const WallTime time, parse_time(*text));
      TDB_ASSIGN(target_, upload_ ? find_sequence_at(server_.runtime, request_, &history_, time,
                                                     {manifest_.head.sequence, manifest_.time},
                                                     {end_, end_time_})
                                  : find_retained_sequence_at(server_.runtime, request_, history_,
                                                              time, {end_, end_time_}));
      if (target_ == Sequence{0}) {
        return make_error(ErrorCode::kInvalidArgument,
                          "cannot restore to time={}: the retained history begins later", *text);
      }
      return extend_retained_range(target_);
    }
    if (find_text(parameters_, "clone") && !find_number(parameters_, "to_sequence")) {
      target_ = end_;
      return {};
    }
    target_ = Sequence{
        upload_
            ? find_number(parameters_, "to_sequence").value_or(to_number(manifest_.head.sequence))
            : get_number(parameters_, "to_sequence")};
    // A snapshot alone is restorable without the later commits.
    if (const Result<void> result =
            extend_retained_range(upload_ ? manifest_.head.sequence : target_);
        !upload_ || target_ != manifest_.head.sequence) {
      TDB_TRY(result);
    }
    const Sequence start = upload_ ? manifest_.head.sequence : oldest_;
    const Sequence first = std::max(start, Sequence{1});
    const Sequence last = start < oldest_ ? first : std::max(first, end_);
    if (target_ < first || target_ > last) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot restore to sequence={}: sequences {} to {} are available",
                        to_number(target_), to_number(first), to_number(last));
    }
    return {};
  }

  Result<void> replay_onto_snapshot() {
    TDB_TRY(scan_later_commits(end_));
    return replay_forward(upload_->get_directory(), manifest_.head.sequence);
  }

  // Undoing the later commits takes time in proportion to them, but a drop has no before images.
  Result<void> reconstruct_from_history() {
    TDB_ASSIGN(live_files_, account_.create_snapshot(txn::SnapshotScope::kTablesOnly));
    const Sequence end = live_files_->get_contents().head.sequence;
    if (!find_text(parameters_, "to_time") && !find_number(parameters_, "to_sequence")) {
      target_ = end;  // A clone of the current state.
    }
    TDB_ASSIGN(std::set<txn::Space> dropped_spaces, scan_later_commits(end));
    if (!dropped_spaces.empty()) {
      TDB_ASSIGN(const bool is_replayed, replay_from_earlier_state());
      if (is_replayed) {
        return {};
      }
    }
    missing_spaces_ = std::move(dropped_spaces);
    TDB_ASSIGN(replay_, server_.store.open_replay(history_, live_files_->get_directory()));
    return read_commits(
        target_, end, [this](std::string_view records) { return replay_->undo_records(records); });
  }

  // Returns false if neither an archived snapshot nor the empty account leads to the target.
  Result<bool> replay_from_earlier_state() {
    TDB_ASSIGN(const archive::AccountHistory::Start local, history_.find_local_start());
    if (local.sequence > Sequence{0}) {
      TDB_ASSIGN(const std::optional<archive::Snapshot> base, history_.find_snapshot(target_));
      if (base) {
        TDB_TRY(upload_.emplace(server_).download_files(*server_.archive, *base, request_));
        TDB_TRY(replay_forward(upload_->get_directory(), base->head.sequence));
        return true;
      }
      TDB_TRY(extend_retained_range(Sequence{0}));
    }
    if (oldest_ == Sequence{0}) {
      TDB_TRY(replay_forward("", Sequence{0}));
    }
    return oldest_ == Sequence{0};
  }

  Result<void> replay_forward(const std::string& snapshot_directory, Sequence start) {
    TDB_ASSIGN(replay_, server_.store.open_replay(history_, snapshot_directory));
    return read_commits(start, target_, [this](std::string_view records) {
      return replay_->apply_records(records);
    });
  }

  // Fills `later_counters_` from the retained commits after the target, and returns the spaces that
  // they drop. A catalog space stands for its whole database.
  Result<std::set<txn::Space>> scan_later_commits(Sequence end) {
    using Kind = changelog::Mutation::Kind;
    std::set<txn::Space> dropped_spaces;
    const auto scan_records = [&](std::string_view records) -> Result<void> {
      while (!records.empty()) {
        const changelog::Record record = changelog::take_record(records);
        if (record.header.is_fragment()) {
          continue;
        }
        TDB_TRY(history_.visit_expanded(
            record, [this](const auto& part) { return later_counters_.add_record(part); }));
        if (record.header.ends_commit()) {
          later_counters_.finish_commit();
        }
        TDB_TRY(record.visit_mutations([&](const changelog::Mutation& mutation) {
          const txn::Space space{record.header.database, mutation.kind == Kind::kDropDatabase
                                                             ? txn::kCatalogSpace
                                                             : mutation.space};
          if (mutation.is_drop()) {
            dropped_spaces.insert(space);
          }
          return Result<void>();
        }));
      }
      return {};
    };
    TDB_TRY(read_commits(std::max(target_, oldest_), end, scan_records));
    return dropped_spaces;
  }

  Result<void> read_commits(Sequence after, Sequence last,
                            absl::FunctionRef<Result<void>(std::string_view records)> sink) {
    if (after >= last) {
      return {};
    }
    TDB_ASSIGN(CommitFeed feed, CommitFeed::open(history_, after));
    return feed.feed_commits(last, [&](std::string_view records) -> Result<void> {
      TDB_TRY(request_.check_connected());
      return sink(records);
    });
  }

  const ServerParts& server_;
  Request& request_;
  const json::object& parameters_;
  const cluster::AccountRecord& record_;
  txn::Account& account_;
  archive::AccountHistory history_;
  const std::unique_ptr<txn::RetentionPin> history_pin_;
  std::optional<UploadedSnapshot> upload_;
  SnapshotManifest manifest_;  // Of `upload_`.
  std::unique_ptr<txn::FileSnapshot> live_files_;
  std::unique_ptr<txn::Replay> replay_;
  // The commits after `oldest_` are retained, and those through `end_` include all up to
  // `end_time_`.
  Sequence oldest_{};
  Sequence end_{};
  WallTime end_time_;
  Sequence target_{};
  std::set<txn::Space> missing_spaces_;
  sql::CounterHistory later_counters_;
};

}  // namespace

OperationResult restore_in_place(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  OperationResult result = InPlaceRestore(server, request, copy).run();
  if (!result.ok()) {
    return check_copy_after_error(*copy.account, result.error());
  }
  return result;
}

}  // namespace tenantdb::server
