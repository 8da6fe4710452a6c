#include "sql/executor/table_maintenance.h"

#include <algorithm>
#include "sql/executor/auto_increment.h"
#include "sql/executor/standalone_editor.h"
#include "sql/storage_error.h"
#include "sql/types/comparison.h"
#include "sql/types/conversion.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

using RowVisitor = absl::FunctionRef<void(std::string_view row_key, std::span<const Value> row)>;

// The caller's lock on the table makes locks on the newest rows unnecessary.
void scan_table(const Table& table, TableScan& scan, Execution& execution, RowVisitor visit) {
  const std::size_t column_count = table.definition->columns.size();
  const auto decoder =
      RowDecoder::for_rows(*table.definition, std::vector<bool>(column_count, true));
  std::vector<Value> row(column_count);
  const auto cursor = execution.get_transaction(table).open_cursor(
      table.get_row_space(), {scan.next_key, {}}, txn::Direction::kForward,
      {.lock = scan.reads_snapshot ? txn::LockMode::kNone : txn::LockMode::kShared});
  for (std::uint64_t byte_count = 0; get_or_throw(cursor->next()); ++scan.row_count) {
    if (byte_count >= scan.max_bytes) {
      scan.next_key = cursor->key();
      return;
    }
    byte_count += cursor->key().size() + cursor->value().size();
    const RowScope scope(execution);
    execution.poll();
    decoder.decode(cursor->value(), row.data(), *execution.arena);
    visit(cursor->key(), row);
  }
  scan.is_complete = true;
}

class RowCopier {
 public:
  RowCopier(const Table& source, const WriteTarget& target,
            std::span<const std::optional<std::uint32_t>> source_columns,
            std::span<const OwnedValue> null_replacements, Execution& execution)
      : source_columns_(source.definition->columns),
        mapping_(source_columns),
        null_replacements_(null_replacements),
        execution_(execution),
        editor_(target, execution, RowEditor::Purpose::kCopy),
        columns_(editor_.writer().table().definition->columns) {
    if (const auto column = target.auto_increment_column) {
      auto_increment_column_ = column;
      // A zero stays a zero in a column that was auto-increment already.
      const std::optional<std::uint32_t> origin = mapping_[*column];
      keeps_counter_values_ = origin && source_columns_[*origin].is_auto_increment;
      is_counter_new_ = !origin;
    }
  }

  // Returns false if IGNORE has skipped the row.
  bool copy_row(std::span<const Value> values, TableScan& scan) {
    const std::uint64_t row_number = scan.row_count + 1;
    editor_.begin_row(row_number);
    editor_.reset_row();
    for (std::uint32_t column = 0; column < columns_.size(); ++column) {
      if (mapping_[column] && !columns_[column].is_generated())
        copy_value(column, values, row_number);
    }
    for (std::uint32_t column = 0; column < columns_.size(); ++column) {
      if (!mapping_[column] && columns_[column].default_kind > DefaultKind::kValue) {
        editor_.assign_default(column);
      }
    }
    if (scan.keeps_unfit_generated_values) {
      for (std::uint32_t column = 0; column < columns_.size(); ++column) {
        if (columns_[column].is_generated()) editor_.row()[column] = values[*mapping_[column]];
      }
      editor_.recompute_generated_columns();
    } else if (!editor_.complete_row()) {
      return false;
    }
    for (std::uint32_t column = 0; column < columns_.size(); ++column) {
      scan.has_changed_generated_value |=
          columns_[column].is_generated() && mapping_[column] &&
          !are_identical(values[*mapping_[column]], editor_.row()[column]);
    }
    if (auto_increment_column_ && !keeps_counter_values_) {
      // One value at a time, so that the batches of a copy leave no gaps.
      AutoIncrement(editor_, *auto_increment_column_, 1, execution_).fill_row(is_counter_new_);
    }
    if (const auto conflict = editor_.insert_row().conflict) {
      if (!execution_.plan().is_ignore)
        throw editor_.writer().make_duplicate_error(*conflict, editor_.row());
      const Table& table = editor_.writer().table();
      if (table.child_tables.empty() || !execution_.statement().checks_foreign_keys) return false;
      throw_error(
          ErrorNumber::kReferencedRowsDropped,
          "Cannot delete rows from '{}': a foreign key constraint of table '{}' references it",
          table.definition->name, table.child_tables.front().name);
    }
    if (auto_increment_column_) editor_.raise_auto_increment();
    return true;
  }

 private:
  void warn_truncated(const ColumnDefinition& column) const {
    execution_.warn(ErrorNumber::kDataTruncated,
                    fmt::format("Data truncated for column '{}'", column.name));
  }

  // An assignment rounds these values silently, or takes a part of them. A copy reports the loss.
  std::optional<TypedValue> read_for_copy(Value value, const ExpressionType& type,
                                          const ColumnDefinition& target) const {
    const auto is_text = [](const Type& other) {
      return other.is_string() && !other.has_members() && !other.is_uuid();
    };
    if (value.is_null()) return std::nullopt;
    if (is_text(type) && target.type.is_integer()) {
      const __int128 number = to_integer(value, type, execution_);
      return TypedValue{make_integer_value(number, number > 0),
                        make_integer_type(TypeId::kBigInt, number > 0)};
    }
    if (type.is_floating() && is_text(target.type)) {
      return TypedValue{
          Value::from_string(to_text(value, type, execution_)),
          make_string_type(TypeId::kLongText, get_default_collation(Charset::kUtf8mb4))};
    }
    if ((type.is_temporal() && target.type.id == TypeId::kYear) ||
        (type.id == TypeId::kYear && value.as_wide_integer() != 0 && target.type.is_temporal() &&
         target.type.id != TypeId::kTime)) {
      execution_.warn(ErrorNumber::kTruncatedWrongValue,
                      fmt::format("Incorrect value: '{}' for column '{}'",
                                  to_text(value, type, execution_), target.name));
      if (type.id == TypeId::kYear)
        return TypedValue{Value::from_integer(0), make_integer_type(TypeId::kInt)};
    }
    return std::nullopt;
  }

