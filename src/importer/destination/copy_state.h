#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string_view>
#include <vector>

#include "importer/source/table_scan.h"

namespace tenantdb::importer {

// As information_schema.tables shows them.
struct TableTimes {
  std::string create_time;
  std::string update_time;
};

struct CopiedTable {
  std::uint64_t definition_hash = 0;
  // DDL on the table after this position invalidates the copy.
  BinlogPosition schema_position;
  // The position at which each range was read, by its first key.
  std::map<RangeKey, BinlogPosition> range_positions;
  // This is not stored: a source that has restarted may have lost commits that its binlog has.
  bool is_compared = false;
  // These are not stored either; see importer/unlogged_writes.h.
  TableTimes times;  // From before the comparison, and after `times_position`.
  BinlogPosition times_position;
  BinlogPosition last_write_position;
  int time_change_count = 0;  // How often `times` changed without a logged write.
  int checksum_mismatch_count = 0;
  std::uint64_t max_bytes = 0;  // The size of the compared rows, plus the growth in the binlog.

  bool has_position_after(const BinlogPosition& end) const;
};

using CopiedTables = std::map<ObjectName, CopiedTable>;

// Records which tables are copied, and how far the binlog is applied to them. It is stored in the
// destination account, so that it commits with the rows. One thread at a time may use it.
class CopyState {
 public:
  static Result<CopyState> load(Connection& destination);

  CopiedTable* find_table(const ObjectName& name);
  bool has_tables() const { return !tables_.empty(); }
  Result<void> add_tables(Connection& destination, CopiedTables tables);
  // Also removes the tables that foreign keys in `schema` connect with a selected one, which itself
  // need not have been copied.
  Result<void> remove_tables(Connection& destination, const Schema& schema,
                             absl::FunctionRef<bool(const Table&)> is_selected);

  const BinlogPosition& get_applied_position() const { return applied_position_; }
  // Commits the connection's open transaction with the position.
  Result<void> commit_position(Connection& destination, const BinlogPosition& position);

 private:
  CopiedTables tables_;
  BinlogPosition applied_position_;
};

}  // namespace tenantdb::importer
