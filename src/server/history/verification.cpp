#include <algorithm>
#include <map>
#include <set>

#include "base/task_group.h"
#include "server/history/commit_feed.h"
#include "server/history/damaged_copy.h"
#include "server/history/operations.h"
#include "server/history/restore_point.h"
#include "server/history/uploaded_snapshot.h"
#include "sql/inspect.h"
#include "txn/replay.h"

namespace tenantdb::server {
namespace {

std::string describe_state(const txn::AccountContents& contents, DatabaseId id) {
  const auto database = std::ranges::find(contents.databases, id, &txn::DatabaseStatus::id);
  if (database == contents.databases.end() || database->is_dropped) {
    return "no such database";
  }
  return fmt::format("position={} checksum={}", to_number(database->position),
                     database->checksum.to_string());
}

Result<void> compare_contents(const txn::AccountContents& stored,
                              const txn::AccountContents& replayed) {
  for (const txn::AccountContents* contents : {&stored, &replayed}) {
    for (const txn::DatabaseStatus& database : contents->databases) {
      const std::string stored_state = describe_state(stored, database.id);
      const std::string replayed_state = describe_state(replayed, database.id);
      if (stored_state != replayed_state) {
        return make_error(ErrorCode::kCorruption,
                          "database_id={} at sequence={}: the copy has {}, and the replay has {}",
                          to_number(database.id), to_number(stored.head.sequence), stored_state,
                          replayed_state);
      }
      yield_if_due();
    }
  }
  if (stored.head != replayed.head) {
    return make_error(ErrorCode::kCorruption, "the copy and the replay differ at sequence={}",
                      to_number(stored.head.sequence));
  }
  return {};
}

// Whether the copy has neither data nor change records of `database`. A mismatch in its archived
// commits then affects nothing, and dropping and discarding are the remedy for one.
bool is_discarded(const txn::DatabaseStatus& database) {
  return database.is_dropped && database.oldest_position > database.position;
}

// Omits the writes of discarded databases from a replay. Their records are still read and chained.
class DiscardedDatabaseFilter final : public txn::RecordExpander {
 public:
  DiscardedDatabaseFilter(txn::RecordExpander& source, const txn::AccountContents& contents)
      : source_(source), end_(contents.head.sequence) {
    for (const txn::DatabaseStatus& database : contents.databases) {
      if (!is_discarded(database)) {
        kept_databases_.insert(database.id);
      }
    }
  }

  Result<void> visit_expanded(const changelog::Record& record,
                              changelog::RecordVisitor visitor) override {
    const changelog::RecordHeader& header = record.header;
    return header.sequence > end_ || header.is_fragment() ||
                   kept_databases_.contains(header.database)
               ? source_.visit_expanded(record, visitor)
               : Result<void>();
  }

 private:
  txn::RecordExpander& source_;
  const Sequence end_;
  std::set<DatabaseId> kept_databases_;
};

// Blocks in system calls, so it needs a thread of its own.
class Verification {
 public:
  Verification(const ServerParts& server, Request& request, LocalCopy copy)
      : server_(server),
        request_(request),
        copy_(std::move(copy)),
        history_(open_history(server, copy_)) {}

  OperationResult run(bool has_snapshot) {
    OperationResult result = compare_with_replay(has_snapshot);
    if (result.has_error(ErrorCode::kCorruption)) {
      if (const Result<bool> is_outdated = history_.is_outdated();
          is_outdated.ok() && *is_outdated) {
        // The command repeats the request.
        return make_error(ErrorCode::kUnavailable,
                          "archived objects expired or were replaced during the verification: {}",
                          result.error().message);
      }
    }
    if (!result.ok() && !has_scanned_copy_) {
      return check_copy_after_error(*copy_.account, result.error());
    }
    return result;
  }

