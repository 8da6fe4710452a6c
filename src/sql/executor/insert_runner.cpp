#include <algorithm>
#include <iterator>

#include "base/task.h"
#include "sql/catalog/long_keys.h"
#include "sql/executor/auto_increment.h"
#include "sql/executor/block_runner.h"
#include "sql/executor/delimited_reader.h"
#include "sql/executor/grouping.h"
#include "sql/executor/query_runner.h"
#include "sql/executor/write_runner.h"
#include "sql/scoped_value.h"
#include "sql/stack_check.h"
#include "sql/storage_error.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

class InsertRunner {
 public:
  InsertRunner(const InsertPlan& plan, Execution& execution, RowConsumer consume,
               ExecutionResult& result)
      : plan_(plan),
        execution_(execution),
        consume_(consume),
        result_(result),
        editor_(plan.target, execution, RowEditor::Purpose::kStatement),
        columns_(editor_.writer().table().definition->columns) {
    if (const auto column = plan.target.auto_increment_column) {
      auto_increment_.emplace(editor_, *column, plan.row_count, execution);
      is_counter_omitted_ = std::ranges::count(plan.columns, *column) == 0;
      if (editor_.writer().table().definition->engine != TableEngine::kInnoDb) {
        defers_id_ = !plan.is_replace;
        const bool skips_rows = execution.plan().is_ignore || !plan.on_duplicate_key.empty();
        if (skips_rows || plan.row_count == 0 || !is_counter_omitted_)
          auto_increment_->avoid_gaps(!skips_rows && plan.row_count != 1);
      }
    }
    editor_.accept_cascades();
    if (skips_duplicates()) editor_.writer().share_duplicate_locks();
    // In a function or a trigger, a handler can catch the error without a rollback.
    if (!execution.plan().is_ignore && !plan.is_replace && plan.on_duplicate_key.empty() &&
        execution.statement().invoker == nullptr)
      editor_.writer().require_inserts();
    if (!plan.on_duplicate_key.empty()) editor_.writer().check_long_keys_first();
    if (plan.row_count == 1 && !execution.plan().is_ignore) editor_.reject_nulls();
    if (plan.row_count == 1) editor_.reject_failed_checks();
  }

  void run() {
    // MariaDB lets a trigger supply the missing values only of listed rows.
    if (plan_.row_count == 0 || !editor_.has_before_write_triggers()) report_missing_defaults();
    if (plan_.file) return load_file(*plan_.file);
    if (plan_.query) {
      insert_query_rows();
    } else {
      insert_listed_rows();
    }
    result_.insert_id = result_.generated_id != 0
                            ? result_.generated_id
                            : execution_.assigned_insert_id.value_or(last_stored_id_);
    if (plan_.row_count != 1) {
      const std::uint64_t duplicate_count =
          execution_.plan().is_ignore ? record_count_ - written_count_ : duplicate_count_;
      fmt::format_to(std::back_inserter(result_.info), "Records: {}  Duplicates: {}  Warnings: {}",
                     record_count_, duplicate_count, execution_.diagnostics->count());
    }
  }

 private:
  bool skips_duplicates() const {
    return execution_.plan().is_ignore && plan_.on_duplicate_key.empty();
  }

  // Whether the query reads only rows that a unique key or an index's end identifies. MariaDB
  // reads those while it optimizes the statement.
  bool is_constant_lookup(const Query& query) {
    check_stack();
    if (query.kind != Query::Kind::kBlock) return false;
    const auto& block = static_cast<const QueryBlock&>(query);
    return has_ordered_extrema(block, execution_) ||
           std::ranges::all_of(
               execution_.get_order(block.join).steps, [this](const JoinStep& step) {
                 return step.source == nullptr ||
                        step.path.method == AccessPath::Method::kUniqueLookup ||
                        (step.source->query && is_constant_lookup(*step.source->query));
               });
  }

