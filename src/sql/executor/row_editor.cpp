#include "sql/executor/row_editor.h"

#include <algorithm>

#include "sql/binder/column_dependencies.h"
#include "sql/executor/moved_rows.h"
#include "sql/scoped_value.h"
#include "sql/storage_error.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

bool is_invalid_null(Value value, const ColumnDefinition& column) {
  return value.is_null() && !column.type.is_nullable && !column.is_auto_increment;
}

bool is_foreign_key_error(const SqlError& error) {
  return error.number() == ErrorNumber::kRowIsReferenced ||
         error.number() == ErrorNumber::kNoReferencedRow ||
         error.number() == ErrorNumber::kCascadeTooDeep;
}

// Whether the error of an expression would recur with the same inputs.
bool is_value_error(const SqlError& error) {
  using enum ErrorNumber;
  constexpr std::array kOtherErrors{kOutOfMemory, kQueryInterrupted, kConnectionKilled,
                                    kStatementTimeout};
  return dynamic_cast<const StorageError*>(&error) == nullptr &&
         std::ranges::count(kOtherErrors, error.number()) == 0;
}

}  // namespace

Value get_current_timestamp(const Type& type, ConversionContext& context) {
  const Value now = Value::from_datetime(
      truncate_fraction(from_unix_microseconds(context.start_time), type.scale));
  return convert_for_assignment(now, make_temporal_type(TypeId::kTimestamp, type.scale), type, {},
                                context);
}

RowEditor::RowEditor(const WriteTarget& target, Execution& execution, Purpose purpose,
                     const Cascade& cascade)
    : target_(target),
      execution_(execution),
      table_(execution.get_table(target.table)),
      columns_(table_.definition->columns),
      row_(execution.slots.subspan(target.first_slot, columns_.size())),
      writer_(table_, execution),
      moved_rows_(cascade.moved_rows),
      is_cascade_(cascade.depth != 0) {
  if (purpose != Purpose::kCopy && ForeignKeyEnforcer::is_needed(table_, execution.statement())) {
    foreign_keys_ = std::make_unique<ForeignKeyEnforcer>(table_, execution, cascade);
  }
  if (purpose != Purpose::kStatement) return;
  require_table_unused(table_, execution_.statement().invoker);
  if (!table_.triggers.empty() && execution_.statement().runs_triggers)
    triggers_ = std::make_unique<TableTriggers>(table_, execution_);
}

void RowEditor::refresh_virtual_columns() {
  for (const GeneratedColumn& generated : target_.generated_columns) {
    if (generated.is_recomputed)
      compute_generated_column({.column = generated.column, .ignores_warnings = true});
  }
}

TriggerRows RowEditor::run_triggers(TriggerTiming timing, TriggerEvent event,
                                    std::span<const Value> old_row) {
  // OLD has the values that a query of this session would read.
  if (!old_row.empty() && has_triggers(timing, event) &&
      std::ranges::any_of(target_.generated_columns, &GeneratedColumn::is_recomputed)) {
    const std::span<Value> values = execution_.arena->create_array<Value>(row_.size());
    std::ranges::copy(row_, values.begin());
    std::ranges::copy(old_row, row_.begin());
    refresh_virtual_columns();
    std::ranges::swap_ranges(row_, values);
    old_row = values;
  }
  TriggerRows rows{old_row, event == TriggerEvent::kDelete ? std::span<Value>() : row_};
  const ScopedValue accepts_cascades(execution_.accepts_cascades,
                                     is_only_row_use_ && timing == TriggerTiming::kAfter);
  triggers_->run_triggers(timing, event, rows);
  return rows;
}

// As in MariaDB, generated columns and defaults read a deferred NULL as the implicit default.
void RowEditor::run_with_implicit_defaults(absl::FunctionRef<void()> function) {
  absl::InlinedVector<std::size_t, 8> null_columns;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const ColumnDefinition& column = columns_[index];
    if (!row_[index].is_null() || column.type.is_nullable || column.is_generated()) continue;
    null_columns.push_back(index);
    row_[index] = std::ranges::count(null_enum_columns_, index) != 0
                      ? Value::from_unsigned(0)  // The empty string, not the first member.
                      : get_implicit_default(column.type);
  }
  function();
  for (const std::size_t index : null_columns) row_[index] = {};
}