  void copy_value(std::uint32_t column, std::span<const Value> values, std::uint64_t row_number) {
    const Value value = values[*mapping_[column]];
    const ExpressionType source_type(source_columns_[*mapping_[column]].type);
    const ColumnDefinition& target = columns_[column];
    if (value.is_null() && !target.type.is_nullable &&
        (!target.is_auto_increment || keeps_counter_values_) &&
        target.type.id != TypeId::kTimestamp) {
      const Value replacement = null_replacements_[column].get();
      if (!target.is_auto_increment || replacement.is_null()) warn_truncated(target);
      editor_.row()[column] = !replacement.is_null()            ? replacement
                              : target.type.id == TypeId::kEnum ? Value::from_unsigned(0)
                                                                : get_implicit_default(target.type);
    } else if (!value.is_null() && have_same_definition(source_type, target.type)) {
      editor_.row()[column] = value;
    } else if (const std::optional<TypedValue> operand =
                   read_for_copy(value, source_type, target)) {
      editor_.assign_value(column, operand->value, operand->type);
    } else if (!value.is_null() && source_type.id == TypeId::kVarchar &&
               target.type.id == TypeId::kVarchar) {
      // Unlike an assignment, this does not drop trailing spaces silently.
      const std::string_view prefix =
          get_prefix(value.as_string(), target.type.length, source_type.get_charset());
      const bool is_same_charset = source_type.get_charset() == target.type.get_charset();
      if (is_same_charset && prefix.size() < value.as_string().size()) warn_truncated(target);
      editor_.assign_value(column, is_same_charset ? Value::from_string(prefix) : value,
                           source_type);
    } else if (source_type.id != TypeId::kFloat && target.type.id != TypeId::kBit &&
               !target.type.has_members()) {
      editor_.assign_value(column, value, source_type);
    } else {
      const AssignmentTarget assignment{target.name, row_number, true};
      editor_.assign_value(
          column, convert_for_assignment(value, source_type, target.type, assignment, execution_),
          ExpressionType(target.type));
    }
  }

  const std::vector<ColumnDefinition>& source_columns_;
  const std::span<const std::optional<std::uint32_t>> mapping_;
  const std::span<const OwnedValue> null_replacements_;
  Execution& execution_;
  RowEditor editor_;
  const std::vector<ColumnDefinition>& columns_;
  std::optional<std::uint32_t> auto_increment_column_;
  bool keeps_counter_values_ = false;
  bool is_counter_new_ = false;
};

}  // namespace

std::uint64_t copy_table_rows(const Table& source, const WriteTarget& target,
                              std::span<const std::optional<std::uint32_t>> source_columns,
                              std::span<const OwnedValue> null_replacements, TableScan& scan,
                              Execution& execution) {
  execution.are_warnings_errors = execution.sql_mode.is_strict() && !execution.plan().is_ignore;
  RowCopier copier(source, target, source_columns, null_replacements, execution);
  std::uint64_t row_count = 0;
  scan_table(source, scan, execution, [&](std::string_view, std::span<const Value> row) {
    if (copier.copy_row(row, scan)) ++row_count;
  });
  return row_count;
}

void fill_index(std::uint32_t index, TableScan& scan, Execution& execution) {
  TableWriter writer(execution.get_table(0), execution);
  // Without an index, a VIRTUAL column's warnings were ignored. From now on they can reject its
  // row.
  const TableDefinition& definition = *writer.table().definition;
  std::optional<StandaloneEditor> validator;
  if (execution.sql_mode.is_strict() &&
      std::ranges::any_of(definition.indexes[index].parts, [&](const KeyPart& part) {
        const ColumnDefinition& column = definition.columns[part.column_index];
        return column.is_generated() && !column.is_declared_stored;
      })) {
    validator.emplace(writer.table(), execution.statement(), execution.resolver());
    validator->get_execution().are_warnings_errors = true;
  }
  scan_table(writer.table(), scan, execution,
             [&](std::string_view row_key, std::span<const Value> row) {
               if (validator) {
                 const RowScope scope(validator->get_execution());
                 validator->get_editor().begin_row(scan.row_count + 1);
                 std::ranges::copy(row, validator->get_editor().row().begin());
                 validator->get_editor().compute_generated_columns();
               }
               if (const auto conflict = writer.add_to_index(index, row_key, row)) {
                 throw writer.make_duplicate_error(*conflict, row);
               }
             });
}

void check_child_rows(const ForeignKeyDefinition& foreign_key, const Table& parent,
                      Execution& execution) {
  const Table& child = execution.get_table(0);
  ForeignKeyEnforcer enforcer(child, execution);
  TableScan scan;
  scan_table(child, scan, execution, [&](std::string_view, std::span<const Value> row) {
    enforcer.check_parent(foreign_key, parent, row);
  });
}

}  // namespace tenantdb::sql