 private:
  // The feed is open before the scan fixes the sequence to compare at, and pins the history.
  OperationResult compare_with_replay(bool has_snapshot) {
    history_pin_ = copy_.account->pin_history(Sequence{0});
    TDB_ASSIGN(const char* origin, start_replay(has_snapshot));
    TDB_ASSIGN(permit_, request_.acquire_permit(server_.runtime, *server_.verification_permits));
    TDB_TRY(check_earlier_history());
    TDB_ASSIGN(const txn::AccountContents stored, scan_and_replay());
    TDB_TRY(compare_contents(stored, replay_->get_contents()));
    const engine::Snapshot snapshot = replay_->get_snapshot();
    TDB_TRY(check_replayed_data(snapshot));
    TDB_ASSIGN(json::array databases, describe_databases(stored, snapshot));
    for (json::value& database : databases) {
      json::object& fields = database.as_object();
      const auto first = first_positions_.find(static_cast<DatabaseId>(get_number(fields, "id")));
      fields["first_verified_position"] =
          first == first_positions_.end() ? 1 : to_number(first->second);
    }
    return json::object{{"origin", origin},
                        {"replayed_commits", commit_count_},
                        {"sequence", to_number(stored.head.sequence)},
                        {"hash", fmt::format("{:016x}", stored.head.hash)},
                        {"databases", std::move(databases)}};
  }

  // Checks the retained commits that the replay's starting point already reflects.
  Result<void> check_earlier_history() {
    TDB_ASSIGN(const txn::AccountContents retained, copy_.account->get_contents());
    for (const txn::DatabaseStatus& database : retained.databases) {
      TDB_ASSIGN(first_positions_[database.id], is_discarded(database)
                                                    ? database.oldest_position
                                                    : history_.find_oldest_position(database));
    }
    for (const txn::DatabaseStatus& database : replay_->get_contents().databases) {
      if (const LogPosition first = first_positions_[database.id]; first <= database.position) {
        TDB_ASSIGN(const auto reader, history_.open_log(database.id, first));
        TDB_TRY(replay_->check_earlier_log(database.id, *reader, [this](const auto& record) {
          count_commit(record.header);
          return request_.check_connected();
        }));
      }
    }
    history_pin_.reset();
    return {};
  }

  void count_commit(const changelog::RecordHeader& header) {
    commit_count_ += header.ends_commit() ? 1 : 0;
  }

  // Returns the copy's contents, which a full scan has confirmed, with the replay at that sequence.
  // The replay starts during the scan, whose sequence cannot be below the one applied now.
  Result<txn::AccountContents> scan_and_replay() {
    const Sequence applied = copy_.account->get_progress().applied;
    Result<txn::AccountContents> stored = txn::AccountContents();
    TaskGroup scanner(server_.runtime);
    scanner.spawn_thread("verify", [&] { stored = copy_.account->verify_contents(); });
    const Result<void> replayed = replay_through(applied);
    scanner.join();
    has_scanned_copy_ = true;
    // Damage that one side finds quarantines the copy, which gives the other side a lesser error.
    if (!replayed.has_error(ErrorCode::kCorruption)) {
      TDB_TRY(stored);
    }
    TDB_TRY(replayed);
    TDB_TRY(replay_through(stored->head.sequence));
    feed_.reset();
    return stored;
  }

  Result<void> replay_through(Sequence sequence) {
    return feed_->feed_commits(sequence, [this](std::string_view records) -> Result<void> {
      TDB_TRY(request_.check_connected());
      for (std::string_view rest = records; !rest.empty();) {
        count_commit(changelog::take_record(rest).header);
      }
      return replay_->apply_records(records);
    });
  }

  // The checksums cover the indexes, so the replay's indexes stand for the copy's.
  Result<void> check_replayed_data(const engine::Snapshot& snapshot) {
    Result<txn::AccountContents> scanned = txn::AccountContents();
    TaskGroup scanner(server_.runtime);
    scanner.spawn_thread("verify", [&] { scanned = replay_->verify_contents(); });
    TDB_ASSIGN(const auto databases, sql::list_databases(snapshot));
    for (const sql::DatabaseName& database : databases) {
      TDB_TRY(request_.check_connected());
      TDB_TRY(sql::check_indexes(snapshot, database.id));
    }
    scanner.join();
    TDB_TRY(scanned);
    return {};
  }

  // Returns the name of the starting point.
  Result<const char*> start_replay(bool has_snapshot) {
    if (has_snapshot) {
      TDB_ASSIGN(const Sequence sequence, receive_snapshot());
      const Result<void> result = open_replay(upload_->get_directory(), sequence);
      if (result.has_error(ErrorCode::kNotFound)) {
        TDB_ASSIGN(replay_, server_.store.open_replay(history_, upload_->get_directory()));
        TDB_TRY(check_replayed_data(replay_->get_snapshot()));
        return make_error(ErrorCode::kNotFound, "the snapshot is intact, but {}",
                          result.error().message);
      }
      TDB_TRY(result);
      return "snapshot";
    }
    if (const Result<void> result = open_replay("", Sequence{0});
        !result.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(result);
      return "empty";
    }
    TDB_ASSIGN(snapshot_, copy_.account->create_snapshot());
    TDB_TRY(open_replay(snapshot_->get_directory(), snapshot_->get_contents().head.sequence));
    return "fresh_snapshot";
  }

