#include <absl/container/flat_hash_map.h>

#include <boost/json/serialize.hpp>

#include "base/sync.h"
#include "base/task_group.h"
#include "server/history/commit_feed.h"
#include "server/history/damaged_copy.h"
#include "server/history/operations.h"
#include "server/units.h"
#include "sql/inspect.h"

namespace tenantdb::server {
namespace {

constexpr std::size_t kOutputBatchBytes = 64 << 10;
constexpr std::size_t kLargeRecordBytes = 1 << 20;
constexpr Duration kFollowCheckInterval = 200ms;
// Lets the commits of a busy account accumulate, so that a follower does not wake for each.
constexpr Duration kFollowBatchDelay = 5ms;
// A client that stops reading must not keep retention, a drop or a move from freeing the disk.
constexpr Duration kMaxPinDuration = 60s;
constexpr Duration kPinCheckInterval = 100ms;
// A pin overrides retention only while a quarter of the disk is usable, or this many bytes.
constexpr std::uint64_t kMinUsableBytesForPin = std::uint64_t{4} << 30;

bool does_pin_endanger_disk(const txn::Store& store, txn::Account& account) {
  const auto disk = store.get_disk_statistics();
  return disk.disk_usable_bytes < std::min(disk.disk_total_bytes / 4, kMinUsableBytesForPin) &&
         account.get_statistics().pinned_excess_bytes > 0;
}

// Keeps an account's retained history until release(), at most for kMaxPinDuration, and until
// does_pin_endanger_disk().
class ExpiringPin {
 public:
  ExpiringPin(Runtime& runtime, const txn::Store& store, txn::Account& account)
      : pin_(account.pin_history(Sequence{0})), tasks_(runtime) {
    tasks_.spawn("history-pin", [this, &runtime, &store, &account] {
      const TimePoint deadline = runtime.now() + kMaxPinDuration;
      while (!released_.wait_until(runtime.now() + kPinCheckInterval) && runtime.now() < deadline &&
             !does_pin_endanger_disk(store, account)) {
      }
      pin_.reset();
    });
  }
  ~ExpiringPin() {
    release();
    tasks_.join();
  }

  void release() { released_.set(); }

 private:
  std::unique_ptr<txn::RetentionPin> pin_;
  Event released_;
  TaskGroup tasks_;
};

json::value encode_image(const std::optional<sql::RowChange::Image>& image) {
  if (!image) {
    return nullptr;
  }
  json::object row;
  for (const auto& [column, value] : *image) {
    row[column] = encode_optional(value);
  }
  return row;
}

// Reads the annotation of the commit that dropped `database`. kNotFound once retention has removed
// it.
Result<sql::DroppedDatabase> read_dropped_database(archive::AccountHistory& history,
                                                   const txn::DatabaseStatus& database) {
  TDB_ASSIGN(const auto reader, history.open_log(database.id, database.position));
  std::optional<sql::DroppedDatabase> dropped;
  while (!dropped) {
    TDB_ASSIGN(const auto record, reader->read_next());
    if (!record) {
      return make_error(ErrorCode::kNotFound, "the database has been dropped: database_id={}",
                        to_number(database.id));
    }
    TDB_TRY(record->visit_mutations([&](const changelog::Mutation& mutation) -> Result<void> {
      if (mutation.kind == changelog::Mutation::Kind::kAnnotation) {
        TDB_ASSIGN(sql::CommitAnnotation annotation, sql::decode_annotation(mutation.annotation));
        dropped = std::move(annotation.dropped_database);
      }
      return {};
    }));
  }
  return std::move(*dropped);
}

Result<txn::DatabaseStatus> get_database_status(txn::Account& account, DatabaseId database) {
  TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
  const auto status = std::ranges::find(contents.databases, database, &txn::DatabaseStatus::id);
  if (status == contents.databases.end()) {
    return make_error(ErrorCode::kNotFound, "no such database: database_id={}",
                      to_number(database));
  }
  return *status;
}

Result<txn::DatabaseStatus> find_database(archive::AccountHistory& history, std::string_view name) {
  txn::Account& account = history.get_account();
  TDB_ASSIGN(const engine::Snapshot snapshot, account.get_snapshot());
  TDB_ASSIGN(const auto names, sql::list_databases(snapshot));
  if (const auto found = std::ranges::find(names, name, &sql::DatabaseName::name);
      found != names.end()) {
    return get_database_status(account, found->id);
  }
  TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
  for (auto status = contents.databases.rbegin(); status != contents.databases.rend(); ++status) {
    // An in-place restore removes a database's name and keys without dropping its identifier.
    const bool is_removed =
        status->is_dropped || (status->id != kSystemDatabase &&
                               std::ranges::count(names, status->id, &sql::DatabaseName::id) == 0);
    if (!is_removed) {
      continue;
    }
    TDB_ASSIGN(const LogPosition oldest, status->oldest_position <= status->position
                                             ? status->oldest_position
                                             : history.find_oldest_position(*status));
    if (oldest <= status->position) {
      TDB_ASSIGN(const sql::DroppedDatabase dropped, read_dropped_database(history, *status));
      if (dropped.name == name) {
        return *status;
      }
    }
  }
  return make_error(ErrorCode::kNotFound, "no such database: name={}", name);
}

// Writes a commit line by line, so that memory does not grow with the commit's size.
class CommitFormatter {
 public:
  CommitFormatter(archive::AccountHistory& history, DatabaseId database, std::string& output)
      : history_(history), account_(history.get_account()), database_(database), output_(output) {}

