#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "importer/binlog/continuity.h"
#include "importer/binlog/row_decoder.h"
#include "importer/binlog/stream.h"
#include "importer/context.h"
#include "importer/source/database_references.h"

namespace tenantdb::importer {

// Applies the source's binlog to the copied tables. Whatever it cannot repeat exactly, such as DDL,
// a write in statement format or a row that is missing, removes the affected tables from the state,
// so that they are copied again.
class BinlogApplier {
 public:
  // `continuity` precedes `schema_position`, and that the reading of `schema`. The statements of
  // `control` are the import's own, and are ignored.
  BinlogApplier(ImportContext& context, const Schema& schema, BinlogPosition schema_position,
                BinlogContinuity continuity, Connection& control)
      : context_(context),
        destination_(context.destination.front()),
        schema_(schema),
        schema_position_(std::move(schema_position)),
        continuity_(std::move(continuity)),
        control_(control) {}

  // Applies and commits all events up to `target`, which must lie between two transactions.
  // Fails with kAborted if the binlog may have been reset.
  Result<void> advance_to(const BinlogPosition& target);
  // Whether an applied event may have changed any definition since `schema_position`.
  bool is_schema_outdated() const { return is_schema_outdated_; }

 private:
  struct ExpectedOutcome {
    const Table* table = nullptr;  // Null if the statement's outcome is not checked.
    std::uint64_t row_count = 0;
    bool is_insert = false;
    std::size_t end_offset = 0;  // Of the statement in `batch_`.
  };

  // The state of the unsent batch at a savepoint of the source, or at the start of the group.
  struct Savepoint {
    std::optional<std::string> name;
    std::size_t sent_bytes = 0;
    std::size_t batch_bytes = 0;
    std::size_t outcome_count = 0;
    std::uint64_t last_row_count = 0;
    bool checks_foreign_keys = false;
  };

  Result<void> verify_continuity();
  // Requires: the destination has no open transaction.
  Result<void> create_scratch_tables();
  Result<void> apply_events(const BinlogPosition& target);
  Result<void> apply_statement(const StatementEvent& statement);
  void add_savepoint(std::optional<std::string> name);
  // Removes the later rows from the batch. Returns false if that cannot be done exactly.
  bool try_rollback(const std::optional<std::string>& savepoint_name);
  void map_table(const TableMapEvent& map);
  Result<void> apply_rows(const RowsEvent& rows);
  // Has the tables that foreign keys connect with `parent` compared again.
  void require_group_comparison(const Table& parent);
  // Whether the range of `row` was read before the current event.
  bool needs_event(const Table& table, const RowImage& row) const;
  void add_insert(const Table& table, const RowImage& row);
  void add_generated_check(const Table& table, const RowImage& row);
  // Returns the batch, to which the caller appends the statement.
  std::string& begin_statement(const ExpectedOutcome& expected);
  Result<void> send_batch_if_full();
  Result<void> send_batch();
  // Returns false, with the batch rolled back, unless each statement has its expected outcome.
  Result<bool> try_compound_statement();
  // Slower, but it finds the table whose statement has an unexpected outcome.
  Result<void> send_separate_statements();
  Result<void> commit_batch(const BinlogPosition& position);
  // Returns the error that makes advance_to() start again without `tables`, unless that is empty.
  Result<void> reject_tables(std::set<const Table*> tables, std::string_view reason);
  Result<void> roll_back();

  ImportContext& context_;
  Connection& destination_;
  const Schema& schema_;
  const BinlogPosition schema_position_;
  const BinlogContinuity continuity_;
  TimePoint verification_time_{};
  Connection& control_;
  bool is_schema_outdated_ = false;
  std::optional<BinlogStream> stream_;
  DatabaseReferences references_;
  std::set<const Table*> rejected_tables_;
  // Finding a row in a table without a key takes a scan. So its STORED values are checked in a
  // scratch table, which has the same columns and holds only the last row.
  std::map<const Table*, Table> scratch_tables_;
  // The prepared XA transactions that have not written to the account.
  std::set<std::string> unrelated_xa_ids_;

  // These describe the current group of events.
  std::map<std::uint64_t, RowDecoder> decoders_;
  std::set<const Table*> written_tables_;
  std::vector<Savepoint> savepoints_;

  // These describe the destination's open transaction.
  std::string batch_;
  std::vector<ExpectedOutcome> expected_outcomes_;
  std::size_t sent_bytes_ = 0;
  bool checks_foreign_keys_ = false;
};

}  // namespace tenantdb::importer
