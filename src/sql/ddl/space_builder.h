#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "sql/ddl/schema_change.h"
#include "txn/space_watcher.h"

namespace tenantdb::sql {

// Creates new spaces for a table, and fills them from its rows. Methods throw SqlError.
//
// A large table is processed in many small commits, because one large commit would hold up the
// account's other commits, its standby and its moves. No statement can reach the spaces before the
// catalog names them, so the change is still atomic. Until then the catalog lists them as pending,
// and if the statement is cut short the server or the table's next DDL statement drops them.
// Each batch also stores its progress, from which the same statement continues after a move.
class SpaceBuilder {
 public:
  // Of the source's rows.
  static constexpr std::uint64_t kBatchBytes = 256 << 10;

  // Of the source's changes that a build may have to replay.
  static constexpr std::size_t kMaxWaitingChangeBytes = std::size_t{32} << 20;

  struct Progress {
    TableScan scan;
    std::uint64_t copied_row_count = 0;
  };
  using Changes = std::vector<txn::SpaceWatcher::Change>;

  // Requires: `change` has locked the name of `source`.
  SpaceBuilder(SchemaChange& change, const Table& source, const Table& target);

  bool is_batched() const { return is_batched_; }
  const std::vector<SpaceId>& get_spaces() const { return spaces_; }
  Progress& get_progress() { return progress_; }

  // Takes over the spaces and the progress of an interrupted run of this statement. Returns the
  // later changes of the rows that it has read, or nullopt if there is nothing to continue.
  // Afterwards every commit that was sequenced before the call is visible.
  std::optional<Changes> resume_spaces(std::size_t count);
  // Replaces those of an earlier call, which requires is_batched().
  void create_spaces(std::size_t count);
  // Resumes the spaces if no row that they reflect has changed, and otherwise creates them.
  // Requires: writers are excluded.
  const std::vector<SpaceId>& open_spaces(std::size_t count);
  // Commits what `function` writes to the spaces, which must then reflect the source as of
  // `sequence`. Afterwards every commit that was sequenced before the call is visible.
  // Requires: is_batched().
  void run_batch(Sequence sequence, absl::FunctionRef<void(txn::Transaction&)> function);
  // Calls `process_rows` until it has completed the scan. Requires: writers are excluded.
  void fill_spaces(absl::FunctionRef<void(Progress&)> process_rows);
  // Drops the spaces after a failure, if that is possible.
  void discard_spaces();

 private:
  std::uint64_t count_source_bytes(const std::set<SpaceId>& excluded_spaces) const;
  std::uint64_t compute_statement_hash() const;
  void store_progress(txn::Transaction& transaction, Sequence sequence);

  SchemaChange& change_;
  TransactionControl& transactions_;
  const Table& source_;
  const Table& target_;
  bool is_batched_;
  std::vector<SpaceId> spaces_;
  txn::Space progress_space_;  // If is_batched().
  Progress progress_;
};

// Drops the spaces that an earlier statement has left, and records `spaces` instead.
void replace_pending_spaces(txn::Transaction& transaction, const Table& table,
                            const std::vector<SpaceId>& spaces);
// Drops the table's pending spaces, if that is possible. Requires: `change` has locked its name.
void discard_pending_spaces(SchemaChange& change, const Table& table);

}  // namespace tenantdb::sql