  void run_constant_lookups(const Expression& expression) {
    check_stack();
    for (const ExpressionPtr& argument : expression.arguments()) run_constant_lookups(*argument);
    if (expression.kind() != ExpressionKind::kSubquery ||
        expression.volatility() != Volatility::kPerRow)
      return;
    const Subquery& subquery = static_cast<const SubqueryNode&>(expression).subquery();
    if (subquery.outer_slots.empty() && is_constant_lookup(*subquery.query))
      expression.evaluate(execution_);
  }

  // As in MariaDB, listed rows may omit the columns that ON DUPLICATE KEY UPDATE assigns, and
  // LOAD DATA only warns.
  void report_missing_defaults() {
    const ScopedValue strictness(execution_.are_warnings_errors,
                                 execution_.are_warnings_errors && !plan_.file);
    for (const std::uint32_t column : plan_.omitted_columns) {
      if (columns_[column].default_kind == DefaultKind::kNone &&
          (plan_.query ||
           std::ranges::count(plan_.on_duplicate_key, column, &ColumnAssignment::column) == 0)) {
        editor_.assign_default(column);
      }
    }
  }

  // Subqueries keep their first result, which must not include this statement's rows.
  void run_subqueries() {
    for (const InsertPlan::Cell& cell : plan_.cells) {
      const RowScope scope(execution_);
      if (!cell.expression) continue;
      if (!plan_.reads_target) {
        run_constant_lookups(*cell.expression);
      } else if (cell.expression->volatility() == Volatility::kPerRow &&
                 list_slots(*cell.expression).empty()) {
        cell.expression->evaluate(execution_);
      }
    }
  }

  void insert_listed_rows() {
    if (plan_.reads_target || plan_.reads_aliased_target) run_subqueries();
    const std::size_t width = plan_.columns.size();
    for (std::size_t row = 0; row < plan_.row_count; ++row) {
      if (row > 0) yield_if_due();  // Storing a row costs far more than the step of a scan.
      const RowScope scope(execution_);
      begin_row();
      const std::span<const InsertPlan::Cell> cells(plan_.cells.data() + row * width, width);
      for (std::size_t position = 0; position < width; ++position) {
        assign_cell(plan_.columns[position], cells[position]);
      }
      store_row();
    }
  }

  void assign_cell(std::uint32_t column, const InsertPlan::Cell& cell) {
    if (cell.expression) {
      editor_.assign_value(column, cell.expression->evaluate(execution_), cell.expression->type());
    } else if (cell.is_default) {
      editor_.assign_default(column, /*may_defer_null=*/true);
    } else {
      const bool is_string = cell.constant.kind() == ValueKind::kString;
      editor_.assign_value(column, cell.constant,
                           is_string ? plan_.string_constant_type : plan_.integer_constant_type);
    }
  }

  void run_source_query(RowConsumer consume) {
    if (plan_.query->kind != Query::Kind::kBlock) {
      std::uint64_t& row_count = result_.found_rows.emplace(0);
      run_query(*plan_.query, execution_, [&](std::span<const Value> row) {
        ++row_count;
        return consume(row);
      });
      return;
    }
    result_.found_rows =
        run_block(static_cast<const QueryBlock&>(*plan_.query), execution_, consume).found_rows;
  }

  // Whether MariaDB computes the block's aggregates while it sends the rows.
  bool streams_aggregates(const QueryBlock& block) {
    if (!block.is_grouped || block.group_by.empty()) return block.is_grouped;
    const JoinOrder& order = execution_.get_order(block.join);
    // MariaDB does not omit the keys that follow a unique one.
    const auto has_all_keys = [&](const JoinStep& step) {
      return step.path.index != nullptr && step.path.index->parts.size() >= block.group_by.size();
    };
    const bool is_grouped_by_index =
        has_ordered_groups(block, order) &&
        (block.group_by.size() == 1 || std::ranges::any_of(order.steps, has_all_keys));
    return (is_grouped_by_index || !block.rollup_slots.empty()) && !needs_sort(block, order) &&
           !block.is_distinct && !plan_.reads_target;
  }

