#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "sql/executor/foreign_keys.h"
#include "sql/executor/table_triggers.h"
#include "sql/executor/table_writer.h"

namespace tenantdb::sql {

// The value of DEFAULT CURRENT_TIMESTAMP for a column of `type`.
Value get_current_timestamp(const Type& type, ConversionContext& context);

// Builds rows of a write target in its slots, with MySQL's conversions, defaults and constraints,
// and writes them. Statements, cascades and table copies all change rows through this class.
// It runs the triggers, so each row passes one sequence: BEFORE triggers, replacement of NULL,
// generated columns and checks, the write with its foreign keys, AFTER triggers.
// With IGNORE, a violated constraint is a warning and the row is skipped.
class RowEditor {
 public:
  enum class Purpose : std::uint8_t {
    kStatement,  // The statement names the table. Only these writes run triggers.
    kIndirect,   // Such as a cascade.
    kCopy,       // It also ignores foreign keys.
  };
  enum class UpdateOutcome : std::uint8_t {
    kChanged,
    kUnchanged,
    kSkipped,   // IGNORE has skipped the row for a check.
    kRejected,  // Likewise, for a unique or a foreign key.
  };

  struct InsertOutcome {
    bool is_inserted = false;
    std::optional<TableWriter::Conflict> conflict;  // Left to the caller.
  };

  RowEditor(const WriteTarget& target, Execution& execution, Purpose purpose,
            const Cascade& cascade = {});

  std::span<Value> row() { return row_; }
  TableWriter& writer() { return writer_; }
  bool has_triggers(TriggerTiming timing, TriggerEvent event) const {
    return triggers_ && triggers_->has_triggers(timing, event);
  }
  // In MariaDB, a trigger of either event defers the NULL checks of both.
  bool has_before_write_triggers() const {
    return has_triggers(TriggerTiming::kBefore, TriggerEvent::kInsert) ||
           has_triggers(TriggerTiming::kBefore, TriggerEvent::kUpdate);
  }

  // Lets the statements of AFTER triggers cascade into the table. Requires: the statement holds no
  // other row, or cursor, that such a cascade would make stale.
  void accept_cascades() { is_only_row_use_ = execution_.plan().tables.size() == 1; }

  // Counts a row, for messages.
  void begin_row() { ++row_number_; }
  void begin_row(std::uint64_t row_number) { row_number_ = row_number; }
  // Makes NULL in a NOT NULL column an error in every mode, as in an INSERT of one row.
  void reject_nulls(bool rejects_nulls = true) { rejects_nulls_ = rejects_nulls; }
  // In a single-row INSERT, IGNORE does not cover CHECK constraints.
  void reject_failed_checks() { rejects_failed_checks_ = true; }
  // For the row that an upsert or REPLACE conflicts with. As in MariaDB, this reports the warnings
  // of its generated columns, and from then on those of all VIRTUAL columns.
  void validate_conflicting_row(std::span<const Value> existing_row);

  // One of these starts each row. With has_before_write_triggers(), assignments then keep NULL
  // in a NOT NULL column.

  // Sets each column to its constant default, or else to its implicit default. With
  // `marks_missing_values`, BEFORE triggers read NULL instead of an implicit default.
  void reset_row(bool marks_missing_values = false);
  void load_row(std::span<const Value> stored_values);
  bool defers_nulls() const { return defers_nulls_; }

  // NULL is kept in an auto-increment column.
  void assign_value(std::uint32_t column, Value value, const ExpressionType& type);
  // As in MariaDB, a BEFORE trigger may repair a default expression's invalid NULL only with
  // `may_defer_null`, which is for the keyword DEFAULT in an insert.
  void assign_default(std::uint32_t column, bool may_defer_null = false);
  void assign(const ColumnAssignment& assignment);
  // For an existing row, whose generated columns keep their values meanwhile.
  void apply_assignments(std::span<const ColumnAssignment> assignments);