  Result<void> add_record(const changelog::Record& record) {
    if (!decoder_ || record.header.sequence > decoder_sequence_) {
      TDB_TRY(refresh_decoder(record.header));
    }
    if (last_header_ && last_header_->position != record.header.position) {
      finish_commit();
    }
    if (!last_header_) {
      start_commit(record);
    }
    last_header_ = record.header;
    return record.visit_mutations([this](const auto& mutation) { return add_mutation(mutation); });
  }

  // Requires: all of the commit's records have been added.
  void finish_commit() {
    if (!last_header_) {
      return;
    }
    json::object end{{"checksum", last_header_->checksum.to_string()}};
    if (!statement_.empty()) {
      end["ddl"] = statement_;
    }
    add_line(LogLineKind::kCommitEnd, end);
    last_header_.reset();
    statement_.clear();
  }

 private:
  void add_line(LogLineKind kind, const json::object& fields) {
    output_ += static_cast<char>(kind);
    output_ += json::serialize(fields);
    output_ += '\n';
  }

  Result<void> load_catalog_images(Sequence sequence, LogPosition first) {
    TDB_ASSIGN(const bool is_needed, decoder_->needs_catalog_images(sequence));
    if (!is_needed) {
      return {};
    }
    // The engine may publish a commit before the change log does.
    TDB_TRY(account_.wait_until_applied(decoder_sequence_, kNoDeadline));
    TDB_ASSIGN(const auto reader, history_.open_log(database_, first));
    while (true) {
      TDB_ASSIGN(const auto record, reader->read_next());
      if (!record || record->header.sequence > decoder_sequence_) {
        return {};
      }
      TDB_TRY(record->visit_mutations([this](const changelog::Mutation& mutation) -> Result<void> {
        const auto& image = mutation.before ? mutation.before : mutation.after;
        if (mutation.kind != changelog::Mutation::Kind::kWrite ||
            mutation.space != txn::kCatalogSpace || !image) {
          return {};
        }
        return decoder_->add_catalog_image(mutation.key, *image);
      }));
      yield_if_due();
    }
  }