  // A float that MariaDB copies from a temporary table has, as text, the digits of a column.
  std::vector<ExpressionType> list_source_types() {
    const auto* block = plan_.query->kind == Query::Kind::kBlock
                            ? static_cast<const QueryBlock*>(plan_.query.get())
                            : nullptr;
    const auto is_materialized = [&](const Expression& output) {
      const std::optional<Slot> slot = get_slot(output);
      return slot && block->windows.empty() && !streams_aggregates(*block) &&
             std::ranges::none_of(block->computed_before_distinct, [&](const ComputedSlot& entry) {
               return entry.slot == slot && entry.expression->is_statement_constant();
             });
    };
    std::vector<ExpressionType> types;
    for (std::size_t index = 0; index < plan_.columns.size(); ++index) {
      ExpressionType& type = types.emplace_back(plan_.query->columns[index].type);
      if (type.is_floating() && (block == nullptr || is_materialized(*block->outputs[index])))
        type.coercibility = Coercibility::kImplicit;
    }
    return types;
  }

  void insert_query_rows() {
    std::vector<ExpressionType> types;
    const auto insert = [&](std::span<const Value> values) {
      const RowScope scope(execution_);
      begin_row();
      if (types.empty()) types = list_source_types();  // The query has chosen its join order.
      const std::size_t width = plan_.columns.size();
      for (std::size_t position = 0; position < width; ++position) {
        editor_.assign_value(plan_.columns[position], values[position], types[position]);
      }
      restore_slots(execution_, plan_.carried_slots, values.data() + width);
      store_row();
      return true;
    };
    if (!plan_.reads_target) {
      run_source_query(insert);
      return;
    }
    RowBuffer rows(execution_);
    run_source_query([&](std::span<const Value> values) {
      rows.append(values);
      return true;
    });
    replay_rows(rows, execution_, insert);
  }

  void load_file(const InsertPlan::File& file) {
    constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
    std::string_view contents = execution_.get_host().get_local_file();
    if (is_utf8(file.field_type.get_charset()) && contents.starts_with(kByteOrderMark)) {
      contents.remove_prefix(kByteOrderMark.size());
    }
    for (DelimitedReader reader(contents, file.format, file.field_type.get_charset());
         reader.start_line();) {
      const RowScope scope(execution_);
      begin_row();
      for (const InsertPlan::File::Field& field : file.fields) {
        load_field(field, reader.read_field(), file.field_type);
      }
      for (const ColumnAssignment& assignment : file.assignments) editor_.assign(assignment);
      store_row();
      if (reader.finish_line()) {
        execution_.warn(ErrorNumber::kTooManyFields,
                        fmt::format("Row {} was truncated; it contained more data than there were "
                                    "input columns",
                                    record_count_));
      }
    }
    result_.info = fmt::format("Records: {}  Deleted: {}  Skipped: {}  Warnings: {}", record_count_,
                               duplicate_count_, record_count_ - written_count_,
                               execution_.diagnostics->count());
  }

  // `value` is absent if the line has too few fields.
  void load_field(const InsertPlan::File::Field& field, std::optional<Value> value,
                  const ExpressionType& type) {
    if (!field.column) {
      return execution_.get_host().set_user_variable(field.variable, value.value_or(Value()), type);
    }
    const ColumnDefinition& column = columns_[*field.column];
    Value& stored = editor_.row()[*field.column];
    if (!value) {
      execution_.warn(ErrorNumber::kTooFewFields,
                      fmt::format("Row {} doesn't contain data for all columns", record_count_));
      if (column.type.id == TypeId::kTimestamp && !column.type.is_nullable) {
        editor_.assign_value(*field.column, Value(), type);  // The current time.
      } else if (!stored.is_null()) {
        stored = get_implicit_default(column.type);
      }
    } else if (value->is_null() && !column.type.is_nullable && !column.is_auto_increment &&
               column.type.id != TypeId::kTimestamp && !editor_.defers_nulls()) {
      execution_.warn(ErrorNumber::kNullToNotNull,
                      fmt::format("Column set to default value; NULL supplied to NOT NULL column "
                                  "'{}' at row {}",
                                  column.name, record_count_));
      stored = get_implicit_default(column.type);
    } else {
      editor_.assign_value(*field.column, value->copy_to(*execution_.arena), type);
    }
  }