TriggerRows RowEditor::run_before_triggers(TriggerEvent event, std::span<const Value> old_row,
                                           std::span<const std::uint32_t> omitted_columns) {
  if (triggers_->reads_generated_columns(TriggerTiming::kBefore, event))
    run_with_implicit_defaults([this] { compute_generated_columns(); });
  TriggerRows rows = run_triggers(TriggerTiming::kBefore, event, old_row);
  const ScopedValue checks_nulls(defers_nulls_, false);
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const ColumnDefinition& column = columns_[index];
    if (!is_invalid_null(row_[index], column) || column.is_generated()) continue;
    const bool is_missing = column.default_kind == DefaultKind::kNone &&
                            std::ranges::count(omitted_columns, index) != 0 &&
                            std::ranges::count(rows.assigned_columns, index) == 0;
    if (is_missing) rejects_nulls_ = false;  // After such a column, MariaDB only warns of NULL.
    if (is_missing && column.type.id != TypeId::kTimestamp) {
      report_missing_default(column);
      row_[index] = get_implicit_default(column.type);
    } else {
      row_[index] = replace_null(column);
    }
  }
  return rows;
}

void RowEditor::update_timestamps(std::span<const ColumnAssignment> assignments) {
  for (std::uint32_t column = 0; column < columns_.size(); ++column) {
    if (columns_[column].updates_to_current_timestamp &&
        std::ranges::count(assignments, column, &ColumnAssignment::column) == 0) {
      row_[column] = get_current_timestamp(columns_[column].type, execution_);
    }
  }
}

void RowEditor::reset_row(bool marks_missing_values) {
  defers_nulls_ = has_before_write_triggers();
  marks_missing_values_ = marks_missing_values && defers_nulls_;
  null_enum_columns_.clear();
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const ColumnDefinition& column = columns_[index];
    const bool has_constant = column.default_kind == DefaultKind::kValue || column.type.is_nullable;
    row_[index] = has_constant ? column.default_value.get() : get_missing_value(column);
  }
  for (const std::uint32_t column : target_.early_default_columns) assign_default(column);
}

void RowEditor::load_row(std::span<const Value> stored_values) {
  defers_nulls_ = has_before_write_triggers();
  marks_missing_values_ = false;
  null_enum_columns_.clear();
  std::ranges::copy(stored_values, row_.begin());
}

Value RowEditor::get_missing_value(const ColumnDefinition& column) const {
  return marks_missing_values_ && column.lacks_default() && !column.is_auto_increment &&
                 !column.is_generated()
             ? Value()
             : get_implicit_default(column.type);
}

void RowEditor::report_missing_default(const ColumnDefinition& column) {
  execution_.warn(ErrorNumber::kNoDefaultForColumn,
                  fmt::format("Field '{}' doesn't have a default value", column.name));
}

void RowEditor::assign_value(std::uint32_t index, Value value, const ExpressionType& type) {
  const ColumnDefinition& column = columns_[index];
  if (column.is_generated()) {
    if (value.is_null()) return;
    execution_.warn(ErrorNumber::kGeneratedColumnValueIgnored,
                    fmt::format("The value specified for generated column '{}' in table '{}' has "
                                "been ignored",
                                column.name, table_.definition->name));
    return;
  }
  if (!value.is_null()) {
    value =
        convert_for_assignment(value, type, column.type, {column.name, row_number_}, execution_);
  } else if (defers_nulls_ && column.type.id == TypeId::kEnum) {
    null_enum_columns_.push_back(index);
  }
  row_[index] = is_invalid_null(value, column) ? replace_null(column) : value;
}

Value RowEditor::replace_null(const ColumnDefinition& column) {
  if (defers_nulls_) return {};
  if (column.type.id == TypeId::kTimestamp) return get_current_timestamp(column.type, execution_);
  std::string message = fmt::format("Column '{}' cannot be null", column.name);
  if (rejects_nulls_) throw SqlError(ErrorNumber::kColumnCannotBeNull, std::move(message));
  execution_.warn(ErrorNumber::kColumnCannotBeNull, std::move(message));
  return get_implicit_default(column.type);
}

