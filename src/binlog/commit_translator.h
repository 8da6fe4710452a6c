#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "binlog/database_history.h"
#include "binlog/events.h"

namespace tenantdb::binlog {

// Turns each commit of an account into one group of events. The events depend only on the commit,
// so every copy and the archive give the same bytes. Used by one task, in the order of the commits.
class CommitTranslator {
 public:
  using EventSink = absl::FunctionRef<Result<void>(const Event&)>;

  CommitTranslator(archive::AccountHistory& history, sql::BinlogSource source)
      : history_(history), source_(source) {}

  // `records` are all those of one sequence.
  Result<void> translate_commit(std::string_view records, EventSink sink);

 private:
  class Translation;

  // These throw SqlError.
  const std::string& get_database_name(DatabaseId database);
  const std::string& get_main_definer();
  // Returns null if `space` holds no rows of a visible table.
  const sql::Table* find_table(const changelog::RecordHeader& header, SpaceId space);
  // Call it for a commit that has changed the catalog of `database`.
  void discard_outdated_decoder(DatabaseId database, Sequence sequence);

  archive::AccountHistory& history_;
  const sql::BinlogSource source_;
  absl::flat_hash_map<DatabaseId, std::string> database_names_;
  absl::flat_hash_map<DatabaseId, DatabaseDecoder> decoders_;
  std::optional<std::string> main_definer_;
};

}  // namespace tenantdb::binlog