  void begin_row() {
    execution_.poll();
    ++record_count_;
    editor_.begin_row();
    editor_.reset_row(/*marks_missing_values=*/!plan_.query);
  }

  std::optional<TableWriter::Conflict> generate_deferred_id() {
    if (!defers_id_) return std::nullopt;
    const auto conflict = auto_increment_->find_early_conflict(is_counter_omitted_);
    if (!conflict) generated_id_ = auto_increment_->fill_row(is_counter_omitted_);
    return conflict;
  }

  void store_row() {
    for (const std::uint32_t column : plan_.omitted_columns) {
      if (columns_[column].default_kind > DefaultKind::kValue) editor_.assign_default(column);
    }
    const bool is_stored =
        editor_.store_new_row(plan_.omitted_columns, [this] { return write_row(); });
    if (is_stored) emit_returning(plan_.returning, execution_, consume_);
  }

  // Returns false if the row is skipped, or has updated an existing one.
  bool write_row() {
    generated_id_ = auto_increment_ && !defers_id_ ? auto_increment_->fill_row(is_counter_omitted_)
                                                   : std::nullopt;
    if (!insert_or_resolve_conflict()) return false;
    if (auto_increment_) auto_increment_->skip_row_value();
    if (auto_increment_ && !generated_id_) editor_.raise_auto_increment();
    if (result_.generated_id == 0) result_.generated_id = generated_id_.value_or(0);
    ++result_.affected_rows;
    count_written_row();
    return true;
  }

  // A skipped row releases its absent keys. An upsert keeps them: their absence has decided which
  // row it updates, and that update may assign them.
  RowEditor::InsertOutcome insert_row() {
    if (!skips_duplicates()) return editor_.insert_row([this] { return generate_deferred_id(); });
    txn::Transaction& transaction = editor_.writer().transaction();
    transaction.begin_optional_insert();
    const RowEditor::InsertOutcome outcome =
        editor_.insert_row([this] { return generate_deferred_id(); });
    get_or_throw(transaction.end_optional_insert(outcome.is_inserted));
    return outcome;
  }

  // Returns whether the row was inserted.
  bool insert_or_resolve_conflict() {
    while (true) {
      const RowEditor::InsertOutcome outcome = insert_row();
      if (!outcome.conflict) return outcome.is_inserted;
      if (!plan_.is_replace && plan_.on_duplicate_key.empty()) {
        editor_.report(editor_.writer().make_duplicate_error(*outcome.conflict, editor_.row()));
        return false;
      }
      const std::optional<StoredRow> existing = editor_.read_row(outcome.conflict->row_key);
      if (!existing) {
        throw_error(ErrorNumber::kStorageError, "An index of table '{}' refers to a missing row",
                    editor_.writer().table().definition->name);
      }
      editor_.validate_conflicting_row(existing->values);
      if (!plan_.is_replace) {
        update_existing_row(*existing);
        return false;
      }
      const bool is_in_place = is_replaced_in_place(*outcome.conflict);
      if (is_in_place && has_same_values(*existing)) return true;
      if (!(is_in_place ? editor_.overwrite_row(*existing) : editor_.delete_row(*existing)))
        return false;
      ++result_.affected_rows;
      ++duplicate_count_;
      if (is_in_place) return true;
    }
  }