void RowEditor::assign_default(std::uint32_t index, bool may_defer_null) {
  const ColumnDefinition& column = columns_[index];
  if (column.default_kind == DefaultKind::kExpression) {
    const Expression& expression = *target_.column_expressions[index];
    Value value;
    const auto evaluate = [&] { value = expression.evaluate(execution_); };
    if (defers_nulls_) {
      run_with_implicit_defaults(evaluate);
    } else {
      evaluate();
    }
    const ScopedValue checks_nulls(defers_nulls_, defers_nulls_ && may_defer_null);
    assign_value(index, value, expression.type());
  } else if (column.default_kind == DefaultKind::kCurrentTimestamp) {
    row_[index] = get_current_timestamp(column.type, execution_);
  } else if (column.default_kind == DefaultKind::kValue || column.type.is_nullable) {
    row_[index] = column.default_value.get();
  } else {
    if (column.lacks_default() && !column.is_auto_increment && column.type.id != TypeId::kEnum)
      report_missing_default(column);
    row_[index] = get_missing_value(column);
  }
}

void RowEditor::assign(const ColumnAssignment& assignment) {
  const std::uint32_t column = assignment.column;
  if (assignment.value) {
    // As in MariaDB, a column that is assigned to itself is not validated again.
    if (get_slot(*assignment.value) == target_.first_slot + column &&
        !columns_[column].is_generated())
      return;
    assign_value(column, assignment.value->evaluate(execution_), assignment.value->type());
  } else {
    assign_default(column, !std::holds_alternative<ModifyPlan>(execution_.plan().body));
  }
}

void RowEditor::apply_assignments(std::span<const ColumnAssignment> assignments) {
  std::vector<Value> old_values;
  if (assignments.size() > 1 && !target_.generated_columns.empty())
    old_values.assign(row_.begin(), row_.end());
  const ScopedValue assigned_row(execution_.assigned_row, {row_, old_values});
  for (const ColumnAssignment& assignment : assignments) assign(assignment);
}

void RowEditor::compute_generated_column(const GeneratedColumn& generated) {
  Diagnostics ignored_warnings;
  const ScopedValue diagnostics(execution_.diagnostics, generated.ignores_warnings
                                                            ? &ignored_warnings
                                                            : execution_.diagnostics);
  const ScopedValue strictness(execution_.are_warnings_errors,
                               execution_.are_warnings_errors && !generated.ignores_warnings);
  const Expression& expression = *target_.column_expressions[generated.column];
  const ColumnDefinition& column = columns_[generated.column];
  row_[generated.column] =
      convert_for_assignment(expression.evaluate(execution_), expression.type(), column.type,
                             {column.name, row_number_}, execution_);
}

void RowEditor::compute_generated_columns() {
  for (const GeneratedColumn& generated : target_.generated_columns)
    compute_generated_column(validates_virtual_columns_ ? GeneratedColumn{generated.column}
                                                        : generated);
}

Value RowEditor::try_generated_column(const GeneratedColumn& generated) {
  const Value stored_value = row_[generated.column];
  try {
    compute_generated_column(generated);
  } catch (const SqlError& error) {
    if (!is_value_error(error)) throw;
  }
  return std::exchange(row_[generated.column], stored_value);
}

bool RowEditor::is_result_of_any_mode(std::uint32_t column) {
  constexpr std::uint64_t kFlags = SqlMode::kStrictTransTables | SqlMode::kNoZeroInDate |
                                   SqlMode::kNoZeroDate | SqlMode::kAllowInvalidDates;
  // Enumerates the subsets of kFlags.
  for (std::uint64_t flags = kFlags;; flags = (flags - 1) & kFlags) {
    const ScopedValue mode(execution_.sql_mode, SqlMode{flags});
    const Value result = try_generated_column({.column = column, .ignores_warnings = true});
    if (are_identical(result, row_[column])) return true;
    if (flags == 0) return false;
  }
}

