#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "changelog/fragment.h"
#include "changelog/record.h"
#include "engine/engine.h"
#include "txn/account.h"
#include "txn/space.h"

namespace tenantdb::txn {

// The end of a run of records, which may lie inside a commit.
struct LogEnd {
  Head head;                     // The last complete commit.
  std::uint32_t part_count = 0;  // Of the incomplete commit after it.
  std::uint64_t hash = 0;        // Of the last record.
  WallTime time;

  changelog::RecordIndex get_next_index() const {
    return {get_successor(head.sequence), part_count};
  }
  void rewind_to(Head new_head) { *this = {new_head, 0, new_head.hash, time}; }
  // Fails with `code` unless the record is the next one of this history.
  Result<void> advance(const changelog::RecordHeader& header, ErrorCode code);
};

using changelog::SpaceTotals;

struct SpaceState {
  SpaceTotals totals;
  std::uint64_t counter = 0;
  Sequence key_count_sequence{};  // No later commit has changed the key count. Not stored.
};

struct DatabaseState {
  LogPosition position{};
  Checksum checksum;
  bool is_dropped = false;
  absl::btree_map<SpaceId, SpaceState> spaces;
};

// What an account's records imply besides its keys and values. It is a function of the records
// alone, so it is stored only with each flush, and redo brings it up to date.
class AccountState {
 public:
  // Checks the record's order, position and checksum. After an error the state is undefined.
  Result<void> apply_record(const changelog::Record& record);

  const LogEnd& get_end() const { return end_; }
  std::uint64_t get_data_bytes() const { return data_bytes_; }
  // The same, with the prefix that the engine stores before each key.
  std::uint64_t count_engine_entry_bytes() const;
  // Rises with each change of a kScheduleSpace, and of the system database's catalog or logins.
  std::uint64_t get_schedule_version() const { return schedule_version_; }
  std::uint64_t count_schedule_keys() const;  // In kScheduleSpace, over all databases.
  // Both return an empty state for an unknown identifier.
  const DatabaseState& get_database(DatabaseId database) const;
  SpaceState get_space(Space space) const;
  // Without the members that describe change logs.
  AccountContents get_contents() const;
  // Compares the totals of every space under `key_prefix` with a scan of `snapshot`; a difference
  // is kCorruption. Suspends.
  Result<void> check_against(const engine::Snapshot& snapshot,
                             std::string_view key_prefix = {}) const;

  // The engine's metadata blob: this state and the change logs' manifest.
  std::string encode_metadata(std::string_view log_manifest) const;
  // An empty `metadata` is that of a new account. `log_manifest` points into it.
  static Result<AccountState> decode_metadata(std::string_view metadata,
                                              std::string_view& log_manifest);

 private:
  void apply_mutation(DatabaseState& database, const changelog::Mutation& mutation,
                      Sequence sequence);
  void apply_staged_writes(DatabaseState& database, const changelog::StagedWrites& writes,
                           Sequence sequence);
  void drop_space(DatabaseState& database, SpaceId space);

  LogEnd end_;
  DatabaseId last_database_{};  // Of the last record.
  std::uint64_t data_bytes_ = 0;
  std::uint64_t schedule_version_ = 0;
  absl::btree_map<DatabaseId, DatabaseState> databases_;
};

// Passes the record's writes and drops to the engine.
Result<void> write_to_engine(const changelog::Record& record, engine::Writer& writer);
// The prefix of the engine keys that a kDropSpace or kDropDatabase mutation removes.
std::string get_dropped_prefix(DatabaseId database, const changelog::Mutation& mutation);

}  // namespace tenantdb::txn