  // InnoDB does not count a row that an update leaves the same as deleted.
  bool has_same_values(const StoredRow& existing) {
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      if (!columns_[column].is_generated() &&
          !are_identical(existing.values[column], editor_.row()[column]))
        return false;
    }
    return true;
  }

  // MySQL replaces a row by an update if it conflicts in the last unique index and has no children.
  // So the row stays if the new one violates a foreign key.
  bool is_replaced_in_place(const TableWriter::Conflict& conflict) {
    const Table& table = editor_.writer().table();
    const std::vector<IndexDefinition>& indexes = table.definition->indexes;
    const auto is_null = [this](const KeyPart& part) {
      return editor_.row()[part.column_index].is_null();
    };
    const auto may_conflict = [&](const IndexDefinition& index) {
      return index.is_unique() && !(is_long_unique_key(*table.definition, index) &&
                                    std::ranges::any_of(index.parts, is_null));
    };
    return table.definition->engine == TableEngine::kInnoDb && table.child_tables.empty() &&
           !editor_.has_triggers(TriggerTiming::kBefore, TriggerEvent::kDelete) &&
           !editor_.has_triggers(TriggerTiming::kAfter, TriggerEvent::kDelete) &&
           std::none_of(indexes.begin() + conflict.index + 1, indexes.end(), may_conflict);
  }

  void update_existing_row(const StoredRow& existing) {
    std::ranges::copy(editor_.row(), &execution_.slots[plan_.first_inserted_slot]);
    editor_.load_row(existing.values);
    if (plan_.query) editor_.reject_nulls(!execution_.plan().is_ignore);
    editor_.apply_assignments(plan_.on_duplicate_key);
    if (plan_.query) editor_.reject_nulls(false);
    const RowEditor::UpdateOutcome outcome = editor_.update_row(existing, plan_.on_duplicate_key);
    if (outcome == RowEditor::UpdateOutcome::kSkipped ||
        outcome == RowEditor::UpdateOutcome::kRejected)
      return;
    if (outcome == RowEditor::UpdateOutcome::kChanged) {
      const auto column = plan_.target.auto_increment_column;
      if (column && !are_identical(existing.values[*column], editor_.row()[*column]))
        auto_increment_->skip_row_value();
      result_.affected_rows += 2;
      ++duplicate_count_;
      count_written_row();
    } else if (execution_.statement().reports_found_rows) {
      ++result_.affected_rows;
      ++duplicate_count_;
    }
    emit_returning(plan_.returning, execution_, consume_);
  }

  void count_written_row() {
    ++written_count_;
    // MariaDB cannot undo such a row, so STRICT_TRANS_TABLES adjusts the later rows' values.
    execution_.is_strictness_suspended =
        editor_.writer().table().definition->engine != TableEngine::kInnoDb &&
        !execution_.sql_mode.has(SqlMode::kStrictAllTables);
    // MySQL reports no stored value for INSERT ... SELECT ... ON DUPLICATE KEY UPDATE.
    if (!auto_increment_ || (plan_.query && !plan_.on_duplicate_key.empty())) return;
    const std::uint32_t column = *plan_.target.auto_increment_column;
    const Value id = editor_.row()[column];
    last_stored_id_ = id.is_null() ? 0
                                   : static_cast<std::uint64_t>(to_integer(
                                         id, ExpressionType(columns_[column].type), execution_));
  }

  const InsertPlan& plan_;
  Execution& execution_;
  const RowConsumer consume_;
  ExecutionResult& result_;
  RowEditor editor_;
  const std::vector<ColumnDefinition>& columns_;
  std::optional<AutoIncrement> auto_increment_;
  bool is_counter_omitted_ = false;
  std::optional<std::uint64_t> generated_id_;  // Of the current row.
  bool defers_id_ = false;  // A row gets its id only once its other unique keys are free.
  std::uint64_t record_count_ = 0;
  std::uint64_t written_count_ = 0;
  std::uint64_t duplicate_count_ = 0;
  std::uint64_t last_stored_id_ = 0;
};

}  // namespace

void run_insert(const InsertPlan& plan, Execution& execution, RowConsumer consume,
                ExecutionResult& result) {
  execution.are_warnings_errors = execution.sql_mode.is_strict() && !execution.plan().is_ignore;
  InsertRunner(plan, execution, consume, result).run();
  if (plan.hides_generated_id) result.generated_id = 0;
}

}  // namespace tenantdb::sql