void RowEditor::recompute_generated_columns() {
  const ScopedValue strictness(execution_.are_warnings_errors, true);
  for (const GeneratedColumn& generated : target_.generated_columns) {
    bool has_used_current_date = false;
    const ScopedValue date_use(execution_.has_used_current_date, &has_used_current_date);
    const Value result = try_generated_column(generated);
    Value& value = row_[generated.column];
    if (!are_identical(result, value) && !has_used_current_date &&
        !is_result_of_any_mode(generated.column)) {
      value = result;
    }
  }
}

void RowEditor::validate_conflicting_row(std::span<const Value> existing_row) {
  if (target_.generated_columns.empty()) return;
  validates_virtual_columns_ = true;
  const std::vector<Value> new_row(row_.begin(), row_.end());
  std::ranges::copy(existing_row, row_.begin());
  for (const GeneratedColumn& generated : target_.generated_columns) {
    const std::uint32_t column = generated.column;
    compute_generated_column({.column = column, .ignores_warnings = true});
    // A value that an earlier release has computed differently must not block its row.
    if (are_identical(existing_row[column], row_[column])) compute_generated_column({column});
    row_[column] = existing_row[column];
  }
  std::ranges::copy(new_row, row_.begin());
}

void RowEditor::propagate_generated_id() {
  for (const GeneratedColumn& generated : target_.generated_columns) {
    if (generated.reads_auto_increment) compute_generated_column(generated);
  }
}

bool RowEditor::is_enforced(const CheckRule& check) const {
  return check.is_of_view || execution_.statement().enforces_checks;
}

bool RowEditor::is_violated(const CheckRule& check) {
  const Value result = check.condition->evaluate(execution_);
  return result.is_null() ? check.is_of_view
                          : !to_boolean(result, check.condition->type(), execution_);
}

const CheckRule* RowEditor::find_violated_check() {
  for (const CheckRule& check : target_.checks) {
    if (is_violated(check)) return &check;
  }
  return nullptr;
}

void RowEditor::report_violation(const CheckRule& check) {
  if (check.is_of_view) {
    return report({ErrorNumber::kCheckOptionFailed,
                   fmt::format("CHECK OPTION failed for view `{}`", check.name)});
  }
  const SqlError error(ErrorNumber::kConstraintFailed,
                       fmt::format("CONSTRAINT `{}` failed for `{}`.`{}`", check.name,
                                   table_.database_name, table_.definition->name));
  if (rejects_failed_checks_) throw SqlError(error);
  report(error);
}

bool RowEditor::complete_row() {
  compute_generated_columns();
  const auto violated = std::ranges::find_if(target_.checks, [this](const CheckRule& check) {
    return is_enforced(check) && is_violated(check);
  });
  if (violated != target_.checks.end()) report_violation(*violated);
  return violated == target_.checks.end();
}

bool RowEditor::has_changed_input(const Expression& expression,
                                  std::span<const Value> old_row) const {
  return std::ranges::any_of(list_slots(expression), [&](Slot slot) {
    return !are_identical(old_row[slot - target_.first_slot], execution_.slots[slot]);
  });
}

void RowEditor::update_generated_column(const GeneratedColumn& generated,
                                        std::span<const Value> old_row) {
  if (validates_virtual_columns_ && generated.ignores_warnings &&
      has_changed_input(*target_.column_expressions[generated.column], old_row))
    return compute_generated_column({.column = generated.column});
  std::optional<SqlError> failure;
  try {
    return compute_generated_column(generated);
  } catch (const SqlError& error) {
    failure = error;
  }
  const std::uint32_t column = generated.column;
  if (has_changed_input(*target_.column_expressions[column], old_row) ||
      list_session_dependent_columns(*table_.definition).contains(column))
    throw SqlError(*failure);
  // As in MariaDB, strict mode rejects a value that a non-strict write has adjusted.
  compute_generated_column({.column = column, .ignores_warnings = true});
  if (are_identical(old_row[column], row_[column])) throw SqlError(*failure);
  row_[column] = old_row[column];
}