  Result<void> refresh_decoder(const changelog::RecordHeader& header) {
    TDB_ASSIGN(const engine::Snapshot snapshot, account_.get_snapshot());
    TDB_ASSIGN(const auto databases, sql::list_databases(snapshot));
    for (const sql::DatabaseName& database : databases) {
      database_names_[database.id] = database.name;
    }
    decoder_sequence_ = snapshot.get_sequence();
    if (std::ranges::count(databases, database_, &sql::DatabaseName::id) != 0) {
      decoder_ = sql::ChangeDecoder::create(snapshot, database_);
      return load_catalog_images(header.sequence, header.position);
    }
    TDB_ASSIGN(const txn::DatabaseStatus status, get_database_status(account_, database_));
    TDB_ASSIGN(const sql::DroppedDatabase dropped, read_dropped_database(history_, status));
    database_names_[database_] = dropped.name;
    TDB_ASSIGN(decoder_, sql::ChangeDecoder::create(dropped, database_));
    // Versions that were too large for the annotation are only in the commits that wrote them.
    return load_catalog_images(header.sequence,
                               dropped.table_versions ? header.position : LogPosition{1});
  }

  void start_commit(const changelog::Record& record) {
    json::array names;
    for (const DatabaseId id : record.get_databases()) {
      if (const auto entry = database_names_.find(id); entry != database_names_.end()) {
        names.emplace_back(entry->second);
      } else if (id != kSystemDatabase) {
        names.emplace_back(fmt::format("#dropped-{}", to_number(id)));
      }
    }
    const changelog::RecordHeader& header = record.header;
    add_line(LogLineKind::kCommitStart,
             {{"position", to_number(header.position)},
              {"sequence", to_number(header.sequence)},
              {"transaction_id", fmt::format("{:016x}", to_number(header.transaction_id))},
              {"time", format_time(header.time)},
              {"databases", std::move(names)}});
  }

  Result<void> add_mutation(const changelog::Mutation& mutation) {
    if (mutation.kind == changelog::Mutation::Kind::kAnnotation) {
      TDB_ASSIGN(sql::CommitAnnotation annotation, sql::decode_annotation(mutation.annotation));
      statement_ = std::move(annotation.statement);
    }
    if (mutation.kind != changelog::Mutation::Kind::kWrite) {
      return {};
    }
    TDB_ASSIGN(const auto change, decoder_->decode_mutation(last_header_->sequence, mutation.space,
                                                            mutation.before, mutation.after));
    if (change) {
      const char* operation = !change->before ? "insert" : change->after ? "update" : "delete";
      add_line(LogLineKind::kChange, {{"table", change->table},
                                      {"op", operation},
                                      {"before", encode_image(change->before)},
                                      {"after", encode_image(change->after)}});
    }
    return {};
  }

  archive::AccountHistory& history_;
  txn::Account& account_;
  const DatabaseId database_;
  std::string& output_;
  std::unique_ptr<sql::ChangeDecoder> decoder_;
  Sequence decoder_sequence_{};
  absl::flat_hash_map<DatabaseId, std::string> database_names_;
  std::optional<changelog::RecordHeader> last_header_;  // Of the unfinished commit.
  std::string statement_;
};

// Sends the commits that `reader` has now, except for a remainder that stays in `output`. Returns
// whether they include position `last`.
Result<bool> send_available_commits(const ServerParts& server, changelog::Reader& reader,
                                    CommitFormatter& formatter, LogPosition last,
                                    std::string& output, Request& request) {
  bool has_reached_last = false;
  while (true) {
    TDB_ASSIGN(const auto record, reader.read_next());
    has_reached_last |= record && record->header.position >= last;
    if (!record || record->header.position > last) {
      formatter.finish_commit();
      return has_reached_last;
    }
    Permit permit;
    if (record->bytes.size() > kLargeRecordBytes) {
      TDB_ASSIGN(permit, request.acquire_output_permit(server));
    }
    TDB_TRY(formatter.add_record(*record));
    if (permit != nullptr) {
      TDB_TRY(request.write_large_output(server, std::exchange(output, {})));
    } else if (output.size() >= kOutputBatchBytes) {
      TDB_TRY(request.write_output(std::exchange(output, {})));
    }
    if (has_reached_last && record->header.ends_commit()) {
      formatter.finish_commit();
      return true;  // The next record may be damaged.
    }
    yield_if_due();
  }
}

Result<void> check_database_exists(txn::Account& account, DatabaseId database) {
  TDB_ASSIGN(const engine::Snapshot snapshot, account.get_snapshot());
  TDB_ASSIGN(const auto databases, sql::list_databases(snapshot));
  if (std::ranges::count(databases, database, &sql::DatabaseName::id) == 0) {
    return make_error(ErrorCode::kNotFound, "the database has been dropped");
  }
  return {};
}

}  // namespace

OperationResult find_change_log(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_source_copy(server, get_text(parameters, "account")));
  if (is_last_copy_quarantined(server, copy)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "account={} is quarantined, and its rows cannot be decoded without its table "
                      "definitions; `restore` it as a new account, which has the same change logs",
                      copy.status.record.name);
  }
  archive::AccountHistory history = open_history(server, copy);
  TDB_ASSIGN(txn::DatabaseStatus status, find_database(history, get_text(parameters, "database")));
  // A read of recent commits does not depend on the archive.
  if (!get_flag(parameters, "has_first_position")) {
    TDB_ASSIGN(status.oldest_position, history.find_oldest_position(status));
  }
  return json::object{{"id", to_number(status.id)},
                      {"position", to_number(status.position)},
                      {"oldest_position", to_number(status.oldest_position)}};
}