  void compute_generated_columns();
  // For a stored row. A column keeps its value if that depends on the date of the write, if some
  // sql_mode yields it, or if strict mode would reject the new one.
  void recompute_generated_columns();
  // Recomputes the columns that read the auto-increment column, after its value is generated.
  void propagate_generated_id();
  // Returns the first check that the row violates, or null.
  const CheckRule* find_violated_check();
  // Does both. Returns false if IGNORE skips the row for a CHECK.
  bool complete_row();
  // Takes a new row through the whole sequence. `write` calls insert_row(), resolves its conflicts,
  // and returns whether the row is stored. The statement does not assign `omitted_columns`.
  bool store_new_row(std::span<const std::uint32_t> omitted_columns,
                     absl::FunctionRef<bool()> write);
  // Requires: complete_row(), and for Purpose::kStatement a call from within store_new_row().
  InsertOutcome insert_row() {
    return insert_row([] { return std::optional<TableWriter::Conflict>(); });
  }
  // `prepare` runs first, as a part of the insert, and ends it if it returns a conflict.
  InsertOutcome insert_row(absl::FunctionRef<std::optional<TableWriter::Conflict>()> prepare);
  // Replaces `old_row` by the row in the slots, in which `assignments` have been made.
  UpdateOutcome update_row(const StoredRow& old_row, std::span<const ColumnAssignment> assignments);
  // As update_row(), but without triggers and ON UPDATE CURRENT_TIMESTAMP, as in a cascade.
  // Returns false if IGNORE skips the row.
  bool replace_row(const StoredRow& old_row);
  // Only the write of replace_row(), for a row that is complete.
  bool overwrite_row(const StoredRow& old_row);
  bool delete_row(const StoredRow& row);

  std::optional<StoredRow> read_row(std::string_view row_key) {
    return writer_.read_row(row_key, target_.decoder);
  }
  // Throws the error, or with IGNORE records it as a warning.
  void report(const SqlError& error);
  // Keeps generated values above the one in the row.
  void raise_auto_increment();

 private:
  bool releases_unused_keys() const;
  TriggerRows run_triggers(TriggerTiming timing, TriggerEvent event,
                           std::span<const Value> old_row);
  void run_after_triggers(TriggerEvent event, std::span<const Value> old_row) {
    if (triggers_) [[unlikely]]
      run_triggers(TriggerTiming::kAfter, event, old_row);
  }
  void refresh_virtual_columns();
  void run_with_implicit_defaults(absl::FunctionRef<void()> function);
  // Returns the columns that they have assigned. Requires: has_before_write_triggers().
  TriggerRows run_before_triggers(TriggerEvent event, std::span<const Value> old_row,
                                  std::span<const std::uint32_t> omitted_columns = {});
  UpdateOutcome write_updated_row(const StoredRow& old_row,
                                  std::span<const ColumnAssignment> assignments);
  // Sets the ON UPDATE CURRENT_TIMESTAMP columns that `assignments` lacks.
  void update_timestamps(std::span<const ColumnAssignment> assignments);
  // As complete_row(). A row that an earlier release stored with other function results stays
  // updatable, unless the update changes an input of the expression that now rejects it.
  bool complete_updated_row(std::span<const Value> old_row);
  void update_generated_column(const GeneratedColumn& generated, std::span<const Value> old_row);
  bool has_changed_input(const Expression& expression, std::span<const Value> old_row) const;
  bool is_enforced(const CheckRule& check) const;
  bool is_violated(const CheckRule& check);
  void report_violation(const CheckRule& check);
  void compute_generated_column(const GeneratedColumn& generated);
  // Returns the expression's result, or the row's value if that is invalid. Leaves the row as is.
  Value try_generated_column(const GeneratedColumn& generated);
  bool is_result_of_any_mode(std::uint32_t column);
  Value replace_null(const ColumnDefinition& column);
  Value get_missing_value(const ColumnDefinition& column) const;
  void report_missing_default(const ColumnDefinition& column);
  // Runs `write`, then enforces foreign keys if it returns true. Returns whether the row stays.
  bool write_with_foreign_keys(absl::FunctionRef<bool()> write, std::span<const Value> old_row,
                               std::span<const Value> new_row);

  const WriteTarget& target_;
  Execution& execution_;
  const Table& table_;
  const std::vector<ColumnDefinition>& columns_;
  const std::span<Value> row_;
  TableWriter writer_;
  MovedRows* const moved_rows_;
  const bool is_cascade_;
  std::unique_ptr<ForeignKeyEnforcer> foreign_keys_;
  std::unique_ptr<TableTriggers> triggers_;  // Null unless there are some to run.
  std::uint64_t row_number_ = 0;
  bool is_only_row_use_ = false;
  std::vector<std::uint32_t> null_enum_columns_;  // Of this row, those that were assigned NULL.
  bool defers_nulls_ = false;
  bool marks_missing_values_ = false;
  bool rejects_nulls_ = false;
  bool rejects_failed_checks_ = false;
  bool validates_virtual_columns_ = false;
};

}  // namespace tenantdb::sql