bool RowEditor::complete_updated_row(std::span<const Value> old_row) {
  for (const GeneratedColumn& generated : target_.generated_columns)
    update_generated_column(generated, old_row);
  const auto violated = std::ranges::find_if(target_.checks, [&](const CheckRule& check) {
    return is_enforced(check) && is_violated(check) &&
           (check.text.empty() || has_changed_input(*check.condition, old_row) ||
            is_session_dependent(check.text, *table_.definition));
  });
  if (violated != target_.checks.end()) report_violation(*violated);
  return violated == target_.checks.end();
}

bool RowEditor::store_new_row(std::span<const std::uint32_t> omitted_columns,
                              absl::FunctionRef<bool()> write) {
  if (has_before_write_triggers()) [[unlikely]]
    run_before_triggers(TriggerEvent::kInsert, {}, omitted_columns);
  if (!complete_row() || !write()) return false;
  run_after_triggers(TriggerEvent::kInsert, {});
  return true;
}

RowEditor::InsertOutcome RowEditor::insert_row(
    absl::FunctionRef<std::optional<TableWriter::Conflict>()> prepare) {
  InsertOutcome outcome;
  const auto write = [&] {
    outcome.conflict = prepare();
    if (outcome.conflict) return false;
    outcome.conflict = writer_.insert_row(row_, [&](std::uint32_t index) {
      if (foreign_keys_) foreign_keys_->lock_parents(index, {}, row_);
    });
    return !outcome.conflict;
  };
  outcome.is_inserted = write_with_foreign_keys(write, {}, row_);
  return outcome;
}

RowEditor::UpdateOutcome RowEditor::update_row(const StoredRow& old_row,
                                               std::span<const ColumnAssignment> assignments) {
  const UpdateOutcome outcome = write_updated_row(old_row, assignments);
  if (triggers_ && outcome == UpdateOutcome::kUnchanged) refresh_virtual_columns();
  // As in MariaDB, UPDATE IGNORE also runs them for a row that a key has rejected.
  if (outcome == UpdateOutcome::kRejected
          ? std::holds_alternative<ModifyPlan>(execution_.plan().body)
          : outcome != UpdateOutcome::kSkipped)
    run_after_triggers(TriggerEvent::kUpdate, old_row.values);
  return outcome;
}

RowEditor::UpdateOutcome RowEditor::write_updated_row(
    const StoredRow& old_row, std::span<const ColumnAssignment> assignments) {
  const bool has_before_triggers = has_triggers(TriggerTiming::kBefore, TriggerEvent::kUpdate);
  TriggerRows trigger_rows;
  if (has_before_write_triggers()) [[unlikely]] {
    if (has_before_triggers) update_timestamps(assignments);
    trigger_rows = run_before_triggers(TriggerEvent::kUpdate, old_row.values);
  }
  const std::optional<std::uint32_t> counter_column = target_.auto_increment_column;
  if (counter_column && row_[*counter_column].is_null() &&
      !columns_[*counter_column].type.is_nullable) {
    const ScopedValue checks_nulls(defers_nulls_, false);
    row_[*counter_column] = replace_null(columns_[*counter_column]);
  }
  const auto is_changed = [&](std::uint32_t column) {
    return !are_identical(old_row.values[column], row_[column]);
  };
  if (std::ranges::none_of(assignments, is_changed, &ColumnAssignment::column) &&
      std::ranges::none_of(trigger_rows.assigned_columns, is_changed)) {
    for (const CheckRule& check : target_.checks) {
      if (!check.is_of_view || !is_violated(check)) continue;
      report_violation(check);
      return UpdateOutcome::kSkipped;
    }
    return UpdateOutcome::kUnchanged;
  }
  if (!has_before_triggers) update_timestamps(assignments);
  if (!complete_updated_row(old_row.values)) return UpdateOutcome::kSkipped;
  if (!overwrite_row(old_row)) return UpdateOutcome::kRejected;
  if (counter_column && is_changed(*counter_column)) raise_auto_increment();
  return UpdateOutcome::kChanged;
}

bool RowEditor::replace_row(const StoredRow& old_row) {
  return complete_updated_row(old_row.values) && overwrite_row(old_row);
}