// Waits for commits up to position "to". A copy that does not own the account, or no longer does,
// sends what it has applied and ends with kNotOwner. A request that continues earlier output has
// that output's "epoch".
OperationResult export_change_log(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_local_copy(server, get_text(parameters, "account")));
  txn::Account& account = *copy.account;
  const auto database = static_cast<DatabaseId>(get_number(parameters, "database_id"));
  const LogPosition last{find_number(parameters, "to").value_or(UINT64_MAX)};
  if (account.is_awaiting_snapshot()) {
    return make_error(ErrorCode::kNotOwner, "the copy is being rebuilt: server={}", server.name);
  }
  // A rejected disk image may end with an unacknowledged commit that the original disk lacks.
  if (copy.status.record.needs_recovery) {
    return make_error(ErrorCode::kNotOwner, "the account needs recovery: account={} server={}",
                      copy.status.record.name, server.name);
  }
  if (const auto epoch = find_number(parameters, "epoch");
      epoch && cluster::is_recovered_between(Epoch{*epoch}, copy.status.record.epoch)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "account={} has been recovered, so commits that were printed may be lost and "
                      "their positions reused: next_position={}",
                      copy.status.record.name, get_number(parameters, "from"));
  }
  request.set_write_timeout(kMaxPinDuration);  // The client resumes once it reads again.
  ExpiringPin pin(server.runtime, server.store, account);
  archive::AccountHistory history = open_history(server, copy);
  TDB_ASSIGN(const auto reader,
             history.open_log(database, LogPosition{get_number(parameters, "from")}));

  std::string output;
  CommitFormatter formatter(history, database, output);
  while (true) {
    const Sequence applied = account.get_progress().applied;
    const Result<bool> is_done =
        send_available_commits(server, *reader, formatter, last, output, request);
    pin.release();
    // What precedes a damaged record is sent too, since the other copy may be damaged there.
    TDB_TRY(request.write_output(std::exchange(output, {})));
    TDB_TRY(is_done);
    if (*is_done) {
      return json::object();
    }
    TDB_TRY(request.check_connected());
    TDB_TRY(get_owned_copy(server, copy.status.record.name));
    if (account.get_progress().applied == applied) {
      TDB_TRY(check_database_exists(account, database));
    }
    // Another error shows in the checks above.
    (void)account.wait_until_applied(get_successor(applied),
                                     server.runtime.now() + kFollowCheckInterval);
    server.runtime.sleep_for(kFollowBatchDelay);
  }
}

}  // namespace tenantdb::server