  Result<void> open_replay(const std::string& snapshot_directory, Sequence sequence) {
    TDB_ASSIGN(feed_, upload_ ? CommitFeed::open_after_snapshot(history_, sequence)
                              : CommitFeed::open(history_, sequence));
    txn::RecordExpander* source = &history_;
    if (snapshot_directory.empty()) {
      TDB_ASSIGN(const txn::AccountContents contents, copy_.account->get_contents());
      source = &filter_.emplace(history_, contents);
    }
    TDB_ASSIGN(replay_, server_.store.open_replay(*source, snapshot_directory));
    return {};
  }

  Result<Sequence> receive_snapshot() {
    TDB_ASSIGN(const SnapshotManifest manifest, upload_.emplace(server_).receive_files(request_));
    // A standby may be slightly behind the owner's snapshot.
    const Sequence awaited = copy_.status.serving ? copy_.account->get_progress().sequenced.sequence
                                                  : manifest.head.sequence;
    TDB_TRY(copy_.account->wait_until_applied(std::min(awaited, manifest.head.sequence),
                                              server_.runtime.now() + kOperationTimeout));
    // The replay reports missing or damaged history.
    if (const Result<void> result = check_history_continues(history_, manifest.head);
        result.has_error(ErrorCode::kInvalidArgument)) {
      return result.error();
    }
    return manifest.head.sequence;
  }

  const ServerParts& server_;
  Request& request_;
  const LocalCopy copy_;
  archive::AccountHistory history_;
  Permit permit_;
  std::optional<UploadedSnapshot> upload_;
  std::unique_ptr<txn::FileSnapshot> snapshot_;
  std::optional<CommitFeed> feed_;
  std::optional<DiscardedDatabaseFilter> filter_;
  std::unique_ptr<txn::Replay> replay_;
  std::unique_ptr<txn::RetentionPin> history_pin_;
  std::map<DatabaseId, LogPosition> first_positions_;
  std::uint64_t commit_count_ = 0;
  bool has_scanned_copy_ = false;
};

}  // namespace

OperationResult verify_copy(const ServerParts& server, Request& request) {
  TDB_ASSIGN(LocalCopy copy, get_local_copy(server, get_text(request.get_parameters(), "account")));
  if (const std::optional<Error> reason = copy.account->get_quarantine_reason()) {
    return make_error(ErrorCode::kCorruption, "the copy is quarantined: {}", reason->message);
  }
  return Verification(server, request, std::move(copy))
      .run(get_flag(request.get_parameters(), "has_snapshot"));
}

OperationResult get_history_head(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_local_copy(server, get_text(request.get_parameters(), "account")));
  TDB_ASSIGN(const txn::AccountContents contents, copy.account->get_contents());
  return json::object{{"sequence", to_number(contents.head.sequence)},
                      {"hash", fmt::format("{:016x}", contents.head.hash)}};
}

OperationResult find_history_hash(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_local_copy(server, get_text(parameters, "account")));
  const Sequence sequence{get_number(parameters, "sequence")};
  TDB_TRY(copy.account->wait_until_applied(sequence, server.runtime.now() + kOperationTimeout));
  TDB_ASSIGN(const changelog::Head head, open_history(server, copy).find_head(sequence));
  return json::object{{"hash", fmt::format("{:016x}", head.hash)}};
}

OperationResult match_snapshot(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_source_copy(server, get_text(parameters, "account")));
  archive::AccountHistory history = open_history(server, copy);
  TDB_ASSIGN(
      const bool is_match,
      is_snapshot_of(
          copy.status.record.id, history, AccountId{get_number(parameters, "snapshot_account_id")},
          {Sequence{get_number(parameters, "sequence")}, get_number(parameters, "hash")}));
  return json::object{{"is_match", is_match}};
}

}  // namespace tenantdb::server