// A duplicate makes UPDATE IGNORE skip the row, whether or not its other new keys are absent. If
// the row can be its own parent, a replay would lock such a key in the parent's check.
bool RowEditor::releases_unused_keys() const {
  const TableDefinition& definition = *table_.definition;
  return execution_.plan().is_ignore &&
         std::holds_alternative<ModifyPlan>(execution_.plan().body) && !is_cascade_ &&
         !table_.is_temporary() &&
         std::ranges::count(definition.foreign_keys, definition.name,
                            &ForeignKeyDefinition::parent_table) == 0;
}

bool RowEditor::overwrite_row(const StoredRow& old_row) {
  bool has_conflict = false;
  const auto write = [&] {
    const auto conflict = writer_.update_row(old_row, row_, [&](std::uint32_t index) {
      if (foreign_keys_) foreign_keys_->lock_parents(index, old_row.values, row_);
    });
    if (conflict) report(writer_.make_duplicate_error(*conflict, row_));
    has_conflict = conflict.has_value();
    return !has_conflict;
  };
  const bool is_optional = releases_unused_keys();
  if (is_optional) writer_.transaction().begin_optional_insert();
  const bool is_written = write_with_foreign_keys(write, old_row.values, row_);
  if (is_optional) get_or_throw(writer_.transaction().end_optional_insert(!has_conflict));
  if (!is_written) return false;
  if (moved_rows_ != nullptr) moved_rows_->record_move(table_, old_row.key, writer_.get_row_key());
  return true;
}

bool RowEditor::delete_row(const StoredRow& row) {
  const auto write = [&] {
    writer_.delete_row(row);
    return true;
  };
  if (triggers_) run_triggers(TriggerTiming::kBefore, TriggerEvent::kDelete, row.values);
  if (!write_with_foreign_keys(write, row.values, {})) return false;
  run_after_triggers(TriggerEvent::kDelete, row.values);
  return true;
}

bool RowEditor::write_with_foreign_keys(absl::FunctionRef<bool()> write,
                                        std::span<const Value> old_row,
                                        std::span<const Value> new_row) {
  const Execution* const invoker = execution_.statement().invoker;
  if (!foreign_keys_ && invoker == nullptr) return write();
  require_table_unused(table_, invoker, is_cascade_);
  const bool is_ignore = execution_.plan().is_ignore;
  txn::Transaction& transaction = writer_.transaction();
  const std::uint64_t mark = transaction.get_write_mark();
  const std::size_t move_count = moved_rows_ != nullptr ? moved_rows_->get_move_count() : 0;
  bool is_written = false;
  std::optional<SqlError> violation;
  try {
    is_written = write();
    if (is_written && foreign_keys_)
      foreign_keys_->enforce(old_row, new_row, writer_.get_row_key());
  } catch (const SqlError& error) {
    if (!is_ignore || !is_foreign_key_error(error)) {
      // A handler may let the invoker continue. As in MariaDB, the earlier rows then stay.
      if (invoker != nullptr && dynamic_cast<const StorageError*>(&error) == nullptr) {
        get_or_throw(transaction.undo_writes(mark));
      }
      throw;
    }
    violation = error;
  }
  if (violation) {
    get_or_throw(transaction.undo_writes(mark));
    if (moved_rows_ != nullptr) moved_rows_->undo_moves(move_count);
    report(*violation);
  }

  return is_written && !violation;
}

void RowEditor::report(const SqlError& error) {
  if (!execution_.plan().is_ignore) throw error;
  execution_.diagnostics->add(Severity::kWarning, error.number(), error.message());
}

void RowEditor::raise_auto_increment() {
  const std::uint32_t column = *target_.auto_increment_column;
  if (row_[column].is_null()) return;
  const __int128 value =
      to_integer(row_[column], ExpressionType(columns_[column].type), execution_);
  if (value <= 0) return;
  get_or_throw(writer_.transaction().raise_counter(table_.get_row_space(),
                                                   static_cast<std::uint64_t>(value)));
}

}  // namespace tenantdb::sql
