#include "binlog/database_history.h"

#include <algorithm>

#include "base/task.h"

namespace tenantdb::binlog {
namespace {

Result<void> load_catalog_images(archive::AccountHistory& history, DatabaseDecoder& decoder,
                                 const changelog::RecordHeader& header, LogPosition first) {
  TDB_ASSIGN(const bool is_needed, decoder.changes->needs_catalog_images(header.sequence));
  if (!is_needed) {
    return {};
  }
  // The engine may publish a commit before the change log does.
  TDB_TRY(history.get_account().wait_until_applied(decoder.last_sequence, kNoDeadline));
  TDB_ASSIGN(const auto reader, history.open_log(header.database, first));
  while (true) {
    TDB_ASSIGN(const auto record, reader->read_next());
    if (!record || record->header.sequence > decoder.last_sequence) {
      return {};
    }
    TDB_TRY(record->visit_mutations([&](const changelog::Mutation& mutation) -> Result<void> {
      const auto& image = mutation.before ? mutation.before : mutation.after;
      if (mutation.kind != changelog::Mutation::Kind::kWrite ||
          mutation.space != txn::kCatalogSpace || !image) {
        return {};
      }
      return decoder.changes->add_catalog_image(mutation.key, *image);
    }));
    yield_if_due();
  }
}

Result<std::optional<std::string>> find_live_name(const engine::Snapshot& snapshot,
                                                  DatabaseId database) {
  TDB_ASSIGN(const auto names, sql::list_databases(snapshot));
  const auto match = std::ranges::find(names, database, &sql::DatabaseName::id);
  return match != names.end() ? std::optional(match->name) : std::nullopt;
}

// Requires: `snapshot` lacks the database.
Result<sql::DroppedDatabase> read_drop(archive::AccountHistory& history,
                                       const engine::Snapshot& snapshot, DatabaseId database) {
  TDB_TRY(history.get_account().wait_until_applied(snapshot.get_sequence(), kNoDeadline));
  TDB_ASSIGN(const txn::DatabaseStatus status,
             get_database_status(history.get_account(), database));
  return read_dropped_database(history, status);
}

}  // namespace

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

Result<std::string> find_database_name(archive::AccountHistory& history, DatabaseId database) {
  TDB_ASSIGN(const engine::Snapshot snapshot, history.get_account().get_snapshot());
  TDB_ASSIGN(const std::optional<std::string> name, find_live_name(snapshot, database));
  if (name) {
    return *name;
  }
  TDB_ASSIGN(const sql::DroppedDatabase dropped, read_drop(history, snapshot, database));
  return dropped.name;
}

Result<DatabaseDecoder> open_decoder(archive::AccountHistory& history,
                                     const changelog::RecordHeader& first) {
  TDB_ASSIGN(const engine::Snapshot snapshot, history.get_account().get_snapshot());
  TDB_ASSIGN(const std::optional<std::string> name, find_live_name(snapshot, first.database));
  DatabaseDecoder decoder{.last_sequence = snapshot.get_sequence()};
  LogPosition first_image = first.position;
  if (name) {
    decoder.database_name = *name;
    decoder.changes = sql::ChangeDecoder::create(snapshot, first.database);
  } else {
    TDB_ASSIGN(const sql::DroppedDatabase dropped, read_drop(history, snapshot, first.database));
    decoder.database_name = dropped.name;
    TDB_ASSIGN(decoder.changes, sql::ChangeDecoder::create(dropped, first.database));
    // Versions that were too large for the annotation are only in the commits that wrote them.
    first_image = dropped.table_versions ? first.position : LogPosition{1};
  }
  TDB_TRY(load_catalog_images(history, decoder, first, first_image));
  return decoder;
}

}  // namespace tenantdb::binlog
